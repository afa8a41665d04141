package blackboard.wire;

/**
 * One number for all that processes send and store. A release reads several levels and writes its
 * cluster's, which rises only once every process reads the higher one. So a process that hears of
 * the rise late does no harm, and connections negotiate nothing.
 */
public record FormatLevel(int number) {
  /** What a process or a stored state is at that names no level. */
  public static final FormatLevel UNNAMED = new FormatLevel(4);

  /** The lowest that this build writes, which is that of the last release. */
  public static final FormatLevel FLOOR = new FormatLevel(7);

  /** The highest that this build reads, at which a new cluster starts. */
  public static final FormatLevel NEWEST = new FormatLevel(8);

  /** A level at which a new cluster may start. */
  public static FormatLevel writable(int number) {
    if (number < FLOOR.number || number > NEWEST.number) {
      throw new IllegalArgumentException(
          "the level is %d or %d, not %d".formatted(FLOOR.number, NEWEST.number, number));
    }
    return new FormatLevel(number);
  }

  /** Whether a process at this level may write or rely on what the change brings. */
  public boolean has(FormatChange change) {
    return number >= change.level();
  }

  /** Only for the code that carries an upgrade out. All other code asks {@link #has}. */
  public boolean isAtLeast(FormatLevel other) {
    return number >= other.number;
  }

  @Override
  public String toString() {
    return "level " + number;
  }
}
