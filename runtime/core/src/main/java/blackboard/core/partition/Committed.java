package blackboard.core.partition;

import blackboard.core.store.Delta;
import blackboard.core.store.HeldState;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A replica's committed state. A follower applies several entries in one go, when they have piled
 * up or the state is wanted: they mostly touch the same pages, which only the first finds cold.
 *
 * <p>What a change drops is charged to the old states as that change reaches this state. So they
 * see one line of history, whatever forks a leader makes and throws away.
 */
final class Committed {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int MUCH_BYTES = 1 << 20;

  private final long mostUnappliedBytes;
  private final int regionBytes;
  private final HeldStates held;
  private final Consumer<Store> rewritten;
  private final ArrayDeque<Input> unapplied = new ArrayDeque<>();
  private long unappliedBytes;

  /** It is changed in place while following, and frozen while leading. */
  private Store store;

  /** {@code rewritten} sees the store now and then while entries replace much of it. */
  Committed(long mostUnappliedBytes, int regionBytes, HeldStates held, Consumer<Store> rewritten) {
    this.mostUnappliedBytes = mostUnappliedBytes;
    this.regionBytes = regionBytes;
    this.held = held;
    this.rewritten = rewritten;
    store = new Store(regionBytes);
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
    if (!isBehind()) {
      return;
    }
    while (isBehind()) {
      Delta.apply(unapplied.remove(), store, this::chargeIfMuch);
      chargeIfMuch();
    }
    held.charge(store.takeDropped());
    unappliedBytes = 0;
  }

  private void chargeIfMuch() {
    if (store.droppedBytes() > MUCH_BYTES) {
      held.charge(store.takeDropped());
      rewritten.accept(store);
    }
  }

  Store store() {
    applyAll();
    return store;
  }

  /** The state without the entries that wait. */
  Store applied() {
    return store;
  }

  HeldState hold(Purpose purpose) {
    return held.hold(store(), purpose);
  }

  /** Moves on by a leader's own entry. */
  void advance(UncommittedEntries.Proposal proposal) {
    held.charge(proposal.dropped());
    store = proposal.state();
  }

  /** Takes a copy that it can change, since readers may have the state that it led with. */
  void thaw() {
    store = store.fork();
    store.undoOtherForks();
    held.charge(store.takeDropped());
  }

  /** Leaves all rows to the states that are still held, and forgets the entries that wait. */
  void clear() {
    unapplied.clear();
    unappliedBytes = 0;
    if (held.isEmpty()) {
      store = new Store(regionBytes);
      return;
    }
    store = store.fork();
    for (int tree = 0; tree < store.treeCount(); tree++) {
      store.clear(tree);
    }
    held.charge(store.takeDropped());
  }

  long unappliedBytes() {
    return unappliedBytes;
  }
}
