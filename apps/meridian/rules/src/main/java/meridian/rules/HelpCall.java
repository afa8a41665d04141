package meridian.rules;

/** Left by a service that lags, and removed by any that keeps up. No rule reads it. */
public record HelpCall(long id) {
  /** They are all rows of this one key. */
  public static final long KEY = 0;
}
