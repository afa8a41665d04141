package blackboard.wire;

/**
 * Where a process notes what took its time, for {@code tools/timeline}. Nothing depends on it. Any
 * thread may use it.
 */
public interface Timeline {
  Timeline NONE = new Timeline() {};

  default boolean isKept() {
    return false;
  }

  /** Notes something that has just ended. Lengths of time are in microseconds. */
  default void note(String kind, long... figures) {}

  /** The processor time that the calling thread has used. */
  default long threadNanos() {
    return 0;
  }
}
