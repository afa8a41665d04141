package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.List;

/**
 * Removes, from a partition that has gone back to before a deploy which the rest of its space has
 * entered, the tuples that the deployed program would look for elsewhere. That deploy found none,
 * so the lost history had removed them already.
 */
public final class Misplaced {
  private Misplaced() {}

  /** Changes a store that is a fork of {@code frozen}. */
  public static void remove(Store frozen, Store store, Schema deployed) {
    for (TupleType type : deployed.types()) {
      frozen.scan(
          Trees.tuples(type.id()),
          row -> {
            var tuple = new Parcel(type.id(), row.high(), row.low(), row.row(), row.bytes());
            if (isOne(tuple, deployed)) {
              Tuples.remove(store, type.id(), row.high(), row.low(), row.row());
            }
            return true;
          });
    }
    frozen.scan(
        Trees.INBOX,
        row -> {
          Edit edit = Edit.CODEC.decode(row.bytes());
          Edit rest =
              switch (edit) {
                case Edit.Add add -> new Edit.Add(others(add.parcels(), deployed));
                case Edit.Arrive sent -> new Edit.Arrive(others(sent.parcels(), deployed));
                default -> edit;
              };
          store.put(Trees.INBOX, row.high(), row.low(), row.row(), Edit.CODEC.encode(rest));
          return true;
        });
  }

  private static List<Parcel> others(List<Parcel> parcels, Schema deployed) {
    return parcels.stream().filter(it -> !isOne(it, deployed)).toList();
  }

  /** A bag's rows are left to {@link Regrouping}. */
  private static boolean isOne(Parcel tuple, Schema deployed) {
    TupleType type = deployed.type(tuple.type());
    return type != null
        && type.placeOf(tuple.bytes())
            .filter(
                at -> !at.key().equals(tuple.key()) || (!type.isBag() && at.row() != tuple.row()))
            .isPresent();
  }
}
