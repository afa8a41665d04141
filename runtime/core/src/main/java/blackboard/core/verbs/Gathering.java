package blackboard.core.verbs;

/**
 * In a space that works in runs, lets calls that come thick and fast wait for each other. An entry
 * costs three syncs and four frames however few writes it holds, and a leader that proposed them as
 * fast as it could would leave a small node no time for the run that they wait for.
 *
 * <p>Nothing waits unless calls have begun to share batches, and then for at most a sixteenth of a
 * run. Rests end on multiples of their length, so the leaders of one node share a sync.
 */
final class Gathering {
  private static final int LEAST_CALLS = 3;
  private static final int MILLIS_PER_CALL = 2;
  private static final int RESTS_PER_RUN = 16;
  private static final int LONGEST_MILLIS = 16;

  private long admittedMillis = Long.MAX_VALUE;
  private long runMillis;
  private long restEndMillis;

  void runAdmitted(long millis) {
    runMillis = millis > admittedMillis ? millis - admittedMillis : 0;
    admittedMillis = millis;
  }

  /** Notes a batch's calls, at a time by the partition's clock and by the node's. */
  void served(int count, long millis, long nodeMillis) {
    long most = Math.min(LONGEST_MILLIS, runMillis / RESTS_PER_RUN);
    long rest = Long.highestOneBit(Math.min(most, (long) count * MILLIS_PER_CALL));
    if (count >= LEAST_CALLS && rest > 1) {
      restEndMillis = millis + rest - Math.floorMod(nodeMillis, rest);
    }
  }

  long restEndMillis() {
    return restEndMillis;
  }
}
