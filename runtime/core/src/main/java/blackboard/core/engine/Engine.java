package blackboard.core.engine;

import blackboard.core.engine.execution.Emissions;
import blackboard.core.engine.execution.RuleCounters;
import blackboard.core.engine.execution.Runner;
import blackboard.core.engine.execution.TaskTurns;
import blackboard.core.engine.execution.Throttle;
import blackboard.core.engine.matching.Crowds;
import blackboard.core.engine.matching.Explainer;
import blackboard.core.engine.matching.Intake;
import blackboard.core.engine.matching.Matcher;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.reservations.LentChanges;
import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.reservations.Reservations;
import blackboard.core.engine.reservations.Rounds;
import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Blocked;
import blackboard.core.engine.scheduling.Fences;
import blackboard.core.engine.scheduling.Lanes;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.scheduling.TaskMemory;
import blackboard.core.engine.scheduling.UnindexedWaiters;
import blackboard.core.engine.scheduling.UntriedTasks;
import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Audience;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Away;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.TraceEvent;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * One leader's tasks under one revision of the program. They run one after another, so rivals for a
 * hot tuple queue and nothing aborts. Its owner feeds it arrivals, calls {@link #work} as long as
 * it likes, and then {@link #endBatch}, after which the store holds everything.
 */
public final class Engine {
  public static final int NO_STAGE = Agenda.NO_STAGE;

  /** With this many tasks ready, further arrivals are cheaper left on their channels. */
  private static final int ENOUGH_READY = 64;

  private final Context context;
  private final Post post;
  private final Audience audience;
  private final TypePlan plan;
  private final Locks locks = new Locks();
  private final Agenda agenda;
  private final Lanes lanes;
  private final Fences fences;
  private final Crowds crowds;
  private final Blocked blocked;
  private final UnindexedWaiters dozers;
  private final Handovers handovers;
  private final Reservations reservations;
  private final Rounds rounds;
  private final Matcher matcher;
  private final Runner runner;
  private final RuleCounters tally;
  private final Intake intake;
  private final Throttle throttle;
  private final TaskMemory memory;
  private final UntriedTasks overflow;
  private final TaskTurns turns;
  private final List<ExpiredRows> expiries;
  private final DistantRenewals renewals;

  private boolean mayStartTasks;
  private long timerMillis;
  private long certainMillis = Long.MAX_VALUE;

  /** What keeps a partition from being quiet. */
  public enum Activity {
    NONE,
    TASKS,
    RESERVATIONS,
    CHANNEL_FULL,
    NODE_FULL,
    /** The room that tasks wait for is only set aside for outputs that are on their way. */
    PACING;

    /** Nothing wakes a partition when room comes free. */
    public boolean waitsForRoom() {
      return this == NODE_FULL || this == PACING;
    }
  }

  public Engine(
      Context context,
      Post post,
      GrowthAllowance room,
      Schema schema,
      List<String> pausedRules,
      Audience audience) {
    this.context = context;
    this.post = post;
    this.audience = audience;
    plan = new TypePlan(schema, pausedRules);
    memory = new TaskMemory(room, context.partition, schema.rules().size());
    agenda = new Agenda(context, schema.rules().size(), this::isCurrent, this::weightOf, memory);
    overflow = new UntriedTasks(context, memory, agenda, schema.rules(), this::storeArrivals);
    lanes = agenda.lanes;
    fences = new Fences(context, plan, agenda, overflow);
    crowds = new Crowds(context, agenda, schema.rules().size(), memory, this::noLongerWaitedOn);
    blocked = crowds.blocked;
    dozers = new UnindexedWaiters(context, agenda, blocked, memory, post);
    handovers = new Handovers(context, locks, schema.inRuns(), this::addAgain);
    reservations = new Reservations(context, schema, locks, post, room);
    tally = new RuleCounters(context.store, schema, new Emissions(schema));
    matcher =
        new Matcher(
            context, plan, agenda, crowds, dozers, locks, reservations, handovers, audience, room);
    intake = new Intake(plan, matcher);
    throttle = new Throttle(context, plan, post, room, agenda, intake);
    runner =
        new Runner(
            context, plan, agenda, crowds, dozers, locks, matcher, intake, post, tally, throttle);
    turns =
        new TaskTurns(context, plan, agenda, overflow, crowds, dozers, locks, post, runner, memory);
    rounds = turns.rounds;
    renewals =
        new DistantRenewals(context, post, schema, matcher::isRebuilding, this::forEachUntried);
    expiries =
        schema.rowExpiries().stream()
            .map(it ->
                new ExpiredRows(
                    it,
                    pausedRules.contains(it.name()) || plan.isUsedByPausedRule(it.table()),
                    context,
                    plan,
                    room,
                    matcher,
                    tally))
            .toList();
  }

  public Schema schema() {
    return plan.schema;
  }

  public boolean mayMakeRoom(int type) {
    return plan.mayMakeRoom(type);
  }

  public TupleOverheads weights() {
    return plan.weights;
  }

  /**
   * Sets the conditions of a batch.
   *
   * @param stage the highest open stage, or -1 between runs
   * @param timerMillis timers up to this time are due
   */
  public void beginBatch(long version, int stage, long timerMillis, boolean mayStartTasks) {
    turns.version = version;
    this.mayStartTasks = mayStartTasks;
    matcher.mayStartTasks = mayStartTasks;
    runner.openRun = plan.schema.inRuns() ? version : 0;
    intake.defers = !plan.ordersTasks && mayStartTasks && stage >= 0;
    tally.beginBatch(context.clockMillis);
    matcher.owed.beginBatch();
    expiries.forEach(ExpiredRows::beginBatch);
    this.timerMillis = timerMillis;
    openAgenda(stage);
    matcher.paused.open(timerMillis);
    throttle.beginBatch(runner::hasTrigger);
  }

  /**
   * Says that the timers after some time may turn out not to be due. They take their places all the
   * same, and no task runs while there is one. A later batch may then name an earlier time.
   */
  public void doubtTimersAfter(long millis) {
    certainMillis = millis;
  }

  public boolean hasTimerInDoubt() {
    return timerMillis > certainMillis
        && (agenda.latestDueMillis() > certainMillis || matcher.paused.holdsOne());
  }

  /** The stored triggers are found by key, so their timers wait until all can be put in order. */
  private void openAgenda(int stage) {
    agenda.open(stage, matcher.isRebuilding() ? 0 : timerMillis);
  }

  /** Adds a tuple to its bag or stores a row, at a key of this partition. */
  public void add(Parcel parcel) {
    matcher.add(parcel);
  }

  /** The same for a tuple that has arrived before, so that no watch sees it twice. */
  public void addAgain(Parcel parcel) {
    matcher.place(parcel);
    audience.returned(parcel);
  }

  /** Undoes a take whose handover is open, as {@link Tuples#putBack} does. */
  public void putBack(int type, Away tuple) {
    audience.returned(place(type, tuple));
  }

  /**
   * Stores a tuple whose take has become final, at a row that is free unless its bag merges. It has
   * the place and the age that a write would give it, but is merged as the older of two.
   */
  public void returnLate(Parcel tuple) {
    Optional<Arrival> arrival = matcher.arrivalOfMerged(tuple);
    var anew =
        new Away(
            new Position(tuple.key(), tuple.row()),
            tuple.bytes(),
            false,
            arrival.stream().mapToLong(Arrival::millis).findAny(),
            0,
            arrival.map(Arrival::number).orElse(Arrival.NO_NUMBER));
    Parcel placed = place(tuple.type(), anew);
    audience.arrived(tuple.atRow(placed.row()));
    audience.returned(placed);
  }

  private Parcel place(int type, Away tuple) {
    Parcel placed = Tuples.putBack(context.store, plan.schema, type, tuple, context::newNumber);
    returned(placed.spot(), placed.row());
    return placed;
  }

  /** While it does, nothing may look at the tuples, and only {@link #mergeOwed} may follow. */
  public boolean owesMerges() {
    return matcher.owed.any();
  }

  public void mergeOwed() {
    standStill(matcher::mergeOwed);
  }

  public List<ExpiredRows> expiries() {
    return expiries;
  }

  public DistantRenewals renewals() {
    return renewals;
  }

  /** It leaves out the tasks that wait for room, which an expiry may have to make. */
  private void forEachUntried(ObjLongConsumer<RuleDef> enabledSince) {
    crowds.forEachStirred(crowd -> enabledSince.accept(crowd.rule, crowd.stirredMillis));
    Consumer<Task> visitor = task -> enabledSince.accept(task.rule, task.enabledMillis);
    agenda.forEachReady(visitor);
    lanes.forEachNotHeldUp(visitor);
    rounds.forEachTask(visitor);
  }

  /** False only if all of a rule's triggers at a key wait for an input or for their time. */
  public boolean mayHaveTask(RuleDef rule, long high, long low) {
    boolean mayUnblock = crowds.anyStirred() || dozers.anyDue() || matcher.isRebuilding();
    long elsewhere = throttle.heldCount() + rounds.taskCount() + overflow.count();
    if (!mayUnblock && agenda.readyCount(rule.index()) + elsewhere == 0) return false;
    int type = rule.trigger().id();
    var explainer = new Explainer(context, plan, agenda, blocked, matcher);
    boolean[] mayFire = {false};
    context.store.scanAt(
        Trees.tuples(type),
        high,
        low,
        Long.MIN_VALUE,
        row -> {
          mayFire[0] = mayUnblock || explainer.isEnabled(rule, Parcel.of(type, row));
          return !mayFire[0];
        });
    return mayFire[0];
  }

  public Handovers handovers() {
    return handovers;
  }

  /** Whether a tuple that a taker may yet give back could give a rule something to do. */
  public boolean missesTakenTuple() {
    boolean tasksWait = !blocked.isEmpty() || !crowds.isEmpty() || reservations.hasWakes();
    return handovers.anyOfType(type -> {
      TypePlan.Role role = plan.role(type);
      return role != null && (role.triggers() || (role.shared() && tasksWait));
    });
  }

  /** Adds a chunk's parcels in their order, by the end of the batch at the latest. */
  public void addAll(Input parcels) {
    intake.open(parcels);
  }

  /** Sends a client's tuple to its bag, wherever that is. */
  public void emitWritten(Parcel parcel, int partition) {
    context.trace(time -> new TraceEvent.Wrote(time, parcel.tuple()));
    if (partition == context.partition) {
      intake.makeWayFor(parcel.type());
      add(parcel);
    } else {
      post.send(partition, new ParcelView(parcel));
    }
  }

  public void remove(Spot spot, long row) {
    matcher.remove(spot.type(), spot.high(), spot.low(), row);
  }

  /** Stores the triggers that have only just arrived, for a caller that must see their order. */
  public void storeArrivals() {
    matcher.storeFresh();
  }

  /** Tells the engine that a tuple at a key has been leased or parked. */
  public void setAside(Spot spot) {
    matcher.changed(spot.type(), spot.high(), spot.low());
  }

  /** Tells the engine that a tuple is no longer parked or leased. */
  public void returned(Spot spot, long row) {
    matcher.returned(spot.type(), spot.high(), spot.low(), row);
  }

  /** Tells the engine that the tuple at a row is being retried. */
  public void retried(Spot spot, long row) {
    matcher.retried.add(spot, row);
  }

  /** Tells the engine that a task at a key is no longer parked, which may free those behind it. */
  public void unparked(Spot spot) {
    TypePlan.Role role = plan.role(spot.type());
    if (role != null && role.type().keepsOrder()) {
      audience.freed(spot);
    }
  }

  public boolean isReserved(Spot spot) {
    return locks.isHeld(spot);
  }

  public boolean anyReserved() {
    return !locks.isEmpty();
  }

  /**
   * Queues for some distinct keys, and runs a job while it holds them. Returns the way to leave the
   * queue before that.
   */
  public Runnable whenHolding(Collection<Spot> spots, Runnable job) {
    Locks.Claim[] claim = new Locks.Claim[1];
    claim[0] =
        locks.claim(
            spots,
            () -> {
              job.run();
              locks.release(claim[0]);
            });
    return () -> locks.release(claim[0]);
  }

  /** Each call of the result tells whether the keys' lines have moved since the last. */
  public BooleanSupplier watchLines(Collection<Spot> spots) {
    long[] seen = {locks.turns(spots)};
    return () -> {
      long before = seen[0];
      seen[0] = locks.turns(spots);
      return seen[0] != before;
    };
  }

  /** Those of a write's keys at which it might overtake a trigger that could fire. */
  public List<Spot> contested(Stream<Spot> written) {
    turns.wakeCrowds();
    if (plan.schema.inRuns()
        || (agenda.readyCount() + overflow.count() == 0
            && lanes.isEmpty()
            && !dozers.anyDue()
            && !matcher.isRebuilding())) {
      return List.of();
    }
    List<Spot> visible = written.filter(fences::isVisible).toList();
    if (!visible.isEmpty()) {
      matcher.storeFresh();
      visible.forEach(dozers::wakeAheadOf);
    }
    return visible.stream().filter(fences::hasStoredTrigger).toList();
  }

  /**
   * Runs a job once the triggers that are at some keys now have fired, or been unable to. Returns
   * the way to call that off.
   */
  public Runnable afterTriggers(List<Spot> spots, Runnable job) {
    return fences.add(spots, job);
  }

  public void receive(int from, Letter letter) {
    intake.addOpen();
    runner.storeDecodedRows();
    switch (letter) {
      case Letter.Reserve reserve -> reservations.reserve(from, reserve);
      case Letter.Try attempt -> reservations.reserveFree(from, attempt.round(), attempt.keys());
      case Letter.Grant grant -> rounds.granted(from, grant);
      case Letter.Release release -> {
        List<Spot> touched = release.wakeFor().stream().filter(locks::wasTouched).toList();
        lentChanges().read(release.changes());
        reservations.release(from, release, touched);
      }
      case Letter.Changes some -> lentChanges().read(some.changes());
      case Letter.Wake(Spot spot) -> matcher.wake(spot);
      case Letter.WakeFor(Spot spot) -> reservations.wakeFor(from, spot);
      case Letter.NoWake(Spot spot) -> reservations.noWake(from, spot);
      case Letter.Spans spans -> reservations.widen(from, spans);
      case Letter.Pages pages -> reservations.widen(from, pages);
      case Letter.Forget() -> reservations.forget(from);
      case Letter.KeyUsed use -> audience.keyUsed(use);
      case Letter.AskLag asked -> renewals.receive(from, asked);
      case Letter.Lag answer -> renewals.receive(from, answer);
      case Letter.Deferred _, Letter.Written _ -> {}
    }
  }

  public void tell(int partition, Letter.KeyUsed use) {
    post.send(partition, use);
  }

  private LentChanges lentChanges() {
    return new LentChanges(
        context.store, this::add, it -> remove(it.spot(), it.row()), audience::arrived);
  }

  /** Whether it is time to hand over more arrivals, before running more tasks. */
  public boolean wantsArrivals() {
    return plan.ordersTasks
        || !mayRunTasks()
        || (!intake.hasOpenChunk() && agenda.readyCount() + intake.emittedCount() < ENOUGH_READY);
  }

  /** Whether the next task's trigger would have to be stored if the batch ended now. */
  public boolean isRunningUnstoredTasks() {
    return !intake.isEmpty() || agenda.nextIsUnstored();
  }

  /** Does the next small thing; false if there is none. */
  public boolean work() {
    if (owesMerges()) {
      return false;
    }
    if (turns.hasUndecided()) {
      turns.decideNext();
      return true;
    }
    if (locks.hasGranted()) {
      runner.storeDecodedRows();
      return locks.runGranted();
    }
    if (!mayRunTasks()) {
      return false;
    }
    if (matcher.isRebuilding()) {
      matcher.rebuildSome();
      renewals.noteRebuilding();
      openAgenda(agenda.openStage());
      return true;
    }
    turns.wakeCrowds();
    // Between runs no letter may leave.
    if (agenda.openStage() >= 0 && dozers.makeRoom()) {
      return true;
    }
    dozers.wakeInTurn(agenda.readyCount() == 0 && intake.isEmpty());
    overflow.release();
    Task task = agenda.poll();
    if (task != null) {
      intake.passOver();
      turns.run(task);
      return true;
    }
    if (intake.isEmpty()) {
      boolean searches = matcher.paused.isSearching();
      if (searches) {
        matcher.paused.searchSome();
      }
      return searches || dozers.anyToWake();
    }
    task = intake.addNext();
    if (task != null) {
      turns.run(task);
      matcher.ranOnArrival(task);
    }
    return true;
  }

  /**
   * Without room, no task may pass those that are not made yet or that wait for a round. So all
   * wait, which costs no memory.
   */
  private boolean mayRunTasks() {
    return mayStartTasks
        && !hasTimerInDoubt()
        && !(matcher.isRebuilding() ? isRebuildStalled() : waitsForRounds());
  }

  private boolean isRebuildStalled() {
    return matcher.isRebuilding() && !memory.mayBuild(taskCount());
  }

  private boolean waitsForRounds() {
    if (!memory.isFullForRounds() || rounds.taskCount() == 0) {
      return false;
    }
    Task next = agenda.peek();
    return next == null || !next.hadTurn;
  }

  /** Readies a task that was held back, for when nothing else is left; false if none may go. */
  public boolean resume() {
    Task task = mayRunTasks() && !owesMerges() ? throttle.resume() : null;
    if (task == null) {
      return false;
    }
    agenda.add(task);
    return true;
  }

  public boolean hasWork() {
    return locks.hasGranted()
        || owesMerges()
        || turns.hasUndecided()
        || (mayRunTasks()
            && (matcher.isRebuilding()
                || overflow.hasWork()
                || dozers.anyToWake()
                || agenda.readyCount() > 0
                || crowds.anyStirred()
                || matcher.paused.isSearching()
                || throttle.hasWork()));
  }

  /**
   * A whole batch that only takes in what is late. It runs no task, and no call that has queued.
   */
  public void standStill(Runnable takeIn) {
    turns.standsStill = true;
    takeIn.run();
    turns.standsStill = false;
    intake.addAll();
    storeBatch();
  }

  public void endBatch() {
    intake.addOpen();
    runner.storeDecodedRows();
    rounds.callOffOverdue();
    if (!owesMerges()) {
      reservations.grantPutOff();
    }
    startRounds();
    while (!owesMerges() && locks.runGranted()) {
      // Rounds that begin with keys of this partition send their next request in this batch.
    }
    startRounds();
    intake.addAll();
    dozers.endSweeps();
    turns.wakeCrowds();
    if (!matcher.isRebuilding()) {
      fences.release(this::owesMerges);
    }
    storeBatch();
  }

  private void storeBatch() {
    turns.wakeCrowds();
    matcher.storeFresh();
    runner.endBatch();
    tally.endBatch(context.clockMillis);
  }

  private void startRounds() {
    if (mayStartTasks && agenda.openStage() >= 0) {
      rounds.start(turns.version);
    }
  }

  private void noLongerWaitedOn(Need need) {
    if (need.partition() == context.partition) {
      dozers.forget(need.spot());
    } else if (!dozers.watches(need.spot())) {
      post.send(need.partition(), new Letter.NoWake(need.spot()));
    }
  }

  /** What is going on. While tasks may not start, only the rounds under way count. */
  public Activity activity() {
    if (rounds.anyUnderWay() || locks.hasGranted()) {
      return Activity.RESERVATIONS;
    }
    if (!mayStartTasks && !owesMerges()) {
      return Activity.NONE;
    }
    if (hasWork() || rounds.taskCount() > 0 || (mayRunTasks() && dozers.anyDue())) {
      return Activity.TASKS;
    }
    if (throttle.lacksRoom() || hasNoRoomForTasks()) {
      return Activity.NODE_FULL;
    }
    if (throttle.waitsForRoom()) {
      return Activity.PACING;
    }
    return throttle.waitsForChannel() ? Activity.CHANNEL_FULL : Activity.NONE;
  }

  /** Whether tasks are not made or not tried, and no held one is going to make room. */
  private boolean hasNoRoomForTasks() {
    return isRebuildStalled()
        || (overflow.count() > 0
            && !overflow.hasWork()
            && !throttle.waitsForRoom()
            && !throttle.waitsForChannel());
  }

  /** The other partition that the present activity waits for, if there is one. */
  public Optional<Integer> awaitedPartition() {
    return Optional.ofNullable(
            rounds.anyUnderWay()
                ? Integer.valueOf(rounds.awaitedPartition())
                : throttle.awaitedChannel())
        .filter(partition -> partition >= 0 && partition != context.partition);
  }

  /** Which rule waits for how much room, if any does. */
  public Optional<String> shortage() {
    if (isRebuildStalled()) {
      return Optional.of("the tasks of its stored tuples do not fit, so no rule runs");
    }
    return throttle.shortage().or(overflow::shortage);
  }

  /** Whether tasks have waited for room for a while, and none has run. */
  public boolean isStalled() {
    return mayStartTasks && ((throttle.isStalled() && throttle.lacksRoom()) || hasNoRoomForTasks());
  }

  /** The lowest stage that is not open and has tasks, or {@link #NO_STAGE}. */
  public int nextStage() {
    return agenda.nextStage();
  }

  public boolean holdsTriggerOfPausedRule() {
    return matcher.paused.any();
  }

  /** Lets runs end without the tasks of timed rules that are paused. */
  public void passPausedTimers() {
    matcher.paused.ignoreTimers();
  }

  /** Moves the timers that wait for an instant, after the wall clock has been stepped. */
  public void followWallClock() {
    if (plan.schema.rules().stream().anyMatch(rule -> rule.epochMillis() != null)) {
      agenda.followWallClock();
      matcher.paused.searchAnew();
    }
  }

  public long nextTimerMillis() {
    return agenda.nextTimerMillis();
  }

  /** When a batch is due to start or call off a round, or to lend to one. */
  public long nextRoundMillis() {
    return Math.min(
        rounds.nextBatchMillis(),
        Math.min(reservations.nextBatchMillis(), dozers.nextBatchMillis()));
  }

  /** The tasks that have been tried. Some fire without a turn, and some turns fire nothing. */
  public long triedInAll() {
    return Math.max(agenda.turns(), firedInAll());
  }

  public long readyCount() {
    return agenda.readyCount();
  }

  public long backlog() {
    return agenda.readyCount()
        + throttle.heldCount()
        + rounds.taskCount()
        + lanes.behindCount()
        + overflow.count();
  }

  /** What its tasks hold. The caller charges that to the node's account. */
  public long settleTaskBytes() {
    return memory.settle(taskCount());
  }

  private long taskCount() {
    return backlog() + agenda.postponedCount() + blocked.count();
  }

  private long weightOf(Task task) {
    return plan.weights.of(task.type(), runner.triggerLength(task));
  }

  private boolean isCurrent(Task task) {
    return runner.hasTrigger(task) && matcher.fitsStored(task);
  }

  /** How many tasks wait for their time or their stage, whether or not their triggers still do. */
  public int postponedCount() {
    return agenda.postponedCount();
  }

  public long oldestWaitMillis() {
    long oldest =
        Math.min(agenda.oldestMillis(), Math.min(rounds.oldestMillis(), throttle.oldestMillis()));
    return oldest == Long.MAX_VALUE ? 0 : context.clockMillis - oldest;
  }

  public List<Reply.RuleStats> ruleStats() {
    Stream<Reply.RuleStats> ofRules =
        plan.schema.rules().stream()
            .map(it -> tally.of(it, agenda.readyCount(it.index()), blocked.count(it.index())));
    return Stream.concat(ofRules, expiries.stream().map(ExpiredRows::stats)).toList();
  }

  public long firedInAll() {
    return tally.firedInAll();
  }

  public List<Reply.HotKey> hotKeys() {
    return tally.hotKeys(context.nowMillis());
  }

  /** Why a stored tuple has not fired; {@code otherwise} is what holds up an enabled task. */
  public List<String> explain(Parcel tuple, String otherwise) {
    for (ExpiredRows rows : expiries) {
      if (rows.expiry.table().id() == tuple.type()) return List.of(rows.explain(tuple));
    }
    return new Explainer(context, plan, agenda, blocked, matcher).explain(tuple, otherwise);
  }
}
