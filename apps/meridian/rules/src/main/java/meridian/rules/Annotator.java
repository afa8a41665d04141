package meridian.rules;

import blackboard.api.InPlace;
import blackboard.api.Slot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.rules.Annotations.Block;
import org.jspecify.annotations.Nullable;

/** A cell's {@link Annotations} during one task, by the slots that the task began with. */
final class Annotator {
  private record Ends(long from, long to) {}

  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  private final Slot<Annotations> row;
  private final Shape shape;
  private final Map<Ends, Block> blocks = new LinkedHashMap<>();

  /** The stored arrays, for as long as the row can be changed in place. */
  private InPlace.@Nullable Ints storedEnds;

  private InPlace.@Nullable Longs storedObserved;
  private int[] ends = NO_INTS;
  private long[] observed = NO_LONGS;
  private boolean rewrites;
  private long alarmSecond;
  private boolean setsAlarm;

  Annotator(Slot<Annotations> row, Shape shape) {
    this.row = row;
    this.shape = shape;
    if (row.exists()) {
      InPlace<Annotations> stored = row.inPlace();
      storedEnds = stored.ints(Annotations::endSeconds);
      storedObserved = stored.longs(Annotations::observedMillis);
      alarmSecond = stored.outline().alarmSecond();
      stored.outline().blocks().forEach(it -> blocks.put(new Ends(it.from(), it.to()), it));
    }
  }

  /** Whether the cell had none, and has been given none. */
  boolean isBlank() {
    return storedEnds == null && !rewrites;
  }

  /** A negative slot has none. */
  Stamp stamp(int slot) {
    return slot < 0 ? Stamp.NONE : new Stamp(endSecond(slot), observedMillis(slot));
  }

  long endSecond(int slot) {
    if (storedEnds != null) {
      return slot < storedEnds.length() ? Integer.toUnsignedLong(storedEnds.get(slot)) : 0;
    }
    return slot < ends.length ? Integer.toUnsignedLong(ends[slot]) : 0;
  }

  long observedMillis(int slot) {
    if (storedObserved != null) {
      return slot < storedObserved.length() ? storedObserved.get(slot) : 0;
    }
    return slot < observed.length ? observed[slot] : 0;
  }

  void setEnd(int slot, long second) {
    if (second == endSecond(slot)) {
      return;
    }
    if (second != 0 && (alarmSecond == 0 || second < alarmSecond)) {
      setAlarm(second);
    }
    if (storedEnds != null && storedEnds.length() > 0) {
      storedEnds.set(slot, (int) second);
      return;
    }
    rewrite();
    ends = ends.length > 0 ? ends : new int[slotCount(shape)];
    ends[slot] = (int) second;
  }

  void setObserved(int slot, long millis) {
    if (millis == observedMillis(slot)) {
      return;
    }
    if (storedObserved != null && storedObserved.length() > 0) {
      storedObserved.set(slot, millis);
      return;
    }
    rewrite();
    observed = observed.length > 0 ? observed : new long[slotCount(shape)];
    observed[slot] = millis;
  }

  /** After the timer has fired, sets it for the first end that is left. */
  void setAlarmAgain() {
    rewrite();
    setAlarm(
        IntStream.of(ends)
            .filter(end -> end != 0)
            .mapToLong(Integer::toUnsignedLong)
            .min()
            .orElse(0));
    if (alarmSecond == 0) {
      ends = NO_INTS;
    }
  }

  private void setAlarm(long second) {
    rewrite();
    alarmSecond = second;
    setsAlarm = true;
  }

  @Nullable Block block(long from, long to) {
    return blocks.isEmpty() ? null : blocks.get(new Ends(from, to));
  }

  List<Block> blocks() {
    return List.copyOf(blocks.values());
  }

  /** Stores a block, or drops it if no incident is left. */
  void put(Block block) {
    var edge = new Ends(block.from(), block.to());
    if (!block.equals(
        block.incidents().isEmpty() ? blocks.remove(edge) : blocks.put(edge, block))) {
      rewrite();
    }
  }

  private void rewrite() {
    if (storedEnds != null) {
      Annotations whole = row.get();
      ends = whole.endSeconds();
      observed = whole.observedMillis();
      storedEnds = null;
      storedObserved = null;
    }
    rewrites = true;
  }

  /** Ends the task, which leaves the cell with this shape if it has built it anew. */
  void store(@Nullable Shape rebuilt, Consumer<Record> out) {
    if (isBlank()) {
      return;
    }
    if (rebuilt != null) {
      moveTo(rebuilt);
    }
    if (setsAlarm && alarmSecond != 0) {
      out.accept(new Expiry(shape.cell(), alarmSecond));
    }
    if (!rewrites) {
      return;
    }
    if (ends.length == 0 && observed.length == 0 && blocks.isEmpty()) {
      row.remove();
    } else {
      row.set(new Annotations(shape.cell(), ends, observed, alarmSecond, blocks()));
    }
  }

  private void moveTo(Shape next) {
    rewrite();
    int[] nextEnds = new int[ends.length == 0 ? 0 : slotCount(next)];
    long[] nextObserved = new long[observed.length == 0 ? 0 : slotCount(next)];
    shape.forEachEdge((slot, from, to) -> {
      int moved = next.slot(from, to);
      if (moved >= 0 && ends.length > 0) {
        nextEnds[moved] = ends[slot];
      }
      if (moved >= 0 && observed.length > 0) {
        nextObserved[moved] = observed[slot];
      }
    });
    ends = nextEnds;
    observed = nextObserved;
  }

  private static int slotCount(Shape shape) {
    return shape.edges().loaded().length;
  }
}
