package meridian.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.check.Dijkstra;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  private static final Graph GRAPH = Country.generate(10_000_000, 7);
  private static final Workload WORKLOAD = Workload.of(GRAPH, 7);

  static Stream<Workload> workloads() {
    return Stream.of(WORKLOAD, Workload.of(Country.parts(Country.Plan.of(10_000_000, 7)), 7));
  }

  private static int edge(TrafficStream.Update update) {
    return GRAPH.edge(GRAPH.vertexOf(update.row().from()), GRAPH.vertexOf(update.row().to()));
  }

  private static <T> double percent(List<T> all, Predicate<T> which) {
    return 100.0 * all.stream().filter(which).count() / all.size();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 30_000, 400_000})
  void aCountryHasAboutItsSizeAndIsStronglyConnected(int edges) {
    var plan = new Country.Plan(edges, edges, 2, edges / 50, false, false, true);
    Graph graph = Country.generate(plan);
    assertThat(graph.edgeCount()).isBetween(edges * 85 / 100, edges * 125 / 100);
    assertThat(Arrays.equals(Country.generate(plan).weights(), graph.weights())).isTrue();
    for (Dijkstra search : List.of(Dijkstra.forward(graph), Dijkstra.backward(graph))) {
      search.search(0, graph.weights(), _ -> false);
      assertThat(
              IntStream.range(0, graph.vertexCount()).mapToLong(search::time).max().orElseThrow())
          .isLessThan(Dijkstra.UNREACHED);
    }
  }

  @Test
  void theHubHasTwoHundredThousandEdges() {
    assertThat(IntStream.range(0, GRAPH.vertexCount()).map(GRAPH::degree).max()).hasValue(100_000);
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void trafficHasTheMainJobsMix(Workload workload) {
    var updates = Stream.generate(workload.traffic(1)::next).limit(500_000).toList();
    byte[] kinds = ((GraphTerrain) WORKLOAD.terrain).roads.kinds;
    assertThat(percent(updates, u -> kinds[edge(u)] == Roads.MOTORWAY)).isBetween(13.0, 18.0);
    assertThat(percent(updates, u -> kinds[edge(u)] == Roads.MAIN)).isBetween(66.0, 78.0);
    assertThat(percent(updates, u -> u.row().weight() == TrafficRow.CLOSED)).isBetween(0.15, 0.25);
    assertThat(percent(updates, u -> u.row().weight() > 3.51 * GRAPH.weights()[edge(u)]))
        .isBetween(2.7, 3.3);
    int[] hits = new int[GRAPH.edgeCount()];
    updates.forEach(update -> hits[edge(update)]++);
    Arrays.sort(hits);
    assertThat(Arrays.stream(hits, hits.length - 10_000, hits.length).sum() / 5000)
        .isBetween(24, 31);
    assertThat(Stream.generate(WORKLOAD.traffic(1)::next).limit(2000))
        .allMatch(u -> edge(u) == u.edge());
  }

  @ParameterizedTest
  @MethodSource("workloads")
  void originsAndLookupsHaveTheMainJobsMix(Workload workload) {
    var origins = workload.origins();
    assertThat(origins.subList(0, 256))
        .allMatch(o -> o.limit().orElseThrow() >= 300_000 && o.limit().orElseThrow() <= 1_200_000);
    assertThat(origins.subList(256, 258))
        .extracting(o -> o.vertices().length)
        .containsExactly(2000, 1);
    var lookups = Stream.generate(workload.lookups(origins, 1)::next).limit(100_000).toList();
    assertThat(percent(lookups, l -> l.origin() != null)).isBetween(49.0, 51.0);
    assertThat(percent(lookups, l -> l.kind() == Lookup.Kind.REGION)).isBetween(5.5, 6.5);
    assertThat(percent(lookups, l -> l.kind() == Lookup.Kind.COUNTRY)).isBetween(1.3, 1.7);
    assertThat(percent(lookups, Lookup::path)).isBetween(9.5, 10.5);
  }
}
