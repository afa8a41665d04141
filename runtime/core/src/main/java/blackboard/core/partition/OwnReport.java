package blackboard.core.partition;

import blackboard.core.engine.Engine;
import blackboard.core.engine.ExpiredRows;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.progress.TierCrossing;
import blackboard.core.room.Remedy;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.verbs.LeaderInspection;
import blackboard.program.Schema;
import blackboard.wire.RefusalCode;
import blackboard.wire.space.Reply;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a leader says of its own partition: to the coordinator, and in words to a user. */
final class OwnReport {
  private final LeaderParts parts;
  private final Context context;
  private final Ledger ledger;

  OwnReport(LeaderParts parts) {
    this.parts = parts;
    context = parts.context;
    ledger = parts.ledger;
  }

  Report make(Optional<Loaded> loaded) {
    boolean inRuns = loaded.isPresent() && loaded.get().schema().inRuns();
    Engine current = parts.currentEngine();
    parts.blockers.noteAsk();
    boolean asked = inRuns || parts.tracker.isAskedIfQuiet();
    String waitsFor = asked ? waitsFor() : "";
    boolean quiet = asked && waitsFor.isEmpty();
    int nextStage = current == null ? Report.NO_STAGE : current.nextStage();
    boolean rulePaused = current != null && current.holdsTriggerOfPausedRule();
    long parked = Tuples.parkedCount(context.store);
    return new Report(
        true,
        inRuns ? Balance.ZERO : parts.blockers.ofVersion(),
        quiet,
        quiet ? ledger.unsettled() : Balance.ZERO,
        nextStage,
        ledger.deferredStage(),
        rulePaused,
        inRuns && wantsRun(nextStage != Report.NO_STAGE || rulePaused, parked),
        parked,
        ledger.parkedBefore(),
        context.table.tiers() == 1 ? TierCrossing.NONE : crossing(current),
        parts.cutting.report(current != null && parts.receivers.isOverfed(current)),
        parts.revisions.objection().isPresent()
            ? ledger.phase().revision()
            : parts.blockers.readyRevision(loaded.map(it -> it.spec().revision()).orElse(0)),
        waitsFor);
  }

  private boolean wantsRun(boolean hasTasks, long parked) {
    Engine current = parts.currentEngine();
    return !context.store.isEmpty(Trees.INBOX)
        || parts.calls.wantsRun()
        || (current != null && parts.tiering.awaitsJointRun(current.schema()))
        || parts.nextTimerMillis() <= context.clockMillis
        || (!ledger.phase().isAdmitted()
            && (hasTasks
                || parts.backlog() > 0
                || !ledger.isAsRunLeftIt(parked)
                || context.indexes.anyBuiltIn(ledger.version())));
  }

  private TierCrossing crossing(@Nullable Engine current) {
    Optional<Schema> schema = Optional.ofNullable(current).map(Engine::schema);
    return ledger.crossing(
        parts.joining.isWished() || parts.tiering.wantsJoint(ledger.phase(), schema));
  }

  LeaderInspection inspection() {
    Engine current = parts.requireEngine();
    Optional<String> objection = parts.revisions.objection();
    RefusalCode code = objection.isPresent() ? RefusalCode.NEEDS_DEPLOY : RefusalCode.NONE;
    String waitsFor = objection.orElseGet(this::waitsFor);
    if (waitsFor.isEmpty() && ledger.phase().paused()) {
      waitsFor =
          ("partition %d starts no task until partition 0 ends a deploy's pause; every partition"
                  + " must have its majority and the program, so see cluster status")
              .formatted(context.partition);
    }
    return new LeaderInspection(context, current, ledger.phase(), waitsFor, code);
  }

  /** Only the numbers of its statistics, which take no user code. They need the program. */
  Optional<Reply.Stats> figures(long busyNanos) {
    return Optional.ofNullable(parts.currentEngine())
        .map(engine -> new LeaderInspection(context, engine, ledger.phase(), "", RefusalCode.NONE))
        .map(inspection -> inspection.stats(parts.term, busyNanos, List.of()));
  }

  /** What can make no progress for lack of room. */
  Optional<String> stall() {
    if (parts.regrouper.isUnderWay()) {
      return parts.regrouper.stall();
    }
    return Optional.ofNullable(parts.lastEngine())
        .filter(Engine::isStalled)
        .map(this::shortage)
        .or(parts.indexBuilder::stall);
  }

  /** What no room would mend. */
  Optional<String> needForOperator() {
    if (parts.regrouper.isUnderWay()) {
      return Optional.empty();
    }
    return parts
        .revisions
        .objection()
        .or(() -> ofExpiries(ExpiredRows::problem).map(it -> it + "; see 'blackboard explain'"));
  }

  private Optional<String> ofExpiries(Function<ExpiredRows, Optional<String>> problem) {
    Engine engine = parts.currentEngine();
    return engine == null || engine.expiries().isEmpty()
        ? Optional.empty()
        : engine.expiries().stream().flatMap(it -> problem.apply(it).stream()).findFirst();
  }

  /** The statistics also tell of rows that cannot expire, which keep no task from running. */
  Reply stats(long busyNanos) {
    LeaderInspection own = inspection();
    String waitsFor =
        own.waitsFor().isEmpty()
            ? ofExpiries(ExpiredRows::problemWithKey).orElse("")
            : own.waitsFor();
    return new LeaderInspection(context, own.engine(), own.phase(), waitsFor, own.code())
        .stats(parts.term, busyNanos);
  }

  /** What keeps this partition from being quiet, or nothing. */
  private String waitsFor() {
    Engine current = parts.currentEngine();
    Phase phase = ledger.phase();
    String what;
    if (current != null && !phase.paused() && parts.awaitsEarlierTiers()) {
      what = "waits for the earlier tiers";
    } else if (current == null || !(parts.mayStartTasks() || phase.paused())) {
      what = awaitedRevision();
    } else if (parts.blockers.takerBlocksQuiet(parts.mayStartTasks() ? current : null)) {
      what = "waits to hear whether a taker keeps its tuples";
    } else if (parts.awaitsRunTime()) {
      what = "waits for partition 0 to say when the run began";
    } else {
      what =
          switch (parts.mode()) {
            case REGROUPING, AWAITING_PROGRAM -> awaitedRevision();
            case RUN_HELD, ADMITTING -> "is admitting the run's writes";
            case AWAITING_STAGE -> "waits for the tuples of stage " + phase.stage();
            case CUTTING, RUNNING -> activity(current);
          };
    }
    return what.isEmpty() ? "" : "partition " + context.partition + " " + what;
  }

  private String awaitedRevision() {
    return "waits for revision " + Math.max(1, ledger.phase().revision()) + " of the program";
  }

  private String activity(Engine engine) {
    return switch (engine.activity()) {
      case NONE -> parts.receivers.hasArrivals() ? "is taking in tuples" : "";
      case TASKS -> "has tasks to run";
      case RESERVATIONS -> "waits for a reservation" + awaitedPartition(engine, "at");
      case CHANNEL_FULL ->
          "has a full channel"
              + awaitedPartition(engine, "to")
              + (engine.awaitedPartition().filter(parts.senders::isPressed).isPresent()
                  ? ", which has no room; " + Remedy.forSpace(parts.surroundings)
                  : "");
      case PACING -> "holds tasks back until earlier outputs have reached other nodes";
      case NODE_FULL -> "has stopped for lack of room: " + shortage(engine);
    };
  }

  private static String awaitedPartition(Engine engine, String preposition) {
    return engine.awaitedPartition().map(it -> " " + preposition + " partition " + it).orElse("");
  }

  private String shortage(Engine engine) {
    return engine.shortage().orElse("a rule waits") + ", and " + parts.room.whyNot();
  }
}
