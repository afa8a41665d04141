package blackboard.core.engine.execution;

import blackboard.core.engine.execution.Attempt.Placed;
import blackboard.core.engine.matching.Crowds;
import blackboard.core.engine.matching.Intake;
import blackboard.core.engine.matching.Matcher;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.reservations.Loan;
import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.reservations.Round;
import blackboard.core.engine.scheduling.Agenda;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.scheduling.UnindexedWaiters;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Outputs;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.engine.tuples.UserCode;
import blackboard.program.budget.Budget;
import blackboard.program.budget.Retrial;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one task at a time, and either commits all its effects or puts it where it must wait. */
public final class Runner {
  /** Each partition keeps one between batches, and nothing is charged for it. */
  private static final int KEPT_BUFFER_BYTES = 8 << 10;

  /** What a tuple costs beside its bytes. */
  private static final long TUPLE_BYTES = 32;

  private final Context context;
  private final TypePlan plan;
  private final Agenda agenda;
  private final Crowds crowds;
  private final UnindexedWaiters dozers;
  private final Locks locks;
  private final Matcher matcher;
  private final Intake intake;
  private final Post post;
  private final RuleCounters tally;
  private final Throttle throttle;
  private final TableAccess.Changes changeRow = this::changeRow;

  /** The run under way, or 0 in a space without runs. */
  public long openRun;

  private long tracedRun;
  private long outputBytes;

  /** Of the task that is committing. One that it changed in place is not among its outputs. */
  private long changedRowBytes;

  private Output buffer = new Output();
  private @Nullable Attempt batchsAttempt;

  /** What the last attempt threw, until that has been dealt with. */
  private @Nullable Throwable failure;

  /** How an attempt ended. */
  enum Outcome {
    /** It is settled: committed, blocked, parked, or no longer wanted. */
    SETTLED,
    /** It could fire, and the {@link Throttle} has it until a burst has passed. */
    PAUSED,
    /** The same, but until there is room, which other tasks may have to make. */
    HELD,
    /** The same, but it gives up its place: a recursion in strict order would be breadth first. */
    SET_ASIDE,
    /** It could fire or fail, but has woken older tasks, which must be tried first. */
    YIELDS,
    /** It is a timer that would take a trigger of the backlog, and goes behind that. */
    STEPS_BACK,
    /** It must reserve its {@link Task#keys} first. */
    NEEDS_ROUND;

    boolean givesUpPlace() {
      return this == SETTLED || this == SET_ASIDE || this == STEPS_BACK;
    }
  }

  private enum Step {
    STALE,
    RESERVE,
    BLOCKED,
    FIRED
  }

  public Runner(
      Context context,
      TypePlan plan,
      Agenda agenda,
      Crowds crowds,
      UnindexedWaiters dozers,
      Locks locks,
      Matcher matcher,
      Intake intake,
      Post post,
      RuleCounters tally,
      Throttle throttle) {
    this.throttle = throttle;
    this.context = context;
    this.plan = plan;
    this.agenda = agenda;
    this.crowds = crowds;
    this.dozers = dozers;
    this.locks = locks;
    this.matcher = matcher;
    this.intake = intake;
    this.post = post;
    this.tally = tally;
  }

  /** Tries a task, with the keys of {@code round} if it has one. */
  Outcome run(Task task, @Nullable Round round) {
    Outcome outcome = runOnce(task, round);
    return failure == null ? outcome : failed(task, round, failure);
  }

  /** Apart, so that no frame holds the attempt while a failed task's memory is weighed. */
  private Outcome runOnce(Task task, @Nullable Round round) {
    Attempt attempt = attempt();
    if (!findTrigger(task, attempt.input)) {
      return Outcome.SETTLED;
    }
    // A loan and a client's template both need rows as bytes.
    boolean keepsRowsDecoded = round == null && !matcher.hasAudience();
    attempt.start(task, round, openRun, agenda.openStage(), keepsRowsDecoded);
    Step step;
    attempt.budget.beginRepeatable();
    try {
      step = tryTask(attempt, round);
    } catch (Throwable thrown) {
      if (!attempt.heldBack && attempt.misses.isEmpty()) {
        failure = thrown;
        return Outcome.SETTLED;
      }
      step = Step.FIRED;
    } finally {
      attempt.budget.end();
    }
    if (step == Step.FIRED && attempt.misses.isEmpty() && yields(attempt)) {
      return Outcome.YIELDS;
    }
    if (step != Step.FIRED
        || attempt.heldBack
        || (round != null && !attempt.misses.isEmpty())
        || !throttle.admits(attempt, round != null)) {
      return putOff(attempt, step);
    }
    matcher.committingSince = task.since();
    commit(attempt, round);
    matcher.committingSince = Long.MAX_VALUE;
    throttle.byproducts.measure();
    return Outcome.SETTLED;
  }

  private boolean yields(Attempt attempt) {
    boolean yields = dozers.goBefore(attempt.task);
    if (yields) {
      dozers.goFirst(attempt.task, attempt.needs.toList());
    }
    return yields;
  }

  /** Parks a task, unless it was stopped for memory and turns out to be innocent. */
  private Outcome failed(Task task, @Nullable Round round, Throwable thrown) {
    failure = null;
    Retrial retrial = Budget.current().retrial(thrown);
    Supplier<Outcome> park =
        () -> {
          matcher.park(task, Failure.of(task.rule.name(), thrown));
          return Outcome.SETTLED;
        };
    if (retrial == null) {
      return yields(attempt()) ? Outcome.YIELDS : park.get();
    }
    // What it has read and written counts as what it held.
    storeDecodedRows();
    batchsAttempt = null;
    buffer = new Output();
    return retrial.decide(() -> run(task, round), park);
  }

  /** For an attempt that does not commit. It is kept apart so that the usual path stays short. */
  private Outcome putOff(Attempt attempt, Step step) {
    Task task = attempt.task;
    if (!attempt.misses.isEmpty()) {
      task.keys = attempt.needs.toList();
      attempt.misses.moveTo(task, task.keys);
      return Outcome.NEEDS_ROUND;
    }
    return switch (step) {
      case STALE -> Outcome.SETTLED;
      case RESERVE -> {
        task.keys = attempt.needs.toList();
        yield Outcome.NEEDS_ROUND;
      }
      case BLOCKED -> {
        if (attempt.stepsBack) yield Outcome.STEPS_BACK;
        tally.blocked(task);
        crowds.block(task, attempt.binding.trigger(), attempt.needs, this::storeDecodedRows);
        yield Outcome.SETTLED;
      }
      case FIRED -> {
        if (attempt.heldBack) {
          throttle.holdWide(attempt);
        }
        yield held(attempt);
      }
    };
  }

  /** Learns which rows a task will miss, though its turn has not come. Nothing else is kept. */
  void rehearse(Task task, Round round) {
    Attempt attempt = attempt();
    List<Need> keys = task.keys;
    if (findTrigger(task, attempt.input)) {
      attempt.start(task, round, openRun, agenda.openStage(), false);
      var _ = UserCode.onceOrElse(() -> tryTask(attempt, round), Step.STALE);
      task.keys = keys;
      if (!attempt.misses.isEmpty()) {
        attempt.misses.moveTo(task, keys);
      }
    }
  }

  private Outcome held(Attempt attempt) {
    Task task = attempt.task;
    for (int i = 0; i < attempt.outputs.emittedCount(); i++) {
      tally.emissions.note(task.rule, attempt.outputs.emitted(i).type);
    }
    if (!tally.emissions.feedsItself(task.rule)) {
      return throttle.mayPause(attempt) ? Outcome.PAUSED : Outcome.HELD;
    }
    if (task.rule.keepsStrictOrder()) {
      return Outcome.HELD;
    }
    if (task.rule.keepsOrder() && !throttle.wasRetriedInVain(task)) {
      context.trace(
          time -> new TraceEvent.Waited(time, new Tuple(task.type(), triggerBytes(attempt))));
    }
    return Outcome.SET_ASIDE;
  }

  /**
   * Sets the keys of a task that waits in its lane, or none if that fails. Its turn will tell why.
   */
  void nameKeys(Task task) {
    Attempt attempt = attempt();
    TypePlan.Role role = plan.role(task.rule.trigger());
    task.keys =
        !findTrigger(task, attempt.input)
            ? List.of()
            : UserCode.onceOrElse(
                () -> {
                  attempt.needs.name(
                      task, role.type().codec().readAll(attempt.input), needsOwnKey(task, role));
                  return attempt.needs.toList();
                },
                List.of());
  }

  private Attempt attempt() {
    if (batchsAttempt == null) {
      batchsAttempt =
          new Attempt(context, plan, throttle, crowds, matcher.claims, matcher.retried, buffer);
    }
    return batchsAttempt;
  }

  /** Must come before anything but a task without a round looks at a table. */
  public void storeDecodedRows() {
    if (batchsAttempt != null) {
      batchsAttempt.decodedRows.storeAll();
    }
  }

  public void endBatch() {
    batchsAttempt = null;
    if (buffer.array().length > KEPT_BUFFER_BYTES) {
      buffer = new Output();
    }
  }

  boolean owesMerges() {
    return matcher.owed.any();
  }

  /** What all committed tasks have written. */
  long outputBytes() {
    return outputBytes;
  }

  public boolean hasTrigger(Task task) {
    return findTrigger(task, new Input(new byte[0]));
  }

  /** It is 0 if the trigger is gone. */
  public int triggerLength(Task task) {
    var input = new Input(new byte[0]);
    return findTrigger(task, input) ? input.remaining() : 0;
  }

  /** Moves the input to a task's trigger; false if that is gone or set aside. */
  private boolean findTrigger(Task task, Input input) {
    if (task.unstored != null) {
      input.moveTo(task.unstored, task.unstoredOffset, task.unstoredLength);
      return true;
    }
    return !Tuples.isAside(context.store, task.type(), task.high, task.low, task.row)
        && context.store.read(Trees.tuples(task.type()), task.high, task.low, task.row, input);
  }

  private Step tryTask(Attempt attempt, @Nullable Round round) {
    Task task = attempt.task;
    TypePlan.Role role = plan.role(task.rule.trigger());
    Object trigger = role.type().codec().readAll(attempt.input);
    if ((role.type().merge() != null && !matcher.isCurrent(task, trigger))
        || (role.hasPausedRule()
            && matcher.claims.isOnTrigger(task.rule, task.high, task.low, task.row))) {
      return Step.STALE;
    }
    if (Tuples.isHeldBack(context.store, role.type(), task.high, task.low, task.row)) {
      throw new IllegalStateException("an older tuple at its key is parked; retry both together");
    }
    attempt.needs.name(task, trigger, needsOwnKey(task, role));
    if (round == null
        ? !attempt.needs.areAllFreeHere(locks)
        : !attempt.needs.toList().equals(task.keys)) {
      return Step.RESERVE;
    }
    if (round != null && round.lacksRowsOf(task)) {
      throw new IllegalStateException(
          "a task may see at most %d bytes of tuples on another partition, within half its room"
              .formatted(Letter.Grant.MAX_BYTES));
    }
    if (!attempt.fire(trigger)) {
      return Step.BLOCKED;
    }
    tally.sample(role.type(), trigger);
    if (round != null && round.isPartial) {
      checkChangedRows(attempt);
    }
    if (attempt.seen != null) {
      RollbackGuard.carryUnknownData(attempt, plan, triggerBytes(attempt));
    }
    return Step.FIRED;
  }

  /** Whether others may take its trigger, or a take may yet put an older one back at that key. */
  private boolean needsOwnKey(Task task, TypePlan.Role role) {
    return role.shared()
        || (openRun == 0
            && !locks.isEmpty()
            && Handovers.holdsKeysOf(role.type())
            && locks.isHeld(new Spot(task.type(), task.high, task.low)));
  }

  /** A removal needs the row that it removes, and an older program the fields that it keeps. */
  private static void checkChangedRows(Attempt attempt) {
    for (int i = 0; i < attempt.tableCount(); i++) {
      attempt
          .table(i)
          .forEachChange((table, row, parcel) -> {
            if (parcel == null || table.type.lackedFields() != null) {
              table.checkLent(row, row);
            }
          });
    }
  }

  private byte[] triggerBytes(Attempt attempt) {
    findTrigger(attempt.task, attempt.input);
    return attempt.input.raw(attempt.input.remaining());
  }

  private void commit(Attempt attempt, @Nullable Round round) {
    Task task = attempt.task;
    if (context.traced) {
      trace(attempt);
    }
    matcher.consume(task);
    changedRowBytes = 0;
    for (int i = 0; i < attempt.taken.size(); i++) {
      Placed taken = attempt.taken.get(i);
      Parcel tuple = taken.parcel();
      if (taken.partition() == context.partition) {
        matcher.remove(tuple.type(), tuple.high(), tuple.low(), tuple.row());
      } else {
        attempt.round().loan(taken.partition()).take(tuple.spot(), tuple.row());
        matcher.wake(tuple.spot());
      }
    }
    for (int i = 0; i < attempt.tableCount(); i++) {
      TableAccess table = attempt.table(i);
      if (table.decoded != null) {
        attempt.decodedRows.put(table.type, table.high, table.low, table.decoded);
        matcher.changed(table.type.id(), table.high, table.low);
      } else {
        table.forEachChange(changeRow);
        if (table.storePatches()) {
          matcher.changed(table.type.id(), table.high, table.low);
        }
      }
    }
    Outputs outputs = attempt.outputs;
    for (int i = 0; i < outputs.emittedCount(); i++) {
      ParcelView parcel = outputs.emitted(i);
      int partition = outputs.partition(i);
      tally.emissions.note(task.rule, parcel.type);
      if (partition == context.partition) {
        intake.emit(parcel);
      } else {
        post.send(partition, parcel);
        if (round != null && roleOf(parcel).type().guarded()) {
          round.loan(partition).show(parcel);
          matcher.wake(new Spot(parcel.type, parcel.high, parcel.low));
        }
      }
    }
    tally.fired(task.rule);
    outputBytes += Math.max(outputs.bytes(), changedRowBytes) + TUPLE_BYTES * outputs.tuples();
  }

  private void trace(Attempt attempt) {
    if (tracedRun != openRun) {
      tracedRun = openRun;
      context.trace(time -> new TraceEvent.InRun(time, openRun, context.joint));
    }
    byte[] trigger = triggerBytes(attempt);
    var emitted =
        IntStream.range(0, attempt.outputs.emittedCount())
            .mapToObj(i -> attempt.outputs.emitted(i).copy().tuple())
            .toList();
    context.trace(time ->
        new TraceEvent.Fired(
            time,
            attempt.task.rule.name(),
            attempt.stage(),
            trigger,
            attempt.binding.chosen(),
            emitted));
  }

  private TypePlan.Role roleOf(ParcelView parcel) {
    return Objects.requireNonNull(plan.role(parcel.type));
  }

  private void changeRow(TableAccess table, long row, @Nullable ParcelView parcel) {
    Attempt attempt = Objects.requireNonNull(batchsAttempt);
    attempt.decodedRows.store(table.type, table.high);
    changedRowBytes += parcel == null ? 0 : parcel.length;
    if (table.store != context.store) {
      var spot = new Spot(table.type.id(), table.high, table.low);
      changeLentRow(
          attempt.round().loan(table.type.partitionOf(table.high, context.partitions)),
          spot,
          row,
          parcel);
    } else if (parcel == null) {
      matcher.remove(table.type.id(), table.high, table.low, row);
    } else {
      matcher.add(parcel);
    }
  }

  private void changeLentRow(Loan loan, Spot spot, long row, @Nullable ParcelView parcel) {
    if (parcel != null) {
      loan.store(parcel.copy());
    } else if (!loan.remove(spot, row)) {
      return;
    }
    matcher.wake(spot);
  }
}
