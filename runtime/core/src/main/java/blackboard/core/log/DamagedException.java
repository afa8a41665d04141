package blackboard.core.log;

/** A file does not hold what was written to it. */
public final class DamagedException extends RuntimeException {
  DamagedException(String file, long offset) {
    super(file + " is damaged at byte " + offset);
  }
}
