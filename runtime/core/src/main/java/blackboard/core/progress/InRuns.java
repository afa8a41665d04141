package blackboard.core.progress;

import blackboard.wire.space.PartitionTable;
import java.util.List;
import java.util.Optional;

/**
 * A space that works in runs. A tier admits a run, opens each stage when it has settled, and ends
 * the run when no stage is left. Nothing is then in flight within it, so it closes the run's
 * version as it leaves it. The run can be read once the last tier has ended it.
 *
 * <p>Tier 0 <i>cuts</i> a run when something waits for one, while later tiers may still be working
 * on earlier runs. A later tier admits a run once the tier before has ended it, and its {@link
 * Openings opening} names the chunks to wait for. So the serial order is by run, then by tier. A
 * <i>joint</i> run is admitted, staged and ended by all tiers at once, with no other run open.
 *
 * <p>If the program allows it, a later tier enters a run {@link Phase#ahead ahead} of its turn, and
 * its partitions start when they see fit. The opening then only seals the run. It is the same
 * opening, and only reports from after it can end the stage, so no guess can end a run too soon.
 */
final class InRuns implements SpaceProtocol {
  private final Spacing spacing;
  private final RunPace pace = new RunPace();
  private final Openings openings;
  private final RollCall rollCall = new RollCall();

  /** The first run that this coordinator has begun, or will, under the present revision. */
  private long firstOwnRun = Long.MAX_VALUE;

  private int revision = -1;

  /** The newest run that somebody waits for. It starts without regard to the pace. */
  private long wantedRun;

  private long dueMillis = Long.MAX_VALUE;
  private boolean tiersGoAhead;

  /** The first run needs no asking, so that a new space has a version to read. */
  InRuns(long firstVersion, PartitionTable table, long term, long nowMillis) {
    spacing = new Spacing(table.tiers(), nowMillis);
    openings = new Openings(table, term);
    wantedRun = firstVersion;
  }

  /** No tier is ahead of the first, so no write has a later stamp than that tier gives. */
  @Override
  public Goal fresh(CoordinatorState standing) {
    wantedRun = Math.max(wantedRun, standing.first().nextRun());
    return new Goal.Version(standing.first().nextRun());
  }

  @Override
  public Goal freshOrUnchanged(CoordinatorState standing) {
    return rollCall.wish(standing.first().nextRun(), openings.nextQuestion());
  }

  /** A run from before a failover or a deploy never counts, which spares asking what those did. */
  @Override
  public boolean isAtRest(CoordinatorState standing, Report whole, Ending readable) {
    return isBetweenRuns(standing)
        && standing.first().revision() == revision
        && readable.version() == standing.first().closed()
        && readable.version() >= firstOwnRun
        && whole.isSettled()
        && !whole.wantsRun()
        && !whole.rulePaused();
  }

  private static boolean isBetweenRuns(CoordinatorState standing) {
    return standing.phases().stream()
        .allMatch(phase -> !phase.isAdmitted() && phase.closed() == standing.first().closed());
  }

  @Override
  public boolean wants(long version) {
    return version <= wantedRun;
  }

  @Override
  public Goal end(CoordinatorState standing) {
    return fresh(standing);
  }

  @Override
  public void pace(long mostMillis) {
    pace.allow(mostMillis);
  }

  @Override
  public void letTiersGoAhead(boolean isAllowed) {
    tiersGoAhead = isAllowed;
  }

  @Override
  public long ask(
      CoordinatorState standing, boolean endAwaited, boolean answered, boolean isAtRest) {
    long run = standing.first().nextRun();
    if (standing.first().revision() != revision) {
      revision = standing.first().revision();
      firstOwnRun = run;
    }
    if (isAtRest) {
      rollCall.rested(rollCall.question());
    }
    long question = openings.ask(standing, answered);
    if (answered || openings.isAsking()) {
      rollCall.end();
    }
    if (openings.isAsking()) {
      return question;
    }
    if (answered && rollCall.awaits(run) && wantedRun < run && isBetweenRuns(standing)) {
      if (isAtRest) {
        rollCall.begin(openings.takeQuestion());
      } else {
        wantedRun = run;
      }
    }
    return rollCall.question();
  }

  @Override
  public void heard(List<Due> dues) {
    openings.heard(dues);
  }

  @Override
  public List<Optional<List<Due>>> openings(CoordinatorState decided) {
    return openings.decided(decided);
  }

  @Override
  public CoordinatorState next(CoordinatorState standing, List<Report> reports, long nowMillis) {
    dueMillis = Long.MAX_VALUE;
    if (standing.first().paused()
        || openings.isAsking()
        || rollCall.question() != Signal.NO_QUESTION) {
      return standing;
    }
    if (standing.first().joint()) {
      return nextTogether(standing, Report.sum(reports));
    }
    Phase first = standing.first();
    long newestPassedCut = reports.getFirst().current() ? first.nextRun() - 1 : first.closed();
    CoordinatorState next = standing;
    for (int tier = 0; tier < standing.tiers(); tier++) {
      next = advance(next, tier, reports.get(tier));
      Phase phase = next.phases().get(tier);
      // All its partitions reported the last run, so none need have reported its end.
      if (!phase.isSealed() && isUnderWay(next, tier)) {
        next = next.with(tier, phase.atStage(0));
      } else if (tiersGoAhead && mayGoAhead(next, tier, newestPassedCut)) {
        next = next.with(tier, phase.enteredAhead());
      }
    }
    if (!standing.hasEnding(standing.last().closed())) {
      // That run was torn, and its readers wait for the next.
      wantedRun = Math.max(wantedRun, standing.last().closed() + 1);
    }
    // A partition that still waits for its program cannot say whether the run must be joint.
    boolean ready =
        next.tiers() > 1 ? reports.getFirst().isSettledWithinTier() : reports.getFirst().current();
    boolean isWanted = isWanted(standing, reports);
    if (isWanted && rollCall.awaits(first.nextRun())) {
      wantedRun = Math.max(wantedRun, first.nextRun());
    }
    boolean mayCut = ready && !next.first().isAdmitted() && isWanted;
    if (ready && !next.first().isAdmitted() && next.first().closed() == next.last().closed()) {
      pace.betweenRuns(isWanted);
    }
    spacing.note(standing, next, nowMillis);
    pace.noteEnded(next.last().closed(), nowMillis);
    if (!mayCut) {
      return next;
    }
    if (next.tiers() > 1 && reports.getFirst().crossing().wantsJoint()) {
      return next.equals(standing) ? join(standing, reports) : next;
    }
    return cut(next, nowMillis);
  }

  /**
   * A tier that is in a run gives its writes the next. So no partition of the first tier may still
   * be giving them this one.
   */
  private static boolean mayGoAhead(CoordinatorState standing, int tier, long newestPassedCut) {
    Phase phase = standing.phases().get(tier);
    return tier > 0
        && !phase.isAdmitted()
        && phase.version() <= newestPassedCut
        && phase.version() < standing.phases().get(tier - 1).nextRun();
  }

  private static CoordinatorState advance(CoordinatorState standing, int tier, Report report) {
    Phase phase = standing.phases().get(tier);
    if (!phase.isSealed() || !report.isSettledWithinTier() || report.rulePaused()) {
      return standing;
    }
    return report.lowestStage() != Report.NO_STAGE
        ? standing.with(tier, phase.atStage(report.lowestStage()))
        : standing.ending(tier, report);
  }

  private static CoordinatorState nextTogether(CoordinatorState standing, Report whole) {
    if (!whole.isSettled() || whole.rulePaused()) {
      return standing;
    }
    return whole.lowestStage() != Report.NO_STAGE
        ? standing.withEach(phase -> phase.atStage(whole.lowestStage()))
        : standing
            .withEach(Phase::ended)
            .with(new Ending(standing.first().version(), whole.parked()));
  }

  /** While a tier admits a run, its inbox is not yet a sign that it wants another. */
  private boolean isWanted(CoordinatorState standing, List<Report> reports) {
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

  private static CoordinatorState join(CoordinatorState standing, List<Report> reports) {
    return standing.last().equals(standing.first()) && Report.sum(reports).current()
        ? standing.withEach(Phase::joined)
        : standing;
  }

  private CoordinatorState cut(CoordinatorState standing, long nowMillis) {
    long earliestMillis = spacing.nextCutMillis(standing);
    if (wantedRun < standing.first().nextRun()) {
      earliestMillis = Math.max(earliestMillis, pace.nextRunMillis());
    }
    if (nowMillis < earliestMillis) {
      dueMillis = earliestMillis;
      return standing;
    }
    CoordinatorState next = standing.with(0, standing.first().atStage(0));
    spacing.note(standing, next, nowMillis);
    pace.runBegins(standing.first().nextRun(), nowMillis);
    return next;
  }

  @Override
  public long dueMillis() {
    return dueMillis;
  }

  @Override
  public boolean isUnderWay(CoordinatorState standing, int tier) {
    Phase phase = standing.phases().get(tier);
    return phase.isSealed()
        || (tier > 0 && standing.phases().get(tier - 1).closed() >= phase.version());
  }

  @Override
  public String describe(Phase phase) {
    return phase.isAdmitted()
        ? "run %d is in stage %d: ".formatted(phase.version(), phase.stage())
        : "";
  }
}
