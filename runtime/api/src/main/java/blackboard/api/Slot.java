package blackboard.api;

/** The place of one row. A row that a rule names twice is one slot. */
public interface Slot<R> {
  boolean exists();

  /**
   * Returns the row.
   *
   * @throws java.util.NoSuchElementException if there is none
   */
  R get();

  R orElse(R absent);

  /** Stores a row, which must have this slot's key. */
  void set(R row);

  void remove();

  /**
   * The row, for changing a few elements of its large arrays.
   *
   * @throws java.util.NoSuchElementException if there is none
   */
  InPlace<R> inPlace();
}
