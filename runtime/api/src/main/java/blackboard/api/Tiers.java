package blackboard.api;

/**
 * The tiers of a space, from {@link Rules#inTiers}. Keys that come from elsewhere are in tier 0.
 */
public interface Tiers {
  /** The same way of placing keys, on the partitions of one tier. */
  <K> Keys<K> in(int tier, Keys<K> keys);

  /**
   * Keys from 0 up to {@code end}, exclusive, of which each tier has a stretch in proportion to its
   * share. So one type can have tuples in all tiers.
   */
  Keys<Long> across(long end);

  /**
   * Makes all tiers work through a run together, as in a space without tiers, if the run before
   * left any row of this table in tier 0. In such a run a task may emit to an earlier tier.
   */
  void joinWhile(Table<?, ?> table);

  /**
   * Lets a task of stage 0 start before the earlier tiers have ended its run, so that a slow
   * partition holds up only those that it sends to. A partition still waits for those that have
   * lately sent to it. But a tuple from another may come after the tasks at its key have run, so
   * {@link Bag#gather} may see a run's tuples in several parts. No rule may use {@link Bag#all}.
   * Readers see only whole runs.
   */
  void inAnyOrder();
}
