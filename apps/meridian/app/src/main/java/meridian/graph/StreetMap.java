package meridian.graph;

import java.util.BitSet;
import java.util.List;
import meridian.rules.WayPage;

/**
 * The ways of a map, and which of them each segment belongs to.
 *
 * @param ways in the order of their ids
 * @param owners for each edge of the map's {@link Graph}, the index of its way; if the edge runs
 *     against the way, the complement of that index
 * @param turningCircles the nodes that are made for turning round
 */
public record StreetMap(List<Way> ways, int[] owners, BitSet turningCircles) {
  /** The owner of a segment that traffic had added to a map which has been read back. */
  public static final int NO_WAY = Integer.MIN_VALUE;

  /** The last two are as in a {@link WayPage}. */
  public record Way(Street street, int directions, long[] nodes) {
    public Way named(Street other) {
      return new Way(other, directions, nodes);
    }
  }

  public static int owner(int way, boolean forward) {
    return forward ? way : ~way;
  }
}
