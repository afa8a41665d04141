package meridian.generate;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import meridian.generate.PbfWriter.Node;
import meridian.generate.PbfWriter.Restriction;
import meridian.generate.PbfWriter.Way;
import meridian.graph.Block;
import meridian.graph.Earth;
import org.jspecify.annotations.Nullable;

/**
 * One {@link Tile}'s streets as OpenStreetMap's elements, with what real maps have besides: bends,
 * names, turn restrictions, destination-only zones, and lanes that are cut off from the rest.
 */
final class TileMap {
  /** A tile's elements of each kind take their ids from a range this many times its vertices. */
  static final int IDS_PER_VERTEX = 16;

  /** How many edges the map has for each of the graph's. Measured, and used to plan a size. */
  static final double GROWTH = 1.55;

  private static final double BENT_SHARE = 0.5;
  private static final double RESTRICTED_SHARE = 0.03;
  private static final double SCRAP_SHARE = 0.015;
  private static final double TUNNEL_SHARE = 0.005;
  private static final int POINTS_PER_ZONE = 1000;
  private static final int ZONE_SIDE = 3;

  /** What the segments of one way have in common. It may be driven towards its end, or back. */
  private record Street(Highway highway, boolean onward, boolean back, boolean inZone) {}

  final List<Node> nodes = new ArrayList<>();
  final List<Way> ways = new ArrayList<>();
  final List<Restriction> restrictions = new ArrayList<>();

  private final Block block;
  private final int side;
  private final long seed;
  private final Dice dice;
  private final long firstId;
  private final BitSet zoned = new BitSet();
  private final BitSet restricted = new BitSet();

  /** For each axis and lattice point, the two-way street that leads east or north from it, or 0. */
  private final long[][] twoWayIds;

  TileMap(Tile tile, Block block, long countrySeed) {
    this.block = block;
    side = tile.side;
    seed = Dice.seed(~countrySeed, tile.index);
    dice = new Dice(seed);
    firstId = firstId(block.first());
    twoWayIds = new long[2][tile.points()];
    for (int i = 0; i < block.size(); i++) {
      addNode(block.x()[i], block.y()[i]);
    }
    for (int zone = 0; zone < Math.ceilDiv(tile.points(), POINTS_PER_ZONE); zone++) {
      placeZone(dice.below(side), dice.below(side));
    }
    for (int point = 0; point < tile.points(); point++) {
      restricted.set(point, point > side && dice.chance(RESTRICTED_SHARE));
      if (dice.chance(SCRAP_SHARE)) {
        addScrap(point);
      }
    }
    for (int line = 0; line < side; line++) {
      addStreets(0, line * side, 1);
      addStreets(1, line, side);
    }
    restricted.stream().forEach(this::addRestriction);
  }

  /** The id of the node for a tile's first vertex. Those of its other vertices follow. */
  static long firstId(int firstVertex) {
    return 1 + (long) IDS_PER_VERTEX * firstVertex;
  }

  long addWay(long[] nodeIds, List<String> tags) {
    ways.add(new Way(firstId + ways.size(), nodeIds, tags));
    return ways.getLast().id();
  }

  private long addNode(int longitude, int latitude) {
    nodes.add(new Node(firstId + nodes.size(), longitude, latitude));
    return nodes.getLast().id();
  }

  private void placeZone(int column, int row) {
    for (int y = row; y < Math.min(side, row + ZONE_SIDE); y++) {
      zoned.set(y * side + column, y * side + Math.min(side, column + ZONE_SIDE));
    }
  }

  /** A lane behind a closed drive, to which no car has a way. */
  private void addScrap(int point) {
    long[] lane = new long[3 + dice.below(6)];
    for (int i = 0; i < lane.length; i++) {
      lane[i] = addNode(block.x()[point] + 200 + 50 * i, block.y()[point] + 300 + dice.below(60));
    }
    addWay(new long[] {firstId + point, lane[0]}, List.of("highway=service", "access=no"));
    addWay(lane, List.of("highway=service"));
  }

  /** The ways along one line of the lattice. They end wherever a restriction may name them. */
  private void addStreets(int axis, int firstPoint, int step) {
    int lastPoint = firstPoint + (side - 1) * step;
    for (int from = firstPoint, to; from < lastPoint; from = to) {
      to = from + step;
      Street street = street(from, to);
      if (street != null) {
        while (to < lastPoint && !restricted.get(to) && street.equals(street(to, to + step))) {
          to += step;
        }
        long id = addWay(bentLine(from, to, step), tags(street, 2 * firstPoint + axis));
        for (int point = from; point < to && street.onward && street.back; point += step) {
          twoWayIds[axis][point] = id;
        }
      }
    }
  }

  private @Nullable Street street(int from, int to) {
    int onward = block.edge(block.first() + from, block.first() + to);
    int back = block.edge(block.first() + to, block.first() + from);
    if (onward < 0 && back < 0) {
      return null;
    }
    double metres = Earth.metres(block.x()[from], block.y()[from], block.x()[to], block.y()[to]);
    Highway highway = Highway.of(metres, block.weights()[Math.max(onward, back)]);
    boolean inZone = highway == Highway.STREET && zoned.get(from) && zoned.get(to);
    return new Street(highway, onward >= 0, back >= 0, inZone);
  }

  private long[] bentLine(int from, int to, int step) {
    var line = LongArrayList.from(firstId + from);
    for (int point = from; point < to; point += step) {
      if (dice.chance(BENT_SHARE)) {
        int east = block.x()[point + step] - block.x()[point];
        int north = block.y()[point + step] - block.y()[point];
        double bow = dice.between(-0.1, 0.1);
        line.add(
            addNode(
                block.x()[point] + (int) (east * 0.5 - north * bow),
                block.y()[point] + (int) (north * 0.5 + east * bow)));
      }
      line.add(firstId + point + step);
    }
    return line.toArray();
  }

  private List<String> tags(Street street, int line) {
    var tags = new ArrayList<>(List.of(street.highway.tag, street.highway.nameTag(seed + line)));
    if (street.onward != street.back) {
      tags.add(street.onward ? "oneway=yes" : "oneway=-1");
    }
    if (street.inZone) {
      tags.add("motor_vehicle=destination");
    }
    if (dice.chance(TUNNEL_SHARE)) {
      tags.add("tunnel=yes");
    }
    return tags;
  }

  /** A car from the west may not turn north, or else one from the south must go straight on. */
  private void addRestriction(int point) {
    boolean leftTurn = dice.chance(0.7);
    long from = leftTurn ? twoWayIds[0][point - 1] : twoWayIds[1][point - side];
    long to = twoWayIds[1][point];
    if (from != 0 && to != 0) {
      String kind = leftTurn ? "no_left_turn" : "only_straight_on";
      restrictions.add(
          new Restriction(firstId + restrictions.size(), kind, from, firstId + point, to));
    }
  }
}
