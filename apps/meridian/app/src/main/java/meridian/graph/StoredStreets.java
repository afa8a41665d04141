package meridian.graph;

import blackboard.api.Packed;
import meridian.rules.WayPage;

/**
 * A {@link StreetMap} outside the heap.
 *
 * @param streets one for each way, in any order
 * @param owners for each edge, its index among the streets, as {@link StreetMap#owner} gives it
 * @param ways in the order of their ids
 * @param incoming the segments that lead to each node
 */
public record StoredStreets(
    RecordList<Street> streets, Column owners, RecordList<Way> ways, Links incoming) {
  /** The fields are as in a {@link WayPage}. */
  public record Way(long id, byte directions, @Packed long[] nodes) {}
}
