package blackboard.node.data;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import blackboard.client.takes.Handover;
import blackboard.node.command.CommandException;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What {@code blackboard take} shows. However it ends, a tuple that was not shown goes back. */
final class Printout {
  /** How long printing may go on after a signal. */
  private static final int LAST_SECONDS = 1;

  /** Others wait for the take, so what its reader is too slow for goes back after this long. */
  private static final long TURN_MILLIS = Timings.HANDOVER_MILLIS / 3;

  /** How far the lines of one take have got. */
  private static final class Cursor {
    private int begun;
    private int end;

    Cursor(int end) {
      this.end = end;
    }

    synchronized boolean beginNext() {
      if (begun == end) return false;
      begun++;
      return true;
    }

    /** Returns how many have been begun. */
    synchronized int beginNoMore() {
      end = begun;
      return end;
    }
  }

  private final SpaceCommand command;
  private volatile Runnable cutShort = () -> {};
  private volatile boolean stopped;

  Printout(SpaceCommand command) {
    this.command = command;
  }

  /**
   * One line at a time, since their text together may not fit the heap. Returns how many it showed.
   *
   * @param inTime whether those that have not been begun within a second go back
   */
  int print(Handover<?> taken, List<?> lines, boolean inTime) {
    var cursor = new Cursor(lines.size());
    cutShort =
        () -> {
          int count = cursor.beginNoMore();
          if (count > 0) {
            var _ = showOnError(lines.get(count - 1));
            taken.keep(count);
          }
        };
    taken.offer(lines.size());
    if (inTime) {
      CompletableFuture.delayedExecutor(TURN_MILLIS, MILLISECONDS)
          .execute(() -> {
            taken.offer(cursor.beginNoMore());
            taken.stopProlonging();
          });
    }
    int shown = 0;
    try {
      while (cursor.beginNext()) {
        command.print(List.of(lines.get(shown)));
        shown++;
      }
      return shown;
    } catch (CommandException closed) {
      while (showOnError(lines.get(shown)) && ++shown < lines.size()) {
        if (!cursor.beginNext()) break;
      }
      throw closed;
    } finally {
      cutShort = () -> {};
      taken.keep(shown);
    }
  }

  boolean isStopped() {
    return stopped;
  }

  /** For a signal: withdraws the take, and does not wait long for a reader of the output. */
  void stop() {
    stopped = true;
    var ended = command.connection.client().stopTaking();
    if (!ended.completeOnTimeout(false, LAST_SECONDS, SECONDS).join()) cutShort.run();
    command.connection.stopTaking();
  }

  private boolean showOnError(Object line) {
    return command.note("This was taken: " + command.json.lines(List.of(line)).strip());
  }
}
