package blackboard.core.engine;

import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.core.engine.Letter.Wanted;
import blackboard.core.store.Store;
import blackboard.wire.codec.Output;
import blackboard.wire.program.InputDef;
import blackboard.wire.program.TupleType;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One try at running a task: it names the keys, binds the inputs, runs the body and collects the
 * effects. It only reads the stores. Its methods run user code and may throw anything.
 */
final class Attempt implements Out {
  static final int MAX_OUTPUTS = 1_000_000;
  static final int MAX_OUTPUT_BYTES = 64 << 20;
  static final int MAX_KEYS = 1000;

  /** A bag tuple with the partition that it comes from or goes to. */
  record Placed(Parcel parcel, int partition) {}

  Task task;
  final List<Need> needs = new ArrayList<>(2);
  final List<TableAccess> tables = new ArrayList<>(2);
  final List<Placed> taken = new ArrayList<>(0);
  final List<Placed> emitted = new ArrayList<>(2);

  /** For the trace: the bag tuples that each input saw. */
  List<List<byte[]>> chosen = List.of();

  private final Context context;
  private final Output scratch = new Output();
  private @Nullable Round round;
  private int stage;
  private boolean inBody;
  private int outputs;
  private long outputBytes;

  @SuppressWarnings("NullAway.Init") // The task is set by start(), before any other call.
  Attempt(Context context) {
    this.context = context;
  }

  /**
   * One object serves all of an engine's attempts, which would else spend a third of their time on
   * its lists.
   */
  void start(Task newTask, @Nullable Round newRound, int openStage) {
    task = newTask;
    round = newRound;
    stage = openStage;
    needs.clear();
    tables.clear();
    taken.clear();
    emitted.clear();
    inBody = false;
    outputs = 0;
    outputBytes = 0;
  }

  /** Works out every key of the task from its trigger. */
  void nameKeys(Object trigger, boolean triggerIsShared) {
    List<InputDef> inputs = task.rule.inputs();
    for (int i = 0; i < inputs.size(); i++) {
      InputDef input = inputs.get(i);
      int most =
          switch (input.kind()) {
            case TAKE, TAKE_ANY, READ ->
                input.suits() == null && task.rule.inputGuard() == null ? 1 : Wanted.ALL;
            case GATHER, ALL, ROWS, EXISTING, SLOT -> Wanted.ALL;
          };
      if (input.key() == null) {
        var spot = new Spot(input.type().id(), task.high, task.low);
        needs.add(new Need(spot, context.partition, i, most));
      } else if (input.kind() == InputDef.Kind.TAKE_ANY) {
        List<?> keys = (List<?>) input.key().apply(trigger);
        if (keys.size() > MAX_KEYS) {
          throw new IllegalArgumentException(
              "takeAny named %d keys; the limit is %d".formatted(keys.size(), MAX_KEYS));
        }
        for (Object key : keys) {
          need(input.type(), key, i, most);
        }
      } else {
        need(input.type(), input.key().apply(trigger), i, most);
      }
    }
    if (triggerIsShared) {
      needs.add(new Need(new Spot(task.type(), task.high, task.low), context.partition, -1, 0));
    }
  }

  private void need(TupleType type, Object rawKey, int input, int most) {
    Key key = type.key(rawKey);
    var spot = new Spot(type.id(), key.high(), key.low());
    needs.add(new Need(spot, type.partitionOf(key, context.partitions), input, most));
  }

  /** Runs the body and returns true, or notes on the task what it waits for and returns false. */
  boolean fire(Object trigger) {
    var binding = new Binding(this, trigger, context.traced);
    if (!binding.bindAll()) {
      task.missingInput = binding.missingInput();
      task.keys = binding.keysToWaitOn();
      return false;
    }
    chosen = binding.chosen();
    if (context.traced
        && chosen.stream().flatMap(List::stream).mapToLong(bytes -> bytes.length).sum()
            > MAX_OUTPUT_BYTES) {
      throw new IllegalStateException(
          "in a traced space a task may see %d bytes of bag tuples at most"
              .formatted(MAX_OUTPUT_BYTES));
    }
    inBody = true;
    task.rule.body().run(trigger, binding.arguments, this);
    return true;
  }

  /** The one access to a key of a table, however many templates name it. */
  TableAccess table(TupleType type, Need need) {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).need.spot().equals(need.spot())) {
        return tables.get(i);
      }
    }
    var table = new TableAccess(this, storeOf(need.partition()), type, need);
    tables.add(table);
    return table;
  }

  /** The live store for this partition's keys, and the lent rows for another's. */
  Store storeOf(int partition) {
    return partition == context.partition
        ? context.store
        : Objects.requireNonNull(round).loan(partition).rows;
  }

  @Override
  public <B> void emit(Bag<?, B> bag, B tuple) {
    var type = (TupleType) bag;
    Parcel parcel = pack(type, Objects.requireNonNull(tuple, "a task emitted null"));
    if (type.guarded() && !seesAll(parcel.spot())) {
      throw new IllegalStateException(
          "%s is read with all(), so a rule that emits one must name its key, %s, with all() too"
              .formatted(type.name(), type.rawKeyOf(tuple)));
    }
    emitted.add(new Placed(parcel, type.partitionOf(parcel.key(), context.partitions)));
  }

  private boolean seesAll(Spot spot) {
    return needs.stream()
        .anyMatch(need ->
            need.spot().equals(spot)
                && need.input() >= 0
                && task.rule.inputs().get(need.input()).kind() == InputDef.Kind.ALL);
  }

  @Override
  public int stage() {
    return stage;
  }

  /** Encodes an output at once, so that later changes to its arrays do not reach it. */
  Parcel pack(TupleType type, Object tuple) {
    scratch.reset();
    type.codec().write(tuple, scratch);
    if (scratch.size() > Request.MAX_TUPLE_BYTES) {
      throw new IllegalArgumentException(
          "a %s has %d bytes; the limit is %d"
              .formatted(type.name(), scratch.size(), Request.MAX_TUPLE_BYTES));
    }
    spend(scratch.size());
    return Parcel.of(type, tuple, scratch.toArray());
  }

  long outputBytes() {
    return outputBytes;
  }

  void spend(int bytes) {
    if (!inBody) {
      throw new IllegalStateException("when() may only look at its inputs; change them in fire()");
    }
    outputs++;
    outputBytes += bytes;
    checkLimits();
  }

  /** Called again after the body, which may have caught the first complaint. */
  void checkLimits() {
    if (outputs > MAX_OUTPUTS || outputBytes > MAX_OUTPUT_BYTES) {
      throw new IllegalStateException(
          "a task may write %d tuples and %d bytes at most; go on in another task"
              .formatted(MAX_OUTPUTS, MAX_OUTPUT_BYTES));
    }
  }

  /** Whether the task leaves more tuples than it found. */
  boolean grows() {
    int[] growth = {emitted.size() - taken.size() - 1};
    for (TableAccess access : tables) {
      Spot spot = access.need.spot();
      access.forEachChange((table, row, bytes) -> {
        boolean was = table.store.contains(Trees.tuples(spot.type()), spot.high(), spot.low(), row);
        growth[0] += (bytes == TableAccess.REMOVED ? 0 : 1) - (was ? 1 : 0);
      });
    }
    return growth[0] > 0;
  }
}
