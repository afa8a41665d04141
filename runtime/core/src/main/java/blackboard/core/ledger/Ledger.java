package blackboard.core.ledger;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.progress.Balance;
import blackboard.core.progress.CoordinatorState;
import blackboard.core.progress.Due;
import blackboard.core.progress.Ending;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.progress.TierCrossing;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.SkippedVersions;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** A leader's place in the life of its space: its phase, and what it has sent and accepted. */
public final class Ledger {
  private static final Codec<Long> COUNTS = Codec.of(Long.class);
  private static final long SENT = 0;
  private static final long ACCEPTED = 1;

  /** The low bits of a trace's time count steps, and the rest revisions. */
  private static final int TIME_BITS = 36;

  /** With tiers the high bits count their turns, and revisions share the low ones with steps. */
  private static final int TURN_STEP_BITS = 26;

  /** Turns count from above any revision, so that time does not fall as a space gains tiers. */
  private static final long FIRST_TURN = 1 << 20;

  /** A receiver waits for a sender's mark for as long, so one that sends now and then is known. */
  private static final int LEAST_RUNS_OF_A_DUE = 8;

  private final Context context;
  private final long firstVersion;
  private final LifeAfterLoss life;
  private Phase phase;
  private long admittedMillis;
  private long enteredMillis;
  private long admitBelow;
  private Balance unsettled;
  private Balance late;
  private long parkedBefore;
  private Balance crossing;
  private Balance deferred;
  private int deferredStage;

  /** By receiver. */
  private final Map<Integer, Due> dues = new TreeMap<>();

  /** By receiver, a run no earlier than that of its due's last chunk. */
  private final Map<Integer, Long> runsOfDues = new HashMap<>();

  /** The runs for which a client's write was saved here. */
  private final NavigableSet<Long> runsWithWrites = new TreeSet<>();

  private List<Ending> endings;

  /** This partition's phase and, at the coordinator, those of the later tiers. */
  private List<Phase> phases;

  private TierMeta savedPast;
  private int savedCallOffs;

  public Ledger(Context context, long firstVersion) {
    Meta meta = Meta.of(context.store, firstVersion);
    this.firstVersion = firstVersion;
    this.context = context;
    life = LifeAfterLoss.of(context.store);
    savedPast = TierMeta.of(context.store);
    byte[] stored = context.store.get(Trees.META, Trees.META_CALL_OFFS, 0, 0);
    savedCallOffs = stored == null ? 0 : COUNTS.decode(stored).intValue();
    phase = meta.place().phase(savedPast.joint()).withCallOffs(savedCallOffs);
    phases = new ArrayList<>(List.of(phase));
    savedPast.laterTiers().forEach(tier -> phases.add(tier.phase().withCallOffs(savedCallOffs)));
    while (context.partition == 0 && phases.size() < context.table.tiers()) {
      phases.add(phase);
    }
    parkedBefore = savedPast.parkedBefore();
    crossing = savedPast.crossing();
    deferred = savedPast.deferred();
    deferredStage = savedPast.deferredStage();
    savedPast.dues().forEach(due -> dues.put(due.to(), due));
    dues.keySet().forEach(to -> runsOfDues.put(to, phase.version()));
    endings = savedPast.endings();
    context.joint = phase.joint() || context.table.tiers() == 1;
    admittedMillis = meta.admittedMillis();
    enteredMillis = meta.enteredMillis();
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
            context.nowMillis(),
            admittedMillis,
            admitBelow,
            context.nextNumber,
            context.logicalTime,
            unsettled,
            late,
            enteredMillis)
        .save(context.store);
    var past =
        new TierMeta(
            parkedBefore,
            phase.joint(),
            crossing,
            deferred,
            deferredStage,
            dues(),
            phases.stream().skip(1).map(TierMeta.Tier::new).toList(),
            endings);
    if (!past.equals(savedPast)) {
      past.save(context.store);
      savedPast = past;
    }
    if (phase.callOffs() != savedCallOffs) {
      savedCallOffs = phase.callOffs();
      context.store.put(
          Trees.META, Trees.META_CALL_OFFS, 0, 0, COUNTS.encode((long) savedCallOffs));
    }
  }

  /** Enters later phases, at the start of a batch; returns whether that admits a run. */
  public boolean enter(CoordinatorState standing, Predicate<Due> isAcknowledged) {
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
    }
    if (!next.isSameStage(phase) && !phase.isSealedBy(next)) {
      // Until now even an acknowledged one told the coordinator whom the next stage concerns.
      dues.values().removeIf(due -> isAcknowledged.test(due) && !keepsDueIn(next.version(), due));
      runsOfDues.keySet().retainAll(dues.keySet());
      deferredStage = Report.NO_STAGE;
    }
    context.logicalTime = Math.max(context.logicalTime, earliestTime(next));
    boolean admits = next.nextRun() > phase.nextRun();
    if (admits || !next.isAdmitted()) {
      enteredMillis = 0;
    }
    if (admits) {
      timeRun(next);
      admitBelow = context.nextNumber;
    }
    phase = next;
    return admits;
  }

  /**
   * Whether a due to a later tier outlasts its acknowledgement until some run. A tier that works
   * ahead accepts chunks after its last logged step. Any coordinator must still name those in the
   * seal, or a deposed leader that never got them could report that it has nothing to do. No tier
   * is more runs behind another than there are tiers.
   */
  public boolean keepsDueIn(long run, Due due) {
    return isForLaterTier(due)
        && run - runsOfDues.getOrDefault(due.to(), run)
            <= Math.max(LEAST_RUNS_OF_A_DUE, context.table.tiers());
  }

  public boolean isForLaterTier(Due due) {
    return context.table.tierOf(due.to()) > context.tier;
  }

  /**
   * What fell due after a write must not get ahead of it. No write is confirmed for the next run
   * before the first tier has begun this one, or before all have begun a joint one.
   */
  private void timeRun(Phase run) {
    runsWithWrites.headSet(run.nextRun()).clear();
    if (context.tier == 0 || run.joint()) {
      admittedMillis = context.clockMillis;
    } else {
      enteredMillis = context.clockMillis;
    }
  }

  /** Whether the present run's time is only known to lie between two others. */
  public boolean lacksRunTime() {
    return enteredMillis > admittedMillis;
  }

  /**
   * Settles the present run's time. It is stored at once, so that no later leader finds another.
   */
  public void setRunTime(long millis) {
    admittedMillis = Math.clamp(millis, admittedMillis, enteredMillis);
    enteredMillis = 0;
    save();
  }

  /**
   * Enters the first phase of a new life, in which no chunk is counted and no version can be read.
   * A run takes in all that waits, and is joint, since only such a run waits for every chunk.
   */
  public void restart(Phase start) {
    int tiers = context.table.tiers();
    phase = start.isAdmitted() && tiers > 1 ? start.joined() : start;
    phases = Collections.nCopies(context.partition == 0 ? tiers : 1, phase);
    endings = List.of();
    context.joint = phase.joint() || tiers == 1;
    context.logicalTime = Math.max(context.logicalTime, earliestTime(phase));
    context.store.clear(Trees.LATE);
    admittedMillis = context.clockMillis;
    enteredMillis = 0;
    admitBelow = context.nextNumber;
    parkedBefore = Tuples.parkedCount(context.store);
    unsettled = Balance.ZERO;
    late = Balance.ZERO;
    crossing = Balance.ZERO;
    deferred = Balance.ZERO;
    deferredStage = Report.NO_STAGE;
    dues.clear();
    runsWithWrites.clear();
  }

  /** Notes that a client's write is saved for a run, by this leader or an earlier one. */
  public void noteWrite(long run) {
    runsWithWrites.add(run);
  }

  public boolean hasWriteFor(long run) {
    return runsWithWrites.contains(run);
  }

  /** Raises the counts of chunks to and from a partition, without counting those in between. */
  public void skipTo(int other, long sent, long accepted) {
    if (sent > sent(other)) {
      context.store.put(Trees.POSITIONS, other, 0, SENT, COUNTS.encode(sent));
    }
    if (accepted > accepted(other)) {
      context.store.put(Trees.POSITIONS, other, 0, ACCEPTED, COUNTS.encode(accepted));
    }
  }

  /**
   * Takes up tiers, with nothing in flight anywhere. A run that is under way goes on as a joint
   * one. Earlier chunks cancel only over the whole space, so they all count as crossing.
   */
  public void gainTiers(PartitionTable table) {
    context.useTiers(table);
    if (phase.isAdmitted() && table.tiers() > 1) {
      phase =
          new Phase(
              phase.version(),
              phase.stage(),
              phase.closed(),
              phase.revision(),
              phase.paused(),
              true,
              phase.callOffs());
    }
    phases = Collections.nCopies(context.partition == 0 ? table.tiers() : 1, phase);
    context.joint = phase.joint() || table.tiers() == 1;
    crossing = unsettled.minus(deferred);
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
    long turn =
        FIRST_TURN
            + (next.version() - firstVersion) % SkippedVersions.LAP * tiers
            + (next.joint() || !next.isAdmitted() ? 0 : context.tier);
    long revision = next.revision() % (1 << (TIME_BITS - TURN_STEP_BITS));
    return (turn << TIME_BITS) + (revision << TURN_STEP_BITS);
  }

  public LifeAfterLoss life() {
    return life;
  }

  public Phase phase() {
    return phase;
  }

  public long version() {
    return phase.version();
  }

  /** What has fallen due by this time belongs to the present run. */
  public long admittedMillis() {
    return admittedMillis;
  }

  /** Nothing that falls due after this time does. */
  public long latestRunMillis() {
    return Math.max(admittedMillis, enteredMillis);
  }

  public long admitBelow() {
    return admitBelow;
  }

  /** The balance of the chunks that the next step waits for: in a pause, all. */
  public Balance unsettled() {
    return phase.paused() ? unsettled : unsettled.minus(deferred);
  }

  public Balance late() {
    return late;
  }

  /** If a state between runs does not show the last one, its leader must ask for another. */
  public boolean isAsRunLeftIt(long parked) {
    return TierMeta.isAsRunLeftIt(context.store, phase, parkedBefore, parked);
  }

  public long parkedBefore() {
    return parkedBefore;
  }

  public CoordinatorState standing() {
    return new CoordinatorState(phases, endings);
  }

  public TierCrossing crossing(boolean wantsJoint) {
    return new TierCrossing(crossing, wantsJoint);
  }

  public List<Due> dues() {
    return dues.isEmpty() ? List.of() : List.copyOf(dues.values());
  }

  public int dueCount() {
    return dues.size();
  }

  public int deferredStage() {
    return deferredStage;
  }

  /** Notes that a partition is owed so many chunks, with tasks from some stage of this tier on. */
  public void noteDue(int to, long count, int stage) {
    dues.put(to, new Due(context.partition, to, count));
    runsOfDues.put(to, phase.version());
    deferredStage = Math.min(deferredStage, stage);
  }

  public long sent(int to) {
    return count(to, SENT);
  }

  public long accepted(int from) {
    return count(from, ACCEPTED);
  }

  public void noteSent(int to, long sequence, boolean isDeferred) {
    context.store.put(Trees.POSITIONS, to, 0, SENT, COUNTS.encode(sequence + 1));
    Balance chunk = Balance.ofChunk(context.partition, to, sequence);
    unsettled = unsettled.plus(chunk);
    if (isDeferred) {
      deferred = deferred.plus(chunk);
    } else if (!context.isInTier(to)) {
      crossing = crossing.plus(chunk);
    }
  }

  public void noteAccepted(int from, long sequence, boolean isLate, boolean isDeferred) {
    context.store.put(Trees.POSITIONS, from, 0, ACCEPTED, COUNTS.encode(sequence + 1));
    Balance chunk = Balance.ofChunk(from, context.partition, sequence);
    unsettled = unsettled.minus(chunk);
    if (isDeferred) {
      deferred = deferred.minus(chunk);
    } else if (!context.isInTier(from)) {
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
