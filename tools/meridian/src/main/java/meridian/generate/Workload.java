package meridian.generate;

import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import meridian.generate.Terrain.Road;
import meridian.graph.Graph;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/** The main job's origins, traffic and lookups, for any graph. Safe to share between threads. */
public final class Workload {
  private static final int BUSIEST_EDGES = 10_000;
  private static final int LIMITED_ORIGINS = 256;
  private static final int DEPOTS = 2000;

  final Terrain terrain;
  private final long seed;
  private final int busiestEdges;

  /** The stretches that take a quarter of all updates. They are drawn with the first traffic. */
  private final List<List<Road>> busiest = new ArrayList<>();

  /** The map, if lookups give positions on it in place of ids. */
  private @Nullable Graph positioned;

  private Workload(Terrain terrain, long edges, long seed) {
    this.terrain = terrain;
    this.seed = seed;
    busiestEdges = Math.clamp(edges / 20, 1, BUSIEST_EDGES);
  }

  /** The seed decides which places are busy. */
  public static Workload of(Graph graph, long seed) {
    return new Workload(new GraphTerrain(graph, new Dice(seed)), graph.edgeCount(), seed);
  }

  /** The same on a map, but its lookups give positions near their nodes. */
  public static Workload byPosition(Graph map, long seed) {
    Workload workload = of(map, seed);
    workload.positioned = map;
    return workload;
  }

  public static Workload of(CountryParts country, long seed) {
    long edges = (long) (country.vertexCount() * Tile.EDGES_PER_VERTEX);
    return new Workload(new CountryTerrain(country, seed), edges, seed);
  }

  /** 256 single vertices limited to 5 to 20 minutes, 2,000 depots, and one unlimited vertex. */
  public List<Origin> origins() {
    var dice = new Dice(seed + 2);
    var origins = new ArrayList<Origin>();
    for (int i = 1; i <= LIMITED_ORIGINS; i++) {
      long[] vertex = {terrain.busyVertex(dice)};
      long limit = (long) (dice.between(5, 20) * terrain.minute());
      origins.add(new Origin("shop-" + i, vertex, OptionalLong.of(limit)));
    }
    long[] depots =
        LongStream.generate(() -> terrain.anywhere(dice))
            .distinct()
            .limit(Math.clamp(terrain.vertexCount() / 20, 1, DEPOTS))
            .toArray();
    origins.add(new Origin("depots", depots, OptionalLong.empty()));
    long[] capital = {terrain.busyVertex(dice)};
    origins.add(new Origin("capital", capital, OptionalLong.empty()));
    return origins;
  }

  /** The first call may take long. */
  public synchronized TrafficStream traffic(long streamSeed) {
    if (busiest.isEmpty()) {
      var dice = new Dice(seed + 1);
      var covered = new LongHashSet();
      for (int i = 0; i < BUSIEST_EDGES && covered.size() < busiestEdges; i++) {
        busiest.add(terrain.stretch(dice));
        busiest.getLast().forEach(road -> covered.add(road.edge()));
      }
    }
    return new TrafficStream(terrain, List.copyOf(busiest), new Dice(streamSeed));
  }

  public LookupStream lookups(List<Origin> origins, long streamSeed) {
    return new LookupStream(terrain, origins, new Dice(streamSeed), positioned);
  }
}
