package blackboard.core.mesh;

import blackboard.wire.Network;

/**
 * A host's share of the loop thread. Once it is closed, none of the jobs that it was given runs.
 */
public final class Loop {
  private final Network network;
  private boolean closed;

  public Loop(Network network) {
    this.network = network;
  }

  public Network network() {
    return network;
  }

  public long nanos() {
    return network.nanos();
  }

  /** Any thread may call this. */
  public void execute(Runnable job) {
    network.execute(() -> runIfOpen(job));
  }

  public void schedule(long delayMillis, Runnable job) {
    network.schedule(delayMillis, () -> runIfOpen(job));
  }

  /** Wraps a job for another thread. Its failure is a broken invariant, so it stops the loop. */
  public Runnable stopOnFailure(Runnable job) {
    return () -> {
      try {
        job.run();
      } catch (RuntimeException | Error failure) {
        execute(() -> {
          throw failure;
        });
      }
    };
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
  }

  private void runIfOpen(Runnable job) {
    if (!closed) {
      job.run();
    }
  }
}
