package meridian.rules;

import blackboard.api.InPlace;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * A cell's {@link Weights#stated} during one task, by the slots that the task began with. Only
 * loaded edges are marked, and those always have one. A mark stays until its edge is reset, so a
 * feed that keeps returning to the loaded weights does not keep rewriting the row.
 */
final class Stated {
  private final InPlace.Ints stored;
  private final Map<Integer, Boolean> changes = new TreeMap<>();

  Stated(InPlace.Ints stored) {
    this.stored = stored;
  }

  static boolean has(int[] bits, int slot) {
    return slot / Integer.SIZE < bits.length && (bits[slot / Integer.SIZE] & 1 << slot) != 0;
  }

  boolean has(int slot) {
    int word = slot / Integer.SIZE;
    return slot >= 0
        && changes.getOrDefault(
            slot, word < stored.length() && (stored.get(word) & 1 << slot) != 0);
  }

  void set(int slot, boolean marked) {
    if (has(slot) != marked) {
      changes.put(slot, marked);
    }
  }

  boolean changed() {
    return !changes.isEmpty();
  }

  /** The marks by the slots of the shape that the task ends with. */
  int[] toBits(Shape before, Shape after) {
    if (stored.length() == 0 && !changed()) {
      return new int[0];
    }
    int[] bits = new int[Math.ceilDiv(after.edges().loaded().length, Integer.SIZE)];
    before.forEachEdge((slot, from, to) -> {
      if (has(slot)) {
        int moved = after.slot(from, to);
        bits[moved / Integer.SIZE] |= 1 << moved;
      }
    });
    return Arrays.stream(bits).anyMatch(word -> word != 0) ? bits : new int[0];
  }
}
