package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.profile.FeedCopier;
import meridian.index.profile.SideMover;
import meridian.osm.MapText;
import meridian.osm.ProfileFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Holds every profile's fresh list of traffic to a model that knows only roads and one order, while
 * maps are released, profiles loaded, services replaced, and paused copiers' tuples come late.
 */
@Timeout(300)
class SharedFeedTest {
  private static final int ROADS = 12;
  private static final int STEPS = Integer.getInteger("steps", 24);
  private static final long FIRST_SECOND = 1_700_000_000;
  private static final Map<String, ProfileFile> FILES =
      Map.of(
          "truck",
          ProfileFile.named("truck"),
          "van",
          ProfileFile.parse("{\"name\":\"van\",\"like\":\"truck\"}", "van.json"));

  /** What the feed has said of a road. A weight of 0 is the map's own, and -1 a speed of 0. */
  private static final class Road {
    int weight;
    boolean closed;
    long observed;
  }

  private record Request(String target, String body, String key, JsonNode reply) {}

  @TempDir Path folder;
  private final FeedRig rig = new FeedRig(Embedded.start());
  private final Map<String, Set<Integer>> maps = new TreeMap<>();
  private final Map<Integer, Road> roads = new HashMap<>();
  private final Map<String, Integer> incidents = new HashMap<>();
  private final List<Request> sent = new ArrayList<>();
  private final List<Runnable> late = new ArrayList<>();
  private final List<Service> services = new ArrayList<>();
  private Random random = new Random(0);
  private int millisAtTen;
  private boolean loadersDie;

  @AfterEach
  void stop() {
    rig.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyProfileHasJustWhatTheFeedHasSaid(int seed) throws Exception {
    random = new Random(seed);
    int partitions = seed % 2 == 0 ? 2 : MeridianSpace.LEAST_PARTITIONS_FOR_DOORS;
    load("car", partitions);
    services.add(rig.serve(_ -> {}));
    rig.ok("POST /v1/speeds", ends(0) + ",10");
    millisAtTen = rig.ok("GET /v1/traffic", "").at("/rows/0/2").asInt();
    road(0).weight = millisAtTen;
    for (int step = 0; step < STEPS; step++) {
      switch (step % 8) {
        case 1 -> load(step < 16 || random.nextBoolean() ? "truck" : "van", partitions);
        case 3, 6 -> load("car", partitions);
        case 5 -> replaceAService();
        default -> overlap();
      }
      if (random.nextBoolean()) check(step);
      for (int i = 0; i < 10; i++) {
        act();
      }
      check(step);
    }
  }

  /** Their rows, repeats and late copies then meet a switch that nobody has settled yet. */
  @ParameterizedTest
  @MethodSource("seeds")
  void alsoIfTheCarsLoadersDieAtTheirSwitches(int seed) throws Exception {
    loadersDie = true;
    everyProfileHasJustWhatTheFeedHasSaid(seed);
  }

  private void check(int step) {
    for (String profile : maps.keySet()) {
      assertThat(listed(profile)).as("%s in step %d", profile, step).isEqualTo(modelled(profile));
    }
  }

  /** A ladder, whose rungs are for all, for cars, for trucks, or missing. The first is for all. */
  private void load(String profile, int partitions) throws Exception {
    var map = new MapText();
    List<String> tags = List.of("", ",hgv=no", ",access=no,hgv=yes");
    int[] kinds = IntStream.range(0, ROADS).map(i -> i == 0 ? 0 : random.nextInt(4)).toArray();
    for (int i = 0; i < ROADS; i++) {
      map.node(1 + i, 3 * i, 0, "").node(101 + i, 3 * i, 4, "");
    }
    map.way(50, "highway=primary", IntStream.range(1, 1 + ROADS).asLongStream().toArray());
    map.way(51, "highway=primary", IntStream.range(101, 101 + ROADS).asLongStream().toArray());
    for (int i = 0; i < ROADS; i++) {
      if (kinds[i] < 3) map.way(1 + i, "highway=primary" + tags.get(kinds[i]), 1 + i, 101 + i);
    }
    int own = profile.equals("car") ? 1 : 2;
    Set<Integer> has =
        IntStream.range(0, ROADS)
            .filter(i -> kinds[i] == 0 || kinds[i] == own)
            .boxed()
            .collect(Collectors.toSet());
    Set<Integer> had = maps.getOrDefault(profile, Set.of());
    maps.put(profile, has);
    if (!profile.equals("car")) {
      rig.load(FILES.get(profile), map.write(folder), partitions, _ -> {});
      return;
    }
    if (loadersDie && !services.isEmpty()) {
      rig.releaseAndDieAtTheSwitch(map.read(folder));
      race();
    } else {
      rig.loader(
              partitions,
              step -> {
                if (step.contains("is served from")) race();
              })
          .load(map.read(folder), List.of(), true);
    }
    roads.keySet().removeIf(it -> had.contains(it) && !isKnown(it));
  }

  /** The loader has not yet begun to move side roads, and this one's parts will also come again. */
  private void race() {
    if (maps.size() > 1 && random.nextBoolean()) {
      Space car = rig.space();
      SideMover.settle(
          car,
          () -> followers().stream().map(this::spaceOf).toList(),
          part -> {
            car.write(part);
            late.add(() -> car.write(part));
          });
    }
  }

  private List<String> followers() {
    return maps.keySet().stream().filter(FILES::containsKey).toList();
  }

  private Space spaceOf(String profile) {
    var client = rig.node.client();
    return MeridianSpace.open(client, client.find(FeedRig.SPACE + "-" + profile).orElseThrow());
  }

  private void replaceAService() throws Exception {
    if (services.size() > 1) services.removeFirst().close();
    services.add(rig.serve(_ -> {}));
  }

  /** Whichever of two overlapping requests wins, it does so for all. */
  private void overlap() {
    int road = random.nextInt(ROADS);
    if (!isKnown(road) || incidents.containsValue(road)) return;
    rig.ok("POST /v1/traffic", ends(road) + ",reset");
    IntStream.of(500_000, 600_000)
        .mapToObj(weight ->
            CompletableFuture.runAsync(
                () -> rig.ok("POST /v1/traffic", ends(road) + "," + weight),
                Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    String witness =
        maps.keySet().stream().filter(it -> maps.get(it).contains(road)).findAny().orElseThrow();
    roads.remove(road);
    road(road).weight = Integer.parseInt(listed(witness).getOrDefault(road, "0"));
    assertThat(road(road).weight).isIn(500_000, 600_000);
  }

  private void act() {
    int road = random.nextInt(ROADS);
    switch (random.nextInt(9)) {
      case 0, 1 -> postWeight(road);
      case 2, 3 -> postSpeed(road);
      case 4 -> changeIncident("i" + random.nextInt(3), road);
      case 5 -> followers().forEach(this::copyAndPause);
      case 6 -> {
        if (!sent.isEmpty()) {
          Request old = sent.get(random.nextInt(sent.size()));
          assertThat(rig.ok(old.target, old.body, "Idempotency-Key", old.key))
              .as("%s", old)
              .isEqualTo(old.reply);
        }
      }
      default -> {
        if (!late.isEmpty()) late.get(random.nextInt(late.size())).run();
      }
    }
  }

  private void copyAndPause(String profile) {
    Space car = rig.space();
    Space own = spaceOf(profile);
    String home = MeridianSpace.lastingName(rig.node.client(), car.spec());
    try (Mirror cars = car.mirror(1 << 24, RoadIndex.TABLES);
        Mirror owns = own.mirror(1 << 24, RoadIndex.TABLES)) {
      cars.fresh(Duration.ofSeconds(60)).join();
      new FeedCopier(profile, home, cars, owns, it -> late.add(() -> own.write(it))).copy();
    }
  }

  private void postWeight(int number) {
    String word = List.of("closed", "open", "reset", "").get(random.nextInt(4));
    int weight = 200_000 + random.nextInt(1000);
    if (!post("POST /v1/traffic", number, ends(number), word.isEmpty() ? "" + weight : word)) {
      return;
    }
    Road road = road(number);
    road.closed = word.equals("closed");
    if (word.isEmpty()) road.weight = weight;
    if (word.equals("reset")) roads.remove(number);
  }

  private void postSpeed(int number) {
    boolean byWay = random.nextBoolean();
    boolean stops = random.nextInt(3) == 0;
    long observed = random.nextBoolean() ? 0 : FIRST_SECOND + random.nextInt(100);
    String target =
        "POST /v1/speeds?by="
            + (byWay ? "way" : "nodes")
            + (observed == 0 ? "" : "&ttl=9000&observed_at=" + observed);
    if (post(target, number, byWay ? (1 + number) + ",forward" : ends(number), stops ? "0" : "10")
        && (observed == 0 || observed >= road(number).observed)) {
      road(number).weight = stops ? -1 : millisAtTen;
      road(number).observed = Math.max(observed, road(number).observed);
    }
  }

  private boolean post(String target, int road, String name, String value) {
    JsonNode reply = send(target, name + "," + value);
    assertThat(reply.path("rejected").isEmpty()).as("%s: %s", name, reply).isEqualTo(isKnown(road));
    return isKnown(road);
  }

  private JsonNode send(String target, String body) {
    String key = "key-" + sent.size();
    sent.add(new Request(target, body, key, rig.ok(target, body, "Idempotency-Key", key)));
    return sent.getLast().reply;
  }

  private void changeIncident(String name, int road) {
    if (isKnown(road) && random.nextBoolean()) {
      send("PUT /v1/incidents/" + name, "{\"edges\":[[" + ends(road) + "]]}");
      incidents.put(name, road);
    } else {
      send("DELETE /v1/incidents/" + name, "");
      incidents.remove(name);
    }
  }

  private boolean isKnown(int road) {
    return maps.values().stream().anyMatch(it -> it.contains(road));
  }

  private Road road(int number) {
    return roads.computeIfAbsent(number, _ -> new Road());
  }

  private static String ends(int road) {
    return (1 + road) + "," + (101 + road);
  }

  private Map<Integer, String> listed(String profile) {
    return rig.ok("GET /v1/traffic?profile=" + profile, "")
        .path("rows")
        .valueStream()
        .collect(Collectors.toMap(row -> row.get(0).asInt() - 1, row -> row.get(2).asString()));
  }

  private Map<Integer, String> modelled(String profile) {
    Map<Integer, String> rows = new HashMap<>();
    for (int number : maps.getOrDefault(profile, Set.of())) {
      Road road = road(number);
      if (road.closed || road.weight < 0 || incidents.containsValue(number)) {
        rows.put(number, "closed");
      } else if (road.weight > 0) {
        rows.put(number, "" + road.weight);
      }
    }
    return rows;
  }
}
