package meridian.transit.search;

/** The way between one end of a journey and a stop. {@code from} is that end. */
public record Access(Spot from, Mode mode, int seconds) {
  /** How one gets there. */
  public enum Mode {
    /** The end is that stop. */
    NONE,
    WALK,
    DRIVE
  }
}
