package blackboard.client.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.wire.space.KeptGoal;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Waits at a space's coordinator, for a fresh version or for the end. Each wait is made of several
 * requests, and all keep the goal that the first was told. On the loop thread.
 *
 * @param given the goal of an earlier call, which this one repeats
 */
public record Waits(Partitions partitions, Optional<KeptGoal> given) {
  private static final long POLL_MILLIS = 2000;
  private static final long LONGEST_POLL_MILLIS = 16_000;

  /** A request with less time than this may get no answer from a sound leader. */
  private static final long HASTY_MILLIS = 1000;

  /** What an await has found and, unless the space has finished, the goal for a repeat. */
  public record End(Reply.Progress progress, Optional<KeptGoal> goal) {}

  CompletableFuture<Reply.Version> fresh(long timeoutMillis, boolean mayBeTheLast) {
    var result = new CompletableFuture<Reply.Version>();
    freshUntil(partitions.millis() + timeoutMillis, given, mayBeTheLast, "", result);
    return result;
  }

  /** Each request waits for half of what is left, so that the leader can say what is missing. */
  private void freshUntil(
      long endMillis,
      Optional<KeptGoal> goal,
      boolean mayBeTheLast,
      String missing,
      CompletableFuture<Reply.Version> result) {
    long leftMillis = Math.max(1, endMillis - partitions.millis());
    long wait = leftMillis / 2;
    Futures.when(
        partitions.ask(
            0,
            new Request.FreshVersion(wait, goal, mayBeTheLast),
            Reply.class,
            wait,
            leftMillis - wait),
        reply -> {
          if (!(reply instanceof Reply.NotReached(KeptGoal told, var _, String reason))) {
            result.complete((Reply.Version) reply);
          } else if (partitions.millis() < endMillis) {
            freshUntil(
                endMillis, Optional.of(told), false, "no fresh snapshot yet: " + reason, result);
          } else {
            result.completeExceptionally(unreached("no fresh snapshot yet: " + reason, told));
          }
        },
        failure -> {
          if (goal.isEmpty() || !Futures.isRefusal(failure, Reason.UNAVAILABLE)) {
            result.completeExceptionally(failure);
          } else {
            boolean knowsBetter = leftMillis < HASTY_MILLIS && !missing.isEmpty();
            result.completeExceptionally(
                unreached(knowsBetter ? missing : messageOf(failure), goal.get()));
          }
        });
  }

  private Refused unreached(String message, KeptGoal goal) {
    return new Refused(Reason.UNAVAILABLE, message).keeping(Tokens.writeGoal(goal, partitions));
  }

  private static String messageOf(Throwable failure) {
    return String.valueOf(Futures.cause(failure).getMessage());
  }

  /** A partition that cannot answer means "not finished", with the reason. */
  CompletableFuture<End> end(long waitMillis, long timeoutMillis) {
    var result = new CompletableFuture<End>();
    long graceMillis = Math.min(timeoutMillis, POLL_MILLIS);
    endUntil(partitions.millis() + waitMillis, POLL_MILLIS, graceMillis, given, result);
    return result;
  }

  /**
   * In waits that start short, so that a change of leader does not start the whole wait again. They
   * grow, since until an upgrade is finalized each must be long enough to close a version.
   */
  private void endUntil(
      long endMillis,
      long pollMillis,
      long graceMillis,
      Optional<KeptGoal> goal,
      CompletableFuture<End> result) {
    if (result.isDone()) return;
    long wait = Math.clamp(endMillis - partitions.millis(), 0, pollMillis);
    Futures.then(
        partitions
            .ask(0, new Request.Await(wait, goal), Reply.class, wait, graceMillis)
            .thenApply(Waits::endOf)
            .exceptionallyCompose(failure ->
                Futures.isRefusal(failure, Reason.UNAVAILABLE)
                    ? completedFuture(
                        new End(new Reply.Progress(false, 0, messageOf(failure)), goal))
                    : failedFuture(failure)),
        result,
        end -> {
          if (end.progress.finished() || partitions.millis() >= endMillis) {
            result.complete(end);
          } else {
            long longer = Math.min(2 * pollMillis, LONGEST_POLL_MILLIS);
            partitions.network.schedule(
                1, () -> endUntil(endMillis, longer, graceMillis, end.goal, result));
          }
        });
  }

  private static End endOf(Reply reply) {
    return reply instanceof Reply.NotReached(KeptGoal goal, long parked, String reason)
        ? new End(new Reply.Progress(false, parked, reason), Optional.of(goal))
        : new End((Reply.Progress) reply, Optional.empty());
  }
}
