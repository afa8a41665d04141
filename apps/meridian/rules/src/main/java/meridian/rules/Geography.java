package meridian.rules;

/**
 * Tells whether two maps have the same ids in the same places, when a loss of data has taken some
 * cells of one. No rule reads it.
 *
 * @param digest the sum of {@link #digestOf} over a map's vertices
 */
public record Geography(long map, long digest) {
  public static long digestOf(long id, int longitude, int latitude) {
    return mixed(mixed(mixed(id) + longitude) + latitude);
  }

  private static long mixed(long bits) {
    long once = (bits ^ (bits >>> 32)) * 0x9E3779B97F4A7C15L + 1;
    long twice = (once ^ (once >>> 29)) * 0xBF58476D1CE4E5B9L;
    return twice ^ (twice >>> 32);
  }
}
