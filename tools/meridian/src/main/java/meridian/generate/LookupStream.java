package meridian.generate;

import java.util.List;
import meridian.generate.Lookup.Kind;
import meridian.graph.Graph;
import meridian.graph.Origin;

/**
 * Endless lookups: half from origins, each as likely as another, and half between two vertices (85%
 * in one town, 12% in a region, 3% anywhere). One in ten wants the path.
 */
public final class LookupStream {
  private final Workload workload;
  private final Graph graph;
  private final List<Origin> origins;
  private final Dice dice;

  LookupStream(Workload workload, List<Origin> origins, Dice dice) {
    this.workload = workload;
    this.graph = workload.graph;
    this.origins = List.copyOf(origins);
    this.dice = dice;
  }

  public Lookup next() {
    boolean path = dice.chance(0.1);
    if (!origins.isEmpty() && dice.chance(0.5)) {
      Origin origin = origins.get(dice.below(origins.size()));
      long[] members = origin.vertices();
      if (origin.limit().isEmpty()) {
        Kind kind = members.length > 1 ? Kind.ORIGIN_SET : Kind.UNLIMITED_ORIGIN;
        return new Lookup(kind, origin, 0, graph.ids()[anywhere()], path);
      }
      int member = graph.vertexOf(members[dice.below(members.length)]);
      int to = workload.towns.neighbourOf(member, dice);
      return new Lookup(Kind.LIMITED_ORIGIN, origin, 0, graph.ids()[to], path);
    }
    int from = workload.towns.busyVertex(dice);
    double share = dice.between(0, 1);
    Kind kind = share < 0.85 ? Kind.TOWN : share < 0.97 ? Kind.REGION : Kind.COUNTRY;
    int to =
        kind == Kind.COUNTRY
            ? anywhere()
            : (kind == Kind.TOWN ? workload.towns : workload.regions).neighbourOf(from, dice);
    return new Lookup(kind, null, graph.ids()[from], graph.ids()[to], path);
  }

  private int anywhere() {
    return dice.below(graph.vertexCount());
  }
}
