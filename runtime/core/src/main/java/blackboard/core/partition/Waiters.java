package blackboard.core.partition;

import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Goal;
import blackboard.core.progress.KnownProgress;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that wait at a coordinator for a version or for the end. */
final class Waiters {
  private static final int MAX_WAITERS = 100_000;

  private record Waiter(Caller caller, Request request, Goal goal, long deadlineMillis) {}

  private final Outgoing outgoing;
  private final List<Waiter> waiters = new ArrayList<>();

  /** None of the waiters has reached this one. */
  private @Nullable KnownProgress judged;

  private long nextDeadlineMillis = Long.MAX_VALUE;
  private boolean endAwaited;

  Waiters(Outgoing outgoing) {
    this.outgoing = outgoing;
  }

  void add(Caller caller, Request request, Goal goal, long deadlineMillis) {
    if (waiters.size() >= MAX_WAITERS) {
      throw new Refusal(Reply.Why.BUSY, "too many calls wait for a version; try again");
    }
    waiters.add(new Waiter(caller, request, goal, deadlineMillis));
    judged = null;
  }

  boolean isEndAwaited() {
    return endAwaited;
  }

  long nextDeadlineMillis() {
    return nextDeadlineMillis;
  }

  /** Answers those whose goal is reached or whose time is up. */
  void answer(
      KnownProgress frontier,
      long cleanSince,
      long parkedNow,
      int revision,
      Supplier<String> waitsFor,
      long nowMillis) {
    if (frontier.equals(judged) && nowMillis < nextDeadlineMillis) {
      return;
    }
    judged = frontier;
    endAwaited = false;
    nextDeadlineMillis = Long.MAX_VALUE;
    var version =
        new Reply.Version(
            frontier.readable().version(), frontier.readable().parked(), revision, cleanSince);
    waiters.removeIf(waiter -> {
      boolean forEnd = waiter.request instanceof Request.Await;
      if (frontier.hasReached(waiter.goal)) {
        outgoing.answer(
            waiter.caller,
            forEnd ? new Reply.Progress(true, frontier.parkedAt(waiter.goal), "") : version);
      } else if (nowMillis < waiter.deadlineMillis) {
        endAwaited |= forEnd;
        nextDeadlineMillis = Math.min(nextDeadlineMillis, waiter.deadlineMillis);
        return false;
      } else if (waiter.request instanceof Request.LatestVersion) {
        outgoing.answerIfLeading(waiter.caller, version);
      } else {
        outgoing.answer(
            waiter.caller,
            forEnd
                ? new Reply.Progress(false, parkedNow, waitsFor.get())
                : new Reply.Refused(
                    Reply.Why.UNAVAILABLE, "no fresh snapshot yet: " + waitsFor.get()));
      }
      return true;
    });
  }
}
