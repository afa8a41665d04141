package blackboard.api;

import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Where a program declares itself. Each record class belongs to one bag or table, and its simple
 * name is the tuple type's name.
 */
public interface Rules {
  /** Keys spread evenly over the partitions. Equal keys are placed together. */
  <K> Keys<K> hashed(Class<K> type);

  /** Keys from 0 up to {@code end}, exclusive, cut into equal ranges: neighbours stay together. */
  Keys<Long> ranged(long end);

  /**
   * Makes the space work in runs: writes are saved at once but wait for the next run, and reads see
   * only finished runs. Without it, rules fire as soon as tuples match.
   */
  void inRuns();

  /**
   * Makes the space work in runs, with its partitions divided into tiers in these proportions. Each
   * tier works through a run after the one before, which meanwhile starts on the next. A task names
   * keys only in its trigger's tier, and emits only to that tier or a later one. Call this before
   * making any keys.
   */
  Tiers inTiers(int... shares);

  /**
   * Divides the partitions into tiers as {@link #inTiers} does, but leaves every key where it lies
   * without them. So a space that works in runs can gain these by a deploy. A range of keys passes
   * through the tiers in their order.
   *
   * @param joinWhile as for {@link Tiers#joinWhile}: runs stay joint until the program has moved
   *     its work to the right tiers, and removes this table's rows
   */
  void inTiersInPlace(Table<?, ?> joinWhile, int... shares);

  /**
   * Saves CPU under a steady stream of writes, by letting a run start up to this long after the
   * start of the one before. A write to an idle space, a take, an await and a fresh read do not
   * wait for that. The space must work in runs, and the pace is from 1 ms to 1 s.
   */
  void pace(Duration most);

  /**
   * Raise this when the program stores values that its earlier versions would misread. A deploy or
   * a rollback is refused if it would lower a space's data version. Without this call, it is 0.
   */
  void dataVersion(int version);

  /** A multiset of tuples. */
  <K, T extends Record> Bag<K, T> bag(Class<T> type, Keys<K> keys, Field<T, K> key);

  /** A table with at most one row at each key. */
  <K, T extends Record> Table<K, T> table(Class<T> type, Keys<K> keys, Field<T, K> key);

  /** A table with many rows at each key, told apart and ordered by {@code row}. */
  <K, T extends Record> Table<K, T> table(
      Class<T> type, Keys<K> keys, Field<T, K> key, ToLongFunction<T> row);

  /** Starts a rule. Each of its tasks consumes one tuple of {@code trigger}. */
  <T> Rule<T> rule(String name, Bag<?, T> trigger);

  /** Declares read-only code that answers a question from one snapshot. */
  <Q extends Record, R> void query(Class<Q> question, BiFunction<Q, Snapshot, R> body);
}
