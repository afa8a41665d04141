package meridian.rules;

/**
 * Tells services of a profile, whose map has a space of its own. All are rows at {@link
 * Catalog#KEY} of the car's space. No rule reads them.
 *
 * @param id a hash of its name
 * @param text its file, or empty if it is one that is shipped
 * @param topSpeed in km/h, or 0
 * @param fedAfter in the car's later runs, rows for roads that only this profile has are accepted
 * @param fedIn the space whose run that is, since a restored one has other runs
 * @param served false until it has its map and the car's traffic
 */
public record ProfileRow(
    long id,
    String name,
    String text,
    long edgeCount,
    double topSpeed,
    long fedAfter,
    String fedIn,
    boolean served) {
  /** The {@link #fedAfter} of one that does not drive, or has no map yet. */
  public static final long NEVER = Long.MAX_VALUE;

  /** A row is written at least so many runs before its {@link #fedAfter}. */
  public static final int NOTICE_RUNS = Releases.NOTICE_RUNS;

  /** Whether it shares the car's traffic. */
  public boolean isFed() {
    return fedAfter != NEVER;
  }

  public ProfileRow fedAfter(long run, String space) {
    return new ProfileRow(id, name, text, edgeCount, topSpeed, run, space, served);
  }

  public ProfileRow asServed() {
    return new ProfileRow(id, name, text, edgeCount, topSpeed, fedAfter, fedIn, true);
  }
}
