package meridian.osm;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import meridian.graph.BadInputException;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Plane;
import meridian.graph.SortedIds;

/**
 * What a file says of the nodes that its roads name, outside the heap. A node's place is the rank
 * of its vertex id. It is for one thread.
 */
final class RoadNodes {
  /** An editor's new node -n gets this id plus n, far above real ids and exact in JavaScript. */
  static final long NEW_IDS = 1_000_000_000_000_000L;

  /** What a node's tags mean to the profile. */
  record Passage(
      Verdict verdict, Optional<TrafficLight> light, boolean turningCircle, boolean barsCrossing) {
    static final Passage FREE = new Passage(Verdict.OPEN, Optional.empty(), false, false);
  }

  private static final Set<String> TURNING_CIRCLES =
      Set.of("turning_circle", "turning_loop", "mini_roundabout");

  final SortedIds ids;
  final Plane positions;

  /** The distinct passages, which are few, beginning with the free one. */
  final List<Passage> passages = new ArrayList<>(List.of(Passage.FREE));

  /** For each node, the index of its passage. */
  final Column passageIndexes;

  private final Map<Passage, Integer> indexOfPassage = new HashMap<>(Map.of(Passage.FREE, 0));
  private final Profile profile;
  private final SortedIds.Cursor cursor;
  private final BitSet placed = new BitSet();

  /** The nodes that are elements of the file, which outranks a position on a way. */
  private final BitSet seen = new BitSet();

  /** The version that gave each position. */
  private final Column versions;

  RoadNodes(SortedIds ids, Profile profile, Columns columns) {
    this.profile = profile;
    this.ids = ids;
    cursor = ids.cursor();
    positions = new Plane(columns, ids.count());
    passageIndexes = columns.ints(ids.count());
    versions = columns.ints(ids.count());
  }

  static long vertexId(long node) {
    if (!hasVertexId(node)) {
      throw new BadInputException(
          "node " + node + " has an id beyond 10^15; use 'osmium renumber'");
    }
    return node < 0 ? NEW_IDS - node : node;
  }

  private static boolean hasVertexId(long node) {
    return node > -NEW_IDS && node <= NEW_IDS;
  }

  /** The id that the node at a place has in the file. */
  long nodeAt(int place) {
    return ids.at(place) > NEW_IDS ? NEW_IDS - ids.at(place) : ids.at(place);
  }

  /** A node's place, or -1 if no road names it. */
  int find(long node) {
    return hasVertexId(node) ? cursor.rankOf(vertexId(node)) : -1;
  }

  /** A node's place, or -1 if the file has no position for it. */
  int placeOf(long node) {
    int place = find(node);
    return place >= 0 && placed.get(place) ? place : -1;
  }

  boolean hasNewerThan(int place, int version) {
    return seen.get(place) && version < versions.intAt(place);
  }

  /** Takes in a version that is not outdated, unless the same one gave another position. */
  boolean accept(int place, Elements.Head head, double longitude, double latitude) {
    Verdict verdict = Barriers.judge(head.tags(), profile);
    Optional<TrafficLight> light = TrafficLight.of(head.tags()).filter(_ -> !profile.walks());
    boolean circle = TURNING_CIRCLES.contains(head.tags().getOrDefault("highway", ""));
    boolean barsCrossing = Barriers.barsCrossing(head.tags(), profile);
    if (seen.get(place) && head.version() == versions.intAt(place)) {
      if (positions.x().intAt(place) != millionths(longitude)
          || positions.y().intAt(place) != millionths(latitude)) {
        return false;
      }
      // Overpass repeats elements without their tags.
      Passage known = passages.get(passageIndexes.intAt(place));
      verdict = verdict.and(known.verdict());
      light = light.or(known::light);
      circle |= known.turningCircle();
      barsCrossing |= known.barsCrossing();
    }
    seen.set(place);
    versions.setInt(place, head.version());
    place(place, head.deleted() ? Double.NaN : longitude, latitude);
    boolean free = verdict.access() == Access.OPEN && light.isEmpty() && !circle && !barsCrossing;
    passageIndexes.setInt(
        place, free ? 0 : indexOf(new Passage(verdict, light, circle, barsCrossing)));
    return true;
  }

  /** The same as {@link #placeOf} for a path, which cannot use a crossing that is barred. */
  int placeOnPath(long node) {
    int place = placeOf(node);
    return place >= 0 && passages.get(passageIndexes.intAt(place)).barsCrossing() ? -1 : place;
  }

  private int indexOf(Passage passage) {
    return indexOfPassage.computeIfAbsent(
        passage,
        _ -> {
          passages.add(passage);
          return passages.size() - 1;
        });
  }

  void acceptFromWay(long node, double longitude, double latitude) {
    int place = find(node);
    if (place >= 0 && !seen.get(place)) {
      place(place, longitude, latitude);
    }
  }

  private void place(int place, double longitude, double latitude) {
    positions.set(place, millionths(longitude), millionths(latitude));
    placed.set(place, isPosition(longitude, latitude));
  }

  /** An unknown position is absent from XML, and out of range in PBF. */
  static boolean isPosition(double longitude, double latitude) {
    return Math.abs(longitude) <= 180 && Math.abs(latitude) <= 90;
  }

  private static int millionths(double degrees) {
    return (int) Math.round(degrees * 1e6);
  }

  void discard() {
    positions.discard();
    List.of(ids.values(), passageIndexes, versions).forEach(Column::discard);
  }
}
