package meridian.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.generate.Country;
import meridian.generate.CountryParts;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The road 1-2-3 takes 20 and the bypass 1-3 takes 25. Run 5 closes 2-3, and run 8 resets it. */
class HistoryTest {
  static Stream<TrafficHistory> histories() {
    var edges = new EdgeList(3);
    edges.add(0, 1, 10);
    edges.add(1, 2, 10);
    edges.add(0, 2, 25);
    Graph graph = edges.toGraph(3);
    return Stream.of(
            new GraphHistory(graph),
            new BlockHistory(StoredParts.of(graph, 1, Columns.TEMPORARY), _ -> {}),
            new BlockHistory(StoredParts.of(graph, 3, Columns.TEMPORARY), _ -> {}))
        .map(HistoryTest::withRows);
  }

  private static TrafficHistory withRows(TrafficHistory history) {
    history.add(5, history.edge(2, 3), 1);
    history.add(5, history.edge(2, 3), TrafficRow.CLOSED);
    history.add(8, history.edge(2, 3), TrafficRow.RESET);
    return history;
  }

  @Test
  void aSearchThroughTilesFindsWhatOneThroughTheWholeGraphDoes() {
    var plan = new Country.Plan(150_000, 3, 1, 3000, true, false, true);
    Graph graph = Country.generate(plan);
    CountryParts country = Country.parts(plan);
    var history = new BlockHistory(country, _ -> {});
    long run = 1_000_000_000_001L;
    int[] weights = graph.weights().clone();
    TrafficStream traffic = Workload.of(country, 3).traffic(1);
    for (int i = 0; i < 40_000; i++) {
      var update = i % 10 == 0 ? traffic.nextAtHub() : traffic.next();
      TrafficRow row = update.row();
      history.add(i < 30_000 ? run : run + 1, update.edge(), row.weight());
      if (i < 30_000) {
        weights[graph.edge(graph.vertexOf(row.from()), graph.vertexOf(row.to()))] = row.weight();
      }
    }
    Dijkstra search = Dijkstra.forward(graph);
    search.search(0, weights, _ -> false);
    List<Answer> answers =
        IntStream.range(1, 40)
            .filter(v -> search.time(v) < Dijkstra.UNREACHED)
            .mapToObj(v -> {
              long[] path = IntStream.of(search.pathTo(v)).mapToLong(u -> u + 1L).toArray();
              return new Answer(null, 1, v + 1L, run, search.time(v), path);
            })
            .toList();
    assertThat(answers).hasSizeGreaterThan(30);
    assertThat(history.faults(answers)).isEmpty();
  }

  private static Answer trip(long run, long time, long... path) {
    return new Answer(null, 1, 3, run, time, path);
  }

  private static Answer within(long limit, long time) {
    return new Answer(new Origin("o", new long[] {1}, OptionalLong.of(limit)), 0, 3, 1, time, null);
  }

  @ParameterizedTest
  @MethodSource("histories")
  void acceptsAnswersThatAreRightForTheirRuns(TrafficHistory history) {
    var answers =
        List.of(
            trip(9, 20, 1, 2, 3),
            trip(5, 25, 1, 3),
            trip(4, 20, 1, 2, 3),
            within(20, 20),
            within(19, -1),
            new Answer(null, 2, 3, 4, 10, null),
            new Answer(null, 2, 3, 5, -1, null));
    assertThat(history.faults(answers)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("histories")
  void catchesEachKindOfWrongAnswer(TrafficHistory history) {
    var answers =
        List.of(
            trip(5, 20, 1, 2, 3),
            trip(4, 25, 1, 3),
            trip(5, 25, 1, 2, 3),
            trip(4, 20, 1, 3),
            trip(4, 20, 2, 3),
            trip(4, 20),
            trip(4, -1),
            new Answer(null, 2, 3, 4, -1, null),
            new Answer(null, 2, 3, 5, 10, null),
            within(19, 20));
    assertThat(history.faults(answers)).hasSameSizeAs(answers);
  }
}
