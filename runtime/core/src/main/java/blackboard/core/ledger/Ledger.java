package blackboard.core.ledger;

import blackboard.core.engine.Context;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Ending;
import blackboard.core.progress.Phase;
import blackboard.wire.codec.Codec;
import java.util.List;
import java.util.function.IntConsumer;

/** A leader's place in the life of its space: its phase, and what it has sent and accepted. */
public final class Ledger {
  private static final Codec<Long> COUNTS = Codec.of(Long.class);
  private static final long SENT = 0;
  private static final long ACCEPTED = 1;

  /** The low bits of a trace's time count steps, and the rest revisions. */
  private static final int TIME_BITS = 36;

  private final Context context;
  private Phase phase;
  private long admittedMillis;
  private long admitBelow;
  private Balance unsettled;
  private Balance late;
  private Past past;
  private Past savedPast;

  public Ledger(Context context, Meta meta) {
    this.context = context;
    phase = meta.phase();
    admittedMillis = meta.admittedMillis();
    admitBelow = meta.admitBelow();
    unsettled = meta.unsettled();
    late = meta.late();
    past = Past.of(context.store);
    savedPast = past;
    context.clockMillis = meta.clockMillis();
    context.nextNumber = meta.nextNumber();
    context.logicalTime = meta.logicalTime();
  }

  public void save() {
    new Meta(
            phase,
            context.clockMillis,
            admittedMillis,
            admitBelow,
            context.nextNumber,
            context.logicalTime,
            unsettled,
            late)
        .save(context.store);
    if (!past.equals(savedPast)) {
      past.save(context.store);
      savedPast = past;
    }
  }

  /** Enters a later phase, at the start of a batch; returns whether that admits a run. */
  public boolean enter(Phase next) {
    if (next.closed() > phase.closed()) {
      context.store.clear(Trees.LATE);
    }
    if (next.version() > phase.version()) {
      late = unsettled;
      past = new Past(Tuples.parkedCount(context.store), past.endings());
    }
    // A new revision may test for absence where the last did not, or the other way round, so no
    // message orders their tasks. The trace must still put all of the last one's first.
    context.logicalTime = Math.max(context.logicalTime, (long) next.revision() << TIME_BITS);
    boolean admits = next.nextRun() > phase.nextRun();
    if (admits) {
      admittedMillis = context.clockMillis;
      admitBelow = context.nextNumber;
    }
    phase = next;
    return admits;
  }

  public Phase phase() {
    return phase;
  }

  public long version() {
    return phase.version();
  }

  public long admittedMillis() {
    return admittedMillis;
  }

  public long admitBelow() {
    return admitBelow;
  }

  public Balance unsettled() {
    return unsettled;
  }

  public Balance late() {
    return late;
  }

  public long parkedBefore() {
    return past.parkedBefore();
  }

  public List<Ending> endings() {
    return past.endings();
  }

  /** They are stored with the next entry. */
  public void keep(List<Ending> endings) {
    if (endings != past.endings()) {
      past = new Past(past.parkedBefore(), endings);
    }
  }

  public long sent(int to) {
    return count(to, SENT);
  }

  public long accepted(int from) {
    return count(from, ACCEPTED);
  }

  public void noteSent(int to, long sequence) {
    context.store.put(Trees.POSITIONS, to, 0, SENT, COUNTS.encode(sequence + 1));
    unsettled = unsettled.plus(Balance.ofChunk(context.partition, to, sequence));
  }

  public void noteAccepted(int from, long sequence, boolean isLate) {
    context.store.put(Trees.POSITIONS, from, 0, ACCEPTED, COUNTS.encode(sequence + 1));
    Balance chunk = Balance.ofChunk(from, context.partition, sequence);
    unsettled = unsettled.minus(chunk);
    if (isLate) {
      late = late.minus(chunk);
    }
  }

  /** Visits each partition from which a chunk was ever accepted. */
  public void forEachSource(IntConsumer visitor) {
    context.store.scan(
        Trees.POSITIONS,
        row -> {
          if (row.row() == ACCEPTED) {
            visitor.accept((int) row.high());
          }
          return true;
        });
  }

  private long count(int partition, long direction) {
    byte[] bytes = context.store.get(Trees.POSITIONS, partition, 0, direction);
    return bytes == null ? 0 : COUNTS.decode(bytes);
  }
}
