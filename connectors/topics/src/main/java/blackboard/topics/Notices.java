package blackboard.topics;

import blackboard.cli.Conventions;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Prints what an operator should know. An outage or a flood of bad records fills no log. */
final class Notices {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MOST_PER_PERIOD = 20;

  private final Set<String> said = new HashSet<>();
  private long periodStartNanos = System.nanoTime();

  synchronized void say(String text) {
    if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = System.nanoTime();
      said.clear();
    }
    if (said.size() < MOST_PER_PERIOD && said.add(text)) {
      System.err.println(Conventions.printable(text));
    }
  }
}
