package blackboard.core.partition;

import blackboard.core.channel.Chunk;
import blackboard.core.channel.Receivers;
import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Trees;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Phase;
import blackboard.core.store.Row;
import blackboard.core.verbs.Edit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets what waits in the inbox into its run: first clients' writes, then the chunks that earlier
 * tiers sent in that run. Until then the tuples stay just as the last run left them.
 */
final class Admission implements Receivers.Doorstep {
  private final Context context;
  private final Ledger ledger;

  /** The sum of the chunks that wait for each run. */
  private final Map<Long, Balance> received = new HashMap<>();

  Admission(Context context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    context.store.scan(
        Trees.INBOX,
        keyOf(0),
        Long.MIN_VALUE,
        Long.MIN_VALUE,
        row -> {
          count(row.high() - keyOf(0), (int) row.low(), row.row());
          return true;
        });
  }

  /** Writes are at key 0. */
  private static long keyOf(long run) {
    return run + 1;
  }

  @Override
  public boolean keeps(int from, long sequence, Chunk chunk) {
    long run = chunk.header.version();
    if (context.isInTier(from) || run < ledger.phase().nextRun()) {
      return false;
    }
    var parcels = new ArrayList<Parcel>();
    chunk.readParcels(parcels::add);
    context.store.put(
        Trees.INBOX, keyOf(run), from, sequence, Edit.CODEC.encode(new Edit.Arrive(parcels)));
    count(run, from, sequence);
    return true;
  }

  private void count(long run, int from, long sequence) {
    received.merge(run, Balance.ofChunk(from, context.partition, sequence), Balance::plus);
  }

  /** The sum of the chunks that wait for the run that is about to begin. */
  Balance received() {
    Phase phase = ledger.phase();
    received.remove(phase.nextRun() - 1);
    return phase.isAdmitted() ? Balance.ZERO : received.getOrDefault(phase.version(), Balance.ZERO);
  }

  void admit(Engine engine, Batch batch) {
    Row waiting;
    while ((waiting = next()) != null) {
      context.store.remove(Trees.INBOX, waiting.high(), waiting.low(), waiting.row());
      Edit.CODEC.decode(waiting.bytes()).make(context, engine);
      batch.step();
      if (!batch.hasRoom()) {
        break;
      }
    }
  }

  boolean isDone() {
    return next() == null;
  }

  private @Nullable Row next() {
    if (context.store.isEmpty(Trees.INBOX)) {
      return null;
    }
    Row write = context.store.firstAt(Trees.INBOX, 0, 0, 0);
    if (write != null && write.row() < ledger.admitBelow()) {
      return write;
    }
    @Nullable Row[] chunk = {null};
    if (context.tier > 0) {
      context.store.scan(
          Trees.INBOX,
          keyOf(0),
          Long.MIN_VALUE,
          Long.MIN_VALUE,
          row -> {
            chunk[0] = row.high() < keyOf(ledger.phase().nextRun()) ? row : null;
            return false;
          });
    }
    return chunk[0];
  }
}
