package blackboard.core.progress;

import blackboard.core.progress.Coordinator.Revision;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes a space from one revision to the next: it pauses, drains and switches. A pause stops every
 * partition, so it begins only when it can be expected to end, and is called off if it does not.
 *
 * <p>A space in runs is paused without a question and stays paused, since whatever holds up its
 * drain would hold up its run too.
 */
final class Switching {
  /** Longer than a failover. Each drain that is called off doubles it, so a slow one still ends. */
  private static final long FIRST_DRAIN_MILLIS = 4000;

  /** However long a drain may take, it is called off if a partition is silent for this long. */
  private static final long MOST_SILENT_MILLIS = 32_000;

  /** For the tasks whose waiting may have been what held up the drain. */
  private static final long REST_MILLIS = 1000;

  private final SpaceProtocol protocol;
  private final boolean isFreeRunning;

  /** Reports may be of any age, so only their answers to this show that all partitions work. */
  private Goal.@Nullable Quiet rollCall;

  private long drainMillis = FIRST_DRAIN_MILLIS;
  private long pausedMillis;

  /** When all partitions last showed that they work. */
  private long heardMillis;

  private long restEndMillis;

  Switching(SpaceProtocol protocol, long nowMillis) {
    this.protocol = protocol;
    isFreeRunning = protocol instanceof FreeRunning;
    beginPause(nowMillis);
    restEndMillis = nowMillis;
  }

  /**
   * Says whether the partitions must be asked a question before the space can pause, or stay so.
   */
  boolean wantsAnswers(CoordinatorState standing, Report whole, Revision newest, long nowMillis) {
    Phase phase = standing.first();
    if (!newest.follows(phase) || phase.revision() == 0) {
      rollCall = null;
    } else if (isFreeRunning
        && rollCall == null
        && (phase.paused() ? isTimeToCheck(nowMillis) : nowMillis >= restEndMillis)
        && isLoaded(whole, newest)
        && protocol.end(standing) instanceof Goal.Quiet quiet) {
      rollCall = quiet;
    }
    return rollCall != null;
  }

  private boolean isTimeToCheck(long nowMillis) {
    return drainMillis > MOST_SILENT_MILLIS && nowMillis - heardMillis >= MOST_SILENT_MILLIS / 4;
  }

  /**
   * The next step, or nothing if the space goes on as under a program that stays.
   *
   * @param answered the question that the report answers
   */
  Optional<CoordinatorState> next(
      CoordinatorState standing, Report whole, long answered, Revision newest, long nowMillis) {
    Phase phase = standing.first();
    if (phase.revision() == 0) {
      return Optional.of(newest.follows(phase) ? enter(standing, newest, nowMillis) : standing);
    }
    if (phase.paused()) {
      if (whole.current() && isAnswered(answered)) {
        rollCall = null;
        heardMillis = nowMillis;
      }
      return newest.follows(phase) && whole.isSettled() && isLoaded(whole, newest)
          ? Optional.of(enter(standing, newest, nowMillis))
          : callOffIfDue(standing, newest, nowMillis);
    }
    if (!newest.follows(phase)) {
      return Optional.empty();
    }
    if (!whole.current()) {
      return Optional.of(standing);
    }
    if (isFreeRunning && !isAnswered(answered)) {
      return Optional.empty();
    }
    rollCall = null;
    if (!isLoaded(whole, newest)) {
      return Optional.empty();
    }
    beginPause(nowMillis);
    return Optional.of(standing.withEach(each -> each.withProgram(phase.revision(), true)));
  }

  private boolean isAnswered(long answered) {
    return rollCall != null && answered >= rollCall.question();
  }

  private void beginPause(long nowMillis) {
    rollCall = null;
    pausedMillis = nowMillis;
    heardMillis = nowMillis;
  }

  private static boolean isLoaded(Report whole, Revision newest) {
    return whole.current() && whole.loaded() >= newest.number();
  }

  private CoordinatorState enter(CoordinatorState standing, Revision newest, long nowMillis) {
    drainMillis = FIRST_DRAIN_MILLIS;
    beginPause(nowMillis);
    return standing.withEach(each -> each.withProgram(newest.number(), newest.held()));
  }

  private Optional<CoordinatorState> callOffIfDue(
      CoordinatorState standing, Revision newest, long nowMillis) {
    boolean isOverdue =
        isFreeRunning
            && (nowMillis - pausedMillis >= drainMillis
                || nowMillis - heardMillis >= MOST_SILENT_MILLIS);
    boolean isDue =
        switch (newest.present()) {
          case MAY_BE_HELD -> false;
          case LAPSED_HOLD -> isOverdue || !newest.follows(standing.first());
          case NOT_HELD -> isOverdue;
        };
    if (!isDue) {
      return Optional.empty();
    }
    rollCall = null;
    if (nowMillis - pausedMillis >= drainMillis) {
      drainMillis *= 2;
    }
    restEndMillis = nowMillis + REST_MILLIS;
    return Optional.of(standing.withEach(Phase::calledOff));
  }
}
