package blackboard.api;

/** The rows at one key, which the task may change. It sees its own changes at once. */
public interface Rows<R> extends View<R> {
  /** Stores a row, which must have this key. */
  void put(R row);

  void remove(long row);
}
