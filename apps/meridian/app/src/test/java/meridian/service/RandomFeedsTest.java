package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.graph.Columns;
import meridian.graph.Earth;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.StoredParts;
import meridian.index.MeridianSpace;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.ServedGraph;
import meridian.rules.Annotations;
import meridian.rules.Blueprints;
import meridian.rules.Catalog;
import meridian.rules.Expiry;
import meridian.rules.Incident;
import meridian.service.FeedModel.Edge;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Random speeds, rows, incidents, releases and lapses of time, judged by the {@link FeedModel}. */
@Timeout(300)
class RandomFeedsTest {
  private static final int VERTICES = 900;
  private static final CellTree.Sizes TALL = new CellTree.Sizes(2, 2, 800);
  private static final int STEP_SECONDS = 10_000;
  private static final long FIRST_OBSERVED = 1_600_000_000;

  private final FeedRig rig = new FeedRig(Embedded.start());
  private final FeedModel model = new FeedModel();
  private final Random random = new Random(Long.getLong("seed", 1));

  /** Few, so that they meet often. The last are not in the graph. */
  private final List<Edge> busy = new ArrayList<>();

  /** How often the node's clock has been advanced. The service's stays behind. */
  private int steps;

  private int width;

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "WITHOUT_TIERS, 8",
    "WITHOUT_TIERS, 12",
    "PAIRED_WITH_DOORS, 64",
    "TALL_PAIRED_WITH_DOORS, 64",
    "TALL_PAIRED, 385",
    "ONE_DOOR, 24",
    "TALL, 385"
  })
  void everyEdgeIsAsTheManualSays(Blueprints layout, int partitions) throws Exception {
    boolean isTall = layout.name().startsWith("TALL");
    rig.blueprint = Optional.of(layout.blueprint);
    width = isTall ? 1 : 30;
    CellTree.Sizes sizes = isTall ? TALL : CellTree.Sizes.USUAL;
    var grid = StoredParts.of(grid(), sizes.blockSize(), Columns.TEMPORARY);
    rig.loader(partitions, _ -> {})
        .load(job(grid, layout != Blueprints.WITHOUT_TIERS, Optional.empty()), sizes);
    assertThat(MeridianSpace.blueprint(rig.space().spec())).isEqualTo(layout.blueprint);
    rig.serve(_ -> {});
    for (int round = 0; round < 6; round++) {
      sendSome(25);
      check();
      if (round % 3 == 1) {
        // The first of these gives tiers to a space without, and on 12 partitions doors too.
        rig.loader(partitions, _ -> sendSome(4, busy.subList(0, busy.size() - 3)))
            .reload(served ->
                job(
                    StoredParts.of(served.graph(), StoredParts.BLOCK_SIZE, Columns.TEMPORARY),
                    true,
                    Optional.of(served.source())));
        check();
      }
      advance();
    }
    busy.forEach(edge -> row(edge, "reset"));
    List.copyOf(model.incidents()).forEach(this::delete);
    IntStream.range(0, 3).forEach(_ -> advance());
    assertThat(rig.changes()).isEmpty();
    assertThat(rig.space().count(Match.of(Expiry.class))).isZero();
    assertThat(rig.space().count(Match.of(Incident.Deadline.class))).isZero();
    Catalog served = rig.space().read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    assertThat(rig.space().readAll(Match.of(Annotations.class)))
        .allMatch(it -> served.has(it.cell()));
  }

  private static Loader.Job job(
      GraphParts graph, boolean tiers, Optional<ServedGraph.Source> source) {
    return new Loader.Job(
        graph,
        List.of(),
        true,
        Leftovers.IGNORED,
        Share.ALL,
        Columns.TEMPORARY,
        Optional.of(tiers),
        source);
  }

  private Graph grid() {
    var edges = new EdgeList(4 * VERTICES);
    for (int v = 0; v < VERTICES; v++) {
      for (int other : new int[] {v % width + 1 < width ? v + 1 : -1, v - width}) {
        if (other >= 0) {
          int weight = 5000 + random.nextInt(9000);
          edges.addBothWays(v, other, weight);
          var both = List.of(new Edge(v + 1, other + 1), new Edge(other + 1, v + 1));
          both.forEach(edge -> model.load(edge, weight));
          if (v < 3 || random.nextInt(150) == 0) {
            busy.addAll(both);
          }
        }
      }
    }
    busy.addAll(List.of(new Edge(1, 3), new Edge(2, VERTICES), new Edge(VERTICES, 2)));
    return edges
        .toGraph(VERTICES)
        .withCoordinates(
            new Graph.Coordinates(
                IntStream.rangeClosed(1, VERTICES).map(this::east).toArray(),
                IntStream.rangeClosed(1, VERTICES).map(this::north).toArray()));
  }

  private int east(int id) {
    return (id - 1) % width * 1000;
  }

  private int north(int id) {
    return (id - 1) / width * 1000;
  }

  private void sendSome(int requests) {
    sendSome(requests, busy);
  }

  private synchronized void sendSome(int requests, List<Edge> edges) {
    for (int i = 0; i < requests; i++) {
      List<Edge> some =
          random.ints(1 + random.nextInt(5), 0, edges.size()).mapToObj(edges::get).toList();
      switch (random.nextInt(8)) {
        case 0 -> delete("i" + random.nextInt(5));
        case 1 -> put("i" + random.nextInt(5), some);
        case 2, 3 ->
            some.forEach(edge ->
                row(edge, List.of("closed", "open", "reset", "70", "900").get(random.nextInt(5))));
        default -> speeds(some);
      }
    }
  }

  private void write(String request, String body) {
    String[] key = {"Idempotency-Key", UUID.randomUUID().toString()};
    rig.ok(request, body, random.nextBoolean() ? key : new String[0]);
  }

  /** A step at which something ends, or 0. */
  private int anyEnd() {
    return random.nextInt(4) == 0 ? 0 : steps + 1 + random.nextInt(3);
  }

  private static int ttl(int end) {
    return end * STEP_SECONDS - STEP_SECONDS / 2;
  }

  private void speeds(List<Edge> edges) {
    int end = anyEnd();
    var body = new StringBuilder("from,to,speed,observed_at");
    for (Edge edge : edges) {
      int speed = 20 * random.nextInt(6);
      long observed = random.nextInt(3) == 0 ? 0 : FIRST_OBSERVED + steps + random.nextInt(6);
      body.append(
          " %d,%d,%d,%s".formatted(edge.from(), edge.to(), speed, observed == 0 ? "" : observed));
      double metres =
          Earth.metres(east(edge.from()), north(edge.from()), east(edge.to()), north(edge.to()));
      model.speed(edge, speed == 0 ? -1 : Earth.millis(metres, speed), end, observed);
    }
    write("POST /v1/speeds" + (end == 0 ? "" : "?ttl=" + ttl(end)), body.toString());
  }

  private void row(Edge edge, String weight) {
    model.row(edge, weight);
    write("POST /v1/traffic", edge.from() + "," + edge.to() + "," + weight);
  }

  private void put(String name, List<Edge> edges) {
    int end = anyEnd();
    model.put(name, edges, end);
    Object pairs = edges.stream().map(it -> List.of(it.from(), it.to())).toList();
    write(
        "PUT /v1/incidents/" + name,
        "{\"edges\":%s,\"ttl\":%s}".formatted(pairs, end == 0 ? "null" : ttl(end)));
  }

  private void delete(String name) {
    model.delete(name);
    write("DELETE /v1/incidents/" + name, "");
  }

  private void advance() {
    rig.node.advance(Duration.ofSeconds(STEP_SECONDS));
    model.advanceTo(++steps);
    check();
  }

  private void check() {
    assertThat(rig.changes()).containsExactlyInAnyOrderElementsOf(model.changes());
    assertThat(rig.incidents()).containsExactlyInAnyOrderElementsOf(model.incidents());
    int from = busy.get(random.nextInt(busy.size())).from();
    Map<Integer, Long> times = model.timesFrom(from);
    for (Edge edge : busy) {
      JsonNode route =
          rig.ok("GET /v1/route?stale=ok&from=%d&to=%d".formatted(from, edge.to()), "");
      assertThat(route.path("time").toString()).isEqualTo(String.valueOf(times.get(edge.to())));
    }
  }
}
