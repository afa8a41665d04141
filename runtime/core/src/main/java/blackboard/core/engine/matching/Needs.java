package blackboard.core.engine.matching;

import blackboard.core.engine.reservations.Locks;
import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Spot;
import blackboard.program.InputDef;
import blackboard.program.TupleType;
import blackboard.wire.space.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The keys that one attempt names, in the order of its templates. They become {@link Need} objects
 * only for a task that must wait or reserve.
 */
public final class Needs {
  static final int MAX_KEYS = 1000;

  private static final int TYPE = 0;
  private static final int HIGH = 1;
  private static final int LOW = 2;
  private static final int PARTITION = 3;
  private static final int INPUT = 4;
  private static final int MOST = 5;
  private static final int FIELDS = 6;

  private final Context context;
  private long[] fields = new long[2 * FIELDS];
  private int count;

  public Needs(Context context) {
    this.context = context;
  }

  /** Works out every key of a task from its trigger. Runs user code. */
  public void name(Task task, Object trigger, boolean triggerIsShared) {
    count = 0;
    List<InputDef> inputs = task.rule.inputs();
    for (int i = 0; i < inputs.size(); i++) {
      InputDef input = inputs.get(i);
      int most =
          switch (input.kind()) {
            case TAKE, TAKE_ANY, READ ->
                input.suits() == null && task.rule.inputGuard() == null ? 1 : Wanted.SOME;
            case ROWS -> input.type().hasRows() ? Wanted.SOME : Wanted.ALL;
            case GATHER, ALL, EXISTING, SLOT -> Wanted.ALL;
          };
      if (input.key() == null) {
        add(input.type().id(), task.high, task.low, context.partition, i, most);
      } else if (input.kind() == InputDef.Kind.TAKE_ANY) {
        List<?> keys = (List<?>) input.key().apply(trigger);
        if (keys.size() > MAX_KEYS) {
          throw new IllegalArgumentException(
              "takeAny named %d keys; the limit is %d".formatted(keys.size(), MAX_KEYS));
        }
        for (Object key : keys) {
          add(input.type(), key, i, most);
        }
      } else {
        add(input.type(), input.key().apply(trigger), i, most);
      }
    }
    if (triggerIsShared) {
      add(task.type(), task.high, task.low, context.partition, -1, 0);
    }
  }

  private void add(TupleType type, Object rawKey, int input, int most) {
    Key key = type.key(rawKey);
    int partition = type.partitionOf(key, context.partitions);
    if (!context.isInTier(partition)) {
      throw new IllegalArgumentException(
          "a task of tier %d named %s at key %s, which is in another tier"
              .formatted(context.tier, type.name(), rawKey));
    }
    add(type.id(), key.high(), key.low(), partition, input, most);
  }

  private void add(int type, long high, long low, int partition, int input, int most) {
    int at = count * FIELDS;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, 2 * at);
    }
    fields[at + TYPE] = type;
    fields[at + HIGH] = high;
    fields[at + LOW] = low;
    fields[at + PARTITION] = partition;
    fields[at + INPUT] = input;
    fields[at + MOST] = most;
    count++;
  }

  public int count() {
    return count;
  }

  public long high(int index) {
    return fields[index * FIELDS + HIGH];
  }

  public long low(int index) {
    return fields[index * FIELDS + LOW];
  }

  public int partition(int index) {
    return small(index, PARTITION);
  }

  public int input(int index) {
    return small(index, INPUT);
  }

  Spot spot(int index) {
    return new Spot(small(index, TYPE), high(index), low(index));
  }

  public Need get(int index) {
    return new Need(spot(index), partition(index), input(index), small(index, MOST));
  }

  public List<Need> toList() {
    var needs = new ArrayList<Need>(count);
    for (int i = 0; i < count; i++) {
      needs.add(get(i));
    }
    return needs;
  }

  public boolean areAllFreeHere(Locks locks) {
    for (int i = 0; i < count; i++) {
      if (partition(i) != context.partition || (!locks.isEmpty() && locks.isHeld(spot(i)))) {
        return false;
      }
    }
    return true;
  }

  private int small(int index, int field) {
    return (int) fields[index * FIELDS + field];
  }
}
