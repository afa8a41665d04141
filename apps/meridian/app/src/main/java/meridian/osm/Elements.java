package meridian.osm;

import java.util.List;
import java.util.Map;

/** Is shown the elements of a file, in whatever order and as often as the file has them. */
interface Elements {
  /**
   * What every element has.
   *
   * @param version 0 if the file has none
   * @param deleted whether this version says that the element is gone
   */
  record Head(long id, int version, boolean deleted, Map<String, String> tags) {}

  /** A relation's member, whose type is node, way or relation. */
  record Member(String type, long id, String role) {}

  /** Whether this node is worth decoding. */
  boolean wants(long node);

  void node(Head head, double longitude, double latitude);

  void way(Head head, long[] nodes);

  /** Some files give positions with each way, and leave out the nodes that have no tags. */
  void positionOnWay(Head way, long node, double longitude, double latitude);

  void relation(Head head, List<Member> members);
}
