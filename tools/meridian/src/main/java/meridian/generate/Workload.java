package meridian.generate;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import meridian.graph.Graph;
import meridian.graph.Origin;

/** The main job's origins, traffic and lookups, for any graph. Safe to share between threads. */
public final class Workload {
  private static final int TOWN_VERTICES = 20_000;
  private static final int REGION_VERTICES = 500_000;
  private static final int BUSIEST_EDGES = 10_000;
  private static final int LIMITED_ORIGINS = 256;
  private static final int DEPOTS = 2000;

  final Graph graph;
  final Roads roads;
  final Districts towns;
  final Districts regions;
  final int[] motorways;

  /** The vertex with the most edges. */
  final int hub;

  /** The stretches that take a quarter of all updates, each as its edges. */
  final List<int[]> busiest = new ArrayList<>();

  private final long seed;

  private Workload(Graph graph, long seed) {
    this.graph = graph;
    this.seed = seed;
    var dice = new Dice(seed);
    int vertices = graph.vertexCount();
    roads = new Roads(graph, dice);
    towns = new Districts(graph, roads, Math.clamp(vertices / 16, 1, TOWN_VERTICES), dice);
    regions = new Districts(graph, roads, Math.clamp(vertices / 4, 1, REGION_VERTICES), dice);
    motorways =
        IntStream.range(0, graph.edgeCount())
            .filter(e -> roads.kinds[e] == Roads.MOTORWAY)
            .toArray();
    hub =
        IntStream.range(0, vertices)
            .reduce(0, (most, v) -> graph.degree(v) > graph.degree(most) ? v : most);
  }

  /** The seed decides which places are busy. */
  public static Workload of(Graph graph, long seed) {
    var workload = new Workload(graph, seed);
    var traffic = workload.traffic(seed + 1);
    var covered = new IntHashSet();
    var stretch = new IntArrayList();
    int wanted = Math.clamp(graph.edgeCount() / 20, 1, BUSIEST_EDGES);
    for (int i = 0; i < BUSIEST_EDGES && covered.size() < wanted; i++) {
      traffic.drawStretch(stretch);
      covered.addAll(stretch);
      workload.busiest.add(stretch.toArray());
    }
    return workload;
  }

  /** 256 single vertices limited to 5 to 20 minutes, 2,000 depots, and one unlimited vertex. */
  public List<Origin> origins() {
    var dice = new Dice(seed + 2);
    var origins = new ArrayList<Origin>();
    for (int i = 1; i <= LIMITED_ORIGINS; i++) {
      long[] vertex = {graph.ids()[towns.busyVertex(dice)]};
      long limit = (long) (dice.between(5, 20) * roads.minute);
      origins.add(new Origin("shop-" + i, vertex, OptionalLong.of(limit)));
    }
    long[] depots =
        IntStream.generate(() -> dice.below(graph.vertexCount()))
            .distinct()
            .limit(Math.clamp(graph.vertexCount() / 20, 1, DEPOTS))
            .mapToLong(v -> graph.ids()[v])
            .toArray();
    origins.add(new Origin("depots", depots, OptionalLong.empty()));
    long[] capital = {graph.ids()[towns.busyVertex(dice)]};
    origins.add(new Origin("capital", capital, OptionalLong.empty()));
    return origins;
  }

  public TrafficStream traffic(long streamSeed) {
    return new TrafficStream(this, new Dice(streamSeed));
  }

  public LookupStream lookups(List<Origin> origins, long streamSeed) {
    return new LookupStream(this, origins, new Dice(streamSeed));
  }
}
