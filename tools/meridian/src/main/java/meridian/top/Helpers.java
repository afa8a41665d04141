package meridian.top;

import blackboard.program.parts.Crew;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Threads that have nothing to do but help, as on an idle node. */
public final class Helpers implements Crew {
  private final int count;
  private final Executor threads;

  public Helpers(int count) {
    this.count = count;
    threads = Executors.newFixedThreadPool(count, Thread.ofPlatform().daemon().factory());
  }

  @Override
  public int idle() {
    return count;
  }

  @Override
  public void offer(Runnable help) {
    threads.execute(help);
  }

  @Override
  public boolean isNeededElsewhere() {
    return false;
  }
}
