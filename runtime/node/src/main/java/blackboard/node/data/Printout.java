package blackboard.node.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import blackboard.client.Handover;
import blackboard.node.command.CommandException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** What {@code blackboard take} shows. However it ends, a tuple that was not shown goes back. */
final class Printout {
  /** How long printing may go on after a signal. */
  private static final int LAST_SECONDS = 1;

  private final SpaceCommand command;

  /** How many lines have been begun. A signal claims all that are left. */
  private final AtomicInteger begun = new AtomicInteger();

  private volatile Runnable cutShort = () -> {};

  Printout(SpaceCommand command) {
    this.command = command;
  }

  /** One line at a time, since their text together may not fit the heap. */
  void print(Handover<?> taken, List<?> lines) {
    cutShort =
        () -> {
          int count = begun.getAndSet(lines.size());
          if (count > 0 && count <= lines.size()) {
            var _ = showOnError(lines.get(count - 1));
            taken.keep(count);
          }
        };
    int shown = 0;
    try {
      while (begun.getAndIncrement() < lines.size()) {
        command.print(List.of(lines.get(shown)));
        shown++;
      }
    } catch (CommandException closed) {
      while (showOnError(lines.get(shown)) && ++shown < lines.size()) {
        if (begun.getAndIncrement() >= lines.size()) break;
      }
      throw closed;
    } finally {
      taken.keep(shown);
    }
  }

  /** For a signal: withdraws the take, and does not wait long for a reader of the output. */
  void stop() {
    var ended = command.connection.client().stopTaking();
    if (!ended.completeOnTimeout(false, LAST_SECONDS, SECONDS).join()) cutShort.run();
    command.connection.stopTaking();
  }

  private boolean showOnError(Object line) {
    return command.note("This was taken: " + command.json.lines(List.of(line)).strip());
  }
}
