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
  private final LongObjectHashMap<List<Located>> byPrivatePaths = new LongObjectHashMap<>();

  Tile(int column, int row, RoadIndex map) {
    StreetView streets = map.streets();
    RoadFilter isOpen = streets.aboveGround().and(streets.connectedBothWays());
    var box = new Box(column * SIDE, row * SIDE, (column + 1) * SIDE, (row + 1) * SIDE);
    map.visitSegments(
        box,
        (tail, head, from, to) -> {
          Junction junction = streets.junctionAt(tail);
          Street street = junction.street(junction.armAlong(to.id()));
          // What stops a car need not stop a walker, so only a map for walkers is believed in this.
          boolean isWalked = street.is(Street.WALKED);
          boolean isBarred = isWalked && (streets.isBarrier(tail) || streets.isBarrier(head));
          boolean isPrivate = isWalked && street.is(Street.DESTINATION_ONLY);
          if (isWalkable(street) && !isBarred && join(from, to, isPrivate)) {
            join(to, from, isPrivate);
            if (!isPrivate && isOpen.admits(tail, head, from, to)) {
              kerbs.add(new Kerb(from.id() < to.id() ? from : to, from.id() < to.id() ? to : from));
            }
          }
        });
  }

  private static boolean isWalkable(Street street) {
    return street.kind() != Street.Kind.MOTORWAY && !street.is(Street.FERRY);
  }

  private boolean join(Located from, Located to, boolean isPrivate) {
    var all = isPrivate ? byPrivatePaths : neighbours;
    if (!all.containsKey(from.id())) all.put(from.id(), new ArrayList<>(2));
    List<Located> known = all.get(from.id());
    return !known.contains(to) && known.add(to);
  }

  /** By private paths, or by public ones. It has all of them only for a node within the square. */
  List<Located> neighboursOf(Located node, boolean isPrivate) {
    return (isPrivate ? byPrivatePaths : neighbours).getOrDefault(node.id(), List.of());
  }

  boolean hasPrivatePaths() {
    return !byPrivatePaths.isEmpty();
  }

  /** Roughly the heap that it takes. */
  long bytes() {
    return 200 + 220L * (neighbours.size() + byPrivatePaths.size());
  }
}
