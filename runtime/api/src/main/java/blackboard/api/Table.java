package blackboard.api;

import java.util.function.Function;

/** Rows {@code R}, placed by key {@code K}. A task changes rows only at keys that it names. */
public interface Table<K, R> {
  /** Starts to declare an index of these rows. */
  Index<R> index();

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
