package blackboard.core.engine.matching;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spreads merges over several log entries. A merge stores and logs its whole result, however small
 * the arrival is. So once a batch has rewritten its share, further arrivals are stored as they are.
 * Until those are merged, the leader does nothing else, and so nobody sees the difference.
 */
public final class OwedMerges {
  /** A result that is hardly larger than its arrival was paid for with that. */
  private static final int LITTLE_BYTES = 256;

  private static final Codec<Parcel> PARCELS = Codec.of(Parcel.class);

  private record Place(Spot spot, long row) {}

  private final Context context;
  private final long mostBytes;
  private Set<Place> rewritten = new HashSet<>();
  private long rewrittenBytes;
  private boolean any;

  OwedMerges(Context context, long mostBytes) {
    this.context = context;
    this.mostBytes = mostBytes;
    any = anyIn(context.store);
  }

  public static boolean anyIn(Store store) {
    return oldest(store) != null;
  }

  public boolean any() {
    return any;
  }

  public void beginBatch() {
    if (rewrittenBytes > 0) {
      rewritten = new HashSet<>();
      rewrittenBytes = 0;
    }
  }

  void noteMerge(Parcel arrival, Parcel result) {
    int moreBytes = result.bytes().length - arrival.bytes().length;
    if (moreBytes > LITTLE_BYTES && rewritten.add(new Place(result.spot(), result.row()))) {
      rewrittenBytes += moreBytes;
    }
  }

  /** Stores an arrival if its merge must wait, and returns whether it did. */
  boolean putsOff(Parcel arrival) {
    if ((!any && rewrittenBytes < mostBytes)
        || !context.level().isAtLeast(FormatLevel.V6)
        || !context.store.contains(
            Trees.tuples(arrival.type()), arrival.high(), arrival.low(), arrival.row())) {
      return false;
    }
    context.store.put(
        Trees.META, Trees.META_OWED_MERGES, 0, context.newNumber(), PARCELS.encode(arrival));
    any = true;
    return true;
  }

  /** Takes out the oldest arrival, if this batch may merge it. */
  @Nullable Parcel poll() {
    Row row = rewrittenBytes < mostBytes ? oldest(context.store) : null;
    if (row == null) {
      return null;
    }
    context.store.remove(Trees.META, row.high(), row.low(), row.row());
    any = anyIn(context.store);
    return PARCELS.decode(row.bytes());
  }

  private static @Nullable Row oldest(Store store) {
    return store.firstAt(Trees.META, Trees.META_OWED_MERGES, 0, 0);
  }
}
