package blackboard.core.partition;

import blackboard.core.channel.Outgoing;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Goal;
import blackboard.core.progress.KnownProgress;
import blackboard.core.progress.Signal;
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

  /** The question of an await that has run out stays open for so long, for its repeat. */
  private static final long LINGER_MILLIS = 30_000;

  private record Waiter(Caller caller, Request request, Goal goal, long deadlineMillis) {}

  private final Outgoing outgoing;
  private final List<Waiter> waiters = new ArrayList<>();

  /** None of the waiters has reached this one. */
  private @Nullable KnownProgress judged;

  private long nextDeadlineMillis = Long.MAX_VALUE;
  private boolean endAwaited;

  /** The newest question in whose answers the space was quiet, and its failed tasks then. */
  private long quietQuestion = Signal.NO_QUESTION;

  private long parkedWhenQuiet;

  /** The newest question for which a repeat may come, and until when. */
  private long lingeringQuestion = Signal.NO_QUESTION;

  private long lingerEndMillis;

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

  /** For a new coordinator, which numbers its questions from the start again. */
  void forgetAnswers() {
    quietQuestion = Signal.NO_QUESTION;
  }

  boolean isEndAwaited() {
    return endAwaited;
  }

  long nextDeadlineMillis() {
    return nextDeadlineMillis;
  }

  /** Answers those whose goal is reached or whose time is up. */
  void answer(
      KnownProgress present,
      long cleanSince,
      long parkedNow,
      int revision,
      Supplier<String> waitsFor,
      long nowMillis) {
    if (present.quietQuestion() != Signal.NO_QUESTION) {
      quietQuestion = present.quietQuestion();
      parkedWhenQuiet = present.parkedWhenQuiet();
    }
    var frontier = new KnownProgress(present.readable(), quietQuestion, parkedWhenQuiet);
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
        // A deposed leader's goal could lack writes that its successor has acknowledged.
        outgoing.answerIfLeading(
            waiter.caller, new Reply.NotReached(waiter.goal.kept(), parkedNow, waitsFor.get()));
        if (waiter.goal instanceof Goal.Quiet(long question)) {
          lingeringQuestion = Math.max(lingeringQuestion, question);
          lingerEndMillis = nowMillis + LINGER_MILLIS;
        }
      }
      return true;
    });
    if (lingeringQuestion > quietQuestion && nowMillis < lingerEndMillis) {
      endAwaited = true;
      nextDeadlineMillis = Math.min(nextDeadlineMillis, lingerEndMillis);
    }
  }
}
