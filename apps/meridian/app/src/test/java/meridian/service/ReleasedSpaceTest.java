package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.Deployment;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.node.Embedded;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.graph.Dimacs;
import meridian.graph.Graph;
import meridian.index.MeridianSpace;
import meridian.index.load.Loader;
import meridian.osm.OpenStreetMap;
import meridian.rules.Change;
import meridian.rules.Edit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A space that a release loaded, with its rules and some traffic, must be served by every later
 * build. A fixture is its backup, and the requests that followed with that release's answers.
 */
@Timeout(120)
class ReleasedSpaceTest {
  private static final String FIXTURE = "loaded-space-1.zip";

  /** From 0.3.0, in tiers. */
  static final String TIERED_FIXTURE = "loaded-space-3.zip";

  private static final String LEVEL_4_FIXTURE = "loaded-space-4.zip";
  private static final String LEVEL_5_FIXTURE = "loaded-space-5.zip";
  private static final String LEVEL_6_FIXTURE = "loaded-space-6.zip";
  private static final String NEWEST_FIXTURE = "loaded-space-7.zip";

  private static final String SPACE = "meridian";
  private static final int SIDE = 45;
  private static final int VERTICES = SIDE * SIDE;

  private final HttpClient http = HttpClient.newHttpClient();
  private final Random random = new Random(1);
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        FIXTURE,
        TIERED_FIXTURE,
        LEVEL_4_FIXTURE,
        LEVEL_5_FIXTURE,
        LEVEL_6_FIXTURE,
        NEWEST_FIXTURE
      })
  void answersAsTheReleaseDid(String name) throws Exception {
    Path zip = Path.of(getClass().getResource("/" + name).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      try (Service service = serve(node)) {
        assertAnswersOf(fixture, service);
      }
    }
  }

  private void assertAnswersOf(FileSystem fixture, Service service) throws Exception {
    List<String> lines = Files.readAllLines(fixture.getPath("exchanges"));
    assertThat(lines).hasSizeGreaterThan(200);
    for (int i = 0; i < lines.size(); i += 2) {
      assertThat(answer(service, lines.get(i))).as(lines.get(i)).isEqualTo(lines.get(i + 1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {FIXTURE, TIERED_FIXTURE, LEVEL_4_FIXTURE, LEVEL_5_FIXTURE})
  void aSpaceWithOlderRulesNeedsOnlyTheUpgradeToBeFinalized(String name) throws Exception {
    Path zip = Path.of(getClass().getResource("/" + name).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start(folder.resolve("node"), 7)) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      try (Service service = serve(node)) {
        String route = "GET /v1/route?from=1&to=2";
        assertThat(send(service, route).body()).contains("cluster finalize");
        node.finalizeUpgrade();
        while (send(service, route).statusCode() == 503) {
          Thread.sleep(50);
        }
        assertAnswersOf(fixture, service);
      }
    }
  }

  /** A hold would stop all traffic while nearly the whole index is read. */
  @Test
  void thisReleasesRulesReplaceTheLastOnesWithoutAHold() throws Exception {
    try (Embedded node = Embedded.start()) {
      restoreLevel4(node, SPACE);
      SpaceInfo before = node.client().find(SPACE).orElseThrow();
      MeridianSpace.deploy(node.client(), before, MeridianSpace::blueprint);
      assertThat(node.client().find(SPACE).orElseThrow().revision())
          .isEqualTo(before.revision() + 1);
    }
  }

  @Test
  void theCommandDiscardsNoRepairOfTheRulesOf040() throws Exception {
    try (Embedded node = Embedded.start()) {
      restoreLevel4(node, SPACE);
      Space space =
          node.client().space(SPACE, MeridianSpace.rules(node.client().find(SPACE).orElseThrow()));
      space.write(new Change(1L << 39, new Edit.Lift(0, 0)));
      assertThat(space.freshVersion().parked()).isOne();
      String launcher = Path.of(System.getProperty("blackboard.home"), "blackboard").toString();
      Process discard =
          new ProcessBuilder(
                  launcher,
                  "parked",
                  "--cluster=" + node.address(),
                  "--space=" + SPACE,
                  "--discard=all")
              .redirectErrorStream(true)
              .start();
      assertThat(new String(discard.getInputStream().readAllBytes(), UTF_8))
          .contains("cannot be discarded");
      assertThat(space.freshVersion().parked()).isOne();
    }
  }

  /** That release stored a closure as a weight, with nothing beneath it. */
  @Test
  void openLiftsAClosureOf010EvenAfterItIsSentAgain() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      try (Service service = serve(node)) {
        Matcher closure =
            Pattern.compile("\\[(\\d+,\\d+),\"closed\"]")
                .matcher(answer(service, "GET /v1/traffic"));
        assertThat(closure.find()).isTrue();
        String edge = closure.group(1);

        answer(service, "POST /v1/traffic " + edge + ",closed");
        answer(service, "POST /v1/traffic " + edge + ",open");

        assertThat(answer(service, "GET /v1/traffic")).doesNotContain("[" + edge + ",");
      }
    }
  }

  /** No service opens the space first, so the loader meets the old rules. */
  @Test
  void aReleaseOverItKeepsItsTrafficAndOrigins() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      Graph graph = Dimacs.read(writeGraph(), folder.resolve("g.co"));
      new Loader(node.client(), SPACE, Deployment.DEFAULT, _ -> {}).load(graph, List.of(), true);
      List<String> lines = Files.readAllLines(fixture.getPath("exchanges"));
      try (Service service = serve(node)) {
        // The edge that traffic had added is not in the file, so it is sent again.
        String first = traffic().split(" ", -1)[2];
        assertThat(answer(service, "POST /v1/traffic " + first)).contains("\"rejected\":[]");
        for (int i = 0; i < lines.size(); i += 2) {
          assertThat(sorted(answer(service, lines.get(i)), lines.get(i)))
              .as(lines.get(i))
              .isEqualTo(sorted(lines.get(i + 1), lines.get(i)));
        }
      }
    }
  }

  /** Here the edge that traffic added stays, as traffic. */
  @Test
  void itMovesToTiersWithoutItsFileAndKeepsEveryAnswer() throws Exception {
    Path zip = Path.of(getClass().getResource("/" + FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.of(8));
      List<String> lines = Files.readAllLines(fixture.getPath("exchanges"));
      try (Service service = serve(node)) {
        String launcher = Path.of(System.getProperty("blackboard.home"), "meridian").toString();
        Process load =
            new ProcessBuilder(
                    launcher, "load", "--cluster=" + node.address(), "--replace", "--tiers")
                .redirectErrorStream(true)
                .start();
        assertThat(new String(load.getInputStream().readAllBytes(), UTF_8))
            .contains("into tiers", "that traffic added: 1", "Loaded 2,025 vertices");
        for (int i = 0; i < lines.size(); i += 2) {
          assertThat(sorted(answer(service, lines.get(i)), lines.get(i)))
              .as(lines.get(i))
              .isEqualTo(sorted(lines.get(i + 1), lines.get(i)));
        }
      }
    }
  }

  /**
   * The fixture's island has the open road 1-2-3-4-5, and a zone 2-10-4. Traffic has added 2-20 and
   * 10-21, which lead to another island. With 21-10 as well, 0.4.0 sent trips through the zone.
   */
  @Test
  void aMapWithZonesTakesNoSegmentThatCouldOpenOneUntilItIsReloaded() throws Exception {
    Path zip = Path.of(getClass().getResource("/zoned-space-4.zip").toURI());
    String detour = "POST /v1/traffic?add=true 2,20,1 21,10,1 100,119,1";
    String round = "\"time\":678850,\"path\":[1,2,3,4,5]";
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      Graph map =
          OpenStreetMap.read(Files.copy(fixture.getPath("map.osm"), folder.resolve("m.osm")));
      try (Service service = serve(node)) {
        assertThat(answer(service, detour))
            .contains("\"row\":1", "\"row\":2", "reload the map")
            .doesNotContain("\"row\":3");
        assertThat(answer(service, "GET /v1/route?from=1&to=5&path=true")).contains(round);
        assertThat(answer(service, "GET /v1/route?from=1&to=21")).contains("32025");
        assertThat(answer(service, "GET /v1/route?from=10&to=20")).contains("16013");
        answer(service, "POST /v1/traffic?add=true 2,20,reset 10,21,closed");
        assertThat(answer(service, "GET /v1/route?from=1&to=21")).contains("\"time\":null");

        String directions = "GET /route/v1/driving/0,0;0.001,0?steps=true";
        assertThat(send(service, directions).body())
            .contains("DisabledDataset", "release the map again");

        var loader = new Loader(node.client(), SPACE, Deployment.DEFAULT, _ -> {});
        answer(service, "POST /v1/traffic 10,4,7");
        loader.load(map, List.of(), true);
        assertThat(answer(service, directions)).contains("depart");
        assertThat(answer(service, detour)).contains("\"rejected\":[]");
        assertThat(answer(service, "GET /v1/route?from=1&to=5&path=true")).contains(round);
        assertThat(answer(service, "GET /v1/route?from=21&to=4&path=true"))
            .contains("\"time\":8,\"zone_crossings\":1,\"path\":[21,10,4]");
      }
    }
  }

  /**
   * Each of the fixture's islands has an open road from its node 1 to its node 5, and a shorter
   * zone by its node 10. 0.4.0 takes that on island 1000 after two added segments, on 2000 after
   * one, and on 3000 for a second one-way road. Island 4000 has a driveway 11-12 behind its zone.
   */
  @Test
  void aMapWithZonesRefusesJustTheTripsThatItWouldSendThroughOne() throws Exception {
    Path zip = Path.of(getClass().getResource("/opened-zones-4.zip").toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      try (Service service = serve(node)) {
        for (int island = 1000; island <= 4000; island += 1000) {
          answer(service, "POST /v1/origins depot,%d,".formatted(island + 1));
          double north = island / 10_000.0;
          for (String lookup :
              List.of(
                  "route?from=%d&to=%d".formatted(island + 1, island + 5),
                  "route?from=0.0,%s&to=0.0055,%s".formatted(north, north),
                  "route?origin=depot&to=%d".formatted(island + 5),
                  "table?from=100,%d&to=%d,119".formatted(island + 1, island + 5),
                  "reach?origin=depot")) {
            assertThat(send(service, "GET /v1/" + lookup).body())
                .as(lookup)
                .contains(island == 4000 ? "time" : "reload_map");
          }
          assertThat(
                  answer(
                      service,
                      "GET /v1/table?from=%d&to=%d,%d"
                          .formatted(island + 1, island + 3, island + 10)))
              .doesNotContain("null");
          assertThat(
                  answer(service, "GET /v1/route?from=%d&to=%d".formatted(island + 10, island + 5)))
              .doesNotContain("null");
        }
        assertThat(answer(service, "GET /v1/table?from=4001,4012&to=4012,4005"))
            .doesNotContain("null");
        answer(service, "POST /v1/traffic?add=true 1021,1010,reset");
        assertThat(answer(service, "GET /v1/route?from=1001&to=1005&path=true")).contains("1003");
      }
    }
  }

  /**
   * The rules of 0.4.0 take a crossing for a closed edge, so they must not be the ones that repair
   * the new map under the traffic that is carried over. The second release meets this build's.
   */
  @Test
  void trafficThatIsCarriedIntoAMapWithZonesClosesNoCrossing() throws Exception {
    Path zip = Path.of(getClass().getResource("/zoned-space-4.zip").toURI());
    String table = "GET /v1/table?from=1,2,3,4,5,10,20,21&to=1,2,3,4,5,10,20,21";
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded node = Embedded.start()) {
      Restore.from(fixture.getPath("backup"), node.client(), Optional.empty(), OptionalInt.empty());
      String joined =
          Files.readString(fixture.getPath("map.osm"))
              .replace("<nd ref='10'/><nd ref='4'/>", "<nd ref='10'/><nd ref='20'/>");
      Graph map = OpenStreetMap.read(Files.writeString(folder.resolve("m.osm"), joined));
      var loader = new Loader(node.client(), SPACE, Deployment.DEFAULT, _ -> {});
      try (Service service = serve(node)) {
        answer(service, "POST /v1/traffic 1,2,1 2,1,2 2,3,3 3,2,4 2,10,5 10,2,6 20,21,7 21,20,8");
        loader.load(map, List.of(), true);
        String first = answer(service, table);
        assertThat(first).doesNotContain("null");
        loader.load(map, List.of(), true);
        assertThat(answer(service, table)).isEqualTo(first);
      }
    }
  }

  /** The last release may be unable to load the rules in it. */
  @Test
  void aNewMapGetsIntoNoUnfinalizedClusterByABackup() throws Exception {
    Path zip = Path.of(getClass().getResource("/zoned-space-4.zip").toURI());
    Path early = folder.resolve("early");
    Path late = folder.resolve("late");
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        Embedded from = Embedded.start(folder.resolve("from"), 7);
        Embedded to = Embedded.start(folder.resolve("to"), 7)) {
      Restore.from(fixture.getPath("backup"), from.client(), Optional.empty(), OptionalInt.empty());
      Backup.save(from.client(), SPACE, early);
      from.finalizeUpgrade();
      Graph map =
          OpenStreetMap.read(Files.copy(fixture.getPath("map.osm"), folder.resolve("m.osm")));
      new Loader(from.client(), SPACE, Deployment.DEFAULT, _ -> {}).load(map, List.of(), true);
      Backup.save(from.client(), SPACE, late);

      assertThat(Files.readAllBytes(early))
          .startsWith("blackboard backup\n\0\0\0\6".getBytes(UTF_8));
      assertThatThrownBy(
              () -> Restore.from(late, to.client(), Optional.empty(), OptionalInt.empty()))
          .hasMessageContaining("cluster finalize");
      assertThat(to.client().find(SPACE)).isEmpty();
      Restore.from(early, to.client(), Optional.of("early"), OptionalInt.empty());
      to.finalizeUpgrade();
      Restore.from(late, to.client(), Optional.empty(), OptionalInt.empty());
      assertThat(to.client().find(SPACE)).isPresent();
    }
  }

  /** Gives a node a space that runs the rules of 0.4.0. */
  static void restoreLevel4(Embedded node, String space) throws Exception {
    Path zip = Path.of(ReleasedSpaceTest.class.getResource("/" + LEVEL_4_FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip)) {
      Restore.from(
          fixture.getPath("backup"), node.client(), Optional.of(space), OptionalInt.empty());
    }
  }

  /** Lists come in the order of the cells, which is the loader's to choose. */
  private static List<String> sorted(String answer, String request) {
    return request.startsWith("GET /v1/traffic") || request.startsWith("GET /v1/reach")
        ? Stream.of(answer.split("\\W+", -1)).sorted().toList()
        : List.of(answer);
  }

  private static Service serve(Embedded node) throws IOException, InterruptedException {
    return new Service(node.client(), SPACE, Service.Options.privately(false), _ -> {});
  }

  /**
   * A request is a method, a target and any rows of its body. Runs' numbers are left out, and so
   * are warnings, snaps and lengths, which 0.1.0 did not give.
   */
  private String answer(Service service, String request) throws IOException, InterruptedException {
    var response = send(service, request);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response
        .body()
        .replaceAll("\"run\":\\d+,?|\"runs\":\\[[^]]*],|,\"warnings\":\\[[^]]*]", "")
        .replaceAll(",\"(from|to)_snap\":\\{[^}]*}|,\"length\":[\\d.]+", "")
        .strip();
  }

  private HttpResponse<String> send(Service service, String request)
      throws IOException, InterruptedException {
    String[] parts = (request + " ").split(" ", 3);
    var body = HttpRequest.BodyPublishers.ofString(parts[2].replace(' ', '\n'));
    return http.send(
        HttpRequest.newBuilder(service.url().resolve(parts[1])).method(parts[0], body).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws Exception {
    Path zip = Path.of(System.getProperty("fixture.folder"), NEWEST_FIXTURE);
    try (FileSystem fixture = FileSystems.newFileSystem(zip, Map.of("create", "true"));
        Embedded node = Embedded.start()) {
      load(node);
      try (Service service = serve(node)) {
        answer(service, traffic());
        Backup.save(node.client(), SPACE, folder.resolve("backup"));
        List<String> requests = lookups();
        requests.add(traffic());
        requests.add("POST /v1/speeds 100,101,7 700,745,0");
        requests.add("POST /v1/origins late,900,3000000");
        requests.add("GET /v1/route?origin=late&to=905&path=true");
        requests.add("DELETE /v1/origins/late");
        requests.addAll(lookups());
        List<String> lines = new ArrayList<>();
        for (String request : requests) {
          lines.addAll(List.of(request, answer(service, request)));
        }
        Files.write(fixture.getPath("exchanges"), lines);
        Files.copy(folder.resolve("backup"), fixture.getPath("backup"));
      }
    }
  }

  /** A grid with one-way streets and a hub. Weights are from a wide range, so no routes tie. */
  private Path writeGraph() throws IOException {
    List<String> graph = new ArrayList<>();
    List<String> places = new ArrayList<>();
    for (int v = 1; v <= VERTICES; v++) {
      places.add("v %d %d %d".formatted(v, (v - 1) % SIDE * 1000, (v - 1) / SIDE * 1000));
      for (int to : new int[] {v + 1, v + SIDE, v - 1, v - SIDE}) {
        if (to >= 1 && to <= VERTICES && (to > v || random.nextInt(10) > 0)) {
          graph.add("a %d %d %d".formatted(v, to, weight()));
        }
      }
      if (v % 4 == 0) {
        graph.add("a %d 1001 %d".formatted(v, 4_000_000 + weight()));
        graph.add("a 1001 %d %d".formatted(v, 4_000_000 + weight()));
      }
    }
    graph.addFirst("p sp %d %d".formatted(VERTICES, graph.size()));
    Files.write(folder.resolve("g.gr"), graph);
    Files.write(folder.resolve("g.co"), places);
    return folder.resolve("g.gr");
  }

  private void load(Embedded node) throws IOException, InterruptedException {
    writeGraph();
    Files.writeString(folder.resolve("o.csv"), "near,500,2500000\nset,3,\nset,2000,\nfree,77,\n");
    String launcher = Path.of(System.getProperty("blackboard.home"), "meridian").toString();
    var load =
        new ProcessBuilder(
            launcher,
            "load",
            "--cluster=" + node.address(),
            "g.gr",
            "--coords=g.co",
            "--origins=o.csv",
            "--tiers",
            "--partitions=8");
    assertThat(load.directory(folder.toFile()).start().waitFor()).isZero();
  }

  /** Changes, closes and resets edges, and adds one between far-off vertices. */
  private String traffic() {
    var rows = new StringBuilder("POST /v1/traffic %d,%d,9".formatted(vertex(), vertex()));
    for (int i = 0; i < 200; i++) {
      int from = 1 + random.nextInt(VERTICES / 5) * 5;
      Object weight = i % 10 == 0 ? "closed" : i % 10 == 1 ? "reset" : weight();
      rows.append(" %d,%d,%s".formatted(from, from + 1, weight));
    }
    return rows.toString();
  }

  private List<String> lookups() {
    List<String> requests = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      requests.add("GET /v1/route?from=%d&to=%d&path=true".formatted(vertex(), vertex()));
      requests.add("GET /v1/route?origin=set&to=%d&path=true".formatted(vertex()));
      requests.add("GET /v1/route?origin=free&to=%d".formatted(vertex()));
      requests.add("GET /v1/route?origin=near&to=%d&path=true".formatted(490 + i));
    }
    requests.add("GET /v1/route?from=0.0011,0.0022&to=0.0301,0.0402&geometry=true");
    requests.add("GET /v1/table?from=1,1001,2025&to=45,1001,1500");
    requests.add("GET /v1/reach?origin=near");
    requests.add("GET /v1/traffic");
    requests.add("GET /v1/origins");
    return requests;
  }

  private int vertex() {
    return 1 + random.nextInt(VERTICES);
  }

  private int weight() {
    return 1 + random.nextInt(1_000_000);
  }
}
