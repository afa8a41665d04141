package blackboard.core.channel;

import blackboard.core.engine.reservations.DeadRounds;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Joins the two ends of a channel, either of which may have gone back. Both go on from the first
 * chunk that the sender has not trimmed and the receiver has not accepted. Between two partitions
 * that have lost nothing, each chunk thus still counts exactly once.
 */
public final class Splice {
  /**
   * One partition's ends of the two channels between it and another. Beginning a life changes
   * nothing here that would give the other a different splice.
   *
   * @param trimmed how many of the chunks that it sent have left its outbox
   * @param lent the other's rounds that hold keys here
   */
  public record Ends(long trimmed, long accepted, List<Long> lent) {}

  private Splice() {}

  public static Ends ends(Store store, Ledger ledger, int other) {
    Row oldest = store.firstAt(Trees.OUTBOX, other, 0, 0);
    return new Ends(
        oldest == null ? ledger.sent(other) : oldest.row(),
        ledger.accepted(other),
        DeadRounds.grantedTo(store, other));
  }

  /** The ledger's balances must have been cleared: what is left in the outbox counts anew. */
  public static void join(Store store, Ledger ledger, Schema schema, int other, Ends theirs) {
    ledger.skipTo(other, theirs.accepted, theirs.trimmed);
    var outbox = new ArrayList<Row>();
    store.scanAt(Trees.OUTBOX, other, 0, 0, outbox::add);
    for (Row row : outbox) {
      if (row.row() < theirs.accepted) {
        store.remove(Trees.OUTBOX, other, 0, row.row());
      } else {
        dropDeadLetters(store, row, theirs.lent, schema);
        ledger.noteSent(other, row.row(), false);
      }
    }
    DeadRounds.windUp(store, other, theirs.lent);
  }

  private static void dropDeadLetters(Store store, Row row, List<Long> lent, Schema schema) {
    var chunk = new Chunk(row.bytes());
    var salvaged = new ArrayList<Parcel>();
    List<Letter> letters =
        chunk.header.letters().stream()
            .filter(letter -> DeadRounds.outlives(letter, lent, schema, salvaged::add))
            .toList();
    if (letters.size() < chunk.header.letters().size()) {
      var parcels = new Output();
      Consumer<Parcel> write = parcel -> new ParcelView(parcel).write(parcels);
      chunk.readParcels(write);
      salvaged.forEach(write);
      var header = new Chunk.Header(chunk.header.version(), chunk.header.logicalTime(), letters);
      store.put(Trees.OUTBOX, row.high(), 0, row.row(), Chunk.encode(header, parcels));
    }
  }
}
