package meridian.bench;

import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.check.BlockHistory;
import meridian.check.GraphHistory;
import meridian.check.TrafficHistory;
import meridian.generate.CountryParts;
import meridian.generate.Workload;
import meridian.graph.Graph;

/**
 * The graph that was loaded, as far as a benchmark needs it.
 *
 * @param histories makes one that has no rows yet
 */
public record Subject(
    int vertexCount, long anyId, Workload workload, Supplier<TrafficHistory> histories) {
  public static Subject of(Graph graph, Workload workload) {
    return new Subject(
        graph.vertexCount(), graph.ids()[0], workload, () -> new GraphHistory(graph));
  }

  public static Subject of(CountryParts country, long seed, Consumer<String> progress) {
    return new Subject(
        country.vertexCount(),
        country.idAt(0),
        Workload.of(country, seed),
        () -> new BlockHistory(country, progress));
  }
}
