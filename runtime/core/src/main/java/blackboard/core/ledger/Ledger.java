package blackboard.core.ledger;

import blackboard.core.engine.Context;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Crossing;
import blackboard.core.progress.Ending;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Standing;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** A leader's place in the life of its space: its phase, and what it has sent and accepted. */
public final class Ledger {
  private static final Codec<Long> VERSIONS = Codec.of(Long.class);

  private static final Codec<Long> COUNTS = Codec.of(Long.class);
  private static final long SENT = 0;
  private static final long ACCEPTED = 1;

  /** The low bits of a trace's time count steps, and the rest revisions. */
  private static final int TIME_BITS = 36;

  /** With tiers the high bits count their turns, and revisions share the low ones with steps. */
  private static final int TURN_STEP_BITS = 26;

  private final Context context;
  private Phase phase;
  private long admittedMillis;
  private long admitBelow;
  private Balance unsettled;
  private Balance late;
  private long parkedBefore;
  private Balance crossing;
  private List<Balance> sent;
  private List<Ending> endings;

  /** This partition's phase and, at the coordinator, those of the later tiers. */
  private List<Phase> phases;

  private Past savedPast;

  public Ledger(Context context, Meta meta) {
    this.context = context;
    savedPast = Past.of(context.store);
    phase = meta.place().phase(savedPast.joint());
    phases = new ArrayList<>(List.of(phase));
    phases.addAll(savedPast.laterTiers());
    while (context.partition == 0 && phases.size() < context.table.tiers()) {
      phases.add(phase);
    }
    parkedBefore = savedPast.parkedBefore();
    crossing = savedPast.crossing();
    sent = savedPast.sent();
    endings = savedPast.endings();
    context.joint = phase.joint() || context.table.tiers() == 1;
    admittedMillis = meta.admittedMillis();
    admitBelow = meta.admitBelow();
    unsettled = meta.unsettled();
    late = meta.late();
    context.clockMillis = meta.clockMillis();
    context.nextNumber = meta.nextNumber();
    context.logicalTime = meta.logicalTime();
  }

  public void save() {
    new Meta(
            new Meta.Place(phase),
            context.clockMillis,
            admittedMillis,
            admitBelow,
            context.nextNumber,
            context.logicalTime,
            unsettled,
            late)
        .save(context.store);
    var past =
        new Past(
            parkedBefore, phase.joint(), crossing, sent, phases.subList(1, phases.size()), endings);
    if (!past.equals(savedPast)) {
      past.save(context.store);
      savedPast = past;
    }
  }

  /** Enters later phases, at the start of a batch; returns whether that admits a run. */
  public boolean enter(Standing standing) {
    Phase next = standing.first();
    phases = standing.phases();
    endings = standing.endings();
    context.joint = next.joint() || context.table.tiers() == 1;
    if (next.closed() > phase.closed()) {
      context.store.clear(Trees.LATE);
    }
    if (next.version() > phase.version()) {
      late = unsettled;
      parkedBefore = Tuples.parkedCount(context.store);
      sent = List.of();
    }
    context.logicalTime = Math.max(context.logicalTime, earliestTime(next));
    boolean admits = next.nextRun() > phase.nextRun();
    if (admits) {
      admittedMillis = context.clockMillis;
      admitBelow = context.nextNumber;
    }
    phase = next;
    return admits;
  }

  /**
   * A new revision may test for absence where the last did not, or the other way round, so no
   * message orders their tasks. The trace must still put all of the last one's first; and with
   * tiers, before that, order by run and then by tier.
   */
  private long earliestTime(Phase next) {
    int tiers = context.table.tiers();
    if (tiers == 1) {
      return (long) next.revision() << TIME_BITS;
    }
    long turn = next.version() * tiers + (next.joint() || !next.isAdmitted() ? 0 : context.tier);
    long revision = next.revision() % (1 << (TIME_BITS - TURN_STEP_BITS));
    return (turn << TIME_BITS) + (revision << TURN_STEP_BITS);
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

  public static void noteRegrouping(Store store, long version) {
    store.put(Trees.META, Trees.META_REGROUPED_IN, 0, 0, VERSIONS.encode(version));
  }

  /**
   * Whether a state between runs still shows the last one. Only a new program can have changed it,
   * by parking the tuples that it cannot read or by regrouping a bag.
   */
  public static boolean isAsRunLeftIt(Store store, Phase phase) {
    return isAsRunLeftIt(store, phase, Past.of(store).parkedBefore());
  }

  /** The same of the leader's own state. If not, it must ask for a run that all can show. */
  public boolean isAsRunLeftIt() {
    return isAsRunLeftIt(context.store, phase, parkedBefore);
  }

  private static boolean isAsRunLeftIt(Store store, Phase phase, long parkedBefore) {
    byte[] regrouped = store.get(Trees.META, Trees.META_REGROUPED_IN, 0, 0);
    return parkedBefore == Tuples.parkedCount(store)
        && (regrouped == null || VERSIONS.decode(regrouped) != phase.version());
  }

  public long parkedBefore() {
    return parkedBefore;
  }

  public Standing standing() {
    return new Standing(phases, endings);
  }

  /** What to report of the chunks between tiers, given what only others know. */
  public Crossing crossing(Balance received, boolean wantsJoint) {
    return new Crossing(crossing, received, sent, wantsJoint);
  }

  public long sent(int to) {
    return count(to, SENT);
  }

  public long accepted(int from) {
    return count(from, ACCEPTED);
  }

  public void noteSent(int to, long sequence) {
    context.store.put(Trees.POSITIONS, to, 0, SENT, COUNTS.encode(sequence + 1));
    Balance chunk = Balance.ofChunk(context.partition, to, sequence);
    unsettled = unsettled.plus(chunk);
    if (!context.isInTier(to)) {
      crossing = crossing.plus(chunk);
      sent = Crossing.add(sent, context.table.tierOf(to), chunk);
    }
  }

  public void noteAccepted(int from, long sequence, boolean isLate) {
    context.store.put(Trees.POSITIONS, from, 0, ACCEPTED, COUNTS.encode(sequence + 1));
    Balance chunk = Balance.ofChunk(from, context.partition, sequence);
    unsettled = unsettled.minus(chunk);
    if (!context.isInTier(from)) {
      crossing = crossing.minus(chunk);
    }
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
