package blackboard.core.log;

import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Slow file work, done in the background one job at a time and in the order it was asked for. */
final class Chores {
  private static final long RETRY_MILLIS = 200;

  private record Chore(Runnable job, Consumer<Boolean> done) {}

  private final Network loop;
  private final Executor background;
  private final Queue<Chore> queue = new ArrayDeque<>();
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
    queue.add(new Chore(job, done));
    if (queue.size() == 1) {
      startNext();
    }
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
    stall.tick(millis, !queue.isEmpty(), finishedCount);
  }

  long stallMillis() {
    return stall.millis();
  }

  void close() {
    closed = true;
  }

  private void startNext() {
    Chore chore = queue.peek();
    if (chore != null && !closed) {
      background.execute(() -> loop.execute(attempt(chore)));
    }
  }

  /** Does the job, and gives what the loop thread is to do about it. */
  private Runnable attempt(Chore chore) {
    try {
      chore.job().run();
      return () -> finish(true);
    } catch (Disk.FullException _) {
      return () -> finish(false);
    } catch (RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }

  private void finish(boolean hadRoom) {
    Chore chore = queue.remove();
    finishedCount++;
    startNext();
    if (!closed) {
      chore.done().accept(hadRoom);
    }
  }
}
