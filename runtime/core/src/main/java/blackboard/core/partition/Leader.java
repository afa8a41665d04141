package blackboard.core.partition;

import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.channel.Receivers;
import blackboard.core.channel.Senders;
import blackboard.core.engine.Engine;
import blackboard.core.engine.matching.OwedMerges;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.ledger.Ledger;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Urgency;
import blackboard.core.progress.CoordinatorState;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.progress.Signal;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.verbs.Calls;
import blackboard.core.verbs.LeaderInspection;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.ReplyIndex;
import blackboard.wire.FormatChange;
import blackboard.wire.Group;
import blackboard.wire.Timeline;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading a partition. Each {@link #step} is a batch: it enters any later phase, serves
 * calls, accepts chunks, runs tasks, proposes the net effect as one entry, and reports. Its {@link
 * Mode} says which of those it may do.
 */
final class Leader {
  /** How often to look whether a full node has room again, or an awaited program has come. */
  private static final long FULL_MILLIS = 100;

  /** Where writes start tasks at once, a batch takes few enough to run them all unwritten. */
  private static final int CALL_BYTES_PER_BATCH = 128 << 10;

  /** This stands for the time of a batch that has work waiting. */
  private static final long AT_ONCE = Long.MIN_VALUE;

  /** What a batch's change of phase asks of it. */
  private record Entered(boolean admitsRun, boolean mustBeLogged) {}

  /**
   * Nodes that this one cannot see store what it sends three times over, and get as much from other
   * nodes, before they can object. So it sends only a small part of its own room at a time.
   */
  private static final int TIMES_SENT_APART = 9;

  private final LeaderParts parts;
  private final OwnReport report;
  private final CallDispatcher dispatcher;
  private final Proposer proposer;
  private final UncommittedEntries log;
  private final Surroundings surroundings;
  private final Context context;
  private final Ledger ledger;
  private final Calls calls;
  private final Senders senders;
  private final Receivers receivers;
  private final Outgoing outgoing;
  private final Tracker tracker;
  private final Cutting cutting;
  private final RunClock runClock;

  /** Absent unless the process keeps a timeline. */
  private final @Nullable ShareClock shareClock;

  private long busyNanos;

  /** Whether the last batch has left its effects to be proposed with those of the next. */
  private boolean entryIsOpen;

  /** The last cut that was put off for a batch, in favour of the changes that waited. */
  private long putOffCut = Signal.NO_CUT;

  /** Whether calls have left merges for several batches, so that it is the tasks' turn. */
  private boolean callsHadTurn;

  Leader(
      Group group,
      SpaceSpec spec,
      LeadersSurroundings surroundings,
      Leadership leadership,
      UncommittedEntries log,
      ReplyIndex replies) {
    this.surroundings = surroundings;
    this.log = log;
    parts = new LeaderParts(group, spec, surroundings, leadership, log, replies, this::inspection);
    report = new OwnReport(parts);
    dispatcher = new CallDispatcher(parts, report, this::busyNanos);
    proposer = new Proposer(parts, log);
    context = parts.context;
    ledger = parts.ledger;
    calls = parts.calls;
    senders = parts.senders;
    receivers = parts.receivers;
    outgoing = parts.outgoing;
    tracker = parts.tracker;
    cutting = parts.cutting;
    runClock = new RunClock(surroundings.delays().runs);
    Timeline timeline = surroundings.delays().timeline;
    shareClock = timeline.isKept() ? new ShareClock(timeline, context, log) : null;
  }

  void receive(int from, Message.Mail mail) {
    if (parts.tiering.cannotFollow(ledger.phase(), mail.phase(), surroundings.program())) {
      return;
    }
    // In runs what a partition hears goes undiminished into what it tells, so it must not go round.
    boolean mayEcho = parts.isInRuns() && context.isInTier(from);
    if (mail.excessMillis() == 0 ? !parts.isInRuns() : senders.feeds(from) && !mayEcho) {
      parts.intake.hear(from, mail.excessMillis());
    }
    boolean bringsWork = false;
    switch (mail.message()) {
      case Message.Data data -> {
        bringsWork = receivers.arrived(from, data);
        senders.committed(from, data.committed());
      }
      case Message.Poke poke -> receivers.poked(from, poke);
      case Message.Ack ack -> senders.acknowledged(from, ack);
      case Message.Claim _ -> senders.claimed(from);
      case Message.Announce _, Message.Expecting _, Message.AskOutcome _, Message.Settled _ -> {
        calls.hearOfOutputs(from, mail.message());
        return;
      }
      case Message.Done done -> {
        parts.endMarks.hear(from, done);
        return;
      }
      case Message.Progress(Signal.WhichRun asked) -> {
        parts.runQuestions.hear(from, asked);
        return;
      }
      case Message.Progress(Signal.ThisRun answer) -> {
        calls.hear(answer, mail.phase());
        return;
      }
      case Message.Progress(Signal.WhenBegun asked) -> {
        parts.runTimes.answer(from, asked);
        tracker.doubt(asked.run());
        return;
      }
      case Message.Progress(Signal.BegunAt answer) -> {
        parts.runTimes.hear(answer);
        return;
      }
      case Message.Progress _, Message.Inquiry _, Message.Stand _ -> {}
    }
    tracker.receive(from, mail, bringsWork);
  }

  /**
   * Whether a mail says that the present run has ended, with this leader's tables just as they are.
   * A deposed leader's may lack what its successor did.
   */
  boolean isFinalIn(Message.Mail mail) {
    return parts.isInRuns()
        && ledger.phase().isAdmitted()
        && mail.phase().closed() == ledger.version()
        && mail.message() instanceof Message.Progress(Signal.Probe probe)
        && parts.term >= probe.finalTerm();
  }

  /** Takes a call, or throws its {@link Refusal}. */
  void call(Caller caller, Request request, int sizeBytes) {
    dispatcher.dispatch(caller, request, sizeBytes);
  }

  /** Runs one batch, and returns the milliseconds until the next is due. */
  long step() {
    if (shareClock == null || !parts.isInRuns()) {
      return mayBeginBatch() ? batch() : Long.MAX_VALUE;
    }
    shareClock.turnBegins(surroundings.nanos());
    boolean begins = mayBeginBatch();
    long waitMillis = begins ? batch() : Long.MAX_VALUE;
    ShareClock.Wait next = waitMillis == 0 ? ShareClock.Wait.THREAD : ShareClock.Wait.INPUT;
    shareClock.turnEnds(ledger.phase(), begins ? next : ShareClock.Wait.LOG, surroundings.nanos());
    return waitMillis;
  }

  private long batch() {
    long startNanos = parts.readClock();
    boolean isTimed = parts.sampler.isTiming();
    long threadNanos = isTimed ? surroundings.threadNanos() : 0;
    Optional<Loaded> loaded = surroundings.program();
    long dueMillis;
    if (parts.regrouper.isUnderWay()) {
      takeUpProgram(loaded, startNanos);
      dueMillis = endSilentBatch(loaded);
    } else {
      dueMillis = runBatch(loaded, startNanos);
    }
    if (isTimed) {
      parts.sampler.addBatch(surroundings.threadNanos() - threadNanos);
    }
    busyNanos += surroundings.nanos() - startNanos;
    return waitUntil(dueMillis);
  }

  private long waitUntil(long dueMillis) {
    if (dueMillis == AT_ONCE) {
      return 0;
    }
    return dueMillis == Long.MAX_VALUE ? dueMillis : Math.max(1, dueMillis - context.nowMillis());
  }

  private boolean mayBeginBatch() {
    if (parts.regrouper.isUnderWay()) {
      return proposer.hasRoom(false);
    }
    boolean isAwaited =
        parts.isInRuns() && (tracker.hasNews() || parts.opening.isReady(ledger.phase()));
    cutting.hear(tracker.passed());
    return entryIsOpen || proposer.hasRoom(isAwaited);
  }

  /** Returns the time at which the next batch is due. */
  private long runBatch(Optional<Loaded> loaded, long startNanos) {
    context.raiseLevel(surroundings.level());
    calls.beginBatch();
    parts.intake.advanceTo(context.clockMillis);
    // No version may lack a merge whose arrival it has.
    boolean owesMerges = OwedMerges.anyIn(context.store);
    boolean awaitsEngine = owesMerges ? parts.currentEngine() == null : runNeedsEngine();
    CoordinatorState heard = owesMerges ? ledger.standing() : tracker.heard();
    if (servesBefore(heard.first().cut(), startNanos)) {
      return endSilentBatch(loaded);
    }
    Entered entered =
        enterPhase(awaitsEngine ? ledger.standing().withProgramOf(heard.first()) : heard, loaded);
    parts.sampler.enter(ledger.phase(), busyNanos);
    takeUpProgram(loaded, startNanos);
    long dueMillis = parts.revisions.review();
    if (parts.regrouper.isUnderWay() || awaitsEngine) {
      return endSilentBatch(loaded);
    }
    Engine engine = parts.currentEngine();
    cutting.enter(ledger.phase(), Optional.ofNullable(engine).map(Engine::schema));
    cutting.hear(tracker.passed());
    cutting.logPass(ledger.phase());
    parts.runQuestions.answer(cutting.hasPassed());
    calls.giveBackTime();
    if (engine != null) {
      reviewTiers(engine, loaded);
      work(engine, entered, startNanos);
      parts.weighWork(engine);
      if (engine.owesMerges()) {
        entryIsOpen = false;
        var _ = senders.endBatch();
        return endSilentBatch(loaded);
      }
      dueMillis = Math.min(dueMillis, calls.endBatch(engine));
      entryIsOpen = !entered.mustBeLogged && sharesEntryWithNext(engine);
      if (entryIsOpen) {
        return AT_ONCE;
      }
      dueMillis = Math.min(dueMillis, sendChunks(engine));
      dueMillis = Math.min(dueMillis, parts.indexBuilder.work());
    }
    if (parts.awaitsRunTime()) {
      dueMillis = Math.min(dueMillis, parts.runTimes.ask());
    }
    dueMillis = Math.min(dueMillis, endWaits(engine));
    dueMillis = Math.min(dueMillis, Math.min(senders.poke(), receivers.acknowledge()));
    dueMillis = Math.min(dueMillis, propose(engine, entered));
    dueMillis = Math.min(dueMillis, reportAndFlush(loaded));
    if (cutting.hear(tracker.passed())
        || hasWork(engine)
        || !tracker.heard().equals(ledger.standing())) {
      return AT_ONCE;
    }
    dueMillis = Math.min(dueMillis, parts.sweep().map(ExpirySweep::dueMillis).orElse(dueMillis));
    return Math.min(dueMillis, Math.min(nextTimeToAct(), cutting.dueMillis()));
  }

  /**
   * The next cut may be the first news that the last has passed. The changes that waited for that
   * get a batch before it, or constant readers would keep them out for good. Returns whether that
   * batch needs an entry of its own.
   */
  private boolean servesBefore(long nextCut, long startNanos) {
    Engine engine = parts.currentEngine();
    long cut = ledger.phase().cut();
    if (engine == null || nextCut <= Math.max(cut, putOffCut) || !calls.awaitsVersion()) {
      return false;
    }
    putOffCut = nextCut;
    cutting.hear(cut);
    Batch batch = beginBatch(engine, startNanos);
    if (parts.isInRuns()) {
      engine.standStill(() -> calls.serve(engine, batch.mostBytes));
    } else {
      calls.serve(engine, batch.mostBytes);
      batch.runWithoutChunks(engine);
      engine.endBatch();
    }
    calls.giveBackTime();
    var _ = senders.endBatch();
    // Writes that wait for a run are in no version yet, so they can share the cut's entry.
    return !parts.isInRuns();
  }

  /**
   * Whether a run has begun that this leader may not enter yet. Leases that have ended return only
   * in the batch that enters a run, and that takes an engine of the run's revision.
   */
  private boolean runNeedsEngine() {
    Phase heard = tracker.heard().first();
    return !entryIsOpen
        && heard.isInRun()
        && heard.nextRun() > ledger.phase().nextRun()
        && !parts.hasEngineFor(heard.revision())
        && calls.nextLeaseEndMillis() <= context.clockMillis;
  }

  /** An entry lies within one phase, so the next must wait while one is open. */
  private Entered enterPhase(CoordinatorState next, Optional<Loaded> loaded) {
    CoordinatorState before = ledger.standing();
    boolean admitsRun =
        !entryIsOpen && !next.equals(before) && ledger.enter(next, senders::isAcknowledged);
    if (admitsRun) {
      parts.runTimes.runAdmitted();
    }
    parts.runTimes.settle();
    calls.enteredPhase();
    var entered = new Entered(admitsRun, before.mustLog(ledger.standing()));
    if (ledger.phase().revision() > before.first().revision() && before.first().paused()) {
      loaded.ifPresent(this::followTiers);
    }
    return entered;
  }

  private void followTiers(Loaded loaded) {
    if (parts.tiering.follow(ledger.phase(), loaded)) {
      ledger.gainTiers(parts.tiering.table());
      tracker.regroup(loaded);
    }
  }

  /** Makes an engine for the phase's revision, once its code is here and the store is ready. */
  private void takeUpProgram(Optional<Loaded> loaded, long startNanos) {
    loaded.flatMap(parts.revisions::choose).ifPresent(parts::expect);
    parts.regrouper.work(startNanos).ifPresent(parts::use);
  }

  /** Ends a batch without a report, so that the space waits as for a leader whose log is full. */
  private long endSilentBatch(Optional<Loaded> loaded) {
    calls.endSilentBatch();
    boolean hasChanged = proposer.hasChanges();
    if (hasChanged) {
      proposer.propose(false);
    }
    loaded.ifPresent(tracker::passPhaseDown);
    outgoing.flush(ledger.phase(), parts.pace.lingerMillis());
    return hasChanged || parts.currentEngine() != null
        ? AT_ONCE
        : context.clockMillis + FULL_MILLIS;
  }

  private void reviewTiers(Engine engine, Optional<Loaded> loaded) {
    parts.joining.review(ledger.phase(), engine.schema(), loaded);
    parts.tiering.review(ledger.phase(), engine.schema(), parts.isAtPhasesRevision());
    context.staysJoint = parts.tiering.staysJoint();
  }

  private Batch beginBatch(Engine engine, long startNanos) {
    Phase phase = ledger.phase();
    boolean inRuns = parts.isInRuns();
    var batch = new Batch(surroundings, context.store, startNanos, parts.pace.spanMillis());
    receivers.report(parts.room.pressure(), parts.room.sizeBytes());
    senders.beginBatch(parts.room.freeBytes() > 0, parts.predictor());
    if (phase.paused()) {
      receivers.rouseAll();
    }
    engine.doubtTimersAfter(ledger.lacksRunTime() ? ledger.admittedMillis() : Long.MAX_VALUE);
    engine.beginBatch(
        phase.version(),
        inRuns ? phase.stage() : 0,
        inRuns ? ledger.latestRunMillis() : context.clockMillis,
        parts.mayStartTasks());
    return batch;
  }

  /** Does all that changes tuples in one batch. */
  private void work(Engine engine, Entered entered, long startNanos) {
    Batch batch = beginBatch(engine, startNanos);
    if (engine.owesMerges()) {
      engine.mergeOwed();
      if (!engine.owesMerges() && parts.mode() != Mode.CUTTING) {
        engine.endBatch();
      }
      return;
    }
    if (parts.mode() == Mode.CUTTING) {
      engine.standStill(() -> {
        calls.endHandovers(engine);
        receivers.acceptLate(engine, batch.mostBytes);
      });
      return;
    }
    serveCalls(engine, entered, batch);
    // An entry that has had its share of tasks leaves with the answers, which need none. Nor may it
    // take in chunks from beyond the next cut.
    if (!entryIsOpen
        || !(outgoing.hasAnswers() || tracker.heard().first().cut() > ledger.phase().cut())) {
      parts.admission.admit(engine, calls, receivers, parts.sweep(), batch);
      runTasks(engine, entered, batch);
    }
    engine.endBatch();
  }

  private void serveCalls(Engine engine, Entered entered, Batch batch) {
    boolean inRuns = parts.isInRuns();
    if (entered.admitsRun && inRuns) {
      parts.intake.runAdmitted();
      calls.admitRun(engine);
    }
    calls.endHandovers(engine);
    if (mayServe() && !callsHadTurn) {
      calls.serve(
          engine, inRuns ? batch.mostBytes : Math.min(batch.mostBytes, CALL_BYTES_PER_BATCH));
    }
    if (!engine.owesMerges()) {
      parts.sweep().ifPresent(sweep -> sweep.work(batch));
    }
    callsHadTurn = engine.owesMerges();
  }

  private void runTasks(Engine engine, Entered entered, Batch batch) {
    // The other partitions wait for the coordinator's entry, so its own tasks go in the next.
    boolean decides =
        entered.mustBeLogged
            && parts.isInRuns()
            && context.partition == 0
            && context.partitions > 1;
    // No task, here or elsewhere, may see this partition with only some of its run's writes.
    if (decides || engine.owesMerges() || parts.blockers.ofRun() != Blockers.OfRun.NONE) {
      return;
    }
    if (!parts.awaitsEarlierTiers()
        && parts.opening.pass(ledger.phase(), engine, batch.mostBytes)
        && parts.isInRuns()
        && engine.hasWork()
        && parts.sampler.samples()) {
      return;
    }
    if (parts.isStageOpen()) {
      batch.run(engine, receivers);
    }
  }

  /**
   * Only clients wait for the middle of a stage, and each entry costs three syncs and four frames.
   * The batches stay short all the same, so that other partitions get their turns.
   */
  private boolean sharesEntryWithNext(Engine engine) {
    if (!parts.isInRuns()
        || tracker.hasNews()
        || outgoing.hasAnswers()
        || parts.sampler.needsEntry()) {
      return false;
    }
    Mode mode = parts.mode();
    return (mode == Mode.ADMITTING || (mode == Mode.RUNNING && engine.hasWork()))
        && proposer.mayGatherMore();
  }

  /** Sends what the batch has emitted, and returns when to look at incoming chunks again. */
  private long sendChunks(Engine engine) {
    if (senders.endBatch()) {
      parts.pace.sent(context.clockMillis, senders.busyCount());
    }
    if (!parts.isStageOpen() || !engine.hasWork()) {
      senders.postDeferred();
    }
    if (parts.mode() == Mode.CUTTING) {
      return Long.MAX_VALUE;
    }
    return parts.isStageOpen() ? receivers.nextIntakeMillis() : parts.opening.claim(ledger.phase());
  }

  /** Gives up on a cut and on takers whose time is over, and returns when the next taker's is. */
  private long endWaits(@Nullable Engine engine) {
    cutting.tearIfOverdue(
        calls.awaitsVersion()
            || (engine != null && parts.mode() == Mode.CUTTING && isHeldUp(engine)));
    calls.giveBackTime();
    if (engine == null) {
      return Long.MAX_VALUE;
    }
    // A call that waits may be a taker's, which asks again for a reply that was lost.
    boolean holdsUp =
        outgoing.holdsUpAnswers() || (parts.mode() == Mode.CUTTING && calls.hasArrivals());
    return engine
        .handovers()
        .expire(
            holdsUp,
            log.committedCount(),
            (handover, stored) -> calls.lapsed(handover, stored, engine));
  }

  /** Whether standing still for a cut keeps anything waiting. */
  private boolean isHeldUp(Engine engine) {
    return engine.activity() == Engine.Activity.TASKS
        || engine.hasWork()
        || receivers.hasArrivals()
        || calls.hasArrivals()
        || parts.nextTimerMillis() <= context.clockMillis;
  }

  private long propose(@Nullable Engine engine, Entered entered) {
    long dueMillis = proposer.proposeIfNeeded(entered.mustBeLogged, hasWork(engine));
    if (engine != null) {
      engine.handovers().proposed(log.proposedCount());
    }
    return dueMillis;
  }

  private long reportAndFlush(Optional<Loaded> loaded) {
    Phase phase = ledger.phase();
    boolean asks = parts.isInRuns() && !parts.opening.isKnown(phase);
    Report own = report.make(loaded);
    if (shareClock != null) {
      shareClock.reports(own);
    }
    // A space that is being restored is still at revision 0, and is not meant to begin a run.
    if (parts.isInRuns() && phase.revision() > 0) {
      runClock.note(ledger.standing(), own.wantsRun(), surroundings.nanos());
    }
    if (loaded.isPresent()
        && loaded.get().schema().paceMillis() > 0
        && !phase.isAdmitted()
        && calls.needsRunSoon()) {
      tracker.hurry(phase.nextRun());
    }
    if (parts.tiersGoAhead() && phase.isAdmitted() && !phase.paused() && own.hasNothingLeft()) {
      parts.endMarks.mark();
    }
    boolean isDoneAhead =
        phase.ahead() && own.quiet() && context.level().has(FormatChange.REPORTS_BEFORE_SEALS);
    List<Due> accepted = isDoneAhead ? parts.endMarks.accepted() : List.of();
    long dueMillis = tracker.report(own, accepted, asks, loaded);
    outgoing.flush(phase, parts.pace.lingerMillis());
    return dueMillis;
  }

  /** Whether another batch would have something to do at once. */
  private boolean hasWork(@Nullable Engine engine) {
    if (engine == null) {
      return false;
    }
    boolean hasCalls = calls.hasArrivals() && mayServe();
    return calls.hasEndingHandovers()
        || switch (parts.mode()) {
          case REGROUPING, AWAITING_PROGRAM -> false;
          case CUTTING -> receivers.holdsLate();
          case RUN_HELD -> hasCalls;
          case ADMITTING -> true;
          case AWAITING_STAGE -> parts.opening.isReady(ledger.phase()) || hasCalls;
          case RUNNING -> engine.hasWork() || receivers.hasDueArrivals() || hasCalls;
        };
  }

  private boolean mayServe() {
    return outgoing.keptBytes() <= surroundings.limits().queueBytes();
  }

  private long nextTimeToAct() {
    Engine last = parts.lastEngine();
    if (last != null && last.activity().waitsForRoom()) {
      return context.clockMillis + FULL_MILLIS;
    }
    // A timer that is already due waits for a run or a program, and either will wake the partition.
    long timer = parts.nextTimerMillis();
    Engine current = parts.currentEngine();
    return Math.min(
        timer > context.clockMillis ? timer : Long.MAX_VALUE,
        current == null ? Long.MAX_VALUE : current.nextRoundMillis());
  }

  private LeaderInspection inspection() {
    return report.inspection();
  }

  /**
   * Most of a run's work is in the widest tier. Narrower ones before it take clients' writes, those
   * after it have older runs, and the coordinator is on every run's path.
   */
  Urgency urgency() {
    if (!parts.isInRuns()) {
      return Urgency.ROUTINE;
    }
    boolean isNarrow = false;
    for (int tier = 0; tier < context.table.tiers(); tier++) {
      isNarrow |= context.table.size(tier) > context.table.size(context.tier);
    }
    if (isNarrow || context.partition == 0) {
      return Urgency.FIRST;
    }
    return context.tier > 0 ? Urgency.SOON : Urgency.ROUTINE;
  }

  long clockMillis() {
    return context.nowMillis();
  }

  long nextTimerOnNodesClock() {
    return parts.nextTimerOnNodesClock();
  }

  long busyNanos() {
    return busyNanos;
  }

  Optional<Reply.Stats> figures() {
    return report.figures(busyNanos);
  }

  long version() {
    return ledger.version();
  }

  /** See {@link Engine#nextStage}. */
  int nextStage() {
    Engine engine = parts.currentEngine();
    return engine == null ? Engine.NO_STAGE : engine.nextStage();
  }

  long backlog() {
    return parts.backlog();
  }

  /** What its tasks hold, for the account. */
  long settleTaskBytes() {
    Engine engine = parts.lastEngine();
    return engine == null ? 0 : engine.settleTaskBytes();
  }

  long arrivalBytes() {
    return receivers.arrivalBytes() + receivers.restingBytes();
  }

  /**
   * What the tuples that it has under way may take on any one node, where each has three copies.
   */
  long comingBytes() {
    return senders.unacknowledgedParcels() * TupleOverheads.USUAL_BYTES * 3;
  }

  /** The room that its tasks leave unused until other nodes have taken in its bulky outputs. */
  long burstBytes() {
    return TIMES_SENT_APART * senders.bytesSentApart();
  }

  Optional<Partition.RunWait> runWait(long nowNanos) {
    return runClock.oldest(nowNanos, tracker::waitsFor);
  }

  Optional<String> stall() {
    return report.stall();
  }

  Optional<String> needForOperator() {
    return report.needForOperator();
  }
}
