package meridian.rules;

/**
 * The times that come with a speed. Both count from the epoch, and 0 stands for none.
 *
 * @param endSecond when its edge goes back to the loaded weight
 * @param observedMillis when it was measured
 */
public record Stamp(long endSecond, long observedMillis) {
  public static final Stamp NONE = new Stamp(0, 0);
}
