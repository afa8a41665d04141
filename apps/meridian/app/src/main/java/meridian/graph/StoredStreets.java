package meridian.graph;

import blackboard.api.Packed;
import java.util.BitSet;
import meridian.rules.WayPage;

/**
 * A {@link StreetMap} outside the heap.
 *
 * @param streets one for each way, in any order
 * @param owners for each edge, its index among the streets, as {@link StreetMap#owner} gives it
 * @param ways in the order of their ids
 * @param incoming the segments that lead to each node
 * @param turningCircles the nodes that are made for turning round
 */
public record StoredStreets(
    RecordList<Street> streets,
    Column owners,
    RecordList<Way> ways,
    Links incoming,
    BitSet turningCircles) {
  /** The fields are as in a {@link WayPage}. */
  public record Way(long id, byte directions, @Packed long[] nodes) {}
}
