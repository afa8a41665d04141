package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.AsyncSpace;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.NodeRooms;
import meridian.index.RoadIndex;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.ServedGraph;
import meridian.osm.MapText;
import meridian.osm.OpenStreetMap;
import meridian.rules.Catalog;
import meridian.rules.Clique;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Roster;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Steer;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One map takes another's place, as a service's callers see it. */
@Timeout(120)
class ReleaseTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final int LENGTH = 1500;
  private static Embedded node;

  /** Stands for the death of a loader, which cleans nothing up. */
  private static final class Killed extends Error {}

  private final String name = "s" + UUID.randomUUID();
  private final List<String> leftOver = new ArrayList<>();
  private Service service;
  private Space space;
  private int partitions = 3;

  @BeforeAll
  static void startNode() {
    node = Embedded.start();
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void loadAndServe() throws Exception {
    load(road(LENGTH, 10, 0));
    space = MeridianSpace.open(node.client(), node.client().find(name).orElseThrow());
    service = new Service(node.client(), name, Service.Options.privately(false), _ -> {});
  }

  /** Starts again with a space so large that its traffic passes through doors. */
  private void useDoors() throws Exception {
    stopServing();
    partitions = 64;
    loadAndServe();
    assertThat(MeridianSpace.blueprint(space.spec()).isMadeWithDoors()).isTrue();
  }

  @AfterEach
  void stopServing() {
    service.close();
    node.client().drop(name);
  }

  /** A two-way road from vertex 1, with a vertex every 111 m from some longitude on. */
  private static Graph road(int length, int weight, int west) {
    EdgeList edges = new EdgeList(2 * length);
    for (int v = 1; v < length; v++) {
      edges.addBothWays(v - 1, v, weight);
    }
    int[] longitudes = IntStream.range(0, length).map(v -> west + 1000 * v).toArray();
    return edges
        .toGraph(length)
        .withCoordinates(new Graph.Coordinates(longitudes, new int[length]));
  }

  private void load(Graph graph, Origin... origins) {
    load(graph, _ -> {}, origins);
  }

  private void load(Graph graph, Consumer<String> progress, Origin... origins) {
    loader(progress).load(graph, List.of(origins), true, leftovers());
  }

  private Loader loader(Consumer<String> progress) {
    return new Loader(node.client(), name, Deployment.withPartitions(partitions), progress);
  }

  private void loadWithoutFile(Consumer<String> progress) {
    Loader loader = loader(progress);
    ServedGraph served = loader.readBack();
    loader.load(
        new Loader.Job(
            StoredParts.of(served.graph(), StoredParts.BLOCK_SIZE, Columns.TEMPORARY),
            List.of(),
            true,
            leftovers(),
            Share.ALL,
            Columns.TEMPORARY,
            Optional.empty(),
            Optional.of(served.source())));
  }

  private static Consumer<String> at(String step, Runnable action) {
    return now -> {
      if (now.startsWith(step)) {
        action.run();
      }
    };
  }

  private Leftovers leftovers() {
    return new Leftovers() {
      @Override
      public void traffic(Left left) {
        TrafficRow row = left.row();
        String prefix = left.reason() == Reason.TASK_FAILED ? "failed " : "";
        leftOver.add(prefix + row.from() + "," + row.to() + "," + row.weight());
      }

      @Override
      public void failedIncident(String incident, boolean wasEnd) {
        throw new AssertionError(incident);
      }

      @Override
      public void failedOrigin(String origin, List<Long> vertices) {
        leftOver.add("failed " + origin + vertices);
      }

      @Override
      public void members(String origin, List<Long> vertices, boolean removed) {
        leftOver.add(origin + vertices + (removed ? " removed" : ""));
      }
    };
  }

  private HttpResponse<String> call(
      String method, String target, String body, @Nullable String key) {
    var request =
        HttpRequest.newBuilder(service.url().resolve(target))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace(' ', '\n')));
    if (key != null) {
      request.header("Idempotency-Key", key);
    }
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private static JsonNode json(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return JsonMapper.shared().readTree(response.body());
  }

  private JsonNode get(String target) {
    return json(call("GET", target, "", null));
  }

  private JsonNode post(String what, String rows) {
    return json(call("POST", "/v1/" + what, rows, null));
  }

  /** -1 if there is no route. */
  private long time(long from, long to) {
    JsonNode reply = get("/v1/route?from=" + from + "&to=" + to);
    return reply.path("reachable").asBoolean() ? reply.path("time").asLong() : -1;
  }

  private Releases releases() {
    return space.read(Match.of(Releases.class)).orElse(Releases.NONE);
  }

  @Test
  void aClosureOutlastsSpeedsAndAReleaseAndHidesTheLiveWeight() {
    post("traffic", "1,2,77 1,2,closed 2,3,closed 4,5,closed 5,6,closed");
    post("speeds", "2,3,40.03 3,4,0 4,5,0");
    load(road(LENGTH, 20, 0));
    assertThat(List.of(time(1, 2), time(2, 3), time(3, 4), time(4, 5))).containsOnly(-1L);
    post("speeds", "3,4,40.03");
    post("traffic", "1,2,open 2,3,open 4,5,open 5,6,open 6,7,open");
    assertThat(List.of(time(1, 2), time(2, 3), time(3, 4), time(4, 5), time(5, 7)))
        .containsExactly(77L, 10_000L, 10_000L, -1L, 40L);
    post("traffic", "1,2,closed 1,2,5 2,3,closed 2,3,reset");
    post("traffic", "1,2,open 2,3,open");
    assertThat(time(1, 3)).isEqualTo(25);
    assertThat(leftOver).isEmpty();
  }

  @Test
  void anAddedEdgeThatIsClosedCanBeOpenedAfterTheMapIsReadBack() {
    post("traffic", "1,900,3 1,900,closed");
    load(new Loader(node.client(), name, Deployment.DEFAULT, _ -> {}).readBack().graph());
    assertThat(time(1, 900)).isEqualTo(899 * 10);
    post("traffic", "1,900,open");
    assertThat(time(1, 900)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"matching", "switching"})
  void aReleaseWithoutAFileLeavesAddedEdgesToTraffic(String step) {
    post("traffic", "1,900,3 2,1000,4 3,1100,5 3,1100,closed");
    loadWithoutFile(at(step, () -> post("traffic", "1,900,reset")));
    assertThat(time(1, 900)).isEqualTo(10 + 4 + 100 * 10);
    assertThat(get("/v1/traffic").path("rows").values())
        .map(JsonNode::toString)
        .containsExactlyInAnyOrder("[2,1000,4]", "[3,1100,\"closed\"]");
    post("traffic", "2,1000,reset 3,1100,open");
    assertThat(List.of(time(2, 1000), time(3, 1100))).containsExactly(10L + 5 + 100 * 10, 5L);
    assertThat(leftOver).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"matching", "switching"})
  void aRowMeansTheSameBeforeAndAfterTheHandOver(String step) {
    EdgeList edges = new EdgeList(2 * LENGTH);
    IntStream.range(1, LENGTH).forEach(v -> edges.addBothWays(v - 1, v, 20));
    edges.add(19, 21, 1);
    String rows = "1,2,90 1,2,10 2,3,10 2,3,closed 3,4,10 3,4,reset 20,22,closed 5,7,99";
    load(edges.toGraph(LENGTH), at(step, () -> post("traffic", rows)));
    post("traffic", "2,3,open");
    assertThat(List.of(time(1, 2), time(2, 3), time(3, 4), time(20, 22)))
        .containsExactly(10L, 10L, 20L, 1L);
  }

  @Test
  void leftoversHoldTheWeightsBeneathClosures() {
    post("traffic", "1,900,7 1,900,closed 1200,1201,70 1200,1201,closed 1300,1301,10");
    load(road(1000, 20, 0));
    assertThat(leftOver)
        .hasSize(5)
        .containsSubsequence("1,900,7", "1,900,-1")
        .containsSubsequence("1200,1201,70", "1200,1201,-1")
        .contains("1300,1301,10");
  }

  @Test
  void theNextReleaseReportsWhatALoaderThatDiedAfterItsSwitchLeft() {
    post("traffic", "1200,1201,closed");
    post("origins", "gone,1300,");
    Runnable death =
        () -> {
          throw new Killed();
        };
    assertThatThrownBy(() -> load(road(1000, 20, 0), at("the new map is served", death)))
        .isInstanceOf(Killed.class);
    space.write(new Steer(new Steer.Forget(0)));
    load(road(1000, 20, 0));
    load(road(1000, 20, 0));
    assertThat(leftOver).containsExactly("gone[1300] removed", "1200,1201,-1");
  }

  @Test
  void openLiftsAClosureThatIsOnlyAWeight() {
    for (Weights row : space.readAll(Match.of(Weights.class))) {
      Arrays.fill(row.edges(), -1);
      space.write(row);
    }
    load(road(LENGTH, 20, 0));
    post("traffic", "1,2,open 2,3,closed 2,3,open");
    assertThat(List.of(time(1, 3), time(3, 4))).containsExactly(40L, -1L);
  }

  @Test
  void aLoaderThatStartedEarlierLosesThoughItHadNotBegunToBuild() {
    Loader slow = loader(_ -> {});
    slow.takeTurn();
    space.freshVersion();
    load(road(1000, 30, 0));
    assertThatThrownBy(() -> slow.load(road(2000, 20, 0), List.of(), true))
        .hasMessageContaining("another has begun");
    assertThat(time(1, 2)).isEqualTo(30);
  }

  @Test
  void aLoaderThatWasHeldUpDiscardsNoTaskOfALaterMap() {
    Runnable later =
        () -> {
          load(road(LENGTH, 30, 0));
          space
              .readAll(Match.of(Clique.class))
              .forEach(
                  row -> space.remove(Match.of(Clique.class).at(Names.key(row.cell())), row.of()));
          post("traffic", "1,2,5");
          space.freshVersion();
        };
    load(road(LENGTH, 20, 0), at("the new map is served", later));
    assertThat(space.freshVersion().parked()).isPositive();
  }

  @Test
  void aMapThatIsReadBackStaysAMap(@TempDir Path folder) throws IOException {
    load(junction(folder, ""));
    loadWithoutFile(_ -> {});
    assertThat(post("traffic", "1,3,5").path("rejected").toString()).contains("add=true");
  }

  @Test
  void whatDoesNotFitIsReportedAndAppliedNowhere() {
    post("traffic", "1,2,7 1200,1201,closed 999,1000,3 1,900,1");
    post("origins", "kept,5,100 set,2, set,1400, gone,1300, twice,1,");
    load(road(1000, 20, 0), new Origin("twice", new long[] {9}, OptionalLong.empty()));
    assertThat(leftOver)
        .containsExactlyInAnyOrder("1200,1201,-1", "1,900,1", "set[1400]", "gone[1300] removed");
    assertThat(time(1, 1000)).isEqualTo(7 + 997 * 20 + 3);
    assertThat(get("/v1/origins").path("origins").toString().replace("\"", ""))
        .isEqualTo(
            "[{name:kept,vertices:[5],limit:100},{name:set,vertices:[2],limit:null},"
                + "{name:twice,vertices:[9],limit:null}]");

    leftOver.clear();
    load(road(1000, 20, 50_000));
    assertThat(leftOver).contains("1,2,7", "999,1000,3", "kept[5] removed");
    assertThat(get("/v1/traffic").path("rows")).isEmpty();
  }

  @Test
  void whatIsAcknowledgedAtAnyStepOfALoadCarriesOver() {
    var steps = new ArrayList<String>();
    load(
        road(LENGTH + 500, 20, 0),
        step -> {
          steps.add(step);
          int v = 100 * steps.size();
          post("traffic", "%d,%d,%d".formatted(v, v + 1, v));
          post("origins", "o%d,%d, o%d,1,".formatted(v, v, v));
        });
    assertThat(steps).hasSizeGreaterThan(4);
    for (int v = 100; v <= 100 * steps.size(); v += 100) {
      assertThat(time(v, v + 1)).isEqualTo(v);
      assertThat(get("/v1/route?origin=o" + v + "&to=" + (v - 1)).path("time").asInt())
          .isEqualTo(20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underWritesAndLookupsEveryAnswerIsExactForItsRun(boolean doors) throws Exception {
    if (doors) useDoors();
    var stop = new AtomicBoolean();
    List<CompletableFuture<Void>> callers = new ArrayList<>();
    for (int i = 1; i <= 6; i++) {
      int caller = i;
      callers.add(
          CompletableFuture.runAsync(() -> keepWriting(caller, stop), Thread::startVirtualThread));
    }
    callers.add(CompletableFuture.runAsync(() -> keepDefining(stop), Thread::startVirtualThread));
    try {
      for (int extra : new int[] {700, 100, 1500}) {
        load(road(LENGTH + extra, 10, 0));
      }
    } finally {
      stop.set(true);
    }
    callers.forEach(CompletableFuture::join);
    assertThat(releases().retired()).hasSize(3);
  }

  /** Each request sets edges of several partitions, and the lookups watch one of them in turn. */
  private void keepWriting(int caller, AtomicBoolean stop) {
    int[] tails = IntStream.range(0, 5).map(i -> 290 * i + caller).toArray();
    List<TreeMap<Long, Integer>> histories =
        IntStream.of(tails).mapToObj(_ -> new TreeMap<>(Map.of(0L, 10))).toList();
    for (int weight = 11; !stop.get(); weight++) {
      int now = weight;
      String rows =
          IntStream.of(tails)
              .mapToObj(v -> v + "," + (v + 1) + "," + now)
              .collect(Collectors.joining(" "));
      String key = caller % 2 == 0 ? UUID.randomUUID().toString() : null;
      JsonNode runs = json(call("POST", "/v1/traffic", rows, key)).path("runs");
      for (int i = 0; i < tails.length; i++) {
        assertThat(runs.get(i).asLong()).isGreaterThanOrEqualTo(histories.get(i).lastKey());
        histories.get(i).put(runs.get(i).asLong(), weight);
      }
      int watched = weight % tails.length;
      String target = "/v1/route?from=%d&to=%d".formatted(tails[watched], tails[watched] + 1);
      JsonNode answer = get(caller > 2 ? target + "&stale=ok" : target);
      assertThat(answer.path("time").asInt())
          .isEqualTo(histories.get(watched).floorEntry(answer.path("run").asLong()).getValue());
    }
  }

  private void keepDefining(AtomicBoolean stop) {
    for (int v = 1; !stop.get(); v = v % 1000 + 1) {
      post("origins", "van,%d, van,%d,".formatted(v, LENGTH));
      assertThat(get("/v1/route?origin=van&path=true&to=" + v).path("path"))
          .hasToString("[" + v + "]");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedKeyGetsItsFirstReplyAndAppliesNothingAfterReleases(boolean doors) throws Exception {
    if (doors) useDoors();
    String rows = "1,2,11 1400,1401,12 1600,1601,13";
    JsonNode first = json(call("POST", "/v1/traffic", rows, "k"));
    JsonNode rejected = json(call("POST", "/v1/traffic", "1700,1701,5", "r"));
    JsonNode defined = json(call("POST", "/v1/origins", "o,1,", "o"));
    post("traffic", "1,2,22");
    post("origins", "o,7,");
    load(road(2000, 20, 0));
    JsonNode second = json(call("POST", "/v1/traffic", "1800,1801,33", "l"));
    post("traffic", "1800,1801,44");
    load(road(2500, 30, 0));

    assertThat(json(call("POST", "/v1/traffic", rows, "k"))).isEqualTo(first);
    assertThat(json(call("POST", "/v1/traffic", "1700,1701,5", "r"))).isEqualTo(rejected);
    assertThat(json(call("POST", "/v1/origins", "o,1,", "o"))).isEqualTo(defined);
    assertThat(json(call("POST", "/v1/traffic", "1800,1801,33", "l"))).isEqualTo(second);
    assertThat(call("POST", "/v1/traffic", "1,2,99", "k").body()).contains("different request");
    assertThat(List.of(time(1, 2), time(1600, 1601), time(1700, 1701), time(1800, 1801)))
        .containsExactly(22L, 30L, 30L, 44L);
    assertThat(get("/v1/route?origin=o&to=7").path("time").asInt()).isZero();
  }

  @Test
  void throughDoorsTheLastRowForAnEdgeStays() throws Exception {
    useDoors();
    for (int weight = 1; weight <= 20; weight++) {
      post("traffic", "1,2,%d 900,901,99 900,901,%<d".formatted(weight));
    }
    assertThat(List.of(time(1, 2), time(900, 901))).containsOnly(20L);
  }

  @Test
  void aWriteThatIsOvertakenByAReleaseGoesToTheNewMapOnce() {
    try (Mirror mirror = space.mirror(1 << 24, RoadIndex.TABLES)) {
      var rows = List.of(new TrafficRow(1, 2, 5), new TrafficRow(1400, 1401, 6));
      var overtaken = new AtomicBoolean();
      Writer.Saver slow =
          (AsyncSpace to, List<Record> tuples) ->
              CompletableFuture.runAsync(
                      () -> {
                        if (!overtaken.getAndSet(true)) {
                          load(road(1000, 20, 0));
                        }
                      },
                      Thread::startVirtualThread)
                  .thenCompose(_ -> to.write(tuples));
      Writer.Outcome outcome =
          new Writer(
                  open(mirror),
                  Optional.empty(),
                  (index, wanted) -> index.rows(wanted).weights(rows, false),
                  MirrorView::compute,
                  slow)
              .write(_ -> {})
              .join();
      assertThat(outcome.runs()[0]).isGreaterThan(releases().retired().getFirst().lastRun());
      assertThat(outcome.rejections()).singleElement().hasFieldOrPropertyWithValue("row", 2);
    }
    assertThat(get("/v1/traffic").path("rows")).hasToString("[[1,2,5]]");
  }

  @Test
  void aRequestThatAReplacedMapRefusesIsJudgedByTheServedOne() {
    try (Mirror mirror = space.mirror(1 << 24, RoadIndex.TABLES)) {
      var overtaken = new AtomicBoolean();
      Writer.Runner lagging =
          new Writer.Runner() {
            @Override
            public <T> CompletableFuture<T> run(MirrorView view, Function<MirrorView, T> body) {
              return view.compute(body)
                  .whenCompleteAsync(
                      (_, _) -> {
                        if (!overtaken.getAndSet(true)) {
                          load(road(LENGTH + 1, 10, 0));
                        }
                      },
                      Thread::startVirtualThread);
            }
          };
      long[] ends = {LENGTH, LENGTH + 1};
      Writer.Translator incident =
          (index, wanted) -> index.rows(wanted).incident(1, "a", ends, 0, _ -> false);
      new Writer(open(mirror), Optional.empty(), incident, lagging, AsyncSpace::write)
          .write(_ -> {})
          .join();
    }
    assertThat(get("/v1/traffic").path("rows")).hasToString("[[1500,1501,\"closed\"]]");
  }

  private SpaceLink.Open open(Mirror mirror) {
    return new SpaceLink.Open(
        "",
        space,
        mirror,
        new Backlog(System::nanoTime, Duration.ofSeconds(3)),
        new GrowthBudget(new NodeRooms(node.client().client(), space.spec())),
        MeridianSpace.blueprint(space.spec()),
        Cursors.of(node.client().client(), space.spec()),
        Currency.of(space, mirror));
  }

  @ParameterizedTest
  @ValueSource(strings = {"matching", "building", "carrying", "switching"})
  void aLoadThatDiesLeavesTheOldMapWholeAndNothingInTheEnd(String step) {
    post("traffic", "1,2,closed");
    post("origins", "o,3, o,900,");
    List<Long> before = tupleCounts();
    assertThatThrownBy(() ->
            load(
                road(2000, 20, 0),
                now -> {
                  if (now.startsWith(step)) {
                    throw new Killed();
                  }
                }))
        .isInstanceOf(Killed.class);
    post("traffic", "2,3,4");
    assertThat(List.of(time(1, 2), time(2, LENGTH))).containsExactly(-1L, 4L + 10 * (LENGTH - 3));

    // What the timer sends once the loader has been silent for minutes.
    releases()
        .next()
        .ifPresent(next -> space.write(new Steer(new Steer.Lapse(next.map(), next.beats()))));
    assertThat(tupleCounts()).isEqualTo(before);
    assertThat(space.readAll(Match.of(Weights.class))).allMatch(row -> row.successors().isEmpty());

    load(road(LENGTH, 30, 0));
    assertThat(List.of(time(1, 2), time(2, 4))).containsExactly(-1L, 34L);
    space.write(new Steer(new Steer.Forget(0)));
    assertThat(tupleCounts()).isEqualTo(before);
    assertThat(space.readAll(Match.of(Roster.class))).hasSize(1);
    assertThat(space.readAll(Match.of(Catalog.class))).allMatch(catalog -> catalog.map() > 0);
  }

  private List<Long> tupleCounts() {
    return Stream.of(
            Shape.class, Weights.class, Clique.class, Places.class, IdPage.class, Standing.class)
        .map(type -> space.count(Match.of(type)))
        .toList();
  }

  @Test
  void ofTwoLoadsAtOnceTheLaterWins() {
    post("traffic", "1,2,7");
    assertThatThrownBy(() ->
            load(
                road(2000, 20, 0),
                step -> {
                  if (step.startsWith("carrying")) {
                    load(road(1000, 30, 0));
                  }
                }))
        .hasMessageContaining("another has begun");
    assertThat(time(1, 1000)).isEqualTo(7 + 998 * 30);
  }

  @Test
  void aRetriedChangeUndoesNoNewerOneAndAReleaseMendsWhatStillFails() {
    List<Clique> cliques = space.readAll(Match.of(Clique.class));
    Runnable damage =
        () ->
            cliques.forEach(
                row -> space.remove(Match.of(Clique.class).at(Names.key(row.cell())), row.of()));
    damage.run();
    post("traffic", "1,2,5");
    for (String target : List.of("route?from=1&to=2", "traffic", "origins", "roads?box=0,-1,1,1")) {
      assertThat(call("GET", "/v1/" + target, "", null).statusCode()).as(target).isEqualTo(503);
    }
    space.write(cliques);
    post("traffic", "1,2,6");
    space.freshVersion();
    space.retryAll();
    assertThat(time(1, LENGTH)).isEqualTo(6 + 10 * (LENGTH - 2));

    damage.run();
    post("traffic", "2,3,8");
    load(road(LENGTH, 20, 0));
    assertThat(time(1, 3)).isEqualTo(26);
    assertThat(leftOver).containsExactly("failed 2,3,8");
  }

  @Test
  void rowsForEdgesThatWereNotLoadedAreNamed() {
    assertThat(post("traffic", "1,2,5 1,9,5 2,9,closed").path("warnings").toString())
        .containsSubsequence("\"row\":2", "adds it", "\"row\":3", "closes nothing")
        .doesNotContain("\"row\":1");
    post("traffic", "1,1300,1 2,1301,1");
    assertThat(time(1, 1300)).isEqualTo(1);
  }

  @Test
  void speedsThatAnEarlierReleaseSavedAsWeightsCanBeRepeated() {
    JsonNode first = json(call("POST", "/v1/traffic", "1,2,10000", "k"));
    space.once("none").write(List.of());
    post("traffic", "1,2,7");
    assertThat(json(call("POST", "/v1/speeds", "1,2,40.03", "k"))).isEqualTo(first);
    assertThat(call("POST", "/v1/speeds", "1,2,50", "k").statusCode()).isEqualTo(400);
    assertThat(json(call("POST", "/v1/speeds", "1,9,50", "none")).path("rejected")).hasSize(1);
    assertThat(call("POST", "/v1/speeds", "1,9,50", "k").statusCode()).isEqualTo(400);
    assertThat(time(1, 2)).isEqualTo(7);
  }

  /** Ways 1-2, 2-3, 2-4 and 5-2. A restriction splits node 2, and so its segments. */
  private static Graph junction(Path folder, String restriction) throws IOException {
    var xml = new StringBuilder("<osm version='0.6'>");
    double[][] places = {{0, 0}, {0.001, 0}, {0.002, 0}, {0.001, 0.001}, {0.001, -0.001}};
    for (int i = 0; i < places.length; i++) {
      xml.append(
          "<node id='%d' version='1' lon='%s' lat='%s'/>"
              .formatted(i + 1, places[i][0], places[i][1]));
    }
    for (int end : new int[] {1, 3, 4, 5}) {
      xml.append("<way id='%d' version='1'><nd ref='%d'/><nd ref='2'/>".formatted(end, end))
          .append("<tag k='highway' v='residential'/></way>");
    }
    if (!restriction.isEmpty()) {
      xml.append("<relation id='1' version='1'><member type='way' ref='1' role='from'/>")
          .append("<member type='node' ref='2' role='via'/><member type='way' ref='4' role='to'/>")
          .append(
              "<tag k='type' v='restriction'/><tag k='restriction' v='"
                  + restriction
                  + "'/></relation>");
    }
    return OpenStreetMap.read(
        Files.writeString(folder.resolve("map.osm"), xml + "</osm>"), _ -> {});
  }

  @Test
  void aSegmentKeepsItsTrafficHoweverItsNodesAreSplit(@TempDir Path folder) throws IOException {
    load(junction(folder, ""));
    assertThat(post("traffic", "1,3,5").path("rejected").toString()).contains("add=true");
    assertThat(post("traffic?add=true", "4,5,5").path("warnings").toString()).contains("adds it");
    post("traffic", "1,2,100 5,2,200 2,3,7 2,1,9 2,1,closed");
    for (String restriction : List.of("no_left_turn", "no_left_turn", "")) {
      load(junction(folder, restriction));
      assertThat(List.of(time(1, 3), time(5, 3), time(2, 3), time(5, 1)))
          .containsExactly(107L, 207L, 7L, -1L);
    }
    post("traffic", "2,1,open");
    assertThat(time(5, 1)).isEqualTo(209);
    assertThat(leftOver).containsExactly("4,5,5");
  }

  @Test
  void aMapWithManyNetworksBehindZonesKeepsTheTrafficOfEverySegment(@TempDir Path folder) {
    var map = new MapText();
    var rows = new StringBuilder();
    for (int node = 0; node < 240; node++) {
      map.node(node, node % 16, Math.floorDiv(node, 16), "");
      for (int other : new int[] {node % 16 == 0 ? -1 : node - 1, node - 16}) {
        if (other >= 0) {
          boolean open = other == node - 1 && node % 2 == 1;
          map.way(
              240L * node + other,
              "highway=road" + (open ? "" : ",access=destination"),
              node,
              other);
          rows.append("%d,%d,7 %d,%d,7 ".formatted(node, other, other, node));
        }
      }
    }
    load(map.read(folder));
    post("traffic", rows.toString().strip());
    load(map.read(folder));
    assertThat(time(239, 32)).isEqualTo(7 * (15 + 12));
  }

  @Test
  void aFeedsRowsApplyWhileItsPipeIsOpen() throws IOException {
    String launcher = Path.of(System.getProperty("blackboard.home"), "meridian").toString();
    Process feed = new ProcessBuilder(launcher, "traffic", "-", "--url=" + service.url()).start();
    try (var rows = feed.outputWriter()) {
      for (int weight = 31; weight < 34; weight++) {
        rows.write("1,2," + weight + (weight == 32 ? "\r\n" : "\n"));
        rows.flush();
        while (time(1, 2) != weight) {
          assertThat(feed.isAlive()).isTrue();
        }
      }
      rows.write("1,2,slow\n");
    }
    assertThat(feed.inputReader().readLine()).startsWith("Saved 3 rows");
    assertThat(feed.errorReader().lines()).anyMatch(line -> line.contains("line 4"));
    assertThat(feed.onExit().join().exitValue()).isNotZero();
  }

  @Test
  void aTurnPenaltyIsNoSpeed() {
    JsonNode reply = post("speeds", "1,2,3,7.5 5,6,40,7.5");
    assertThat(reply.path("rejected").toString()).contains("\"row\":1", "turn penalty");
    assertThat(List.of(time(1, 2), time(5, 6))).containsExactly(10L, 10_008L);
  }
}
