package blackboard.core.ledger;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;

/** The last revision that regrouped one of a partition's bags, and the version in which it did. */
public record Regrouped(int revision, long version) {
  private static final Codec<Regrouped> CODEC = Codec.of(Regrouped.class);
  private static final Regrouped NEVER = new Regrouped(0, -1);

  public static Regrouped of(Store store) {
    byte[] bytes = store.get(Trees.META, Trees.META_REGROUPED, 0, 0);
    return bytes == null ? NEVER : CODEC.decode(bytes);
  }

  /** Whether a bag is half regrouped. Nothing but regrouping may then look at the tuples. */
  public static boolean isUnderWay(Store store) {
    return store.firstAt(Trees.META, Trees.META_REGROUPING, 0, 0) != null;
  }

  public void save(Store store) {
    store.put(Trees.META, Trees.META_REGROUPED, 0, 0, CODEC.encode(this));
  }
}
