package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.concurrent.CompletableFuture;

/** Waits for a space's partitions to switch to a revision, which each does by itself. */
public final class RevisionWait {
  private static final long POLL_MILLIS = 20;

  /** Enough for an election. Partition 0 never answers if no program loads there. */
  private static final long RUNNING_MILLIS = 3000;

  /** Partition 0 never answers if the program that it runs does not load. */
  private static final long FORGO_MILLIS = 8000;

  private RevisionWait() {}

  public static CompletableFuture<SpaceSpec> await(
      Partitions partitions, SpaceSpec spec, long timeoutMillis) {
    long deadlineMillis = partitions.millis() + timeoutMillis;
    return partitions
        .onAll(partition -> await(partitions, partition, spec.revision(), deadlineMillis))
        .thenApply(_ -> spec);
  }

  /** What a deploy says when {@link #await} fails. */
  public static Unknown notInEffect(SpaceSpec spec, Throwable failure) {
    return new Unknown(
        Reason.UNAVAILABLE,
        "revision %d of %s is saved, and takes effect once this is mended: %s"
            .formatted(spec.revision(), spec.name(), Futures.cause(failure).getMessage()));
  }

  /** The revision that a space runs. No revision is 0, so this forgoes none. */
  public static CompletableFuture<SpaceSpec> running(Partitions partitions) {
    return running(partitions, 0, RUNNING_MILLIS);
  }

  public static CompletableFuture<SpaceSpec> running(
      Partitions partitions, int partition, long millis) {
    return partitions
        .ask(partition, new Request.Forgo(0, ""), Reply.Running.class, 0, millis)
        .thenApply(Reply.Running::spec);
  }

  /** Has a space pass over a revision whose program it does not run, and gives what it runs. */
  public static CompletableFuture<SpaceSpec> forgo(Partitions partitions, SpaceSpec spec) {
    var forgo = new Request.Forgo(spec.revision(), spec.program());
    return partitions
        .ask(0, forgo, Reply.Running.class, 0, FORGO_MILLIS)
        .thenApply(Reply.Running::spec);
  }

  /** Waits until every partition of a new space has a leader with the program loaded. */
  public static CompletableFuture<?> awaitLeaders(Partitions partitions, long timeoutMillis) {
    long deadlineMillis = partitions.millis() + timeoutMillis;
    return partitions.onAll(partition -> await(partitions, partition, 0, deadlineMillis));
  }

  private static CompletableFuture<Reply.Stats> await(
      Partitions partitions, int partition, int revision, long deadlineMillis) {
    long left = Math.max(1000, deadlineMillis - partitions.millis());
    return partitions
        .ask(partition, new Request.GetStats(), Reply.Stats.class, 0, left)
        .thenCompose(stats -> {
          if (stats.revision() >= revision) return completedFuture(stats);
          if (partitions.millis() >= deadlineMillis) {
            throw new Refused(
                Reason.UNAVAILABLE,
                "partition %d has not switched; %s"
                    .formatted(
                        partition,
                        stats.waitsFor().isEmpty()
                            ? "every partition must have its majority and the program, so see cluster status"
                            : stats.waitsFor()));
          }
          return partitions
              .pause(POLL_MILLIS)
              .thenCompose(_ -> await(partitions, partition, revision, deadlineMillis));
        });
  }
}
