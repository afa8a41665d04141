package blackboard.api;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/** Rows {@code R}, placed by key {@code K}. A task changes rows only at keys that it names. */
public interface Table<K, R> {
  /** Starts to declare an index of these rows. */
  Index<R> index();

  /**
   * Deletes each row soon after its time is this long ago, by the nodes' wall clocks. A row whose
   * time is {@link Instant#EPOCH}, the default of an added field, stays.
   *
   * @param age from 0 to 36,500 days
   * @param time the accessor of a field, as in {@code Txn::at}
   */
  Table<K, R> expireAfter(Duration age, Field<R, Instant> time);

  /**
   * The same, but each such row moves to a bag in one step. If that fails, the row stays.
   *
   * @param expired a bag with this table's keys
   * @param asExpired gives a tuple with the row's key
   */
  <B> Table<K, R> expireAfter(
      Duration age, Field<R, Instant> time, Bag<K, B> expired, Function<R, B> asExpired);

  /** The row at a key. The task waits until it exists. */
  <T> Template<T, Slot<R>> existing(Function<T, K> key);

  /** The row at a key, which may be absent. */
  <T> Template<T, Slot<R>> slot(Function<T, K> key);

  /** The row at the trigger's key, which may be absent. */
  <T> Template<T, Slot<R>> slot();

  /** All rows at a key, each read only when touched. */
  <T> Template<T, Rows<R>> rows(Function<T, K> key);

  /** All rows at the trigger's key, each read only when touched. */
  <T> Template<T, Rows<R>> rows();
}
