package blackboard.core.verbs;

import blackboard.wire.space.PartitionTable;

/**
 * In a space that works in runs, lets calls that come thick and fast wait for each other. An entry
 * costs three syncs and four frames however few writes it holds, and a leader that proposed them as
 * fast as it could would leave a small node no time for the run that they wait for.
 *
 * <p>Nothing waits unless calls have lately shared a batch, which one caller's never do, and then
 * for at most an eighth of a run. Rests end on multiples of their length, so the leaders of one
 * node share a sync.
 */
final class Gathering {
  private static final int LEAST_CALLS = 2;
  private static final int CROWDED_MILLIS = 200;
  private static final int RESTS_PER_RUN = 8;
  private static final int LONGEST_MILLIS = 16;
  private static final int LONGEST_ENTRY_MILLIS = 48;
  private static final int PARTS_PER_REST = 4;

  /**
   * Where few of many partitions take the writes, their entries are a small part of the cost, and
   * their rests a large part of a write's delay (journal/a-shorter-chain.md).
   */
  private static final int LONGEST_MILLIS_IF_FEW = 4;

  private static final int PARTITIONS_FOR_EACH_OF_FEW = 24;

  private final int longestMillis;
  private long admittedMillis = Long.MAX_VALUE;
  private long runMillis;
  private long crowdedUntilMillis;
  private long restEndMillis;

  Gathering(PartitionTable table, int tier) {
    boolean isOneOfFew =
        tier == 0 && PARTITIONS_FOR_EACH_OF_FEW * table.size(0) <= table.partitions();
    longestMillis = isOneOfFew ? LONGEST_MILLIS_IF_FEW : LONGEST_MILLIS;
  }

  void runAdmitted(long millis) {
    runMillis = millis > admittedMillis ? millis - admittedMillis : 0;
    admittedMillis = millis;
  }

  /** Notes a batch's calls, at a time by the partition's clock and by the node's. */
  void served(int count, long millis, long nodeMillis) {
    if (count >= LEAST_CALLS) {
      crowdedUntilMillis = millis + CROWDED_MILLIS;
    }
    long rest = restMillis();
    if (count > 0 && millis < crowdedUntilMillis && rest > 1) {
      restEndMillis = millis + rest - Math.floorMod(nodeMillis, rest);
    }
  }

  /**
   * Shortens the rest for a call that only precedes a write. Served as the rest ends, it would make
   * that write just miss the end of the rests elsewhere, and wait for a whole one.
   */
  void hurry(long millis) {
    if (millis < restEndMillis) {
      long partMillis = Math.max(1, restMillis() / PARTS_PER_REST);
      restEndMillis = millis + (restEndMillis - millis) % partMillis;
    }
  }

  private long restMillis() {
    return Long.highestOneBit(Math.min(longestMillis, runMillis / RESTS_PER_RUN));
  }

  long entryMillis() {
    return Math.min(LONGEST_ENTRY_MILLIS, runMillis / RESTS_PER_RUN);
  }

  long restEndMillis() {
    return restEndMillis;
  }
}
