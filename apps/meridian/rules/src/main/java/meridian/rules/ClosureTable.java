package meridian.rules;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The part of {@link Weights#stated} that lists a cell's closures: a count, and then five ints for
 * each. It has room to spare, because a row that changes its length is copied, logged and pushed
 * whole (journal/storms.md). It shares that array because a released type may gain no field.
 *
 * @param start where it begins in the array
 * @param end where it ends; an earlier release left it no room at all
 */
record ClosureTable(int start, int end) {
  private static final int INTS_EACH = 5;
  private static final int LEAST_CAPACITY = 8;

  /** A table is made anew once it is this many times as large as a new one would be. */
  private static final int MOST_SLACK = 4;

  interface Setter {
    void set(int index, int value);
  }

  /** The table in an array of some length, for a cell with so many slots. */
  static ClosureTable within(int length, int slots) {
    return new ClosureTable(Stated.wordCount(slots), length);
  }

  /** A new table for so many closures. */
  static ClosureTable holding(int closures, int slots) {
    int start = Stated.wordCount(slots);
    return new ClosureTable(start, start + 1 + INTS_EACH * roomFor(closures));
  }

  private static int roomFor(int closures) {
    return Math.max(LEAST_CAPACITY, 2 * closures);
  }

  boolean suits(int closures) {
    int capacity = Math.floorDiv(end - start - 1, INTS_EACH);
    return closures <= capacity && capacity <= MOST_SLACK * roomFor(closures);
  }

  List<Closure> read(IntUnaryOperator array) {
    int count = end > start ? array.applyAsInt(start) : 0;
    List<Closure> closures = new ArrayList<>(count);
    for (int at = start + 1; closures.size() < count; at += INTS_EACH) {
      closures.add(new Closure(name(array, at), name(array, at + 2), array.applyAsInt(at + 4)));
    }
    return closures;
  }

  private static long name(IntUnaryOperator array, int at) {
    return (long) array.applyAsInt(at) << Integer.SIZE
        | Integer.toUnsignedLong(array.applyAsInt(at + 1));
  }

  void write(Collection<Closure> closures, Setter array) {
    int at = start;
    array.set(at++, closures.size());
    for (Closure closure : closures) {
      array.set(at++, (int) (closure.from() >> Integer.SIZE));
      array.set(at++, (int) closure.from());
      array.set(at++, (int) (closure.to() >> Integer.SIZE));
      array.set(at++, (int) closure.to());
      array.set(at++, closure.beneath());
    }
  }
}
