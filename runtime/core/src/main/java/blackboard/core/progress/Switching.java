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

  /** For the tasks whose waiting may have been what held up the drain. */
  private static final long REST_MILLIS = 1000;

  private final Protocol protocol;
  private final boolean isFreeRunning;

  /** Reports may be of any age, so only their answers to this show that all partitions work. */
  private Goal.@Nullable Quiet rollCall;

  private long drainMillis = FIRST_DRAIN_MILLIS;
  private long pausedMillis;
  private long restEndMillis;

  Switching(Protocol protocol, long nowMillis) {
    this.protocol = protocol;
    isFreeRunning = protocol instanceof FreeRunning;
    pausedMillis = nowMillis;
    restEndMillis = nowMillis;
  }

  /** Says whether the partitions must be asked a question before the space can pause. */
  boolean wantsAnswers(Standing standing, Report whole, Revision newest, long nowMillis) {
    Phase phase = standing.first();
    if (!newest.follows(phase) || phase.paused() || phase.revision() == 0) {
      rollCall = null;
    } else if (isFreeRunning
        && rollCall == null
        && nowMillis >= restEndMillis
        && isLoaded(whole, newest)
        && protocol.end(standing) instanceof Goal.Quiet quiet) {
      rollCall = quiet;
    }
    return rollCall != null;
  }

  /**
   * The next step, or nothing if the space goes on as under a program that stays.
   *
   * @param answered the question that the report answers
   */
  Optional<Standing> next(
      Standing standing, Report whole, long answered, Revision newest, long nowMillis) {
    Phase phase = standing.first();
    if (phase.revision() == 0) {
      return Optional.of(newest.follows(phase) ? enter(standing, newest, nowMillis) : standing);
    }
    if (phase.paused()) {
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
    boolean allWork = !isFreeRunning || (rollCall != null && answered >= rollCall.question());
    if (!allWork) {
      return Optional.empty();
    }
    rollCall = null;
    if (!isLoaded(whole, newest)) {
      return Optional.empty();
    }
    pausedMillis = nowMillis;
    return Optional.of(standing.withEach(each -> each.withProgram(phase.revision(), true)));
  }

  private static boolean isLoaded(Report whole, Revision newest) {
    return whole.current() && whole.loaded() >= newest.number();
  }

  private Standing enter(Standing standing, Revision newest, long nowMillis) {
    drainMillis = FIRST_DRAIN_MILLIS;
    pausedMillis = nowMillis;
    return standing.withEach(each -> each.withProgram(newest.number(), newest.held()));
  }

  private Optional<Standing> callOffIfDue(Standing standing, Revision newest, long nowMillis) {
    boolean isOverdue = isFreeRunning && nowMillis - pausedMillis >= drainMillis;
    boolean isDue =
        switch (newest.present()) {
          case MAY_BE_HELD -> false;
          case LAPSED_HOLD -> isOverdue || !newest.follows(standing.first());
          case NOT_HELD -> isOverdue;
        };
    if (!isDue) {
      return Optional.empty();
    }
    drainMillis *= 2;
    restEndMillis = nowMillis + REST_MILLIS;
    return Optional.of(standing.withEach(Phase::calledOff));
  }
}
