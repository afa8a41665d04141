package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.program.ProgramJar;
import blackboard.wire.Digests;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cut.Overview;
import meridian.graph.Columns;
import meridian.graph.Graph;
import meridian.graph.Pace;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.load.ProfileList;
import meridian.index.release.Leftovers;
import meridian.index.release.Release;
import meridian.osm.MapText;
import meridian.rules.BuildStart;
import meridian.rules.Change;
import meridian.rules.Delivery;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.LacksTurnarounds;
import meridian.rules.Releases;
import meridian.rules.Turnarounds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every build must serve a map that 0.5.0 or a later release loaded and released again, with its
 * doors, gates, street names, way ids, zone, expiring speeds and incidents.
 */
@Timeout(120)
class FeedsFixtureTest {
  private static final String FIXTURE = "fed-space-5.zip";
  private static final String LEVEL_6_FIXTURE = "fed-space-6.zip";
  private static final String NEWEST_FIXTURE = "fed-space-7.zip";
  private static final String ROAD_WORKS = "[2,1,\"closed\"]";
  private static final String LASTING_SPEED = "[1,2,40030]";

  @TempDir Path folder;

  /** Deadlines follow the wall clock, so only the state after them is the same on every date. */
  @ParameterizedTest
  @ValueSource(strings = {FIXTURE, LEVEL_6_FIXTURE, NEWEST_FIXTURE})
  void itsFeedsGoOn(String name) throws Exception {
    Path zip = Path.of(getClass().getResource("/" + name).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start())) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      rig.serve(_ -> {});
      passAllDeadlines(rig);
      assertThat(answers(rig)).isEqualTo(Files.readAllLines(fixture.getPath("answers")));

      rig.ok("POST /v1/speeds?observed_at=1577836799", "1,2,99");
      rig.ok("POST /v1/speeds?by=way", "20,backward,10");
      rig.loader(12, _ -> {}).load(town(), List.of(), true);
      assertThat(rig.changes())
          .containsExactlyInAnyOrder(LASTING_SPEED, ROAD_WORKS, "[3,2,40030]", "[4,3,40030]");
      rig.ok("DELETE /v1/incidents/works", "");
      assertThat(rig.changes()).hasSize(3).doesNotContain(ROAD_WORKS);
    }
  }

  @Test
  void untilTheUpgradeIsFinalizedMapsAreReleasedOnItsRules() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + LEVEL_6_FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start(folder.resolve("node"), 7))) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      String rules = rig.space().spec().program();
      rig.serve(_ -> {});
      passAllDeadlines(rig);

      rig.loader(12, _ -> {}).load(oneWay(2), List.of(), true);
      assertThat(rig.changes()).containsExactly(LASTING_SPEED);
      rig.loader(12, _ -> {}).load(town(), List.of(), true);
      assertThat(rig.changes()).containsExactlyInAnyOrder(LASTING_SPEED, ROAD_WORKS);
      assertThat(rig.space().spec().program()).isEqualTo(rules);

      rig.node.finalizeUpgrade();
      rig.loader(12, _ -> {}).load(town(), List.of(), true);
      byte[] jar = ProgramJar.of(MeridianSpace.rules(rig.space().spec()).getClass());
      assertThat(rig.space().spec().program())
          .isEqualTo(HexFormat.of().formatHex(Digests.sha256().digest(jar)));
    }
  }

  @Test
  void untilThenLookupsGoOnThroughAReleaseThatDropsAClosedRoad() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + LEVEL_6_FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start(folder.resolve("node"), 7))) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      rig.serve(_ -> {});
      passAllDeadlines(rig);
      var map =
          new MapText().node(1, 1, 0, "").node(2, 2, 0, "").node(3, 3, 0, "").node(9, 1, 1, "");
      Graph rest = map.way(20, "highway=primary", 1, 9, 2, 3).read(folder);
      List<String> routes = new ArrayList<>();
      Consumer<String> lookUpAtSwitch =
          line -> {
            if (line.contains("is served from")) {
              assertThat(rig.space().scan(Match.of(BuildStart.class)))
                  .noneMatch(BuildStart::lacksIncidents);
              routes.add(rig.ok("GET /v1/route?from=2&to=3", "").toString());
            }
          };

      rig.loader(12, lookUpAtSwitch).load(rest, List.of(), true);
      rig.loader(12, lookUpAtSwitch).load(rest, List.of(), true);
      assertThat(routes).hasSize(2);
    }
  }

  @Test
  void anIncidentAtATurnRestrictionDoesNotPutASwitchOff() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(12, _ -> {}).load(town(), List.of(), false);
      rig.serve(_ -> {});
      Consumer<String> closeJustInTime =
          line -> {
            if (line.equals("switching")) {
              rig.ok("PUT /v1/incidents/works", "{\"edges\":[[2,3]]}");
            }
          };
      rig.loader(12, closeJustInTime).load(town(), List.of(), true);

      assertThat(rig.changes()).containsExactly("[2,3,\"closed\"]");
      assertThat(rig.space().scan(Match.of(Releases.class)).map(Releases::originChanges))
          .containsExactly(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void anIncidentDoesNotFollowItsIdsToAnotherRoad(int level) throws Exception {
    Path zip =
        Path.of(getClass().getResource("/" + (level == 7 ? LEVEL_6_FIXTURE : FIXTURE)).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start(folder.resolve("node"), level))) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      rig.serve(_ -> {});
      var map = new MapText().node(1, 101, 0, "").node(2, 102, 0, "");
      Graph elsewhere = map.way(10, "highway=primary", 1, 2).read(folder);

      rig.loader(12, _ -> {}).load(elsewhere, List.of(), true);
      assertThat(rig.changes()).isEmpty();

      rig.loader(12, _ -> {}).load(elsewhere, List.of(), true);
      assertThat(rig.changes()).isEmpty();
    }
  }

  /** The rules of 0.5.0 left such an edge on the list when a release gave its ids to this road. */
  @Test
  void norDoesAReleaseCloseAListedEdgeThatWasOpen() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(2, _ -> {}).load(town(), List.of(), false);
      rig.serve(_ -> {});
      rig.ok("PUT /v1/incidents/works", "{\"edges\":[[2,1]]}");
      Incident it = rig.space().readAll(Match.of(Incident.class)).getFirst();
      rig.space()
          .write(new Incident(it.id(), it.name(), new long[] {2, 1, 3, 4}, 0, it.cells(), 1));
      var heard = new HeardLeftovers();

      rig.loader(2, _ -> {}).load(town(), List.of(), true, heard);

      assertThat(rig.changes()).containsExactly(ROAD_WORKS);
      assertThat(heard.traffic)
          .extracting(Leftovers.Left::row)
          .containsExactly(new TrafficRow(3, 4, TrafficRow.CLOSED));
    }
  }

  /**
   * A restriction sends cars from 1 along 2-3-4, and they may turn round at 3 only if they must.
   */
  @ParameterizedTest
  @ValueSource(strings = {FIXTURE, LEVEL_6_FIXTURE})
  void aCarTurnsRoundAtAClosureOnAMapOfAnyRelease(String name) throws Exception {
    Path zip = Path.of(getClass().getResource("/" + name).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start())) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      MeridianSpace.deploy(rig.node.client(), rig.space().spec(), MeridianSpace::blueprint);
      rig.node.advance(Duration.ofDays(3650));
      closeUnnoticed(rig.space(), 3, 4);
      var adopted = new CompletableFuture<String>();

      rig.serve(line ->
          Optional.of(line).filter(it -> it.contains("up to date")).ifPresent(adopted::complete));
      adopted.join();

      String route = "GET /v1/route?from=1&to=5&path=true";
      assertThat(rig.ok(route, "").path("path")).hasToString("[1,2,3,2,5]");
      rig.ok("POST /v1/traffic", "3,4,open");
      assertThat(rig.ok(route, "").path("path").toString()).contains("3,4");
      boolean lackedSigns = name.equals(FIXTURE);
      assertThat(rig.space().count(Match.of(LacksTurnarounds.class)))
          .isEqualTo(lackedSigns ? 1 : 0);
      while (lackedSigns
          && !rig.ok("GET /v1/status", "").path("warning").asString("").contains("0.5.0")) {
        Thread.sleep(50);
      }
      assertThat(rig.space().readAll(Match.of(Geography.class)))
          .extracting(Geography::digest)
          .containsExactly(digestOf(town()));
    }
  }

  @Test
  void aLoaderOfProfilesBringsAnEarlierMapUpToDate() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + LEVEL_6_FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var rig = new FeedRig(Embedded.start())) {
      Restore.from(
          fixture.getPath("backup"), rig.node.client(), Optional.empty(), OptionalInt.empty());
      new ProfileList(rig.node.client(), FeedRig.SPACE, _ -> {})
          .begin(new ProfileList.Entry("truck", "", true, 90));
      assertThat(rig.space().count(Match.of(Geography.class))).isOne();
    }
  }

  /** As the rules of 0.5.0 did, which opened no way to turn round. */
  private static void closeUnnoticed(Space space, long from, long to) {
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      var closure = List.of(new TrafficRow(from, to, TrafficRow.CLOSED));
      var change =
          (Change)
              Release.read(mirror, it -> RoadIndex.of(it).traffic(closure).tuples()).getFirst();
      space.write(
          new Delivery(
              Delivery.doorOf(change.cell(), MeridianSpace.blueprint(space.spec()).doors()),
              List.of(change)));
      for (long tail : Release.read(mirror, it -> RoadIndex.of(it).segment(from, to)).tails()) {
        space.write(new Turnarounds.DeadEnd(tail, false));
      }
    }
  }

  private static long digestOf(Graph graph) {
    var parts = StoredParts.of(graph, StoredParts.BLOCK_SIZE, Columns.TEMPORARY);
    return new Overview(parts, new Pace(_ -> {}, "", 0)).geography(0).digest();
  }

  @Test
  void norToOneThatGetsThemAfterSomeReleasesWithout() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(2, _ -> {}).load(town(), List.of(), false);
      rig.serve(_ -> {});
      rig.ok("PUT /v1/incidents/works", "{\"edges\":[[2,1],[2,3]]}");
      Graph without =
          new MapText()
              .node(8, 1, 0, "")
              .node(9, 2, 0, "")
              .way(10, "highway=primary", 8, 9)
              .read(folder);
      var back = new MapText().node(1, 1, 0, "").node(2, 2, 0, "").node(3, 80, 0, "");
      for (Graph map :
          List.of(without, without, back.way(10, "highway=primary", 1, 2, 3).read(folder))) {
        rig.loader(2, _ -> {}).load(map, List.of(), true);
      }

      assertThat(rig.changes()).containsExactly(ROAD_WORKS);
      assertThat(rig.space().count(Match.of("LastPlaces"))).isZero();
    }
  }

  private Graph oneWay(int east) {
    var map = new MapText().node(1, 1, 0, "").node(2, east, 0, "");
    return map.way(10, "highway=primary,oneway=yes", 1, 2).read(folder);
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws Exception {
    Path zip = Path.of(System.getProperty("fixture.folder"), NEWEST_FIXTURE);
    try (FileSystem fixture = FileSystems.newFileSystem(zip, Map.of("create", "true"));
        var rig = new FeedRig(Embedded.start())) {
      rig.loader(12, _ -> {}).load(town(), List.of(), false);
      rig.serve(_ -> {});
      rig.ok("POST /v1/speeds?observed_at=1577836800", "1,2,10");
      rig.ok("PUT /v1/incidents/works", "{\"edges\":[[2,1]]}");
      rig.loader(12, _ -> {}).load(town(), List.of(), true);
      rig.ok("POST /v1/speeds?by=way&ttl=300", "20,forward,10");
      rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[2,1],[2,5]],\"ttl\":300}");
      Backup.save(rig.node.client(), FeedRig.SPACE, folder.resolve("backup"));
      Files.copy(folder.resolve("backup"), fixture.getPath("backup"));

      assertThat(rig.changes()).hasSize(5);
      assertThat(MeridianSpace.blueprint(rig.space().spec()).isMadeWithDoors()).isTrue();
      assertThat(rig.space().count(Match.of("Gate"))).isPositive();
      passAllDeadlines(rig);
      Files.write(fixture.getPath("answers"), answers(rig));
    }
  }

  private static void passAllDeadlines(FeedRig rig) {
    rig.node.advance(Duration.ofDays(3650));
    assertThat(rig.changes()).containsExactlyInAnyOrder(LASTING_SPEED, ROAD_WORKS);
    assertThat(rig.incidents()).containsExactly("works");
  }

  private static List<String> answers(FeedRig rig) {
    return Stream.of(
            "/v1/table?from=1,2,3,4,5,6,7&to=1,2,3,4,5,6,7",
            "/v1/route?from=1&to=5&path=true",
            "/v1/route?from=1&to=7&path=true",
            "/route/v1/driving/0.0015,0;0.0035,0?steps=true")
        .map(target -> rig.ok("GET " + target, "").toString().replaceAll("\"run\":\\d+", ""))
        .toList();
  }

  private Graph town() {
    var map = new MapText();
    IntStream.rangeClosed(1, 4).forEach(id -> map.node(id, id, 0, ""));
    return map.node(5, 2, 1, "")
        .node(6, 5, 0, "")
        .node(7, 6, 0, "")
        .way(10, "highway=primary,name=Westgate", 1, 2)
        .way(20, "highway=primary,name=Eastgate", 2, 3, 4)
        .way(30, "highway=primary,oneway=yes", 4, 5)
        .way(40, "highway=primary", 5, 2)
        .way(50, "highway=residential,access=destination", 4, 6)
        .way(60, "highway=primary", 6, 7)
        .restriction("restriction=no_left_turn", "from:w10 via:n2 to:w40")
        .read(folder);
  }
}
