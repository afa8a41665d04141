package blackboard.core.partition;

import blackboard.core.store.Delta;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import java.util.ArrayDeque;

/**
 * A replica's committed state. A follower applies several entries in one go, when they have piled
 * up or the state is wanted: they mostly touch the same pages, which only the first finds cold.
 */
final class Committed {
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final long mostUnappliedBytes;
  private final ArrayDeque<Input> unapplied = new ArrayDeque<>();
  private long unappliedBytes;

  /** Changed in place while following, and frozen while leading. */
  private Store store = new Store();

  Committed(long mostUnappliedBytes) {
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
    while (isBehind()) {
      Delta.apply(unapplied.remove(), store);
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
