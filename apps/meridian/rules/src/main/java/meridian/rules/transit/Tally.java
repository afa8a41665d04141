package meridian.rules.transit;

/** How many feeds, entities and {@link News} there have been. */
public record Tally(int feeds, long entities, long news) {
  public static final long KEY = 1;
  public static final Tally NOTHING = new Tally(0, 0, 0);
}
