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
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that wait at a coordinator for a version or for the end. */
final class Waiters {
  private static final int MAX_WAITERS = 100_000;

  /** The question of an await that has run out stays open for so long, for its repeat. */
  private static final long LINGER_MILLIS = 30_000;

  /** Far more runs than end between an await and its repeat. */
  private static final int MOST_DOUBTED_RUNS = 256;

  private record Waiter(Caller caller, Request request, Goal goal, long deadlineMillis) {}

  private final Outgoing outgoing;
  private final List<Waiter> waiters = new ArrayList<>();

  /** For a run that may have left a due timer behind, the run whose end an await needs instead. */
  private final TreeMap<Long, Long> afterDoubt = new TreeMap<>();

  /** Any run before this one may have, since an earlier coordinator was asked for their times. */
  private long firstUndoubtedRun;

  private long awaitedRun;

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

  /**
   * Notes that a later tier has asked for a run's time. The answer errs early, so a timer that was
   * due before an await may be left for a later run.
   *
   * @param laterRun one that has yet to begin
   */
  void doubt(long run, long laterRun) {
    afterDoubt.putIfAbsent(run, laterRun);
    if (afterDoubt.size() > MOST_DOUBTED_RUNS) afterDoubt.pollFirstEntry();
    judged = null;
  }

  void doubtAllBefore(long run) {
    firstUndoubtedRun = run;
  }

  /** The newest run that an await needs only because of such a doubt. */
  long awaitedRun() {
    return awaitedRun;
  }

  /** The waiter keeps its own goal, so that no repeat of its call is put off once more. */
  private Goal goalOf(Waiter waiter) {
    if (!(waiter.request instanceof Request.Await
        && waiter.goal instanceof Goal.Version(long run))) {
      return waiter.goal;
    }
    long later = Math.max(afterDoubt.getOrDefault(run, run), firstUndoubtedRun);
    if (later == run) return waiter.goal;
    awaitedRun = Math.max(awaitedRun, later);
    return new Goal.Version(later);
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
      if (frontier.hasReached(goalOf(waiter))) {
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
