package blackboard.api;

/** The rows at one key, which the task may change. It sees its own changes at once. */
public interface Rows<R> extends View<R> {
  /** Stores a row, which must have this key. */
  void put(R row);

  void remove(long row);

  /**
   * A row, for changing a few elements of its large arrays.
   *
   * @throws java.util.NoSuchElementException if there is none
   */
  InPlace<R> inPlace(long row);
}
