package blackboard.core.progress;

import java.util.List;

/**
 * A space that works in runs. A tier admits a run, opens each stage when it has settled, and ends
 * the run when no stage is left. Nothing is then in flight within it, so it closes the run's
 * version as it leaves it. The run can be read once the last tier has ended it.
 *
 * <p>Tier 0 <i>cuts</i> a run when something waits for one, while later tiers may still be working
 * on earlier runs. A later tier admits a run once the tier before has ended it, and it holds every
 * chunk that was sent to it in that run. So the serial order is by run, and then by tier. A
 * <i>joint</i> run is admitted, staged and ended by all tiers at once, with no other run open.
 */
final class InRuns implements Protocol {
  private final Spacing spacing;
  private long wantedRun;
  private long dueMillis = Long.MAX_VALUE;

  /** The first run needs no asking, so that a new space has a version to read. */
  InRuns(long firstVersion, int tiers, long nowMillis) {
    spacing = new Spacing(tiers, nowMillis);
    wantedRun = firstVersion;
  }

  /** No tier is ahead of the first, so no write has a later stamp than that tier gives. */
  @Override
  public Goal fresh(Standing standing) {
    wantedRun = Math.max(wantedRun, standing.first().nextRun());
    return new Goal.Version(standing.first().nextRun());
  }

  @Override
  public Goal end(Standing standing) {
    return fresh(standing);
  }

  @Override
  public long ask(boolean endAwaited, boolean answered) {
    return Signal.NO_QUESTION;
  }

  @Override
  public Standing next(Standing standing, List<Report> reports, long nowMillis) {
    dueMillis = Long.MAX_VALUE;
    if (standing.first().paused()) {
      return standing;
    }
    if (standing.first().joint()) {
      return nextTogether(standing, Report.sum(reports));
    }
    Standing next = standing;
    for (int tier = 0; tier < standing.tiers(); tier++) {
      if (reports.get(tier).current()) {
        next = advance(next, tier, reports.get(tier));
      }
    }
    boolean mayCut =
        reports.getFirst().current() && !next.first().isAdmitted() && isWanted(standing, reports);
    spacing.note(standing, next, nowMillis);
    if (!mayCut) {
      return next;
    }
    if (next.tiers() > 1 && reports.getFirst().crossing().wantsJoint()) {
      return next.equals(standing) ? join(standing, reports) : next;
    }
    return cut(next, nowMillis);
  }

  private Standing advance(Standing standing, int tier, Report report) {
    Phase phase = standing.phases().get(tier);
    if (!phase.isAdmitted()) {
      boolean hasAllChunks =
          tier > 0
              && isUnderWay(standing, tier)
              && Crossing.of(tier, standing.ending(phase.version()).sent())
                  .equals(report.crossing().received());
      return hasAllChunks ? standing.with(tier, phase.atStage(0)) : standing;
    }
    if (!report.isSettledWithinTier() || report.rulePaused()) {
      return standing;
    }
    return report.nextStage() != Report.NO_STAGE
        ? standing.with(tier, phase.atStage(report.nextStage()))
        : standing.with(tier, phase.ended()).with(standing.ending(phase.version()).plus(report));
  }

  private static Standing nextTogether(Standing standing, Report whole) {
    if (!whole.isSettled() || whole.rulePaused()) {
      return standing;
    }
    return whole.nextStage() != Report.NO_STAGE
        ? standing.withEach(phase -> phase.atStage(whole.nextStage()))
        : standing
            .withEach(Phase::ended)
            .with(new Ending(standing.first().version(), whole.parked()));
  }

  /** While a tier admits a run, its inbox is not yet a sign that it wants another. */
  private boolean isWanted(Standing standing, List<Report> reports) {
    long run = standing.first().nextRun();
    for (int tier = 0; tier < standing.tiers(); tier++) {
      Phase phase = standing.phases().get(tier);
      Report report = reports.get(tier);
      if (report.current()
          && report.wantsRun()
          && (report.quiet() || !phase.isAdmitted())
          && phase.nextRun() == run) {
        return true;
      }
    }
    return wantedRun >= run;
  }

  private static Standing join(Standing standing, List<Report> reports) {
    return standing.last().equals(standing.first()) && Report.sum(reports).current()
        ? standing.withEach(Phase::joined)
        : standing;
  }

  private Standing cut(Standing standing, long nowMillis) {
    long earliestMillis = spacing.nextCutMillis(standing);
    if (nowMillis < earliestMillis) {
      dueMillis = earliestMillis;
      return standing;
    }
    Standing next = standing.with(0, standing.first().atStage(0));
    spacing.note(standing, next, nowMillis);
    return next;
  }

  @Override
  public long dueMillis() {
    return dueMillis;
  }

  /** A replica that has yet to hear of the end holds a read until it does. */
  @Override
  public long readable(Standing standing, List<Report> reports) {
    return standing.last().closed();
  }

  @Override
  public boolean isUnderWay(Standing standing, int tier) {
    Phase phase = standing.phases().get(tier);
    return phase.isAdmitted()
        || (tier > 0 && standing.phases().get(tier - 1).closed() >= phase.version());
  }

  @Override
  public String describe(Phase phase) {
    return phase.isAdmitted()
        ? "run %d is in stage %d: ".formatted(phase.version(), phase.stage())
        : "";
  }
}
