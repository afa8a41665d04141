package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import java.util.ArrayList;

/**
 * Numbers the tuples of a bag that has lost its merge in the order of their arrival. A sorted index
 * takes a row's number for its age, and {@link Regrouping} has drawn those key by key.
 */
record ArrivalQueue(Context context, int type) {
  private static final Codec<Key> KEYS = Codec.of(Key.class);

  void add(Parcel placed, long order) {
    context.store.put(
        Trees.META, Trees.META_BY_ARRIVAL, order, placed.row(), KEYS.encode(placed.key()));
  }

  /** Gives the oldest tuple a new number, and returns whether there was one. */
  boolean renumberNext() {
    Store store = context.store;
    var first = new ArrayList<Row>(1);
    store.scan(
        Trees.META, Trees.META_BY_ARRIVAL, Long.MIN_VALUE, Long.MIN_VALUE, it -> !first.add(it));
    if (first.isEmpty() || first.getFirst().high() != Trees.META_BY_ARRIVAL) {
      return false;
    }
    Row oldest = first.getFirst();
    store.remove(Trees.META, oldest.high(), oldest.low(), oldest.row());
    Key key = KEYS.decode(oldest.bytes());
    long number = context.newNumber();
    for (int tree : new int[] {Trees.tuples(type), Trees.parked(type), Trees.arrived(type)}) {
      byte[] bytes = store.get(tree, key.high(), key.low(), oldest.row());
      if (bytes != null) {
        store.remove(tree, key.high(), key.low(), oldest.row());
        store.put(tree, key.high(), key.low(), number, bytes);
      }
    }
    return true;
  }
}
