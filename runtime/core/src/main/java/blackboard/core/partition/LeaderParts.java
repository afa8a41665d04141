package blackboard.core.partition;

import blackboard.core.admission.Admission;
import blackboard.core.channel.ChannelPace;
import blackboard.core.channel.EndMarks;
import blackboard.core.channel.Outgoing;
import blackboard.core.channel.Receivers;
import blackboard.core.channel.Senders;
import blackboard.core.engine.Engine;
import blackboard.core.engine.StagePredictor;
import blackboard.core.engine.tuples.Ages;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Code;
import blackboard.core.store.Store;
import blackboard.core.verbs.Calls;
import blackboard.core.verbs.LeaderInspection;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.ReplyIndex;
import blackboard.core.verbs.TriggerLimit;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one term of leading, wired together, and the facts that follow from several of them.
 * All here but the store is thrown away when the term ends.
 */
final class LeaderParts {
  final Surroundings surroundings;
  final LeadersRoom room;
  final long term;
  final Context context;
  final Ledger ledger;
  final Tiering tiering;
  final Joining joining;
  final Ages ages;
  final Outgoing outgoing;
  final ChannelPace pace;
  final RunAdmission admission;
  final Admission intake;
  final Receivers receivers;
  final Senders senders;
  final Calls calls;
  final Revisions revisions;
  final Regrouper regrouper;
  final IndexBuilder indexBuilder;
  final Tracker tracker;
  final EndMarks endMarks;
  final Opening opening;
  final Cutting cutting;
  final RunQuestions runQuestions;
  final RunTimes runTimes;
  final Blockers blockers;
  final Sampler sampler;
  private final long zeroNanos;
  private @Nullable Engine engine;
  private @Nullable ExpirySweep sweep;
  private @Nullable StagePredictor predictor;
  private int engineRevision;

  LeaderParts(
      Group group,
      SpaceSpec spec,
      LeadersSurroundings surroundings,
      Leadership leadership,
      UncommittedEntries log,
      ReplyIndex replies,
      Supplier<LeaderInspection> inspection) {
    this.surroundings = surroundings;
    room = surroundings.room();
    term = leadership.term();
    Store store = log.newest().fork();
    tiering = new Tiering(store, spec);
    context = new Context(store, group.partition(), tiering.table(), spec.traced());
    context.raiseLevel(surroundings.level());
    ledger = new Ledger(context, spec.firstVersion());
    joining = new Joining(context);
    ages = new Ages(context);
    zeroNanos = surroundings.nanos() - context.clockMillis * 1_000_000;
    context.runningClock = () -> millisAt(surroundings.nanos());
    outgoing = new Outgoing(leadership, group.space(), ledger.life().number());
    long channelBytes = surroundings.limits().channelBytes();
    pace = new ChannelPace(surroundings.limits().unpacedChannels());
    intake = new Admission(surroundings.limits().backlogTasks(), context.clockMillis);
    admission = new RunAdmission(context, ledger, intake);
    receivers = new Receivers(context, ledger, outgoing, pace, admission, room, channelBytes);
    senders = new Senders(context, ledger, outgoing, receivers, surroundings);
    var overload = new TriggerLimit(intake);
    calls =
        new Calls(
            context, term, ledger, outgoing, senders, surroundings, overload, replies, inspection);
    revisions = new Revisions(context, ledger, surroundings);
    regrouper = new Regrouper(context, ledger, surroundings, room);
    indexBuilder = new IndexBuilder(context, ledger, surroundings);
    tracker =
        new Tracker(context, ledger, log, outgoing, revisions, new StageClock(surroundings), term);
    endMarks = new EndMarks(context.partition, ledger, outgoing);
    opening = new Opening(context, receivers, this::owedIn);
    cutting = new Cutting(context, outgoing);
    runQuestions = new RunQuestions(ledger, outgoing);
    runTimes = new RunTimes(context, ledger, outgoing);
    blockers = new Blockers(context, ledger, admission, receivers, tracker::question);
    sampler = new Sampler(context);
  }

  Mode mode() {
    if (regrouper.isUnderWay()) {
      return Mode.REGROUPING;
    } else if (currentEngine() == null) {
      return Mode.AWAITING_PROGRAM;
    } else if (cutting.standsStill()) {
      return Mode.CUTTING;
    }
    return switch (blockers.ofRun()) {
      case TAKER, OLD_ROUND, TIME -> Mode.RUN_HELD;
      case WRITES -> Mode.ADMITTING;
      case NONE -> isStageOpen() ? Mode.RUNNING : Mode.AWAITING_STAGE;
    };
  }

  /** Whether a timer or a lease holds up the run until its time is known. */
  boolean awaitsRunTime() {
    Engine current = currentEngine();
    return admission.awaitsRunTime()
        || (ledger.lacksRunTime() && current != null && current.hasTimerInDoubt());
  }

  /** Whether tasks may run and chunks be accepted, as far as the stage's opening goes. */
  boolean isStageOpen() {
    return !isInRuns() || opening.isPassed(ledger.phase()) || awaitsEarlierTiers();
  }

  private Optional<List<Due>> owedIn(Phase phase) {
    return phase.ahead() ? endMarks.owedIn(phase.version()) : tracker.opening(phase);
  }

  /**
   * Whether it has entered a run ahead of its turn, and may not start yet. As in a pause, it still
   * accepts what cannot wait, since a full channel would keep an earlier tier from ever ending.
   */
  boolean awaitsEarlierTiers() {
    Phase phase = ledger.phase();
    return phase.ahead()
        && (phase.paused()
            || !tiersGoAhead()
            || !(opening.isPassed(phase) || opening.isReady(phase)));
  }

  boolean tiersGoAhead() {
    return engine != null && engine.schema().tiersInAnyOrder();
  }

  /** Starts to ready the store for this code. */
  void expect(Code code) {
    indexBuilder.expect(code.schema());
    regrouper.expect(code);
  }

  /** Replaces the engine by one that runs this code. */
  void use(Code code) {
    Schema schema = code.schema();
    List<String> pausedRules = code.spec().pauses().rules();
    engineRevision = code.spec().revision();
    context.isPausedByRestore =
        code.spec().isPausedByRestore() && pausedRules.containsAll(schema.pausableNames());
    var next = new Engine(context, senders, room, schema, pausedRules, calls);
    if (code.spec().passesPausedTimers()) next.passPausedTimers();
    engine = next;
    sweep =
        new ExpirySweep(context, surroundings, room, next, calls.order(), term + engineRevision);
    predictor = schema.inRuns() ? new StagePredictor(schema, pausedRules) : null;
    context.revision = engineRevision;
    ages.use(schema);
    ages.noteRestoring(code.spec().isRestoring());
    calls.use(next);
  }

  /** The engine, even if the phase has left its revision behind. */
  @Nullable Engine lastEngine() {
    return engine;
  }

  /** The engine, if it is of the phase's revision or of a later one, which may only drain. */
  @Nullable Engine currentEngine() {
    return hasEngineFor(ledger.phase().revision()) ? engine : null;
  }

  boolean hasEngineFor(int revision) {
    return engine != null && engineRevision >= revision;
  }

  Engine requireEngine() {
    Engine current = currentEngine();
    if (current == null) {
      throw Refusal.noProgram();
    }
    return current;
  }

  @Nullable StagePredictor predictor() {
    return mayStartTasks() ? predictor : null;
  }

  /** Rows expire only while tasks could run, and no deploy is checking the tuples. */
  Optional<ExpirySweep> sweep() {
    return sweep == null || sweep.isIdle() || context.held || !mayExpireRows()
        ? Optional.empty()
        : Optional.of(sweep);
  }

  private boolean mayExpireRows() {
    return !ledger.phase().paused() && isAtPhasesRevision() && mode() != Mode.CUTTING;
  }

  boolean isAtPhasesRevision() {
    return engineRevision == ledger.phase().revision();
  }

  boolean mayStartTasks() {
    return !ledger.phase().paused() && isAtPhasesRevision() && !awaitsEarlierTiers();
  }

  boolean isInRuns() {
    return engine != null && engine.schema().inRuns();
  }

  long backlog() {
    return (engine == null ? 0 : engine.backlog())
        + receivers.arrivalBytes() / PartitionLimits.TASK_BYTES;
  }

  /** Tells the admission of writes how things stand, and this partition's senders. */
  void weighWork(Engine current) {
    intake.note(
        new Admission.Figures(
            isInRuns(),
            isInRuns() ? current.firedInAll() : current.triedInAll(),
            current.readyCount(),
            backlog(),
            receivers.acceptedBytes(),
            receivers.arrivalBytes(),
            pace.spanMillis()));
    outgoing.tellExcess(intake.excessToTell());
  }

  /** {@link #nextTimerMillis} by {@link Surroundings#nanos}, in milliseconds and rounded up. */
  long nextTimerOnNodesClock() {
    long millis = nextTimerMillis();
    return millis == Long.MAX_VALUE ? millis : millis + Math.ceilDiv(zeroNanos, 1_000_000);
  }

  long nextTimerMillis() {
    return Math.min(
        calls.nextLeaseEndMillis(), engine == null ? Long.MAX_VALUE : engine.nextTimerMillis());
  }

  /** Moves the partition's clock on, and returns the reading that it used. */
  long readClock() {
    // In this order, a pause between the two readings can only make an instant late.
    long epochMillis = surroundings.epochMillis();
    long nanos = surroundings.nanos();
    context.clockMillis = Math.max(context.clockMillis, millisAt(nanos));
    context.slowdown = surroundings.slowdown();
    if (context.wallClock.set(epochMillis, context.clockMillis, context.store) && engine != null) {
      engine.followWallClock();
    }
    return nanos;
  }

  private long millisAt(long nanos) {
    return (nanos - zeroNanos) / 1_000_000;
  }
}
