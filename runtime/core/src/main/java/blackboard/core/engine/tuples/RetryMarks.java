package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import java.util.ArrayList;

/** Which of a partition's tuples were parked and have been retried. A mark goes with its tuple. */
public final class RetryMarks {
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final Context context;

  /** Spares nearly every removal of a tuple a look into the store. */
  private boolean hasAny;

  public RetryMarks(Context context) {
    this.context = context;
    hasAny = storesAny(context.store);
  }

  public void add(Spot spot, long row) {

    long place = placeOf(spot.type(), spot.high(), spot.low());
    context.store.put(Trees.META, Trees.META_RETRIED, place, row, new byte[1]);
    hasAny = true;
  }

  public void remove(int type, long high, long low, long row) {
    if (hasAny
        && context.store.remove(Trees.META, Trees.META_RETRIED, placeOf(type, high, low), row)) {
      hasAny = storesAny(context.store);
    }
  }

  public boolean isEmpty() {
    return !hasAny;
  }

  public boolean has(int type, long high, long low, long row) {
    return context.store.contains(Trees.META, Trees.META_RETRIED, placeOf(type, high, low), row);
  }

  /** A row of bookkeeping has room for only one of these numbers. */
  private static long placeOf(int type, long high, long low) {
    return (high * MIXER + low) * MIXER + type;
  }

  private static boolean storesAny(Store store) {
    var first = new ArrayList<Row>(1);
    store.scan(
        Trees.META, Trees.META_RETRIED, Long.MIN_VALUE, Long.MIN_VALUE, it -> !first.add(it));
    return !first.isEmpty() && first.getFirst().high() == Trees.META_RETRIED;
  }
}
