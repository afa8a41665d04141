package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.NodeRooms;
import meridian.index.RoadIndex;
import meridian.index.load.ProfileList;
import meridian.osm.GridTown;
import meridian.osm.MapText;
import meridian.osm.ProfileFile;
import meridian.rules.FeedCopy;
import meridian.rules.FeedCopy.Copied;
import meridian.rules.Steer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Several profiles behind one service, and the feed that those who drive share. */
@Timeout(300)
class ProfilesTest {
  private static final ProfileFile TRUCK = ProfileFile.named("truck");
  private static final ProfileFile VAN =
      ProfileFile.parse("{\"name\":\"van\",\"like\":\"car\"}", "van.json");
  private static final String KEY = "Idempotency-Key";

  @TempDir Path folder;
  private final FeedRig rig = new FeedRig(Embedded.start());

  @AfterEach
  void stop() {
    rig.close();
  }

  /** From 1 to 3 lead a low bridge at 2, a longer road by 4, a trucks' road by 5, and a path. */
  private static MapText town(String bridge) {
    return new MapText()
        .node(1, 0, 0, "")
        .node(2, 5, 1, "")
        .node(3, 10, 0, "")
        .node(4, 5, 4, "")
        .node(5, 5, -8, "")
        .node(6, 5, 0, "")
        .way(1, "highway=primary," + bridge, 1, 2, 3)
        .way(2, "highway=primary", 1, 4, 3)
        .way(3, "highway=primary,access=no,hgv=yes", 1, 5, 3)
        .way(4, "highway=path", 1, 6, 3);
  }

  private Path start(MapText map) throws Exception {
    rig.loader(2, _ -> {}).load(map.read(folder), List.of(), false);
    rig.serve(_ -> {});
    return map.write(folder);
  }

  private JsonNode route(String profile, int from, int to) {
    return rig.ok(
        "GET /v1/route?path=true&from=%d&to=%d&profile=%s".formatted(from, to, profile), "");
  }

  private long via(String profile) {
    return route(profile, 1, 3).at("/path/1").asLong(0);
  }

  @Test
  void aStrangeNameMeansTheCarOnlyWhileNothingElseIsLoaded() throws Exception {
    Path map = start(town(""));
    rig.ok("GET /route/v1/van2/0,0;0.01,0", "");
    rig.load(VAN, map, _ -> {});
    for (String name : List.of("van", "driving", "routed-car", "default")) {
      rig.ok("GET /route/v1/" + name + "/0,0;0.01,0", "");
    }
    for (String name : List.of("van2", "lkw", "cargo")) {
      assertThat(rig.send("GET /route/v1/" + name + "/0,0;0.01,0", "").body())
          .contains("not loaded");
    }
  }

  @Test
  void walkersAndCyclistsTurnRoundAtAStop() throws Exception {
    Path map = start(town(""));
    String stops = "/0,0;0.001,0;0,0";
    for (String name : List.of("foot", "bike")) {
      rig.load(ProfileFile.named(name), map, _ -> {});
      JsonNode route = rig.ok("GET /route/v1/" + name + stops, "").at("/routes/0");
      assertThat(route.path("distance").asDouble()).isBetween(220.0, 225.0);
      JsonNode onward = rig.ok("GET /route/v1/" + name + stops + "?continue_straight=true", "");
      assertThat(onward.at("/routes/0/distance").asDouble())
          .as("to the next node")
          .isBetween(1110.0, 1115.0);
    }
  }

  @Test
  void anOnlyTurnThatATruckIsTooHeavyForStillBansTheOthers() throws Exception {
    MapText junction =
        new MapText()
            .node(1, 0, 0, "")
            .node(2, 0, 2, "")
            .node(3, -2, 2, "")
            .node(4, 9, 2, "")
            .node(5, -4, 0, "")
            .way(1, "highway=primary", 1, 2)
            .way(2, "highway=primary", 2, 3)
            .way(3, "highway=primary,maxweight=7.5", 2, 4)
            .way(4, "highway=primary", 1, 5, 3)
            .restriction("restriction=only_right_turn", "from:w1 via:n2 to:w3");
    rig.load(TRUCK, start(junction), _ -> {});
    assertThat(List.of(via("car"), via("truck"))).containsOnly(5L);
  }

  @Test
  void anOnlyTurnIntoARoadWithoutBikesLeavesThemItsSidePath() throws Exception {
    MapText street =
        new MapText()
            .node(1, 0, 0, "")
            .node(2, 2, 0, "")
            .node(3, 6, 0, "")
            .node(4, 4, 1, "")
            .way(1, "highway=primary,oneway=yes", 1, 2)
            .way(2, "highway=primary,bicycle=use_sidepath", 2, 3)
            .way(3, "highway=cycleway", 2, 4, 3)
            .restriction("restriction=only_straight_on", "from:w1 via:n2 to:w2");
    rig.load(ProfileFile.named("bike"), start(street), _ -> {});
    assertThat(route("bike", 1, 3).at("/path/2").asLong(0)).isEqualTo(4);
  }

  @Test
  void aCopyFromARunThatTheCarHasNotReachedIsReplaced() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    var cluster = rig.node.client();
    Space own = MeridianSpace.open(cluster, cluster.find(FeedRig.SPACE + "-truck").orElseThrow());
    Match<Copied> state = Match.of(Copied.class).at(Copied.KEY);
    for (boolean isTaken = false; !isTaken; ) {
      Copied real = own.read(state).orElseThrow();
      var far = new Copied(7, real.basis(), Long.MAX_VALUE, Long.MAX_VALUE, new long[0]);
      own.write(new FeedCopy(real.token(), far, List.of()));
      isTaken = own.read(state).orElseThrow().token() == 7;
    }
    rig.ok("POST /v1/traffic", "1,2,closed");
    while (via("truck") == 2) Thread.sleep(50);
  }

  @Test
  void aRepeatPassesARetiredMapAtWhichAnotherServiceFoundItsKeyUnused() throws Exception {
    start(town(""));
    rig.loader(2, _ -> {}).load(town("").read(folder), List.of(), true);
    rig.space().once("k").write(Steer.NOTHING);
    rig.ok("POST /v1/traffic", "1,2,closed", KEY, "k");
    assertThat(via("car")).isEqualTo(4);
    assertThat(rig.send("POST /v1/traffic", "1,4,closed", KEY, "k").statusCode()).isEqualTo(400);
  }

  @Test
  void eachProfileHasItsOwnRoadsInEveryKindOfLookup() throws Exception {
    Path map = start(town("maxheight=3"));
    assertThat(rig.send("GET /v1/route?from=1&to=3&profile=truck", "").statusCode()).isEqualTo(404);
    assertThat(rig.send("GET /route/v1/truck/0,0;0.01,0", "").statusCode()).isEqualTo(400);
    rig.load(TRUCK, map, _ -> {});
    rig.load(ProfileFile.named("foot"), map, _ -> {});
    assertThat(List.of(via("car"), via("truck"), via("foot"))).containsExactly(2L, 4L, 6L);
    assertThat(rig.ok("GET /v1/status", "").path("profiles").propertyNames())
        .containsExactly("foot", "truck");

    rig.ok("POST /v1/origins?profile=truck", "depot,1,");
    assertThat(rig.ok("GET /v1/origins", "").path("origins")).isEmpty();
    long millis = route("truck", 1, 3).path("time").asLong();
    assertThat(
            List.of(
                rig.ok("GET /v1/route?origin=depot&to=3&profile=hgv", "").at("/time"),
                rig.ok("GET /v1/table?from=1&to=3&profile=truck", "").at("/times/0/0"),
                rig.ok("POST /v1/routes?profile=truck", "[{\"from\":1,\"to\":3}]")
                    .at("/routes/0/time")))
        .allMatch(time -> time.asLong() == millis);
    assertThat(rig.ok("GET /table/v1/truck/0,0;0.01,0", "").at("/durations/0/1").asDouble())
        .isBetween((double) millis / 1000 - 0.1, (double) millis / 1000 + 0.1);
    JsonNode page = rig.ok("GET /v1/reach?origin=depot&page_size=1&profile=truck", "");
    assertThat(rig.ok("GET " + page.path("next").asString(), "").path("vertices")).hasSize(1);
    JsonNode walk = rig.ok("GET /route/v1/walking/0,0;0.01,0?steps=true", "").at("/routes/0");
    assertThat(walk.findValuesAsString("mode")).containsOnly("walking");
    assertThat(walk.path("duration").asDouble()).isBetween(800.0, 801.0);
    assertThat(rig.ok("GET /route/v1/auto/0,0;0.01,0", "").at("/routes/0/distance").asInt(0))
        .isLessThan(1200);
  }

  @Test
  void oneFeedServesAllWhoDrive() throws Exception {
    Path map = start(town("maxheight=3"));
    rig.load(TRUCK, map, _ -> {});
    rig.load(ProfileFile.named("bike"), map, _ -> {});
    long cycling = route("bike", 1, 4).path("time").asLong();

    JsonNode reply = rig.ok("POST /v1/speeds", "1,4,180 1,2,20 1,5,30 1,6,9");
    assertThat(reply.path("rejected").findValuesAsString("row")).containsExactly("4");
    assertThat(route("truck", 1, 4).path("time").asLong())
        .as("at its top speed")
        .isBetween(28_470L, 28_490L);
    assertThat(route("car", 1, 4).path("time").asLong()).isBetween(14_230L, 14_250L);
    assertThat(route("bike", 1, 4).path("time").asLong()).isEqualTo(cycling);

    rig.ok("POST /v1/traffic?add=true", "1,2,1 2,3,1 1,3,1");
    assertThat(via("truck")).as("an added edge is the car's alone").isEqualTo(4);
    rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[1,4],[1,2]]}");
    assertThat(via("truck")).isEqualTo(5);
    rig.ok("PUT /v1/incidents/works", "{\"edges\":[[1,5]]}");
    assertThat(via("truck")).isZero();
    assertThat(rig.send("PUT /v1/incidents/x", "{\"edges\":[[1,5],[1,6]]}").statusCode())
        .isEqualTo(400);
    assertThat(rig.incidents()).containsExactlyInAnyOrder("crash", "works");
    rig.ok("DELETE /v1/incidents/crash", "");
    assertThat(via("truck")).isEqualTo(4);

    rig.ok("PUT /v1/incidents/weak?profile=truck", "{\"edges\":[[1,4]]}");
    assertThat(via("truck")).isZero();
    assertThat(route("car", 1, 4).path("path")).hasSize(2);
    assertThat(rig.send("POST /v1/traffic?profile=truck", "1,4,9").statusCode()).isEqualTo(400);
    rig.ok("POST /v1/traffic?profile=bike", "1,6,closed 1,2,closed");
    assertThat(via("bike")).isEqualTo(4);

    rig.node.client().drop(FeedRig.SPACE + "-truck");
    rig.serve(_ -> {});
    assertThat(rig.ok("POST /v1/speeds", "1,4,50 1,5,50").path("rejected")).hasSize(1);
    assertThat(rig.send("GET /v1/route?from=1&to=3&profile=truck", "").statusCode()).isEqualTo(404);
  }

  @Test
  void aRepeatAppliesOnceEvenIfItsFirstAttemptCameBeforeTheProfile() throws Exception {
    Path map = start(town(""));
    JsonNode early = rig.ok("POST /v1/traffic", "1,2,50000", KEY, "early");
    rig.ok("POST /v1/traffic", "1,2,60000");
    rig.load(TRUCK, map, _ -> {});
    assertThat(rig.ok("POST /v1/traffic", "1,2,50000", KEY, "early")).isEqualTo(early);
    assertThat(route("truck", 1, 2).path("time").asLong()).isEqualTo(60_000);

    JsonNode late = rig.ok("POST /v1/traffic", "1,2,70000", KEY, "late");
    rig.ok("POST /v1/traffic", "1,2,80000");
    rig.serve(_ -> {});
    assertThat(rig.ok("POST /v1/traffic", "1,2,70000", KEY, "late")).isEqualTo(late);
    assertThat(route("truck", 1, 2).path("time").asLong()).isEqualTo(80_000);
  }

  @Test
  void speedsAndIncidentsEndForAllAndAProfilesOwnIncidentStays() throws Exception {
    rig.load(TRUCK, start(town("")), MeridianSpace.LEAST_PARTITIONS_FOR_DOORS, _ -> {});
    rig.ok("POST /v1/traffic", "1,2,closed 2,3,90000 1,5,70000");
    rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[3,4]]}");
    rig.ok("PUT /v1/incidents/weak?profile=truck", "{\"edges\":[[4,3],[5,3]]}");
    List<JsonNode> wanted = trucksTraffic();
    assertThat(wanted).hasSize(8);
    rig.ok("POST /v1/traffic", "4,3,closed 5,3,closed");
    assertThat(trucksTraffic()).isEqualTo(wanted);
    rig.ok("POST /v1/traffic", "4,3,reset 5,3,open");
    assertThat(trucksTraffic()).isEqualTo(wanted);

    rig.ok("POST /v1/speeds?ttl=1", "2,1,5 5,1,0");
    rig.ok("PUT /v1/incidents/brief", "{\"edges\":[[3,5],[4,1]],\"ttl\":1}");
    while (!trucksTraffic().equals(wanted)) Thread.sleep(100);
    rig.ok("DELETE /v1/incidents/weak?profile=truck", "");
    assertThat(trucksTraffic()).hasSize(5);
  }

  @Test
  void aRepeatedIncidentOnTheTrucksRoadGetsItsFirstReplyAfterAnyRelease() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    String edges = "{\"edges\":[[1,5]]}";
    JsonNode first = rig.ok("PUT /v1/incidents/works", edges, KEY, "once");
    rig.ok("DELETE /v1/incidents/works", "");
    MapText without = new MapText().node(1, 0, 0, "").node(3, 10, 0, "");
    rig.load(TRUCK, without.way(1, "highway=primary", 1, 3).write(folder), _ -> {});
    assertThat(rig.ok("PUT /v1/incidents/works", edges, KEY, "once")).isEqualTo(first);
    MapText opened = town("").way(5, "highway=primary", 1, 5);
    rig.loader(2, _ -> {}).load(opened.read(folder), List.of(), true);
    assertThat(rig.ok("PUT /v1/incidents/works", edges, KEY, "once")).isEqualTo(first);
    assertThat(rig.incidents()).isEmpty();
  }

  @Test
  void aRoadThatNoProfileHasLosesItsTrafficAndALongerOneKeepsItsSpeed() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    rig.ok("POST /v1/speeds", "1,5,5");
    long before = rig.ok("GET /v1/traffic?profile=truck", "").at("/rows/0/2").asLong();
    rig.ok("POST /v1/traffic", "1,4,closed 3,5,closed");
    MapText next =
        new MapText()
            .node(1, 0, 0, "")
            .node(3, 10, 0, "")
            .node(5, 7, -11.2, "")
            .way(1, "highway=primary", 1, 3)
            .way(3, "highway=primary,access=no,hgv=yes", 1, 5, 3);
    release(next);
    assertThat(rig.ok("GET /v1/traffic?profile=truck", "").path("rows")).hasSize(2);
    assertThat(route("truck", 1, 5).path("time").asLong())
        .isCloseTo(before * 14 / 10, withinPercentage(1));
    release(town(""));
    assertThat(rig.changes()).isEmpty();
  }

  private void release(MapText map) throws Exception {
    var list = new ProfileList(rig.node.client(), FeedRig.SPACE, _ -> {});
    list.beginRound(List.of(FeedRig.SPACE));
    rig.loader(2, _ -> {}).load(map.read(folder), List.of(), true);
    rig.load(TRUCK, map.write(folder), _ -> {});
    list.endRound();
  }

  @Test
  void aReleaseCannotMakeADriverACyclistOrTheReverse() throws Exception {
    Path map = start(town(""));
    ProfileFile cyclist = ProfileFile.parse("{\"name\":\"van\",\"like\":\"bike\"}", "van.json");
    rig.load(VAN, map, _ -> {});
    rig.ok("POST /v1/traffic", "1,2,closed");
    assertThatThrownBy(() -> rig.load(cyclist, map, _ -> {})).hasMessageContaining("travel");

    rig.node.client().drop(FeedRig.SPACE + "-van");
    rig.load(cyclist, map, _ -> {});
    rig.serve(_ -> {});
    assertThat(rig.ok("GET /v1/traffic?profile=van", "").path("rows")).isEmpty();
    assertThatThrownBy(() -> rig.load(VAN, map, _ -> {})).hasMessageContaining("travel");
  }

  @Test
  void aFreshLookupHasTheRowThatWasJustAcknowledged() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    for (int weight = 50_000; weight < 50_040; weight++) {
      int to = weight % 2 == 0 ? 2 : 5;
      rig.ok("POST /v1/traffic", "1," + to + "," + weight);
      assertThat(route("truck", 1, to).path("time").asLong()).isEqualTo(weight);
    }
  }

  /** No service runs after the switch, so nothing moves the closure until the test does. */
  @Test
  void aRowWaitsUntilTheCarsNewRoadHasItsClosure() throws Exception {
    rig.loader(2, _ -> {}).load(town("").read(folder), List.of(), false);
    rig.load(TRUCK, town("").write(folder), _ -> {});
    Service first = rig.serve(_ -> {});
    rig.ok("POST /v1/traffic", "1,5,closed");
    first.close();
    MapText opened = town("").way(5, "highway=primary", 1, 5);
    rig.releaseAndDieAtTheSwitch(opened.read(folder));
    Space car = rig.space();
    try (Mirror mirror = car.mirror(1 << 24, RoadIndex.TABLES)) {
      mirror.fresh(Writer.PATIENCE).join();
      List<TrafficRow> opening = List.of(new TrafficRow(1, 5, TrafficRow.OPEN));
      var saving =
          new Writer(
                  open(car, mirror),
                  Optional.empty(),
                  (index, wanted) -> index.rows(wanted).weights(opening, false),
                  MirrorView::compute,
                  AsyncSpace::write)
              .write(_ -> {});
      for (int run = 0; run < 20; run++) {
        car.write(Steer.NOTHING);
        car.freshVersion();
      }
      new ProfileList(rig.node.client(), FeedRig.SPACE, _ -> {}).settleSideRoads();
      saving.join();
    }
    rig.serve(_ -> {});
    assertThat(rig.changes()).isEmpty();
    assertThat(trucksTraffic()).isEmpty();
  }

  private SpaceLink.Open open(Space space, Mirror mirror) {
    var client = rig.node.client().client();
    return new SpaceLink.Open(
        "",
        space,
        mirror,
        new Backlog(System::nanoTime, Duration.ofSeconds(3)),
        new GrowthBudget(new NodeRooms(client, space.spec())),
        MeridianSpace.blueprint(space.spec()),
        Cursors.of(client, space.spec()),
        Currency.of(space, mirror));
  }

  @Test
  void aTopicsRowsForTheTrucksRoadApplyOnce() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    String space = MeridianSpace.lastingName(rig.node.client(), rig.space().spec());
    JsonNode reply = rig.ok("POST /v1/traffic?feed=1f-5-in-" + space, "1,5,70000 1,2,60000 1,6,9");
    assertThat(reply.path("rejected").findValuesAsString("row")).containsExactly("3");
    assertThat(route("truck", 1, 5).path("time").asLong()).isEqualTo(70_000);
    rig.ok("POST /v1/traffic", "1,5,80000");
    rig.ok("POST /v1/traffic?feed=1f-5-again-in-" + space, "1,5,70000 1,2,60000 1,6,9");
    assertThat(route("truck", 1, 5).path("time").asLong()).isEqualTo(80_000);
  }

  @Test
  void aTopicsBatchOfOnlyTrucksRoadsMovesItsMark() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    String space = MeridianSpace.lastingName(rig.node.client(), rig.space().spec());
    rig.ok("POST /v1/traffic?feed=1f-5-in-" + space, "1,5,70000");
    rig.ok("POST /v1/traffic", "1,5,80000");
    rig.ok("POST /v1/traffic?feed=1f-5-again-in-" + space, "1,5,70000");
    assertThat(route("truck", 1, 5).path("time").asLong()).isEqualTo(80_000);
  }

  private List<JsonNode> trucksTraffic() {
    return Stream.of("traffic", "incidents")
        .map(list -> rig.ok("GET /v1/" + list + "?profile=truck", ""))
        .flatMap(reply -> Stream.of(reply.path("rows"), reply.path("incidents")))
        .flatMap(JsonNode::valueStream)
        .sorted(Comparator.comparing(JsonNode::toString))
        .toList();
  }

  @Test
  void aReleasedOrLaterProfileGetsTheTrafficOfItsNewRoads() throws Exception {
    rig.load(TRUCK, start(town("maxheight=3")), _ -> {});
    rig.ok("POST /v1/traffic", "1,2,closed 3,2,45000 1,5,99000");
    rig.load(TRUCK, town("maxheight=5").write(folder), _ -> {});
    assertThat(rig.ok("GET /v1/traffic?profile=truck", "").path("rows").valueStream())
        .map(JsonNode::toString)
        .containsExactlyInAnyOrder("[1,2,\"closed\"]", "[3,2,45000]", "[1,5,99000]");

    rig.load(
        ProfileFile.parse("{\"name\":\"van\",\"like\":\"truck\"}", "van.json"),
        folder.resolve("map.osm"),
        _ -> {});
    assertThat(route("van", 1, 5).path("time").asLong())
        .as("on the trucks' road")
        .isEqualTo(99_000);
  }

  @Test
  void aRoadThatTheCarGainsOrLosesKeepsItsClosure() throws Exception {
    rig.load(TRUCK, start(town("")), _ -> {});
    rig.ok("POST /v1/traffic", "1,5,closed");
    List<JsonNode> wanted = trucksTraffic();
    MapText opened = town("").way(5, "highway=primary", 1, 5);
    rig.loader(2, _ -> {}).load(opened.read(folder), List.of(), true);
    assertThat(rig.changes()).containsExactly("[1,5,\"closed\"]");
    assertThat(trucksTraffic()).isEqualTo(wanted);

    rig.loader(2, _ -> {}).load(town("").read(folder), List.of(), true);
    assertThat(rig.changes()).isEmpty();
    assertThat(trucksTraffic()).isEqualTo(wanted);
  }

  @Test
  void aLoadThatStoppedIsNotServedAndCanBeRunAgain() throws Exception {
    Path map = start(town(""));
    rig.ok("POST /v1/traffic", "1,2,closed");
    assertThatThrownBy(() ->
            rig.load(
                VAN,
                map,
                step -> {
                  if (step.startsWith("joining")) throw new IllegalStateException("killed");
                }))
        .hasMessage("killed");
    assertThat(rig.send("GET /route/v1/van/0,0;0.01,0", "").statusCode()).isEqualTo(503);
    rig.load(VAN, map, _ -> {});
    assertThat(via("van")).isEqualTo(4);
  }

  /** A van has the car's roads, so it must end with just the car's traffic. */
  @Test
  void aProfileThatIsLoadedUnderAFeedMissesNothing() throws Exception {
    Path map = start(GridTown.of(12, ""));
    var isLoading = new AtomicBoolean(true);
    IntStream.range(0, 4).forEach(street -> feed(street, 40, new AtomicBoolean()));
    List<CompletableFuture<Void>> feeds =
        IntStream.range(0, 4)
            .mapToObj(street ->
                CompletableFuture.runAsync(
                    () -> feed(street, 0, isLoading), Thread::startVirtualThread))
            .toList();
    rig.load(VAN, map, _ -> {});
    isLoading.set(false);
    feeds.forEach(CompletableFuture::join);
    assertThat(rig.ok("GET /v1/traffic?profile=van", "").path("rows").valueStream())
        .map(JsonNode::toString)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(rig.changes());
    assertThat(rig.ok("GET /v1/incidents?profile=van", "").path("incidents"))
        .isEqualTo(rig.ok("GET /v1/incidents", "").path("incidents"));
  }

  /** Each feed has a street of its own, so that no two requests for an edge overlap. */
  private void feed(int street, int least, AtomicBoolean goesOn) {
    var random = new Random(street + least);
    for (int sent = 0; sent < least || goesOn.get(); sent++) {
      int block = random.nextInt(11);
      String edge = GridTown.node(block, street) + "," + GridTown.node(block + 1, street);
      String incident = " /v1/incidents/" + street + "-" + random.nextInt(4);
      switch (random.nextInt(8)) {
        case 0 -> rig.ok("PUT" + incident, "{\"edges\":[[" + edge + "]]}");
        case 1 -> rig.ok("DELETE" + incident, "");
        case 2, 3 -> rig.ok("POST /v1/speeds?ttl=9000", edge + "," + 10 * random.nextInt(6));
        case 4 -> rig.ok("POST /v1/traffic", edge + "," + random.nextInt(9000));
        default ->
            rig.ok(
                "POST /v1/traffic",
                edge + "," + List.of("closed", "open", "reset").get(random.nextInt(3)));
      }
    }
  }
}
