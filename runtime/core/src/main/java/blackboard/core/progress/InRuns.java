package blackboard.core.progress;

/**
 * A space that works in runs. A run is admitted when something waits for it, each stage opens when
 * the space has settled, and the run ends when no stage is left. Nothing is then in flight, so the
 * run's version is closed as it is left.
 */
final class InRuns implements Protocol {
  private long wantedRun;

  /** The first run needs no asking, so that a new space has a version to read. */
  InRuns(long firstVersion) {
    wantedRun = firstVersion;
  }

  @Override
  public Goal fresh(Phase phase) {
    wantedRun = Math.max(wantedRun, phase.nextRun());
    return new Goal.Version(phase.nextRun());
  }

  @Override
  public Goal end(Phase phase) {
    return fresh(phase);
  }

  @Override
  public long ask(boolean endAwaited, boolean answered) {
    return Signal.NO_QUESTION;
  }

  @Override
  public Phase next(Phase phase, Report report) {
    if (phase.paused()) {
      return phase;
    }
    if (!phase.isAdmitted()) {
      return isWanted(phase, report) ? phase.atStage(0) : phase;
    }
    if (!report.isSettled() || report.rulePaused()) {
      return phase;
    }
    if (report.nextStage() != Report.NO_STAGE) {
      return phase.atStage(report.nextStage());
    }
    return phase
        .closing(phase.version())
        .nextVersion(isWanted(phase, report) ? 0 : Phase.BETWEEN_RUNS);
  }

  private boolean isWanted(Phase phase, Report report) {
    return report.wantsRun() || wantedRun >= phase.nextRun();
  }

  @Override
  public Ending ending(Phase phase, Report report) {
    return new Ending(phase.version(), report.parked());
  }

  @Override
  public boolean isUnderWay(Phase phase) {
    return phase.isAdmitted();
  }

  @Override
  public String describe(Phase phase) {
    return phase.isAdmitted()
        ? "run %d is in stage %d: ".formatted(phase.version(), phase.stage())
        : "";
  }
}
