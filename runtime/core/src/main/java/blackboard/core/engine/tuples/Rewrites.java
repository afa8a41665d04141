package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Input;
import java.util.HashSet;
import java.util.Set;

/**
 * Adds up the stored tuples that some arrivals would merge into. Each of those is stored and logged
 * anew, however small its arrival is.
 */
public final class Rewrites {
  /** Any node can rewrite so much in a batch. */
  public static final long LEAST_BYTES = 64 << 10;

  private record Place(Spot spot, long row) {}

  private final Store store;
  private final Schema schema;
  private final long batchBytes;
  private final Input stored = new Input(new byte[0]);
  private final Set<Place> places = new HashSet<>();
  private long bytes;

  /** It spares itself the look at a bag that would fit a batch whole. */
  public Rewrites(Store store, Schema schema, long batchBytes) {
    this.store = store;
    this.schema = schema;
    this.batchBytes = Math.max(LEAST_BYTES, batchBytes);
  }

  public void add(Parcel arrival) {
    TupleType type = schema.type(arrival.type());
    int tree = Trees.tuples(arrival.type());
    if (type != null
        && type.merge() != null
        && store.sizeBytes(tree) > batchBytes
        && store.read(tree, arrival.high(), arrival.low(), arrival.row(), stored)
        && places.add(new Place(arrival.spot(), arrival.row()))) {
      bytes += stored.remaining();
    }
  }

  public long bytes() {
    return bytes;
  }

  /** One tuple always does, since it cannot be rewritten in parts. */
  public boolean fitsBatch() {
    return bytes <= batchBytes || places.size() == 1;
  }
}
