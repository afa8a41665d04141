package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.PartitionTable;
import blackboard.wire.space.TraceEvent;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/** What all parts of one leader share: its store, its place in the space and its counters. */
public final class Context {
  private static final Codec<TraceEvent> EVENTS = Codec.of(TraceEvent.class);

  public final Store store;
  public final Indexes indexes;
  public final int partition;
  public final int partitions;
  public final boolean traced;
  public PartitionTable table;
  public int tier;
  private FormatLevel level;
  private int firstOfTier;
  private int endOfTier;

  /** Whether all tiers work through the present run together. */
  public boolean joint;

  /** Whether the next run is sure to be joint too, since the program leaves the tiers out. */
  public boolean staysJoint;

  /** The next of the numbers that name bag rows, rounds, leases and waiting writes. */
  public long nextNumber;

  /** The logical clock of the trace. It is ahead of that of every chunk accepted so far. */
  public long logicalTime;

  /**
   * The time for which this partition has had a leader. It never runs ahead of real time, whatever
   * any wall clock does, so nothing is ever early. It stands still during a batch.
   */
  public long clockMillis;

  /** How many times as long as usual to wait before asking another partition again. */
  public int slowdown = 1;

  /** The same clock, running. */
  public LongSupplier runningClock = () -> clockMillis;

  public final WallClock wallClock = new WallClock();

  /** Whether the engine's revision is one that a deploy holds, so that no tuple may enter. */
  public boolean held;

  /** Whether the engine's revision has all its rules paused, as a restore left them. */
  public boolean isPausedByRestore;

  /** Revisions from this one on are not known to differ in where a tuple belongs. */
  public int keysRevision;

  /** The engine's revision of the program, which may be ahead of the phase's. */
  public int revision;

  /** How many tasks this leader has parked for running out of memory, stack or time. */
  public long overtaxedTasks;

  public Context(Store store, int partition, PartitionTable table, boolean traced) {
    this.store = store;
    indexes = Indexes.keptIn(store);
    this.partition = partition;
    this.table = table;
    partitions = table.partitions();
    this.traced = traced;
    level = levelOf(store);
    useTiers(table);
  }

  /** The level whose forms a partition's state may hold. */
  public static FormatLevel levelOf(Store store) {
    byte[] stored = store.get(Trees.META, Trees.META_LEVEL, 0, 0);
    return stored == null ? FormatLevel.UNNAMED : new FormatLevel(stored[0]);
  }

  /**
   * The level whose forms this leader may store and send. It rises between batches. It is stored,
   * so it never falls, even if the next leader's node has yet to hear of it.
   */
  public FormatLevel level() {
    return level;
  }

  /** Takes up a level that the cluster is known to have reached. */
  public void raiseLevel(FormatLevel reached) {
    if (!level.isAtLeast(reached)) {
      level = reached;
      store.put(Trees.META, Trees.META_LEVEL, 0, 0, new byte[] {(byte) reached.number()});
    }
  }

  /** Takes up a table in which all keys lie as before. */
  public void useTiers(PartitionTable next) {
    table = next;
    tier = table.tierOf(partition);
    firstOfTier = table.first(tier);
    endOfTier = table.first(tier + 1);
  }

  public boolean isInTier(int other) {
    return other >= firstOfTier && other < endOfTier;
  }

  public boolean isInEarlierTier(int other) {
    return other < firstOfTier;
  }

  /** The time from which to count a wait. The batch may have been running for seconds. */
  public long nowMillis() {
    return Math.max(clockMillis, runningClock.getAsLong());
  }

  public long newNumber() {
    return nextNumber++;
  }

  /** Records an event, given its time, if the space keeps a trace. */
  public void trace(LongFunction<TraceEvent> event) {
    if (traced) {
      logicalTime++;
      store.put(Trees.TRACE, 0, 0, logicalTime, EVENTS.encode(event.apply(logicalTime)));
    }
  }
}
