package meridian.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import meridian.generate.Country;
import meridian.generate.TrafficStream;
import meridian.generate.Workload;
import meridian.graph.Dimacs;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.rules.Catalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Graphs with cells of the usual sizes. Those from public data run if MERIDIAN_DATA names it. */
class WholeGraphsTest {
  private final SplittableRandom random = new SplittableRandom(7);
  private final Interpreter space = new Interpreter();

  @ParameterizedTest
  @CsvSource({"false, false, true", "true, false, false", "false, true, true"})
  void generatedGraphsStayExactUnderTraffic(boolean farHubs, boolean grid, boolean coordinates) {
    Graph graph = Country.generate(new Country.Plan(120_000, 3, 2, 2000, farHubs, grid, farHubs));
    checkUnderTraffic(coordinates ? graph : graph.withCoordinates(null), 3);
  }

  @Test
  void manyNewEdgesBetweenDistantPlacesOpenCellsAndStayExact() {
    checkUnderTraffic(Country.generate(60_000, 4), 1500);
    assertThat(space.shape(space.get(Catalog.class, Catalog.KEY).root()).open()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"USA-road-t.NY.gr.gz, USA-road-d.NY.co.gz", "bremen_time.gr.gz,", "rome99.gr,"})
  void publicRoadsStayExactUnderTraffic(String file, String coordinates) {
    Path roads = data().resolve("roads");
    checkUnderTraffic(
        Dimacs.read(roads.resolve(file), coordinates == null ? null : roads.resolve(coordinates)),
        5);
  }

  @Test
  void aPeerToPeerNetworkEndsOnItsPublishedDistances() throws IOException {
    EdgeList edges = new EdgeList(150_000);
    for (String[] arc : lines("p2p-31.e.mutable_base.gz")) {
      edges.add(
          Integer.parseInt(arc[0]) - 1, Integer.parseInt(arc[1]) - 1, Integer.parseInt(arc[2]));
    }
    List<String[]> published = lines("p2p-31-SSSP-directed.gz");
    Origin six = new Origin("six", new long[] {6}, OptionalLong.empty());
    space.load(edges.toGraph(published.size()), List.of(six), CellTree.Sizes.USUAL);
    RoadIndex index = new RoadIndex(space);
    List<TrafficRow> rows = new ArrayList<>();
    for (String[] change : lines("p2p-31.e.mutable_delta.gz")) {
      int weight = change[0].equals("d") ? TrafficRow.CLOSED : Integer.parseInt(change[3]);
      rows.add(new TrafficRow(Long.parseLong(change[1]), Long.parseLong(change[2]), weight));
    }
    for (int first = 0; first < rows.size(); first += 3000) {
      index.traffic(rows.subList(first, first + 3000)).tuples().forEach(space::write);
      space.runInStages();
    }
    long[] all = published.stream().mapToLong(line -> Long.parseLong(line[0])).toArray();
    long[] times = index.table(six.vertices(), all)[0];
    for (int i = 0; i < all.length; i++) {
      String text = published.get(i)[1];
      long expected = text.equals("infinity") ? Route.UNREACHABLE : (long) Double.parseDouble(text);
      assertThat(times[i]).isEqualTo(expected);
      if (i % 100 == 0) {
        assertThat(index.route("six", all[i], true).time()).isEqualTo(expected);
      }
    }
  }

  private void checkUnderTraffic(Graph graph, int newEdgesPerRun) {
    Workload workload = Workload.of(graph, 1);
    List<Origin> origins = workload.origins();
    space.load(graph, origins, CellTree.Sizes.USUAL);
    RoadIndex index = new RoadIndex(space);
    Reference reference = new Reference(graph);
    TrafficStream traffic = workload.traffic(2);
    for (int run = 0; run < 3; run++) {
      List<TrafficRow> rows =
          Stream.of(
                  Stream.generate(() -> traffic.next().row()).limit(2000),
                  Stream.generate(() -> traffic.nextAtHub().row()).limit(50),
                  Stream.generate(
                          () -> new TrafficRow(anyId(graph), anyId(graph), random.nextInt(100_000)))
                      .limit(newEdgesPerRun))
              .flatMap(some -> some)
              .toList();
      rows.forEach(reference::apply);
      index.traffic(rows).tuples().forEach(space::write);
      space.runInStages();
      for (Origin origin : origins.subList(origins.size() - 3, origins.size())) {
        Map<Long, Long> times =
            reference.times(origin.limit().orElse(Long.MAX_VALUE), origin.vertices());
        for (long to : LongStream.generate(() -> anyId(graph)).limit(60).toArray()) {
          reference.check(index.route(origin.name(), to, true), origin.vertices(), to, times);
        }
        ReachPage all = index.reach(origin.name(), OptionalLong.empty(), graph.vertexCount());
        assertThat(all.vertices().length).isEqualTo(times.size());
        assertThat(all.times()).isEqualTo(LongStream.of(all.vertices()).map(times::get).toArray());
      }
    }
  }

  private long anyId(Graph graph) {
    return graph.ids()[random.nextInt(graph.vertexCount())];
  }

  private static Path data() {
    String folder = System.getenv("MERIDIAN_DATA");
    assumeTrue(folder != null, "MERIDIAN_DATA does not name a folder of public graphs");
    return Path.of(folder);
  }

  private static List<String[]> lines(String name) throws IOException {
    try (var in =
        new GZIPInputStream(Files.newInputStream(data().resolve("p2p-31").resolve(name)))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .map(line -> line.split("\\s+", -1))
          .toList();
    }
  }
}
