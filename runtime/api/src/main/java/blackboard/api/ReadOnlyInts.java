package blackboard.api;

/**
 * A way to read an array that gives no way to change it, so that several {@link Part}s can share
 * it. It is no copy, and shows what is later done to the array.
 */
public abstract sealed class ReadOnlyInts {
  private ReadOnlyInts() {}

  public static ReadOnlyInts of(int[] array) {
    return new OfArray(array);
  }

  /** {@link Vectors} must copy all of such an array to use any of it. */
  public static ReadOnlyInts of(InPlace.Ints stored) {
    return new OfStored(stored);
  }

  public abstract int length();

  public abstract int get(int index);

  /** Copies {@code count} elements, from the one at {@code first}, to {@code into[at]} onwards. */
  public abstract void copyInto(int first, int[] into, int at, int count);

  abstract int[] elements();

  private static final class OfArray extends ReadOnlyInts {
    private final int[] array;

    OfArray(int[] array) {
      this.array = array;
    }

    @Override
    public int length() {
      return array.length;
    }

    @Override
    public int get(int index) {
      return array[index];
    }

    @Override
    public void copyInto(int first, int[] into, int at, int count) {
      System.arraycopy(array, first, into, at, count);
    }

    @Override
    int[] elements() {
      return array;
    }
  }

  private static final class OfStored extends ReadOnlyInts {
    private final InPlace.Ints stored;

    OfStored(InPlace.Ints stored) {
      this.stored = stored;
    }

    @Override
    public int length() {
      return stored.length();
    }

    @Override
    public int get(int index) {
      return stored.get(index);
    }

    @Override
    public void copyInto(int first, int[] into, int at, int count) {
      stored.copyInto(first, into, at, count);
    }

    @Override
    int[] elements() {
      int[] copy = new int[stored.length()];
      stored.copyTo(copy);
      return copy;
    }
  }
}
