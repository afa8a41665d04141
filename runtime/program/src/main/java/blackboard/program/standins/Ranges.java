package blackboard.program.standins;

import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * What a program gets in place of the JDK's ranges. Each is walked in parts, with a check before
 * all but the last, so that the JIT compiler can optimize the loop inside a part. Public only
 * because the code that {@link StandIns} rewrites calls it.
 */
public final class Ranges {
  /** So many numbers need no check among them. */
  private static final int PART = 1024;

  private Ranges() {}

  /** For {@link IntStream#range}. */
  public static IntStream range(int from, int end) {
    return end <= from ? IntStream.range(from, end) : rangeClosed(from, end - 1);
  }

  /** For {@link LongStream#range}. */
  public static LongStream range(long from, long end) {
    return end <= from ? LongStream.range(from, end) : rangeClosed(from, end - 1);
  }

  /** For {@link IntStream#rangeClosed}. */
  public static IntStream rangeClosed(int from, int last) {
    long count = Math.max(0, last + 1L - from);
    return StreamSupport.intStream(new Ints(from, count), false);
  }

  /** For {@link LongStream#rangeClosed}. */
  public static LongStream rangeClosed(long from, long last) {
    long count = last - from + 1;
    // It is empty, or has more numbers than a long can count.
    if (last < from || count <= 0) return Stoppable.checked(LongStream.rangeClosed(from, last));
    return StreamSupport.longStream(new Longs(from, count), false);
  }

  private abstract static class Numbers<T> extends Stoppable.Steps implements Spliterator<T> {
    private long next;
    long left;

    Numbers(long from, long count) {
      next = from;
      left = count;
    }

    /** Gives the first of those that it takes. */
    final long take(long count) {
      long first = next;
      next += count;
      left -= count;
      return first;
    }

    @Override
    public long estimateSize() {
      return left;
    }

    @Override
    public int characteristics() {
      return ORDERED | SIZED | SUBSIZED | IMMUTABLE | NONNULL | DISTINCT | SORTED;
    }

    @Override
    public @Nullable Comparator<T> getComparator() {
      return null;
    }
  }

  private static final class Ints extends Numbers<Integer> implements Spliterator.OfInt {
    Ints(long from, long count) {
      super(from, count);
    }

    @Override
    public boolean tryAdvance(IntConsumer action) {
      if (left == 0) return false;
      step();
      action.accept((int) take(1));
      return true;
    }

    @Override
    public void forEachRemaining(IntConsumer action) {
      while (left > 0) {
        if (left > PART) check();
        int count = (int) Math.min(left, PART);
        int from = (int) take(count);
        for (int i = 0; i < count; i++) action.accept(from + i);
      }
    }

    @Override
    public @Nullable Ints trySplit() {
      long half = left / 2;
      return half == 0 ? null : new Ints(take(half), half);
    }
  }

  private static final class Longs extends Numbers<Long> implements Spliterator.OfLong {
    Longs(long from, long count) {
      super(from, count);
    }

    @Override
    public boolean tryAdvance(LongConsumer action) {
      if (left == 0) return false;
      step();
      action.accept(take(1));
      return true;
    }

    @Override
    public void forEachRemaining(LongConsumer action) {
      while (left > 0) {
        if (left > PART) check();
        int count = (int) Math.min(left, PART);
        long from = take(count);
        for (int i = 0; i < count; i++) action.accept(from + i);
      }
    }

    @Override
    public @Nullable Longs trySplit() {
      long half = left / 2;
      return half == 0 ? null : new Longs(take(half), half);
    }
  }
}
