package blackboard.core.host;

/** A job for the workers that may, at times, let others go first. */
public interface Deferrable extends Runnable {
  /** Any thread may ask. */
  boolean canWait();
}
