package meridian.rules;

import blackboard.api.InPlace;
import java.util.Map;
import java.util.TreeMap;

/**
 * A cell's {@link Weights#stated} during one task, by the slots that the task began with. Only
 * loaded edges are marked, and those always have one. A mark stays until its edge is reset.
 */
final class Stated {
  private final InPlace.Ints stored;
  private final Map<Integer, Boolean> changes = new TreeMap<>();

  Stated(InPlace.Ints stored) {
    this.stored = stored;
  }

  static int wordCount(int slots) {
    return Math.ceilDiv(slots, Integer.SIZE);
  }

  static boolean has(int[] bits, int slot) {
    return slot / Integer.SIZE < bits.length && (bits[slot / Integer.SIZE] & 1 << slot) != 0;
  }

  boolean has(int slot) {
    int word = slot / Integer.SIZE;
    boolean wasMarked = slot >= 0 && word < stored.length() && (stored.get(word) & 1 << slot) != 0;
    return changes.isEmpty() ? wasMarked : changes.getOrDefault(slot, wasMarked);
  }

  void set(int slot, boolean marked) {
    if (has(slot) != marked) {
      changes.put(slot, marked);
    }
  }

  boolean changed() {
    return !changes.isEmpty();
  }

  /** The stored array must have its {@link #wordCount}. */
  void storeInPlace() {
    changes.forEach((slot, marked) -> {
      int word = stored.get(slot / Integer.SIZE);
      stored.set(slot / Integer.SIZE, marked ? word | 1 << slot : word & ~(1 << slot));
    });
  }

  /** Sets the marks in a new array, by the slots of the shape that the task ends with. */
  void copyTo(int[] bits, Shape before, Shape after) {
    before.forEachEdge((slot, from, to) -> {
      if (has(slot)) {
        int moved = after.slot(from, to);
        bits[moved / Integer.SIZE] |= 1 << moved;
      }
    });
  }
}
