package meridian.transit.street;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import meridian.graph.Earth;
import meridian.index.RoadIndex;
import meridian.index.position.Located;
import meridian.index.position.Projection;
import meridian.index.position.Snap;
import meridian.transit.network.Footways;
import meridian.transit.network.Position;
import org.jspecify.annotations.Nullable;

/**
 * Walks along a map's streets, for one request. Lengths are whole centimetres, so that a walk is
 * exactly as long both ways.
 */
public final class StreetWalks implements Footways {
  /** A position that is farther from any street is off the map. */
  private static final int MOST_KERB_METRES = 200;

  private static final boolean[] PUBLIC_AND_PRIVATE = {false, true};

  /** The point of a street that is nearest to a position. */
  private record Foothold(Position position, Tile.Kerb kerb, Located at) {
    int offset() {
      return centimetres(new Located(0, position.longitude(), position.latitude()), at);
    }

    int along(Located node) {
      return offset() + centimetres(at, node);
    }
  }

  /** {@code crossings} counts the stretches of private paths so far. */
  private record Step(
      Located node, int centimetres, int crossings, boolean isPrivate, @Nullable Step before) {
    static final Comparator<Step> BEST_FIRST =
        (one, other) ->
            one.crossings != other.crossings
                ? Integer.compare(one.crossings, other.crossings)
                : Integer.compare(one.centimetres, other.centimetres);

    static long key(Located node, boolean isPrivate) {
      return isPrivate ? ~node.id() : node.id();
    }

    Step to(Located next, boolean byPrivatePath) {
      return new Step(
          next,
          centimetres + StreetWalks.centimetres(node, next),
          crossings + (byPrivatePath && !isPrivate ? 1 : 0),
          byPrivatePath,
          this);
    }
  }

  /** One that passes no node has no steps. */
  private record Walk(int centimetres, @Nullable Step last, boolean usesStreets) {}

  private final RoadIndex map;
  private final Object ground;
  private final Tiles shared;

  /** Those of one start's walks only, since the shared ones must be free to go. */
  private final LongObjectHashMap<Tile> tiles = new LongObjectHashMap<>();

  /** {@code ground} must be equal only for the same map. */
  public StreetWalks(RoadIndex map, Object ground, Tiles shared) {
    this.map = map;
    this.ground = ground;
    this.shared = shared;
  }

  @Override
  public Object ground() {
    return ground;
  }

  @Override
  public int[] metres(Position from, List<Position> to, int limit) {
    tiles.clear();
    Optional<Foothold> start = foothold(from);
    if (start.isEmpty()) return STRAIGHT.metres(from, to, limit);
    var walks = new From(start.get(), limit);
    return to.stream()
        .mapToInt(end -> {
          int straight = from.metresTo(end);
          if (straight > limit) return TOO_FAR;
          Walk walk = foothold(end).map(walks::to).orElse(null);
          if (walk == null || !walk.usesStreets()) return straight;
          return walk.centimetres() == TOO_FAR
              ? TOO_FAR
              : Math.max(straight, Math.ceilDiv(walk.centimetres(), 100));
        })
        .toArray();
  }

  @Override
  public List<Position> path(Position from, Position to, int limit) {
    tiles.clear();
    List<Position> path = new ArrayList<>(List.of(from));
    Optional<Foothold> start = foothold(from);
    Optional<Foothold> end = foothold(to);
    if (start.isPresent() && end.isPresent()) {
      Walk walk = new From(start.get(), limit).to(end.get());
      if (walk.usesStreets() && walk.centimetres() <= 100 * limit) {
        List<Step> steps =
            Stream.iterate(walk.last(), Objects::nonNull, it -> Objects.requireNonNull(it).before())
                .filter(Objects::nonNull)
                .toList();
        path.add(position(start.get().at()));
        steps.reversed().forEach(step -> path.add(position(step.node())));
        path.add(position(end.get().at()));
      }
    }
    path.add(to);
    return path;
  }

  private static Position position(Located spot) {
    return new Position(spot.longitude(), spot.latitude());
  }

  private static int centimetres(Located one, Located other) {
    return (int) Math.round(100 * one.metresTo(other.longitude(), other.latitude()));
  }

  /**
   * The walks from one start. As routes do, they take private paths only if no public way exists.
   */
  private final class From {
    private final Foothold start;
    private final int limit;
    private final LongObjectHashMap<Step> byPublicPaths;
    private final boolean isNearPrivatePaths;
    private final Enclosures enclosures = new Enclosures(node -> neighboursOf(node, false));
    private @Nullable LongObjectHashMap<Step> byAnyPaths;

    From(Foothold start, int limit) {
      this.start = start;
      this.limit = limit;
      byPublicPaths = spread(start, limit, false);
      boolean isNear = false;
      for (var tile : tiles.values()) {
        isNear |= tile.value.hasPrivatePaths();
      }
      isNearPrivatePaths = isNear;
    }

    Walk to(Foothold end) {
      Walk walk = walk(start, end, byPublicPaths);
      if (walk.centimetres() != TOO_FAR
          || !isNearPrivatePaths
          || !enclosures.separate(start.kerb().one(), end.kerb().one())) {
        return walk;
      }
      if (byAnyPaths == null) {
        // It looks past the limit, lest a short cut stand in for a lawful way that is too long.
        byAnyPaths = spread(start, 2 * limit, true);
      }
      return walk(start, end, byAnyPaths);
    }
  }

  private static Walk walk(Foothold from, Foothold to, LongObjectHashMap<Step> reached) {
    int offsets = from.offset() + to.offset();
    // Two places in one square or park are nearer to each other than to its streets.
    if (100L * from.position().metresTo(to.position()) <= offsets) return new Walk(0, null, false);
    Tile.Kerb kerb = to.kerb();
    if (kerb.equals(from.kerb())) {
      return new Walk(offsets + centimetres(from.at(), to.at()), null, true);
    }
    Step best = null;
    for (Located node : List.of(kerb.one(), kerb.other())) {
      for (boolean isPrivate : PUBLIC_AND_PRIVATE) {
        Step last = reached.get(Step.key(node, isPrivate));
        if (last != null) {
          var end =
              new Step(to.at(), last.centimetres() + to.along(node), last.crossings(), false, last);
          best = best == null || Step.BEST_FIRST.compare(end, best) < 0 ? end : best;
        }
      }
    }
    return best == null
        ? new Walk(TOO_FAR, null, true)
        : new Walk(best.centimetres(), best.before(), true);
  }

  /** Dijkstra's search. */
  private LongObjectHashMap<Step> spread(Foothold start, int limit, boolean mayCross) {
    var reached = new LongObjectHashMap<Step>();
    var queue = new PriorityQueue<>(Step.BEST_FIRST);
    for (Located node : List.of(start.kerb().one(), start.kerb().other())) {
      queue.add(new Step(node, start.along(node), 0, false, null));
    }
    while (!queue.isEmpty()) {
      Step step = queue.remove();
      if (step.centimetres() <= 100 * limit
          && reached.putIfAbsent(Step.key(step.node(), step.isPrivate()), step)) {
        goOn(step, false, reached, queue);
        if (mayCross) goOn(step, true, reached, queue);
      }
    }
    return reached;
  }

  private void goOn(
      Step step, boolean isPrivate, LongObjectHashMap<Step> reached, PriorityQueue<Step> queue) {
    for (Located next : neighboursOf(step.node(), isPrivate)) {
      if (!reached.containsKey(Step.key(next, isPrivate))) queue.add(step.to(next, isPrivate));
    }
  }

  private List<Located> neighboursOf(Located node, boolean isPrivate) {
    return tile(tileOf(node.longitude()), tileOf(node.latitude())).neighboursOf(node, isPrivate);
  }

  private Optional<Foothold> foothold(Position position) {
    int longitude = position.longitude();
    int latitude = position.latitude();
    double perMetre = 1e6 / Earth.METRES_PER_DEGREE;
    double stretch = 1 / Math.max(0.02, Earth.eastScale(latitude));
    int north = (int) (MOST_KERB_METRES * perMetre);
    int east = (int) (north * stretch);
    var projection = new Projection(longitude, latitude);
    Snap nearest = null;
    Foothold found = null;
    for (int column = tileOf(longitude - east); column <= tileOf(longitude + east); column++) {
      for (int row = tileOf(latitude - north); row <= tileOf(latitude + north); row++) {
        for (Tile.Kerb kerb : tile(column, row).kerbs) {
          double reach = perMetre * (1 + (nearest == null ? MOST_KERB_METRES : nearest.metres()));
          if (gap(latitude, kerb.one().latitude(), kerb.other().latitude()) > reach
              || gap(longitude, kerb.one().longitude(), kerb.other().longitude())
                  > reach * stretch) {
            continue;
          }
          Snap snap = projection.onto(kerb.one(), kerb.other());
          if (snap.metres() <= MOST_KERB_METRES
              && (nearest == null || Snap.NEAREST_FIRST.compare(snap, nearest) < 0)) {
            nearest = snap;
            found = new Foothold(position, kerb, snap.at());
          }
        }
      }
    }
    return Optional.ofNullable(found);
  }

  private static int gap(int value, int one, int other) {
    return Math.max(Math.min(one, other) - value, value - Math.max(one, other));
  }

  private static int tileOf(int millionths) {
    return Math.floorDiv(millionths, Tile.SIDE);
  }

  private Tile tile(int column, int row) {
    long key = ((long) column << Integer.SIZE) + row;
    if (!tiles.containsKey(key)) {
      tiles.put(
          key, shared.get(new Tiles.Key(ground, column, row), () -> new Tile(column, row, map)));
    }
    return tiles.get(key);
  }
}
