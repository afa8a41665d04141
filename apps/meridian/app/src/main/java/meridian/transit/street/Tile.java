package meridian.transit.street;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.Street;
import meridian.index.RoadIndex;
import meridian.index.position.Box;
import meridian.index.position.Located;
import meridian.index.position.RoadFilter;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * The streets that touch one square of the map, as they serve a walker: both ways, and never shut.
 */
final class Tile {
  /** In millionths of a degree. */
  static final int SIDE = 10_000;

  /** A piece of street at which a walk may begin or end. Its lower id comes first. */
  record Kerb(Located one, Located other) {}

  final List<Kerb> kerbs = new ArrayList<>();
  private final LongObjectHashMap<List<Located>> neighbours = new LongObjectHashMap<>();

  Tile(int column, int row, RoadIndex map) {
    StreetView streets = map.streets();
    RoadFilter isOpen = streets.aboveGround().and(streets.connectedBothWays());
    var box = new Box(column * SIDE, row * SIDE, (column + 1) * SIDE, (row + 1) * SIDE);
    map.visitSegments(
        box,
        (tail, head, from, to) -> {
          Junction junction = streets.junctionAt(tail);
          Street street = junction.street(junction.armAlong(to.id()));
          if (isWalkable(street) && !isBarred(street, streets, tail, head) && join(from, to)) {
            join(to, from);
            if (isOpen.admits(tail, head, from, to)) {
              kerbs.add(new Kerb(from.id() < to.id() ? from : to, from.id() < to.id() ? to : from));
            }
          }
        });
  }

  private static boolean isWalkable(Street street) {
    return street.kind() != Street.Kind.MOTORWAY && !street.is(Street.FERRY);
  }

  /** What stops a car need not stop a walker, so only a map for walkers is believed in this. */
  private static boolean isBarred(Street street, StreetView streets, long tail, long head) {
    return street.is(Street.WALKED)
        && (street.is(Street.DESTINATION_ONLY)
            || streets.isBarrier(tail)
            || streets.isBarrier(head));
  }

  private boolean join(Located from, Located to) {
    if (!neighbours.containsKey(from.id())) neighbours.put(from.id(), new ArrayList<>(2));
    List<Located> known = neighbours.get(from.id());
    return !known.contains(to) && known.add(to);
  }

  /** It has all of them only for a node within the square. */
  List<Located> neighboursOf(Located node) {
    return neighbours.getOrDefault(node.id(), List.of());
  }

  /** Roughly the heap that it takes. */
  long bytes() {
    return 200 + 220L * neighbours.size();
  }
}
