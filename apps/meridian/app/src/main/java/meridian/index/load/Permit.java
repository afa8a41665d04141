package meridian.index.load;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Saved;
import blackboard.client.Space;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Lets a loader write only up to a revision of the space at which it has seen that it may. Whoever
 * takes its right away then makes a fence, which is a new revision. So however long a loader is
 * held up, the partitions refuse what it sends too late.
 */
public final class Permit {
  private final Blackboard cluster;
  private final Space space;
  private final Runnable check;
  private volatile int permittedRevision;

  /**
   * The caller must see that it may write after this returns.
   *
   * @param check throws unless the loader may still write
   */
  public Permit(Blackboard cluster, Space space, Runnable check) {
    this.cluster = cluster;
    this.space = space;
    this.check = check;
    permittedRevision = revision();
  }

  /** Saves tuples, which may be sent twice, unless this loader has lost its right. */
  public CompletableFuture<Saved> write(List<? extends Record> tuples) {
    int revision = permittedRevision;
    return space
        .async()
        .writeUpTo(revision, tuples)
        .exceptionallyComposeAsync(
            error ->
                mayBeFenced(error) && renewedAfter(revision)
                    ? write(tuples)
                    : CompletableFuture.failedFuture(error),
            Thread::startVirtualThread);
  }

  /** As {@link #write}, but waits, and returns the run. */
  public long save(List<? extends Record> tuples) {
    return new Upload(this::write).whole(List.copyOf(tuples));
  }

  /** Returns once all that other loaders will ever have written is in a finished run. */
  public void fence() {
    cluster.fence(space.spec());
    space.freshVersion();
  }

  /** The revision is read first, so whoever takes the right away after this look fences it. */
  public synchronized void renew() {
    int revision = revision();
    check.run();
    permittedRevision = revision;
  }

  /** The fence may be one that spares this loader, or an operator's pause of a rule. */
  private synchronized boolean renewedAfter(int revision) {
    if (permittedRevision == revision) {
      renew();
    }
    return permittedRevision > revision;
  }

  private static boolean mayBeFenced(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof BlackboardException failure && failure.reason() == Reason.INVALID;
  }

  private int revision() {
    return cluster
        .find(space.spec().name())
        .filter(now -> now.id() == space.spec().id())
        .orElseThrow(LoadRight::lost)
        .revision();
  }
}
