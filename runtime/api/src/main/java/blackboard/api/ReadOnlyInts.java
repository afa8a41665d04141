package blackboard.api;

import org.jspecify.annotations.Nullable;

/**
 * A way to read an array that gives no way to change it, so that several {@link Part}s can share
 * it. It is no copy, and shows what is later done to the array.
 */
public final class ReadOnlyInts {
  private static final int[] NONE = {};

  private final int[] array;
  private final InPlace.@Nullable Ints stored;

  private ReadOnlyInts(int[] array, InPlace.@Nullable Ints stored) {
    this.array = array;
    this.stored = stored;
  }

  public static ReadOnlyInts of(int[] array) {
    return new ReadOnlyInts(array, null);
  }

  /** {@link Vectors} must copy all of such an array to use any of it. */
  public static ReadOnlyInts of(InPlace.Ints stored) {
    return new ReadOnlyInts(NONE, stored);
  }

  public int length() {
    return stored == null ? array.length : stored.length();
  }

  public int get(int index) {
    return stored == null ? array[index] : stored.get(index);
  }

  /** Copies {@code count} elements, from the one at {@code first}, to {@code into[at]} onwards. */
  public void copyInto(int first, int[] into, int at, int count) {
    if (stored == null) {
      System.arraycopy(array, first, into, at, count);
    } else {
      stored.copyInto(first, into, at, count);
    }
  }

  int[] elements() {
    if (stored == null) {
      return array;
    }
    int[] copy = new int[stored.length()];
    stored.copyTo(copy);
    return copy;
  }
}
