package blackboard.core.partition;

import blackboard.core.store.Delta;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A replica's committed state. A follower applies several entries in one go, when they have piled
 * up or the state is wanted: they mostly touch the same pages, which only the first finds cold.
 */
final class Committed {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int MUCH_BYTES = 1 << 20;

  private final long mostUnappliedBytes;
  private final Consumer<Store> grown;
  private final ArrayDeque<Input> unapplied = new ArrayDeque<>();
  private long unappliedBytes;

  /** Changed in place while following, and frozen while leading. */
  private Store store = new Store();

  /** {@code grown} sees the store now and then while entries rewrite much of it. */
  Committed(long mostUnappliedBytes, Consumer<Store> grown) {
    this.grown = grown;
    this.mostUnappliedBytes = mostUnappliedBytes;
  }

  void add(Input delta) {
    unapplied.add(delta);
    unappliedBytes += delta.remaining() + ENTRY_OVERHEAD_BYTES;
    if (unappliedBytes > mostUnappliedBytes) {
      applyAll();
    }
  }

  boolean isBehind() {
    return !unapplied.isEmpty();
  }

  void applyAll() {
    long seenBytes = store.putBytes();
    while (isBehind()) {
      Delta.apply(unapplied.remove(), store);
      if (store.putBytes() - seenBytes > MUCH_BYTES) {
        seenBytes = store.putBytes();
        grown.accept(store);
      }
    }
    unappliedBytes = 0;
  }

  Store store() {
    applyAll();
    return store;
  }

  /** The state without the entries that wait. */
  Store applied() {
    return store;
  }

  void replace(Store newer) {
    unapplied.clear();
    unappliedBytes = 0;
    store = newer;
  }

  long unappliedBytes() {
    return unappliedBytes;
  }
}
