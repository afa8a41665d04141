package blackboard.core.partition;

import blackboard.core.channel.ChannelPace;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.channel.Receivers;
import blackboard.core.channel.Senders;
import blackboard.core.engine.Engine;
import blackboard.core.engine.StagePredictor;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Ages;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Ledger;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.progress.Signal;
import blackboard.core.progress.Standing;
import blackboard.core.progress.TierCrossing;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.Remedy;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Code;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.store.Store;
import blackboard.core.verbs.Calls;
import blackboard.core.verbs.LeaderInspection;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Returns;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One term of leading a partition. Each {@link #step} is a batch: it enters any later phase, serves
 * calls, accepts chunks, runs tasks, and proposes the net effect as one entry. All here but the
 * store is thrown away when the term ends.
 */
final class Leader {
  /** How long bookkeeping, and a clock that timers depend on, may go unwritten. */
  private static final long HOUSEKEEPING_MILLIS = 1000;

  /** The same for a clock that only a later program's timers could depend on. */
  private static final long UNTIMED_MILLIS = 10_000;

  /** How often to look whether a full node has room again. */
  private static final long FULL_MILLIS = 100;

  /** Where writes start tasks at once, a batch takes few enough to run them all unwritten. */
  private static final int CALL_BYTES_PER_BATCH = 128 << 10;

  /**
   * For calls that are stored whole even on a full node: a watch's template, in every entry that it
   * touches.
   */
  private static final int MOST_KEPT_CALL_BYTES = 16 << 10;

  private final Surroundings surroundings;
  private final LeadersRoom room;
  private final long term;
  private final UncommittedEntries log;
  private final Tiering tiering;
  private final Joining joining;
  private final Context context;
  private final Ledger ledger;
  private final Ages ages;
  private final Outgoing outgoing;
  private final ChannelPace pace;
  private final Senders senders;
  private final RunAdmission admission;
  private final Receivers receivers;
  private final Calls calls;
  private final Returns returns;
  private final Revisions revisions;
  private final Regrouper regrouper;
  private final Tracker tracker;
  private final Opening opening;
  private final Cutting cutting;
  private final long zeroNanos;
  private @Nullable Engine engine;
  private @Nullable StagePredictor foresight;
  private int engineRevision;
  private long loggedMillis;
  private long busyNanos;

  /** Whether the last batch has left its effects to be proposed with those of the next. */
  private boolean entryIsOpen;

  Leader(
      Group group,
      SpaceSpec spec,
      LeadersSurroundings surroundings,
      Leadership leadership,
      UncommittedEntries log) {
    this.surroundings = surroundings;
    room = surroundings.room();
    this.term = leadership.term();
    this.log = log;
    Store store = log.newest().fork();
    tiering = new Tiering(store, spec);
    context = new Context(store, group.partition(), tiering.table(), spec.traced());
    context.raiseLevel(surroundings.level());
    ledger = new Ledger(context, spec.firstVersion());
    joining = new Joining(context);
    ages = new Ages(context);
    zeroNanos = surroundings.nanos() - context.clockMillis * 1_000_000;
    context.runningClock = () -> millisAt(surroundings.nanos());
    loggedMillis = context.clockMillis;
    outgoing = new Outgoing(leadership, group.space(), ledger.life().number());
    long channelBytes = surroundings.limits().channelBytes();
    pace = new ChannelPace(surroundings.limits().unpacedChannels());
    admission = new RunAdmission(context, ledger);
    receivers = new Receivers(context, ledger, outgoing, pace, admission, channelBytes);
    senders = new Senders(context, ledger, outgoing, receivers, channelBytes);
    calls =
        new Calls(
            context, term, ledger, outgoing, surroundings, this::isBacklogged, this::inspection);
    returns = new Returns(context);
    revisions = new Revisions(context, ledger, surroundings);
    regrouper = new Regrouper(context, ledger, surroundings, room);
    tracker = new Tracker(context, ledger, log, outgoing, revisions, term);
    opening = new Opening(context, receivers, tracker::opening);
    cutting = new Cutting(context, outgoing);
  }

  void receive(int from, Message.Mail mail) {
    if (tiering.cannotFollow(ledger.phase(), mail.phase(), surroundings.program())) {
      return;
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
      case Message.Progress _, Message.Inquiry _, Message.Stand _ -> {}
    }
    tracker.receive(from, mail, bringsWork);
  }

  /**
   * Whether a mail says that the present run has ended, with this leader's tables just as they are.
   * A deposed leader's may lack what its successor did.
   */
  boolean isFinalIn(Message.Mail mail) {
    return isInRuns()
        && ledger.phase().isAdmitted()
        && mail.phase().closed() == ledger.version()
        && mail.message() instanceof Message.Progress(Signal.Probe probe)
        && term >= probe.finalTerm();
  }

  /** Takes a call, or throws its {@link Refusal}. */
  void call(Caller caller, Request request, int sizeBytes) {
    readClock();
    if (regrouper.stall().isPresent()) {
      throw new Refusal(Reply.Why.NOT_YET, regrouper.stall().get());
    }
    if (sizeBytes > MOST_KEPT_CALL_BYTES
        && (request instanceof Request.StartWatch
            || request instanceof Request.Advance
            || request instanceof Request.Remember)) {
      throw Refusal.invalid(
          "this call has %d bytes; the limit is %d".formatted(sizeBytes, MOST_KEPT_CALL_BYTES));
    }
    cutting.stall(tracker.passed()).ifPresent(why -> calls.refuseIfForNextRun(request, why));
    switch (request) {
      case Request.Change _, Request.Advance _ -> calls.add(caller, request, sizeBytes, 0);
      case Request.Peek peek -> calls.add(caller, peek, sizeBytes, peek.waitMillis());
      case Request.PollWatch poll -> calls.add(caller, poll, sizeBytes, poll.waitMillis());
      case Request.LatestVersion latest -> tracker.waitFor(caller, latest, loaded());
      case Request.FreshVersion(long waitMillis) ->
          tracker.waitFor(caller, request, waitMillis, loaded());
      case Request.Await(long waitMillis) -> tracker.waitFor(caller, request, waitMillis, loaded());
      case Request.Explain _ when currentEngine() == null -> throw Refusal.noProgram();
      case Request.Explain _ -> calls.add(caller, request, sizeBytes, 0);
      case Request.ListParked list -> outgoing.answerIfLeading(caller, inspection().parked(list));
      case Request.GetStats() -> outgoing.answer(caller, inspection().stats(term, busyNanos));
      case Request.KeepHold keep -> outgoing.answer(caller, revisions.keepHold(keep));
      case Request.GetKeysAge() -> outgoing.answerIfLeading(caller, revisions.keysAge());
      case Request.GetOldCallsTime() -> outgoing.answerIfLeading(caller, revisions.oldCallsTime());
      case Request.Forgo forgo ->
          outgoing.answer(caller, revisions.forgo(forgo, tracker.heard().first()));
      case Request.JoinRuns join ->
          outgoing.answer(caller, joining.join(join, tracker.heard().first()));
      case Request.Read _, Request.ExportHeld _, Request.Follow _ ->
          throw Refusal.invalid("a snapshot is read at a replica");
    }
  }

  /** Runs one batch, and returns the milliseconds until the next is due. */
  long step() {
    if (regrouper.isUnderWay()) {
      return log.hasRoom(surroundings.queueBytes(), false) ? regroup() : Long.MAX_VALUE;
    }
    boolean awaited = isInRuns() && (tracker.hasNews() || opening.isReady(ledger.phase()));
    cutting.hear(tracker.passed());
    if (!entryIsOpen && !log.hasRoom(surroundings.queueBytes(), awaited)) {
      return Long.MAX_VALUE;
    }
    long startNanos = readClock();
    context.raiseLevel(surroundings.level());
    calls.beginBatch();
    Standing before = ledger.standing();
    boolean admits =
        !entryIsOpen
            && !tracker.heard().equals(before)
            && ledger.enter(tracker.heard(), senders::isAcknowledged);
    boolean phaseMustBeLogged = before.mustLog(ledger.standing());
    Optional<Loaded> loaded = surroundings.program();
    if (ledger.phase().revision() > before.first().revision() && before.first().paused()) {
      loaded.ifPresent(this::followTiers);
    }
    Phase phase = ledger.phase();
    takeUp(loaded, startNanos);
    long holdMillis = revisions.review();
    if (regrouper.isUnderWay()) {
      return endRegroupingBatch(startNanos);
    }
    long dueMillis = Long.MAX_VALUE;
    Engine current = currentEngine();
    cutting.enter(phase, Optional.ofNullable(current).map(Engine::schema));
    cutting.hear(tracker.passed());
    calls.giveBackTime();
    if (current != null) {
      joining.review(phase, current.schema(), loaded);
      tiering.review(phase, current.schema(), engineRevision == phase.revision());
      context.staysJoint = tiering.staysJoint();
      // The other partitions wait for the coordinator's entry, so its own tasks go in the next.
      boolean decides =
          phaseMustBeLogged && isInRuns() && context.partition == 0 && context.partitions > 1;
      var batch = new Batch(surroundings, context.store, startNanos, pace.spanMillis());
      runBatch(current, batch, admits, !decides);
      dueMillis = calls.endBatch(current);
      entryIsOpen = !phaseMustBeLogged && sharesEntryWithNext(current);
      if (entryIsOpen) {
        busyNanos += surroundings.nanos() - startNanos;
        return 0;
      }
      if (senders.endBatch()) {
        pace.sent(context.clockMillis, senders.busyCount());
      }
      if (!isOpen() || !current.hasWork()) {
        senders.postDeferred();
      }
      if (!cutting.standsStill()) {
        dueMillis =
            Math.min(dueMillis, isOpen() ? receivers.nextIntakeMillis() : opening.claim(phase));
      }
    }
    cutting.tearIfOverdue(current != null && cutting.standsStill() && isHeldUp(current));
    calls.giveBackTime();
    if (current != null) {
      // A call that waits may be a taker's, which asks again for a reply that was lost.
      boolean holdsUp = outgoing.holdsUpAnswers() || (cutting.standsStill() && calls.hasArrivals());
      long lapseMillis = current.handovers().expire(holdsUp, log.committedCount(), returns::lapsed);
      dueMillis = Math.min(dueMillis, lapseMillis);
    }
    dueMillis = Math.min(dueMillis, Math.min(senders.poke(), receivers.acknowledge()));
    dueMillis = Math.min(dueMillis, write(phaseMustBeLogged, current != null && hasWork(current)));
    if (current != null) {
      current.handovers().proposed(log.proposedCount());
    }
    boolean asks = isInRuns() && !opening.isKnown(phase);
    dueMillis = Math.min(dueMillis, tracker.report(ownReport(phase, loaded), asks, loaded));
    outgoing.flush(phase, pace.lingerMillis());
    busyNanos += surroundings.nanos() - startNanos;
    if (cutting.hear(tracker.passed())
        || (current != null && hasWork(current))
        || !tracker.heard().equals(ledger.standing())) {
      return 0;
    }
    dueMillis = Math.min(dueMillis, holdMillis);
    dueMillis = Math.min(dueMillis, Math.min(nextTimeToAct(), cutting.dueMillis()));
    return dueMillis == Long.MAX_VALUE ? dueMillis : Math.max(1, dueMillis - context.nowMillis());
  }

  private long regroup() {
    long startNanos = readClock();
    takeUp(surroundings.program(), startNanos);
    return endRegroupingBatch(startNanos);
  }

  /** It reports nothing, so the space waits as for a leader whose log is full. */
  private long endRegroupingBatch(long startNanos) {
    boolean hasChanged = !context.store.isUntouchedSince(log.newest());
    if (hasChanged) {
      propose(false);
    }
    surroundings.program().ifPresent(tracker::passPhaseDown);
    outgoing.flush(ledger.phase(), pace.lingerMillis());
    busyNanos += surroundings.nanos() - startNanos;
    return hasChanged ? 0 : FULL_MILLIS;
  }

  /** Later tiers work on older runs than the first, and the coordinator is on every run's path. */
  boolean isUrgent() {
    return isInRuns() && (context.tier > 0 || context.partition == 0);
  }

  long clockMillis() {
    return context.nowMillis();
  }

  long busyNanos() {
    return busyNanos;
  }

  long backlog() {
    return (engine == null ? 0 : engine.backlog())
        + receivers.arrivalBytes() / PartitionLimits.TASK_BYTES;
  }

  /** What its tasks hold, for the account. */
  long settleTaskBytes() {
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

  /** Which rule can make no progress for lack of room, and why. */
  Optional<String> stall() {
    if (regrouper.isUnderWay()) {
      return regrouper.stall();
    }
    return engine != null && engine.isStalled() ? Optional.of(shortage(engine)) : Optional.empty();
  }

  private String shortage(Engine engine) {
    return engine.shortage().orElse("a rule waits") + ", and " + room.whyNot();
  }

  private long readClock() {
    long nanos = surroundings.nanos();
    context.clockMillis = Math.max(context.clockMillis, millisAt(nanos));
    return nanos;
  }

  private long millisAt(long nanos) {
    return (nanos - zeroNanos) / 1_000_000;
  }

  private void takeUp(Optional<Loaded> loaded, long startNanos) {
    loaded.flatMap(revisions::choose).ifPresent(regrouper::expect);
    regrouper.work(startNanos).ifPresent(this::follow);
  }

  private void follow(Code code) {
    Schema schema = code.schema();
    List<String> pausedRules = code.spec().pausedRules();
    engineRevision = code.spec().revision();
    var next = new Engine(context, senders, room, schema, pausedRules, calls);
    engine = next;
    foresight = schema.inRuns() ? new StagePredictor(schema, pausedRules) : null;
    context.revision = engineRevision;
    ages.use(schema);
    calls.use(next);
  }

  private void followTiers(Loaded loaded) {
    if (tiering.follow(ledger.phase(), loaded)) {
      ledger.gainTiers(tiering.table());
      tracker.regroup(loaded);
    }
  }

  private @Nullable Engine currentEngine() {
    return engineRevision >= ledger.phase().revision() ? engine : null;
  }

  private boolean isInRuns() {
    return engine != null && engine.schema().inRuns();
  }

  /** Whether tasks may run and chunks be accepted, as far as the stage's opening goes. */
  private boolean isOpen() {
    return !isInRuns() || opening.isPassed(ledger.phase());
  }

  private void runBatch(Engine engine, Batch batch, boolean admits, boolean mayRunTasks) {
    Phase phase = ledger.phase();
    boolean inRuns = engine.schema().inRuns();
    receivers.report(room.pressure());
    senders.beginBatch(room.freeBytes() > 0, mayStartTasks() ? foresight : null);
    if (phase.paused()) {
      receivers.rouseAll();
    }
    engine.beginBatch(
        phase.version(),
        inRuns ? phase.stage() : 0,
        inRuns ? ledger.admittedMillis() : context.clockMillis,
        mayStartTasks());
    if (cutting.standsStill()) {
      engine.standStill(() -> {
        calls.endHandovers(engine);
        receivers.acceptLate(engine, batch.mostBytes);
      });
      return;
    }
    if (admits && inRuns) {
      calls.admitRun(engine);
    }
    calls.endHandovers(engine);
    if (mayServe()) {
      calls.serve(
          engine, inRuns ? batch.mostBytes : Math.min(batch.mostBytes, CALL_BYTES_PER_BATCH));
    }
    // An entry that has had its share of tasks leaves with the answers, which need none.
    if (entryIsOpen && outgoing.hasAnswers()) {
      engine.endBatch();
      return;
    }
    admission.admit(engine, receivers, batch);
    // No task, here or elsewhere, may see this partition with only some of its run's writes.
    if (admission.isDone() && mayRunTasks) {
      opening.pass(phase, engine, batch.mostBytes);
      if (isOpen()) {
        batch.run(engine, receivers);
      }
    }
    engine.endBatch();
  }

  /**
   * Only clients wait for the middle of a stage, and each entry costs three syncs and four frames.
   * The batches stay short all the same, so that other partitions get their turns.
   */
  private boolean sharesEntryWithNext(Engine engine) {
    return isInRuns()
        && !tracker.hasNews()
        && !outgoing.hasAnswers()
        && !isRunHeld()
        && (!admission.isDone() || (isOpen() && engine.hasWork()))
        && context.clockMillis - loggedMillis < calls.entryMillis()
        && context.store.putBytes() - log.newest().putBytes() < surroundings.limits().batchBytes();
  }

  /** Whether the run cannot begin here until a taker or another partition has spoken. */
  private boolean isRunHeld() {
    return Handovers.holdsRun(context.store) || admission.awaitsRelease(receivers);
  }

  private boolean mayStartTasks() {
    return !ledger.phase().paused() && engineRevision == ledger.phase().revision();
  }

  private boolean mayServe() {
    return outgoing.keptBytes() <= surroundings.limits().queueBytes();
  }

  /** Whether standing still keeps anything waiting. */
  private boolean isHeldUp(Engine engine) {
    return engine.activity() == Engine.Activity.TASKS
        || engine.hasWork()
        || receivers.hasArrivals()
        || calls.hasArrivals()
        || nextTimerMillis() <= context.clockMillis;
  }

  private boolean hasWork(Engine engine) {
    if (calls.hasEndingHandovers()) {
      return true;
    }
    if (isRunHeld()) {
      return calls.hasArrivals() && mayServe();
    }
    if (cutting.standsStill()) {
      return receivers.holdsLate();
    }
    return (isOpen()
            ? engine.hasWork() || receivers.hasDueArrivals()
            : opening.isReady(ledger.phase()))
        || (calls.hasArrivals() && mayServe())
        || !admission.isDone();
  }

  private boolean isBacklogged() {
    return backlog() > surroundings.limits().backlogTasks();
  }

  private Report ownReport(Phase phase, Optional<Loaded> loaded) {
    boolean inRuns = loaded.isPresent() && loaded.get().schema().inRuns();
    Engine current = currentEngine();
    tracker.noteAsk();
    boolean asked = inRuns || tracker.isAskedIfQuiet();
    String waitsFor = asked ? waitsFor() : "";
    boolean quiet = asked && waitsFor.isEmpty();
    int nextStage = current == null ? Report.NO_STAGE : current.nextStage();
    boolean rulePaused = current != null && current.holdsTriggerOfPausedRule();
    long parked = Tuples.parkedCount(context.store);
    boolean wantsRun =
        inRuns
            && (!context.store.isEmpty(Trees.INBOX)
                || calls.wantsRun()
                || (current != null && tiering.awaitsJointRun(current.schema()))
                || nextTimerMillis() <= context.clockMillis
                || (!phase.isAdmitted()
                    && (nextStage != Report.NO_STAGE
                        || rulePaused
                        || backlog() > 0
                        || !ledger.isAsRunLeftIt(parked))));
    return new Report(
        true,
        inRuns ? Balance.ZERO : late(),
        quiet,
        quiet ? ledger.unsettled() : Balance.ZERO,
        nextStage,
        ledger.deferredStage(),
        rulePaused,
        wantsRun,
        parked,
        ledger.parkedBefore(),
        context.table.tiers() == 1 ? TierCrossing.NONE : crossing(current),
        cutting.report(current != null && receivers.isOverfed(current)),
        tracker.readyFor(loaded.map(it -> it.spec().revision()).orElse(0)),
        waitsFor);
  }

  /** A tuple that may yet come back counts as a chunk that this partition has sent to itself. */
  private Balance late() {
    return Handovers.anyBeforeVersion(context.store, ledger.version())
        ? ledger.late().plus(Balance.ofChunk(context.partition, context.partition, 0))
        : ledger.late();
  }

  private TierCrossing crossing(@Nullable Engine current) {
    Optional<Schema> schema = Optional.ofNullable(current).map(Engine::schema);
    return ledger.crossing(joining.isWished() || tiering.wantsJoint(ledger.phase(), schema));
  }

  /** What keeps this partition from being quiet, or nothing. */
  private String waitsFor() {
    Engine current = currentEngine();
    String what;
    if (current == null || !(mayStartTasks() || ledger.phase().paused())) {
      what = "waits for revision " + Math.max(1, ledger.phase().revision()) + " of the program";
    } else if (Handovers.holdsRun(context.store)
        || Handovers.anyBeforeNumber(context.store, tracker.askedAt())
        || (mayStartTasks() && current.missesTakenTuple())) {
      what = "waits to hear whether a taker keeps its tuples";
    } else if (!admission.isDone()) {
      what = "is admitting the run's writes";
    } else if (!isOpen()) {
      what = "waits for the tuples of stage " + ledger.phase().stage();
    } else {
      what =
          switch (current.activity()) {
            case NONE -> receivers.hasArrivals() ? "is taking in tuples" : "";
            case TASKS -> "has tasks to run";
            case RESERVATIONS -> "waits for a reservation" + of(current.awaitedPartition(), " at ");
            case CHANNEL_FULL ->
                "has a full channel"
                    + of(current.awaitedPartition(), " to ")
                    + (current.awaitedPartition().filter(senders::isPressed).isPresent()
                        ? ", which has no room; " + Remedy.forSpace(surroundings)
                        : "");
            case NODE_FULL -> "has stopped for lack of room: " + shortage(current);
          };
    }
    return what.isEmpty() ? "" : "partition " + context.partition + " " + what;
  }

  private static String of(Optional<Integer> partition, String preposition) {
    return partition.map(number -> preposition + "partition " + number).orElse("");
  }

  /** Proposes the batch if it changed anything, and returns when bookkeeping alone is worth it. */
  private long write(boolean phaseMustBeLogged, boolean hasWork) {
    if (calls.sweepDueMillis() <= context.clockMillis) {
      calls.sweep();
    }
    if (phaseMustBeLogged
        || !context.store.isUntouchedSince(log.newest())
        || context.clockMillis >= nextHousekeepingMillis()) {
      senders.trim();
      calls.sweep();
      propose(hasWork);
    }
    return Math.min(calls.sweepDueMillis(), nextHousekeepingMillis());
  }

  private long nextHousekeepingMillis() {
    if (nextTimerMillis() != Long.MAX_VALUE || ages.matter() || senders.canTrim()) {
      return loggedMillis + HOUSEKEEPING_MILLIS;
    }
    return ages.mayMatter() ? loggedMillis + UNTIMED_MILLIS : Long.MAX_VALUE;
  }

  private void propose(boolean hasWork) {
    ages.noteEntry();
    ledger.save();
    log.propose(context.store, ledger.phase(), hasWork);
    loggedMillis = context.clockMillis;
  }

  private long nextTimerMillis() {
    return Math.min(
        calls.nextLeaseEndMillis(), engine == null ? Long.MAX_VALUE : engine.nextTimerMillis());
  }

  private long nextTimeToAct() {
    if (engine != null && engine.activity() == Engine.Activity.NODE_FULL) {
      return context.clockMillis + FULL_MILLIS;
    }
    // A timer that is already due waits for a run or a program, and either will wake the partition.
    long timer = nextTimerMillis();
    Engine current = currentEngine();
    return Math.min(
        timer > context.clockMillis ? timer : Long.MAX_VALUE,
        current == null ? Long.MAX_VALUE : current.nextCallOffMillis());
  }

  private Loaded loaded() {
    return surroundings.program().orElseThrow(Refusal::noProgram);
  }

  private LeaderInspection inspection() {
    Engine current = currentEngine();
    if (current == null) {
      throw Refusal.noProgram();
    }
    String waitsFor = waitsFor();
    if (waitsFor.isEmpty() && ledger.phase().paused()) {
      waitsFor =
          ("partition %d starts no task until partition 0 ends a deploy's pause; every partition"
                  + " must have its majority and the program, so see cluster status")
              .formatted(context.partition);
    }
    return new LeaderInspection(context, current, ledger.phase(), waitsFor);
  }
}
