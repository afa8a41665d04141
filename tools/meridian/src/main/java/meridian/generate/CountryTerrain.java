package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Block;
import meridian.graph.Earth;
import meridian.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * The terrain of a country that is never held whole. Drawing a tile for each update would take
 * several cores, so one pass over the tiles lays in a stock of stretches. Each stays in its tile.
 */
final class CountryTerrain implements Terrain {
  /** As many as eight minutes of the main job draw. */
  private static final int MOST_STRETCHES = 2_000_000;

  private static final int VERTICES_PER_STRETCH = 8;

  /** A motorway soon leaves its tile, so its stretches are short, and this many more are drawn. */
  private static final double SHORTFALL = 0.3;

  private static final int MOST_HUB_TILES = 2000;
  private static final double LEAST_MAIN_KMH = 42;
  private static final double LEAST_MOTORWAY_KMH = 80;
  private static final byte ANY = -1;

  private final CountryParts country;
  private final Areas towns;
  private final Areas regions;
  private final long seed;

  /** Each stretch as its first vertex, and then each edge's weight and head. */
  private volatile @Nullable List<int[]> stock;

  private volatile List<Road> hubRoads = List.of();

  CountryTerrain(CountryParts country, long seed) {
    this.country = country;
    this.seed = seed;
    var dice = new Dice(seed);
    towns = new Areas(country, Terrain.townSize(vertexCount()), dice);
    regions = new Areas(country, Terrain.regionSize(vertexCount()), dice);
  }

  @Override
  public int vertexCount() {
    return country.vertexCount();
  }

  @Override
  public long minute() {
    return 60_000;
  }

  @Override
  public long anywhere(Dice dice) {
    return country.idOf(dice.below(vertexCount()));
  }

  @Override
  public long busyVertex(Dice dice) {
    return country.idOf(towns.busyVertex(dice));
  }

  @Override
  public long inTownOf(long vertex, Dice dice) {
    return country.idOf(towns.neighbourOf(country.vertexOf(vertex), dice));
  }

  @Override
  public long inRegionOf(long vertex, Dice dice) {
    return country.idOf(regions.neighbourOf(country.vertexOf(vertex), dice));
  }

  @Override
  public Road atHub(Dice dice) {
    var _ = stock();
    return hubRoads.get(dice.below(hubRoads.size()));
  }

  @Override
  public List<Road> stretch(Dice dice) {
    List<int[]> all = stock();
    int[] stretch = all.get(dice.below(all.size()));
    List<Road> roads = new ArrayList<>();
    for (int i = 1; i < stretch.length; i += 2) {
      roads.add(road(stretch[i - 1], stretch[i + 1], stretch[i]));
    }
    return roads;
  }

  @Override
  public double place(Road road) {
    return (double) (road.edge() >>> 32) / vertexCount();
  }

  private Road road(int tail, int head, int weight) {
    return new Road((long) tail << 32 | head, country.idOf(tail), country.idOf(head), weight);
  }

  private List<int[]> stock() {
    List<int[]> known = stock;
    return known == null ? layIn() : known;
  }

  private synchronized List<int[]> layIn() {
    List<int[]> known = stock;
    if (known == null) {
      List<IntArrayList> orders = orders();
      known =
          IntStream.range(0, orders.size())
              .parallel()
              .filter(tile -> !orders.get(tile).isEmpty())
              .boxed()
              .flatMap(tile -> stretches(tile, orders.get(tile)))
              .toList();
      hubRoads = hubRoads();
      stock = known;
    }
    return known;
  }

  /** For each tile, the vertices at which its stretches begin, each with a kind of road. */
  private List<IntArrayList> orders() {
    var dice = new Dice(seed + 3);
    List<IntArrayList> orders =
        Stream.generate(IntArrayList::new).limit(country.blockCount()).toList();
    int count = Math.clamp(vertexCount() / VERTICES_PER_STRETCH, 1000, MOST_STRETCHES);
    for (int i = 0; i < count; i++) {
      double share = dice.between(-MOTORWAY_SHARE * SHORTFALL, 1);
      boolean motorway = share < MOTORWAY_SHARE && country.motorways.length > 0;
      byte kind = motorway ? Roads.MOTORWAY : share < MAIN_SHARE ? Roads.MAIN : ANY;
      int vertex =
          motorway
              ? country.motorways[dice.below(country.motorways.length)]
              : kind == ANY ? dice.below(vertexCount()) : towns.busyVertex(dice);
      orders.get(country.blockOf(vertex)).add(vertex, kind);
    }
    return orders;
  }

  private Stream<int[]> stretches(int tile, IntArrayList orders) {
    Block block = country.block(tile);
    var ways = new Roads.Ways(block.firstEdge(), block.heads(), kinds(block));
    var dice = new Dice(Dice.seed(seed + 4, tile));
    List<int[]> stretches = new ArrayList<>();
    for (int i = 0; i < orders.size(); i += 2) {
      int from = orders.get(i) - block.first();
      byte wanted = (byte) orders.get(i + 1);
      int edge = ways.leaving(from, -1, wanted, dice);
      for (int attempt = 0; attempt < 100 && wanted == Roads.MAIN; attempt++) {
        if (edge < 0 || ways.kinds()[edge] != wanted) {
          from = dice.below(block.size());
          edge = ways.leaving(from, -1, wanted, dice);
        }
      }
      if (edge >= 0) {
        stretches.add(follow(block, ways, from + block.first(), edge, dice));
      }
    }
    return stretches.stream();
  }

  private static int[] follow(Block block, Roads.Ways ways, int from, int edge, Dice dice) {
    byte kind = ways.kinds()[edge];
    var stretch = IntArrayList.from(from);
    for (int left = 1 + dice.below(LONGEST_STRETCH); left > 0 && edge >= 0; left--) {
      int at = block.heads()[edge];
      stretch.add(block.weights()[edge], at);
      edge = ways.leaving(at - block.first(), from, kind, dice);
      from = at;
    }
    return stretch.toArray();
  }

  /** Edges that leave the tile count as transit, which no stretch follows. */
  private static byte[] kinds(Block block) {
    byte[] kinds = new byte[block.heads().length];
    var at = new Graph.Coordinates(block.x(), block.y());
    for (int v = 0; v < block.size(); v++) {
      for (int e = block.firstEdge()[v]; e < block.firstEdge()[v + 1]; e++) {
        if (!block.has(block.heads()[e])) {
          kinds[e] = Roads.TRANSIT;
          continue;
        }
        double metres = Earth.metres(at, v, block.heads()[e] - block.first());
        double kmh = metres * 3600 / Math.max(1, block.weights()[e]);
        kinds[e] =
            kmh >= LEAST_MOTORWAY_KMH
                ? Roads.MOTORWAY
                : kmh >= LEAST_MAIN_KMH ? Roads.MAIN : Roads.STREET;
      }
    }
    return kinds;
  }

  /** The hub's edges, and those back to it from as many of their tiles as are quick to draw. */
  private List<Road> hubRoads() {
    int hub = country.hub;
    Block home = country.block(country.blockOf(hub));
    int[] out =
        IntStream.range(
                home.firstEdge()[hub - home.first()], home.firstEdge()[hub - home.first() + 1])
            .toArray();
    Stream<Road> back =
        IntStream.of(out)
            .map(edge -> country.blockOf(home.heads()[edge]))
            .distinct()
            .limit(MOST_HUB_TILES)
            .mapToObj(country::block)
            .flatMap(block ->
                IntStream.range(block.first(), block.first() + block.size())
                    .filter(tail -> block.edge(tail, hub) >= 0)
                    .mapToObj(tail -> road(tail, hub, block.weights()[block.edge(tail, hub)])));
    return Stream.concat(
            IntStream.of(out).mapToObj(e -> road(hub, home.heads()[e], home.weights()[e])), back)
        .toList();
  }
}
