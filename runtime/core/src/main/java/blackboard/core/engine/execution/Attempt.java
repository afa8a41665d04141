package blackboard.core.engine.execution;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Part;
import blackboard.core.engine.matching.Crowds;
import blackboard.core.engine.matching.Needs;
import blackboard.core.engine.matching.PriorClaims;
import blackboard.core.engine.matching.PriorClaims.Claim;
import blackboard.core.engine.reservations.Round;
import blackboard.core.engine.scheduling.Extent;
import blackboard.core.engine.scheduling.Misses;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Outputs;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.RetryMarks;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.InputDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.program.budget.Budget;
import blackboard.program.parts.Crew;
import blackboard.program.parts.Parts;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One try at running a task: it names the keys, binds the inputs, runs the body and collects the
 * effects. It only reads the stores. Its methods run user code and may throw anything.
 *
 * <p>One object and its parts serve all the attempts of a batch, so they leave no garbage. The next
 * batch makes new ones, since G1 charges a memory fence for each reference stored in an old object.
 */
final class Attempt implements Out {
  /** A bag tuple with the partition that it comes from. */
  record Placed(Parcel parcel, int partition) {
    SeenTuples.Place placeIn(Schema schema) {
      TupleType type = Objects.requireNonNull(schema.type(parcel.type()));
      return new SeenTuples.Place(type, parcel.high(), parcel.low(), parcel.row());
    }
  }

  /** Ends a wide task that has to wait, before it has spent more time. */
  private static final class HeldBack extends RuntimeException {
    HeldBack() {
      super(null, null, false, false);
    }
  }

  Task task;
  int triggerLength;

  /** Set as well, since the body may catch what is thrown. */
  boolean heldBack;

  /** Of a task that is held back: whether its wait may last until another task makes room. */
  boolean lacksRoom;

  /** Whether it must go behind the tasks that are ready, and be tried again then. */
  boolean stepsBack;

  final Needs needs;
  final Outputs outputs;
  final Binding binding;
  final Crowds crowds;
  final Misses misses = new Misses();
  final DecodedRows decodedRows;
  final List<Placed> taken = new ArrayList<>(0);
  final Input input = new Input(new byte[0]);

  /** None unless the program lacks fields that a later one added. */
  final @Nullable SeenTuples seen;

  /** A batch runs on one thread. */
  final Budget budget = Budget.current();

  /** What a task that was helped leaves of closing its rows, so that this can be helped too. */
  final List<Part> patchWriters = new ArrayList<>(0);

  boolean wasHelped;

  private final Context context;
  private final TypePlan plan;
  private final Throttle throttle;
  private final PriorClaims claims;
  private final RetryMarks retries;
  private final List<TableAccess> tables = new ArrayList<>(0);
  private int tableCount;
  private @Nullable Round round;
  private int stage;
  private long run;
  private boolean keepsRowsDecoded;

  @SuppressWarnings("NullAway.Init") // The task is set by start(), before any other call.
  Attempt(
      Context context,
      TypePlan plan,
      Throttle throttle,
      Crowds crowds,
      PriorClaims claims,
      RetryMarks retries,
      Output buffer) {
    this.retries = retries;
    this.crowds = crowds;
    this.claims = claims;
    this.throttle = throttle;
    this.plan = plan;
    seen = plan.lackedRecords.isEmpty() ? null : new SeenTuples();
    decodedRows = new DecodedRows(context.store);
    this.context = context;
    needs = new Needs(context);
    outputs = new Outputs(buffer);
    binding = new Binding(this, context.traced);
  }

  void start(
      Task newTask,
      @Nullable Round newRound,
      long openRun,
      int openStage,
      boolean mayKeepRowsDecoded) {
    keepsRowsDecoded = mayKeepRowsDecoded;
    task = newTask;
    round = newRound;
    run = openRun;
    stage = openStage;
    tableCount = 0;
    triggerLength = input.remaining();
    heldBack = false;
    lacksRoom = false;
    stepsBack = false;
    wasHelped = false;
    if (!patchWriters.isEmpty()) {
      patchWriters.clear();
    }
    if (!taken.isEmpty()) {
      taken.clear();
    }
    outputs.clear();
    misses.clear();
    if (seen != null) {
      seen.clear();
    }
  }

  /** Runs the body and returns true, or notes on the task what it waits for and returns false. */
  boolean fire(Object trigger) {
    if (!binding.bindAll(trigger)) {
      task.waiting().missingInput = binding.missingInput();
      task.keys = binding.keysToWaitOn();
      return false;
    }
    if (context.traced && binding.chosenBytes() > Outputs.MAX_BYTES) {
      throw new IllegalStateException(
          "in a traced space a task may see %d bytes of bag tuples at most"
              .formatted(Outputs.MAX_BYTES));
    }
    outputs.allow();
    task.rule.body().run(trigger, binding.arguments, this);
    for (int i = 0; i < tableCount; i++) {
      tables.get(i).closeRows(keepsRowsDecoded);
    }
    if (!patchWriters.isEmpty()) {
      Parts.runUnchecked(patchWriters, crew());
      patchWriters.clear();
    }
    return true;
  }

  /** Whether a paused rule would have consumed a tuple by now. */
  boolean isGoneButForPause(Need need, Row row) {
    return !plan.pausedTriggers.isEmpty()
        && claims.onInput(task, Parcel.of(need.spot().type(), row), !isHere(need.partition()))
            == Claim.SURE;
  }

  /** Such a task waits as if its guard had said no, unless it {@link #stepsBack}. */
  boolean takesAnothersTrigger() {
    if (taken.isEmpty()) return false;
    if (!plan.pausedTriggers.isEmpty()
        && taken.stream()
            .anyMatch(
                it -> claims.onInput(task, it.parcel(), !isHere(it.partition())) != Claim.NONE)) {
      return true;
    }
    stepsBack =
        claims.mayPassBacklog(task)
            && taken.stream()
                .anyMatch(it -> isHere(it.partition()) && claims.passesTaskOf(task, it.parcel()));
    return stepsBack;
  }

  /** The one access to a key of a table, however many templates name it. */
  TableAccess table(TupleType type, int need) {
    long high = needs.high(need);
    long low = needs.low(need);
    for (int i = 0; i < tableCount; i++) {
      TableAccess table = tables.get(i);
      if (table.type == type && table.high == high && table.low == low) {
        return table;
      }
    }
    Store store = storeOf(needs.partition(need));
    if (tableCount == tables.size()) {
      tables.add(new TableAccess(this, store, type, high, low));
    }
    TableAccess table = tables.get(tableCount++);
    table.moveTo(store, type, high, low, keepsRowsDecoded && plan.role(type).staysDecoded());
    table.check = round == null || !round.isPartial ? null : checkOf(needs.get(need));
    return table;
  }

  /**
   * None unless the key was lent in part, or may be in the next round: one that came whole since
   * the task had asked for more must be asked for again.
   */
  Misses.@Nullable Check checkOf(Need need) {
    if (round == null || !round.isPartial || isHere(need.partition())) {
      return null;
    }
    Extent lent = round.loan(need.partition()).partOf(need.spot());
    if (lent == null && task.missedRounds > 0 && need.most() == Letter.Wanted.SOME) {
      lent = new Extent();
      lent.add(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    return lent == null ? null : misses.checkOf(need.spot(), lent);
  }

  boolean isHere(int partition) {
    return partition == context.partition;
  }

  int tableCount() {
    return tableCount;
  }

  TableAccess table(int index) {
    return tables.get(index);
  }

  /** The live store for this partition's keys, and the lent rows for another's. */
  Store storeOf(int partition) {
    return partition == context.partition ? context.store : round().loan(partition).rows;
  }

  /** The round of a task that has keys on other partitions. */
  Round round() {
    return Objects.requireNonNull(round);
  }

  @Override
  public <B> void emit(Bag<?, B> bag, B tuple) {
    var type = (TupleType) bag;
    ParcelView parcel = outputs.next();
    outputs.pack(type, Objects.requireNonNull(tuple, "a task emitted null"), parcel);
    if (type.guarded() && !seesAll(new Spot(parcel.type, parcel.high, parcel.low))) {
      throw new IllegalStateException(
          "%s is read with all(), so a rule that emits one must name its key, %s, with all() too"
              .formatted(type.name(), type.rawKeyOf(tuple)));
    }
    int partition = type.partitionOf(parcel.high, context.partitions);
    if (context.isInEarlierTier(partition) && !context.joint) {
      throw new IllegalStateException(
          "a task of tier %d emitted %s at key %s, in an earlier tier, and this run is not joint"
              .formatted(context.tier, type.name(), type.rawKeyOf(tuple)));
    }
    outputs.emit(partition);
    if (outputs.emittedCount() == Throttle.WIDE_TUPLES
        && round == null
        && !throttle.mayFanOut(this)) {
      heldBack = true;
      throw new HeldBack();
    }
  }

  private boolean seesAll(Spot spot) {
    return needs.toList().stream()
        .anyMatch(need ->
            need.spot().equals(spot)
                && need.input() >= 0
                && task.rule.inputs().get(need.input()).kind() == InputDef.Kind.ALL);
  }

  @Override
  public int stage() {
    return stage;
  }

  @Override
  public int[] scratch(int leastLength, int value) {
    return outputs.scratch.filled(leastLength, value);
  }

  @Override
  public void inParts(List<? extends Part> parts) {
    if (Parts.runWithHelp(parts, crew())) {
      wasHelped = true;
    } else {
      Out.super.inParts(parts);
    }
  }

  Crew crew() {
    return Crew.ofThisThread();
  }

  @Override
  public boolean joint() {
    return context.joint;
  }

  @Override
  public long run() {
    return run;
  }

  @Override
  public boolean retried() {
    return !retries.isEmpty()
        && ((task.unstored == null && retries.has(task.type(), task.high, task.low, task.row))
            || taken.stream()
                .map(Placed::parcel)
                .filter(it -> it.high() == task.high && it.low() == task.low)
                .anyMatch(it -> retries.has(it.type(), it.high(), it.low(), it.row())));
  }

  @Override
  public <B> boolean mayEmit(Bag<?, B> bag, B tuple) {
    var type = (TupleType) bag;
    return context.joint
        || !context.isInEarlierTier(type.partitionOf(type.keyOf(tuple), context.partitions));
  }
}
