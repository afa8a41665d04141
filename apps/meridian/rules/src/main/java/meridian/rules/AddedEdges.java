package meridian.rules;

/**
 * How many edges between cells traffic has added to the served map.
 *
 * @param key always {@link #KEY}
 */
public record AddedEdges(long key, long count) {
  public static final long KEY = (1 << 20) - 1;
  public static final AddedEdges NONE = new AddedEdges(KEY, 0);

  /** Adds to the count or, when another map is served, starts it afresh. */
  public record Recount(boolean afresh, int edges) {}

  AddedEdges after(Recount change) {
    return new AddedEdges(key, (change.afresh() ? 0 : count) + change.edges());
  }
}
