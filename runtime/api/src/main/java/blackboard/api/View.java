package blackboard.api;

import java.util.Optional;

/** The tuples at one key, in row order. A table with one row at each key keeps it in row 0. */
public interface View<R> extends Iterable<R> {
  Optional<R> find(long row);

  /** The rows from {@code from} up to {@code to}, exclusive. */
  Iterable<R> range(long from, long to);

  default R get(long row, R absent) {
    return find(row).orElse(absent);
  }

  default boolean isEmpty() {
    return !iterator().hasNext();
  }
}
