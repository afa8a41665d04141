package blackboard.wire;

/**
 * One number for all that processes send and store. A release reads several levels and writes its
 * cluster's, which rises only once every process reads the higher one. So a process that hears of
 * the rise late does no harm, and connections negotiate nothing.
 */
public record FormatLevel(int number) {
  /** The formats of 0.4.0. */
  public static final FormatLevel V4 = new FormatLevel(4);

  /** The formats of 0.5.0. */
  public static final FormatLevel V5 = new FormatLevel(5);

  public static final FormatLevel V6 = new FormatLevel(6);

  /** The lowest that this build writes, which is that of the last release. */
  public static final FormatLevel FLOOR = V6;

  /** The highest that this build reads, at which a new cluster starts. */
  public static final FormatLevel NEWEST = new FormatLevel(7);

  /** Whether a process at this level may write or rely on what the change brings. */
  public boolean has(FormatChange change) {
    return number >= change.level();
  }

  public boolean isAtLeast(FormatLevel other) {
    return number >= other.number;
  }

  @Override
  public String toString() {
    return "level " + number;
  }
}
