package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Winds up the rounds of a space's last life. One that was decided still takes effect at each owner
 * that remembers its grant, whose keys have been held ever since. All else is forgotten.
 */
public final class DeadRounds {
  private DeadRounds() {}

  /** The rounds of another partition to which this one has lent keys. */
  public static List<Long> grantedTo(Store store, int partition) {
    var rows = new ArrayList<Row>();
    store.scanAt(Trees.RESERVATIONS, partition, Reservations.GRANTED, Long.MIN_VALUE, rows::add);
    return rows.stream().map(Row::row).toList();
  }

  public static boolean hasGranted(Store store, int partition) {
    return store.firstAt(Trees.RESERVATIONS, partition, Reservations.GRANTED, Long.MIN_VALUE)
        != null;
  }

  /**
   * Drops another partition's reservations that still wait here.
   *
   * @param lent the rounds that it has granted to this one, which the next leader then calls off
   */
  public static void windUp(Store store, int partition, List<Long> lent) {
    var rows = new ArrayList<Row>();
    store.scanAt(Trees.RESERVATIONS, partition, Reservations.KEYS, Long.MIN_VALUE, rows::add);
    for (Row row : rows) {
      if (!store.contains(Trees.RESERVATIONS, partition, Reservations.GRANTED, row.row())) {
        Reservations.remove(store, partition, row.row());
      }
    }
    if (!lent.isEmpty()) {
      store.put(Trees.ENGAGED, partition, 0, 0, new byte[0]);
    }
  }

  /**
   * Whether a letter that is still unaccepted should arrive. A release of rows that their owner no
   * longer lends could undo later writes, so only the tuples that it adds to bags are salvaged.
   */
  public static boolean outlives(
      Letter letter, List<Long> lent, Schema schema, Consumer<Parcel> salvaged) {
    return switch (letter) {
      case Letter.Reserve _, Letter.Try _, Letter.Spans _, Letter.Pages _, Letter.Grant _ -> false;
      case Letter.Wake _,
          Letter.WakeFor _,
          Letter.NoWake _,
          Letter.Forget _,
          Letter.Deferred _,
          Letter.Written _ ->
          true;
      case Letter.KeyUsed _ -> true;
      case Letter.AskLag _, Letter.Lag _ -> false;
      case Letter.Changes some -> lent.contains(some.round());
      case Letter.Release release when lent.contains(release.round()) -> true;
      case Letter.Release release -> {
        Delta.readAllButPatches(
            new Input(release.changes()),
            (tree, high, low, row, bytes) -> {
              int id = Trees.typeOf(tree);
              TupleType type = schema.type(id);
              if (bytes != null && tree == Trees.tuples(id) && type != null && type.isBag()) {
                salvaged.accept(new Parcel(id, high, low, row, bytes));
              }
            });
        yield false;
      }
    };
  }
}
