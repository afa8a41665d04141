package blackboard.core.log;

import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Slow file work, done in the background one job at a time and in the order it was asked for, but
 * for small jobs that may go {@linkplain #ahead ahead}.
 */
final class Chores {
  private static final long RETRY_MILLIS = 200;

  private record Chore(Runnable job, Consumer<Boolean> done, boolean isUrgent) {}

  private final Network loop;
  private final Executor background;
  private final Queue<Chore> queue = new ArrayDeque<>();
  private final Queue<Chore> urgent = new ArrayDeque<>();
  private boolean isWorking;
  private boolean wasUrgent;
  private final Stall stall = new Stall();
  private long finishedCount;
  private boolean closed;

  Chores(Network loop, Executor background) {
    this.loop = loop;
    this.background = background;
  }

  void run(Runnable job) {
    run(job, _ -> {});
  }

  /** Tells {@code done}, on the loop thread, whether the disk had room for the job. */
  void run(Runnable job, Consumer<Boolean> done) {
    queue.add(new Chore(job, done, false));
    startNext();
  }

  /** The same for a job that depends on no ordinary one. Such jobs keep their own order. */
  void ahead(Runnable job, Consumer<Boolean> done) {
    urgent.add(new Chore(job, done, true));
    startNext();
  }

  /** Hands the loop thread the answer to a question that needs no room on the disk. */
  <T> void ask(Supplier<T> question, Consumer<T> then) {
    var answer = new AtomicReference<T>();
    run(() -> answer.set(question.get()), _ -> then.accept(Objects.requireNonNull(answer.get())));
  }

  /** Runs something on the loop thread after a pause in which the disk may have gained room. */
  void later(Runnable retry) {
    loop.schedule(RETRY_MILLIS, retry);
  }

  void tick(int millis) {
    stall.tick(millis, isWorking, finishedCount);
  }

  long stallMillis() {
    return stall.millis();
  }

  void close() {
    closed = true;
  }

  private void startNext() {
    if (isWorking || closed) return;
    // They take turns, so that neither kind can starve the other.
    Chore chore =
        urgent.isEmpty() || (wasUrgent && !queue.isEmpty()) ? queue.poll() : urgent.poll();
    if (chore != null) {
      isWorking = true;
      wasUrgent = chore.isUrgent();
      background.execute(() -> loop.execute(attempt(chore)));
    }
  }

  /** Does the job, and gives what the loop thread is to do about it. */
  private Runnable attempt(Chore chore) {
    try {
      chore.job().run();
      return () -> finish(chore, true);
    } catch (Disk.FullException _) {
      return () -> finish(chore, false);
    } catch (RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }

  private void finish(Chore chore, boolean hadRoom) {
    isWorking = false;
    finishedCount++;
    startNext();
    if (!closed) {
      chore.done().accept(hadRoom);
    }
  }
}
