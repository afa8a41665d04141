package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Delta;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells an owner what a round did to the rows that it was lent.
 *
 * @param removed gets parcels without bytes
 * @param passed gets the tuples that a round of release 0.3 or earlier both added and took
 */
public record LentChanges(
    Store store, Consumer<Parcel> added, Consumer<Parcel> removed, Consumer<Parcel> passed) {
  private static final byte[] NOTHING = {};

  /** Reads the changes of a {@link Letter.Release} or of a {@link Letter.Changes}. */
  public void read(byte[] changes) {
    var rowsAt = new HashMap<Spot, List<Long>>(0);
    Delta.read(
        new Input(changes),
        store,
        (tree, high, low, row, bytes) -> {
          int type = Trees.typeOf(tree);
          boolean isStored = tree == Trees.tuples(type);
          if (bytes != null) {
            (isStored ? added : passed).accept(new Parcel(type, high, low, row, bytes));
          } else if (isStored) {
            removed.accept(new Parcel(type, high, low, row, NOTHING));
          } else {
            removeAdded(new Spot(type, high, low), row, rowsAt);
          }
        });
  }

  /**
   * Nobody else adds to a bag that is read whole while its key is lent, so the last are its own.
   */
  private void removeAdded(Spot spot, long youngerCount, Map<Spot, List<Long>> rowsAt) {
    List<Long> rows = rowsAt.computeIfAbsent(spot, this::rowsOf);
    if (youngerCount < rows.size()) {
      long row = rows.get(rows.size() - 1 - (int) youngerCount);
      removed.accept(new Parcel(spot.type(), spot.high(), spot.low(), row, NOTHING));
    }
  }

  private List<Long> rowsOf(Spot spot) {
    var rows = new ArrayList<Long>();
    store.scanAt(
        Trees.tuples(spot.type()),
        spot.high(),
        spot.low(),
        Long.MIN_VALUE,
        it -> rows.add(it.row()));
    return rows;
  }
}
