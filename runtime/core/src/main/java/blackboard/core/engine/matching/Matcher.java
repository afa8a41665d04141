package blackboard.core.engine.matching;

import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.reservations.Reservations;
import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Blocked;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.scheduling.UnindexedWaiters;
import blackboard.core.engine.tuples.Ages;
import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Audience;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.GrowthAllowance;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.ParkedArrivals;
import blackboard.core.engine.tuples.RetryMarks;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.TypePlan.Role;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.RuleDef;
import blackboard.program.TupleCosts;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns changes of tuples into tasks. Every tuple that enters or leaves the live store passes
 * through here, so each stored trigger that could fire has a task: on the agenda, blocked, or in a
 * round.
 */
public final class Matcher {
  private static final int REBUILD_ROWS = 1024;

  /** So much of a type's failures is kept whole even in a full space. */
  private static final int WHOLE_FAILURES_BYTES = 64 << 10;

  private final Context context;
  private final Store store;
  private final TypePlan plan;
  private final Agenda agenda;
  private final Blocked blocked;
  private final Crowds crowds;
  private final UnindexedWaiters dozers;
  private final Locks locks;
  private final Reservations reservations;
  private final Handovers handovers;
  private final Audience audience;
  private final GrowthAllowance room;
  public final PriorClaims claims;
  public final PausedTriggers paused;
  public final OwedMerges owed;
  public final RetryMarks retried;

  /** The tasks of this batch whose triggers may not be stored yet. */
  private final List<Task> fresh = new ArrayList<>();

  /** A task that is done and that nothing refers to, so it can stand for the next. */
  private @Nullable Task spare;

  private final ArrayDeque<TupleType> toRebuild = new ArrayDeque<>();
  private @Nullable Row rebuildFrom;

  /**
   * While false, an older revision's tasks may run elsewhere, and borrow what this one never lends.
   */
  public boolean mayStartTasks;

  /** The {@link Task#since} of the task whose changes are being made, if there is one. */
  public long committingSince = Long.MAX_VALUE;

  public Matcher(
      Context context,
      TypePlan plan,
      Agenda agenda,
      Crowds crowds,
      UnindexedWaiters dozers,
      Locks locks,
      Reservations reservations,
      Handovers handovers,
      Audience audience,
      GrowthAllowance room) {
    this.room = room;
    this.context = context;
    this.store = context.store;
    this.plan = plan;
    this.agenda = agenda;
    this.blocked = crowds.blocked;
    this.dozers = dozers;
    this.crowds = crowds;
    this.locks = locks;
    this.reservations = reservations;
    this.handovers = handovers;
    this.audience = audience;
    owed = new OwedMerges(context, room.rewriteBytes());
    retried = new RetryMarks(context);
    claims = new PriorClaims(context, plan, agenda, this::dueMillis);
    paused = new PausedTriggers(context, plan, claims, this::dueMillis);
    for (TupleType type : plan.schema.types()) {
      // A paused rule gets no tasks, but its timers must start.
      Role role = plan.role(type);
      if ((role.rules().length > 0 || role.timed()) && !store.isEmpty(Trees.tuples(type.id()))) {
        toRebuild.add(type);
      }
    }
  }

  /** Adds a tuple to its bag, or stores a row in its table. */
  public void add(Parcel parcel) {
    place(parcel, true);
    audience.arrived(Tuples.withDefaults(plan.schema, parcel));
  }

  /** The same, telling nobody. */
  public void place(Parcel parcel) {
    place(parcel, false);
  }

  private void place(Parcel parcel, boolean mayPutOff) {
    Role role = plan.role(parcel.type());
    if (role == null) {
      Tuples.add(store, plan.schema, parcel, context::newNumber);
      return;
    }
    if (role.fleeting() && mayStartTasks) {
      addFleeting(role.rules()[0], parcel);
    } else if (role.type().merge() != null) {
      if (!handovers.keepsBack(parcel) && !(mayPutOff && owed.putsOff(parcel))) {
        addMerged(role, parcel);
      }
    } else {
      Parcel placed = Tuples.add(store, plan.schema, parcel, context::newNumber);
      schedule(role, placed);
      changed(parcel.type(), parcel.high(), parcel.low());
    }
  }

  /** As {@link #add(Parcel)}, sparing a table's row the copy. */
  public void add(ParcelView parcel) {
    Role role = plan.role(parcel.type);
    if (role == null || role.type().isBag()) {
      add(parcel.copy());
      return;
    }
    store.putCopy(
        Trees.tuples(parcel.type),
        parcel.high,
        parcel.low,
        parcel.row,
        parcel.array,
        parcel.offset,
        parcel.length);
    changed(parcel.type, parcel.high, parcel.low);
    announce(parcel);
  }

  /**
   * Adds a tuple whose bytes stay where they are until the batch ends. If it returns a task, that
   * is on no agenda: the caller runs it at once, and then calls {@link #ranOnArrival}.
   */
  @Nullable Task addToRunNow(ParcelView parcel) {
    Role role = plan.role(parcel.type);
    if (role == null || !role.runsOnArrival()) {
      add(parcel);
      return null;
    }
    if (spare == null) {
      spare = new Task(role.rules()[0], 0, 0, 0, 0);
    }
    Task task = spare;
    task.rule = role.rules()[0];
    task.high = parcel.high;
    task.low = parcel.low;
    task.row = context.newNumber();
    task.age = task.row;
    task.enabledMillis = context.clockMillis;
    task.hadTurn = false;
    task.hold(parcel.array, parcel.offset, parcel.length);
    announce(parcel);
    return task;
  }

  public void ranOnArrival(Task task) {
    if (task.unstored != null) {
      fresh.add(task);
      spare = null;
    }
  }

  private void announce(ParcelView parcel) {
    if (audience.isListening()) {
      audience.arrived(parcel.copy());
    }
  }

  private void addFleeting(RuleDef rule, Parcel parcel) {
    long row = context.newNumber();
    Task task = schedule(rule, parcel, row, 0);
    if (task == null) {
      store.put(Trees.tuples(parcel.type()), parcel.high(), parcel.low(), row, parcel.bytes());
    } else {
      task.hold(parcel.bytes(), 0, parcel.bytes().length);
      fresh.add(task);
    }
  }

  private void addMerged(Role role, Parcel parcel) {
    int type = parcel.type();
    boolean joins = store.contains(Trees.tuples(type), parcel.high(), parcel.low(), parcel.row());
    boolean hasTasks =
        joins
            && !Tuples.isAside(store, type, parcel.high(), parcel.low(), parcel.row())
            && !blocked.drop(type, parcel.high(), parcel.low(), parcel.row());
    Parcel placed = Tuples.add(store, plan.schema, parcel, context::newNumber, room::chargeMerge);
    context.trace(time -> new TraceEvent.Merged(time, parcel.tuple()));
    if (placed.row() != parcel.row()) {
      // The merge failed. The waiting tuple is as it was, but may have lost its blocked tasks.
      returned(type, parcel.high(), parcel.low(), parcel.row());
      return;
    }
    owed.noteMerge(parcel, placed);
    // One that is retried has been dated already.
    if (!joins
        && !store.isEmpty(Trees.parked(type))
        && !store.contains(Trees.arrived(type), parcel.high(), parcel.low(), parcel.row())) {
      new ParkedArrivals(store, parcel.spot()).dateBefore(parcel.row(), context::nowMillis);
    }
    long arrived =
        !joins && (role.lingers() || role.timed())
            ? number(role, placed)
            : arrivedMillis(role, placed);
    for (RuleDef rule : role.rules()) {
      if (!hasTasks || rule.looksAtTrigger() || role.hasPausedRule()) {
        schedule(rule, placed, placed.row(), arrived);
      }
    }
    paused.arrived(placed);
    changed(type, parcel.high(), parcel.low());
    if (joins && audience.isListening()) {
      audience.returned(placed);
    }
  }

  /** What a write would leave noted at a tuple's row, if its bag merges. */
  public Optional<Arrival> arrivalOfMerged(Parcel at) {
    Role role = plan.role(at.type());
    if (role == null || role.type().merge() == null) {
      return Optional.empty();
    }
    if (store.contains(Trees.tuples(at.type()), at.high(), at.low(), at.row())) {
      return Optional.ofNullable(Arrival.of(store, at.type(), at.high(), at.low(), at.row()));
    }
    return role.lingers() || role.timed()
        ? Optional.of(new Arrival(context.nowMillis(), context.newNumber()))
        : Optional.empty();
  }

  /** Makes as many of the owed merges as this batch may. */
  public void mergeOwed() {
    for (Parcel arrival; (arrival = owed.poll()) != null; ) {
      place(arrival);
    }
  }

  /** Removes a tuple or a row, if it is there. */
  public void remove(int type, long high, long low, long row) {
    blocked.drop(type, high, low, row);
    Role role = plan.role(type);
    if (role == null || !role.type().isBag()) {
      Vacancies.forget(store, type, high, low, row);
    }
    if (Tuples.remove(store, type, high, low, row)) {
      retried.remove(type, high, low, row);
      changed(type, high, low);
      freeThoseBehind(role, high, low);
    }
  }

  /** Clients may be waiting for the tuples that one which has gone, or its lease, held up. */
  private void freeThoseBehind(@Nullable Role role, long high, long low) {
    if (role != null && role.type().isLeasedInOrder() && audience.isListening()) {
      audience.freed(new Spot(role.type().id(), high, low));
    }
  }

  public void consume(Task task) {
    if (task.unstored != null) {
      task.unstored = null;
    } else {
      remove(task.type(), task.high, task.low, task.row);
    }
  }

  public void park(Task task, Failure failure) {
    store(task);
    if (failure.isOvertaxed()) {
      context.overtaxedTasks++;
    }
    int tree = Trees.parked(task.type());
    boolean fits = store.sizeBytes(tree) < WHOLE_FAILURES_BYTES || room.freeBytes() > 0;
    byte[] bytes = (fits ? failure : failure.shortened()).encode();
    store.put(tree, task.high, task.low, task.row, bytes);
    room.charge(Math.max(0, bytes.length + Store.ROW_OVERHEAD_BYTES - TupleCosts.TASK_BYTES));
    changed(task.type(), task.high, task.low);
  }

  /** Gives tasks again to a tuple that is no longer set aside. */
  public void returned(int type, long high, long low, long row) {
    Role role = plan.role(type);
    byte[] bytes = store.get(Trees.tuples(type), high, low, row);
    if (role != null && bytes != null) {
      context.trace(time -> new TraceEvent.Waited(time, new Tuple(type, bytes)));
      blocked.drop(type, high, low, row);
      var tuple = new Parcel(type, high, low, row, bytes);
      schedule(role, tuple);
      crowds.returned(tuple);
      changed(type, high, low);
      freeThoseBehind(role, high, low);
    }
  }

  /** Stores the triggers that arrived in this batch and are still waiting. */
  public void storeFresh() {
    for (int i = 0; i < fresh.size(); i++) {
      store(fresh.get(i));
    }
    fresh.clear();
    spare = null;
  }

  public boolean isRebuilding() {
    return !toRebuild.isEmpty();
  }

  /** Makes tasks for some of the tuples that were here before this engine. */
  public void rebuildSome() {
    Role role = plan.role(toRebuild.element());
    int tree = Trees.tuples(role.type().id());
    var rows = new ArrayList<Row>();
    Store.Visitor collect = row -> rows.add(row) && rows.size() <= REBUILD_ROWS;
    boolean ended =
        rebuildFrom == null
            ? store.scan(tree, collect)
            : store.scan(tree, rebuildFrom.high(), rebuildFrom.low(), rebuildFrom.row(), collect);
    rebuildFrom = ended ? null : rows.removeLast();
    if (ended) {
      toRebuild.remove();
    }
    for (Row row : rows) {
      Parcel stored = Parcel.of(role.type().id(), row);
      if (Tuples.isAside(store, stored.type(), row.high(), row.low(), row.row())) {
        var _ = arrivedMillis(role, stored);
      } else {
        schedule(role, stored);
      }
    }
  }

  /** Whether a task still describes its trigger, which a merge may have changed. Runs user code. */
  public boolean isCurrent(Task task, Object trigger) {
    RuleDef rule = task.rule;
    if (rule.epochMillis() != null) {
      if (rule.epochMillis().applyAsLong(trigger) != task.epochMillis) {
        return false;
      }
    } else if (rule.isTimed()) {
      byte[] arrived = store.get(Trees.arrived(task.type()), task.high, task.low, task.row);
      if (arrived == null
          || due(rule, trigger, Arrival.decode(arrived).millis()) != task.dueMillis) {
        return false;
      }
    }
    return (rule.guard() == null || rule.guard().test(trigger))
        && (rule.stage() == null || rule.stage().applyAsInt(trigger) == task.stage)
        && (rule.priority() == null || rule.priority().applyAsLong(trigger) == task.priority);
  }

  /** The same for the stored trigger. A task whose code fails is left to be parked in its turn. */
  public boolean fitsStored(Task task) {
    TupleType type = task.rule.trigger();
    if (type.merge() == null || !task.rule.looksAtTrigger()) {
      return true;
    }
    byte[] bytes = store.get(Trees.tuples(type.id()), task.high, task.low, task.row);
    return bytes != null
        && UserCode.orElse(() -> isCurrent(task, type.codec().decode(bytes)), _ -> true);
  }

  /** When a rule that waits may fire for a stored tuple. Runs user code. */
  long dueMillis(RuleDef rule, Parcel stored) {
    Object trigger = rule.trigger().codec().decode(stored.bytes());
    byte[] arrived =
        store.get(Trees.arrived(stored.type()), stored.high(), stored.low(), stored.row());
    return due(
        rule, trigger, arrived == null ? context.clockMillis : Arrival.decode(arrived).millis());
  }

  public void wake(Spot spot) {
    dozers.changed(spot);
    if (!blocked.isEmpty()) {
      blocked.wake(spot, task -> agenda.wake(task, cause()));
    }
  }

  private long cause() {
    return Math.min(committingSince, context.nextNumber);
  }

  public boolean hasAudience() {
    return audience.isListening();
  }

  /**
   * Wakes whoever waits on a key. Setting a tuple aside is a change too: a guard may pass with less
   * to gather.
   */
  public void changed(int type, long high, long low) {
    if (!blocked.isEmpty() || !crowds.isEmpty() || !locks.isEmpty() || reservations.hasWakes()) {
      var spot = new Spot(type, high, low);
      wake(spot);
      if (!crowds.isEmpty()) {
        crowds.changed(spot, cause());
      }
      locks.touch(spot);
      if (reservations.hasWakes()) {
        reservations.changed(spot);
      }
    }
  }

  private void store(Task task) {
    if (task.unstored != null) {
      store.putCopy(
          Trees.tuples(task.type()),
          task.high,
          task.low,
          task.row,
          task.unstored,
          task.unstoredOffset,
          task.unstoredLength);
      task.unstored = null;
    }
  }

  private void schedule(Role role, Parcel stored) {
    long arrived = arrivedMillis(role, stored);
    for (RuleDef rule : role.rules()) {
      schedule(rule, stored, stored.row(), arrived);
    }
    paused.arrived(stored);
  }

  private @Nullable Task schedule(RuleDef rule, Parcel parcel, long row, long arrivedMillis) {
    var task = new Task(rule, parcel.high(), parcel.low(), row, context.clockMillis);
    if (rule.looksAtTrigger() && !rank(task, parcel.bytes(), arrivedMillis)) {
      return null;
    }
    task.age = rule.trigger().merge() == null ? row : context.nextNumber;
    agenda.addNew(task);
    return task;
  }

  /**
   * Sets a task's stage, priority and time; false if the rule does not want this tuple, or failed.
   */
  private boolean rank(Task task, byte[] bytes, long arrivedMillis) {
    RuleDef rule = task.rule;
    if (Tuples.isAside(store, task.type(), task.high, task.low, task.row)
        || !Tuples.hasFailed(
            rule.leastDeliveries(), store, task.type(), task.high, task.low, task.row)) {
      return false;
    }
    Failure failure;
    try {
      if (!Budget.current().run(() -> askRule(task, bytes, arrivedMillis))) {
        return false;
      }
      if (task.stage >= 0 && task.stage != Agenda.NO_STAGE) {
        return true;
      }
      failure = new Failure(rule.name(), "stages count from 0, but this one is " + task.stage);
    } catch (Throwable thrown) {
      failure = Failure.of(rule.name(), thrown);
    }
    park(task, failure);
    return false;
  }

  private boolean askRule(Task task, byte[] bytes, long arrivedMillis) {
    RuleDef rule = task.rule;
    Object trigger = rule.trigger().codec().decode(bytes);
    if (rule.guard() != null && !rule.guard().test(trigger)) {
      return false;
    }
    task.dueMillis = due(rule, trigger, arrivedMillis);
    task.epochMillis = rule.epochMillis() == null ? 0 : rule.epochMillis().applyAsLong(trigger);
    task.priority = rule.priority() == null ? 0 : rule.priority().applyAsLong(trigger);
    task.stage = rule.stage() == null ? 0 : rule.stage().applyAsInt(trigger);
    return true;
  }

  private long arrivedMillis(Role role, Parcel stored) {
    return role.timed() ? date(role, stored) : 0;
  }

  /** Notes when a tuple arrived, unless that has been noted. */
  private long date(Role role, Parcel stored) {
    Arrival noted = Arrival.of(store, stored.type(), stored.high(), stored.low(), stored.row());
    return noted != null
        ? noted.millis()
        : note(stored, likelyDate(role, stored), Arrival.NO_NUMBER);
  }

  /**
   * The same for one that starts to wait in a merged bag, with its place for the day when the bag
   * loses its merge. That is too dear for a tuple which a rule is about to consume: see
   * journal/bugs/lost-merge-reorders-one-write.md.
   */
  private long number(Role role, Parcel stored) {

    Arrival noted = Arrival.of(store, stored.type(), stored.high(), stored.low(), stored.row());
    long millis = noted != null ? noted.millis() : likelyDate(role, stored);
    return note(stored, millis, context.newNumber());
  }

  private long likelyDate(Role role, Parcel stored) {
    if (role.type().merge() == null) {
      return Ages.arrivedMillis(context, stored.row());
    }
    return ParkedArrivals.mayBeAt(stored.row())
        ? new ParkedArrivals(store, stored.spot())
            .dateOf(stored.row())
            .orElseGet(context::nowMillis)
        : context.nowMillis();
  }

  private long note(Parcel at, long millis, long number) {
    new Arrival(millis, number).save(store, at.type(), at.high(), at.low(), at.row());
    return millis;
  }

  private long due(RuleDef rule, Object trigger, long arrivedMillis) {
    if (rule.epochMillis() != null) {
      return context.wallClock.dueMillis(rule.epochMillis().applyAsLong(trigger));
    }
    long waitMillis = rule.waitMillis() == null ? 0 : rule.waitMillis().applyAsLong(trigger);
    // The clock is rounded down, so one more millisecond keeps the wait from being short.
    return waitMillis == 0 ? 0 : arrivedMillis + 1 + waitMillis;
  }
}
