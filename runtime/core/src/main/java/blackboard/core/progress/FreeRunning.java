package blackboard.core.progress;

import blackboard.core.progress.Cuts.Waiting;
import java.util.List;
import java.util.Optional;

/**
 * A space whose rules fire at once. It leaves a version only when a reader wants it, and closes it
 * when the chunks that were sent in it have all arrived. The end is found by a numbered question,
 * for which nothing is logged.
 */
final class FreeRunning implements SpaceProtocol {
  private long wantedVersion = -1;
  private long lastQuestion;
  private long wantedQuestion;
  private boolean asking;

  FreeRunning(long term) {
    lastQuestion = Signal.beforeQuestionsOf(term);
  }

  @Override
  public Goal fresh(CoordinatorState standing) {
    wantedVersion = Math.max(wantedVersion, standing.first().version());
    return new Goal.Version(standing.first().version());
  }

  @Override
  public boolean wants(long version) {
    return version <= wantedVersion;
  }

  /** A deposed leader gets no answer to a question that is yet to be asked. */
  @Override
  public Goal end(CoordinatorState standing) {
    wantedQuestion = lastQuestion + 1;
    return new Goal.Quiet(wantedQuestion);
  }

  @Override
  public boolean isAtRest(CoordinatorState standing, Report whole, Ending readable) {
    return whole.isSettled() && !whole.rulePaused();
  }

  /** One question at a time, or a stream of awaits would keep any from being answered. */
  @Override
  public long ask(
      CoordinatorState standing, boolean endAwaited, boolean answered, boolean isAtRest) {
    if (endAwaited && wantedQuestion > lastQuestion && (answered || !asking)) {
      lastQuestion++;
    }
    asking = endAwaited;
    return asking ? lastQuestion : Signal.NO_QUESTION;
  }

  @Override
  public CoordinatorState next(CoordinatorState standing, List<Report> reports, long nowMillis) {
    Phase phase = standing.first();
    Report report = reports.getFirst();
    if (!report.current()) {
      return standing;
    }
    CoordinatorState next = standing;
    if (isUnderWay(standing, 0) && report.late().isZero()) {
      long left = phase.version() - 1;
      next = standing.with(0, phase.closing(left)).with(new Ending(left, report.parkedBefore()));
    }
    if (wantedVersion == phase.closed() && !standing.hasEnding(wantedVersion)) {
      // It was torn, and its readers wait for the next.
      wantedVersion++;
    }
    // Partitions that have stood still, or been overfed meanwhile, first get on with their tasks.
    Waiting waiting = report.cuts().waiting();
    boolean opens =
        !isUnderWay(next, 0) && wantedVersion >= phase.version() && !waiting.holdsUpNextCut();
    return opens ? next.with(0, next.first().nextVersion(0)) : next;
  }

  @Override
  public void heard(List<Due> dues) {}

  @Override
  public List<Optional<List<Due>>> openings(CoordinatorState decided) {
    return List.of(Optional.empty());
  }

  @Override
  public long dueMillis() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isUnderWay(CoordinatorState standing, int tier) {
    return standing.first().closed() < standing.first().version() - 1;
  }

  @Override
  public String describe(Phase phase) {
    return "";
  }
}
