package meridian.graph;

/**
 * One update of one edge, between vertices named by their ids in the input file.
 *
 * @param weight from 0 to 2^31-1, or {@link #CLOSED}, {@link #RESET} or {@link #OPEN}
 */
public record TrafficRow(long from, long to, int weight) {
  public static final int CLOSED = -1;

  /** Back to the loaded weight; closed, for an edge added since. */
  public static final int RESET = -2;

  /** Lifts a closure, back to the live weight that lies beneath it. */
  public static final int OPEN = -3;
}
