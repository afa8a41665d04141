package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.rules.transit.Message;
import meridian.rules.transit.News;
import meridian.rules.transit.Piece;
import meridian.rules.transit.Posting;
import meridian.transit.FeedText;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import meridian.transit.store.TransitSpace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A reply says what was applied, and a journey has it or is refused, whatever befalls the space.
 */
@Timeout(300)
class TimetableFaultsTest {
  private static final String TRANSIT = TransitSpace.beside(FeedRig.SPACE);

  @TempDir Path folder;
  private FeedRig rig;
  private TransitClient client;

  @BeforeEach
  void start() throws Exception {
    rig = new FeedRig(Embedded.start(folder.resolve("node")));
    serve();
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aReportJustAfterALoadFindsItsTimetable() {
    load(false, "a");
    assertThat(delay("a")).isZero();
    FeedText large = text("b");
    for (int i = 0; i < 20_000; i++) {
      large.add("trips.txt", "slow,daily,t" + i);
      large.add(
          "stop_times.txt",
          "t" + i + ",22:00:00,22:00:00,bC,1",
          "t" + i + ",23:00:00,23:00:00,bD,2");
    }
    load(false, List.of(GtfsFeed.read("b", large.zip(folder.resolve("large.zip")))));
    ok(client.post("feed=b", late(3)));
    assertThat(List.of(delay("a"), delay("b"))).containsExactly(0, 3);
  }

  @Test
  void firstLoadsAtOnceAllSucceed() {
    loadAtOnce("a", "b", "c", "a");
    assertThat(Stream.of("a", "b", "c").map(this::delay)).containsOnly(0);
  }

  @Test
  void aFailedMessageStopsJourneysAndIsNotRetriedOverLaterOnes() throws Exception {
    load(false, "a");
    ok(client.post("feed=a", late(1)));
    var emptying = new Message(TransitSpace.hash("a"), true, 0, 600, List.of());
    space().write(new Posting(emptying.with(List.of()), 0, 7, 1, Optional.empty()));
    space().write(emptying);
    assertRefused("tasks have failed", "failed_tasks");
    assertThat(space().freshVersion().parked()).isEqualTo(2);

    var unknown = new Message.Entity(1, Optional.empty());
    space().write(new Piece(7, Instant.now(), List.of(unknown)));
    space().freshVersion();
    space().retryAll();
    assertThat(delay("a")).isZero();
  }

  @Test
  void afterALossOnlyAReloadServesAgainAndNoOldReportApplies() throws Exception {
    load(false, "a");
    ok(client.post("feed=a", late(4)));
    acceptALoss();
    assertRefused("loss of data", "needs_rebuild");
    assertThatThrownBy(() -> load(false, "b")).hasMessageContaining("--replace");
    backUpAndRestore();
    assertRefused("loss of data", "needs_rebuild");

    load(true, "a");
    assertThat(delay("a")).isZero();
    ok(client.post("feed=a", late(2)));
    backUpAndRestore();
    assertThat(delay("a")).isEqualTo(2);

    rig.node.client().drop(TRANSIT);
    load(false, "b");
    serve();
    assertThat(delay("b")).isZero();
  }

  @Test
  void aLargeMessageIsStoredInPiecesAndShowsWhole() throws Exception {
    load(false, "a");
    FeedMessage.Builder message = TransitTest.message(true);
    for (int i = 1; i <= 25_000; i++) addDelay(message, "e" + i, "bus", i == 25_000 ? 7 : 1);
    long run = ok(client.post("feed=a", message.build().toByteArray())).path("run").asLong();
    ok(client.get(journey("a") + "&stale=ok&min_run=" + run));
    assertThat(ok(client.get("/v1/status")).at("/transit/reports").asInt()).isEqualTo(25_000);
    assertThat(space().count(Match.of(Piece.class))).isZero();
    assertThat(space().scan(Match.of(News.class)).map(News::event))
        .allMatch(it -> ((News.Posted) it).entities().size() <= 10_000);
    assertThat(delay("a")).isEqualTo(7);
    serve();
    assertThat(delay("a")).isEqualTo(7);
  }

  @Test
  void aRepeatGetsItsFirstReplyWhateverIsLoadedNow() {
    load(false, "a");
    FeedMessage.Builder message = TransitTest.message(true);
    addDelay(message, "known", "bus", 1);
    addDelay(message, "unknown", "tram", 1);
    byte[] body = message.build().toByteArray();
    JsonNode first = ok(client.post("timetable=a", body, "Idempotency-Key", "k"));
    assertThat(first.path("rejected")).hasSize(1);

    FeedText trams =
        text("a").replace("trips.txt", "train", "tram").replace("stop_times.txt", "train", "tram");
    load(true, List.of(GtfsFeed.read("a", trams.zip(folder.resolve("trams.zip")))));
    assertThat(ok(client.post("timetable=a", body, "Idempotency-Key", "k"))).isEqualTo(first);
    load(true, "b");
    assertThat(ok(client.post("timetable=a", body, "Idempotency-Key", "k"))).isEqualTo(first);
    assertThat(client.post("timetable=a", body, "Idempotency-Key", "l").statusCode())
        .isEqualTo(404);
  }

  /** The model is each timetable's delay. A message follows each event at once. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void randomEventsAgreeWithAModel(long seed) throws Exception {
    var random = new Random(seed);
    Map<String, Integer> delays = new TreeMap<>(Map.of("a", 0));
    List<Runnable> repeats = new ArrayList<>();
    load(false, "a");
    for (int step = 0; step < 10; step++) {
      String one = "x" + step;
      String other = "y" + step;
      int event = random.nextInt(6);
      if (event <= 1) {
        if (event == 1) {
          rig.node.client().drop(TRANSIT);
          delays.clear();
          repeats.clear();
        }
        loadAtOnce(one, other);
        delays.putAll(Map.of(one, 0, other, 0));
      } else if (event == 2) {
        String kept = List.copyOf(delays.keySet()).get(random.nextInt(delays.size()));
        // Two new names, so that neither inherits the reports of one that goes.
        load(true, kept, one, other);
        delays.keySet().retainAll(List.of(kept));
        delays.putAll(Map.of(one, 0, other, 0));
      } else if (event == 3) {
        space()
            .write(new Posting(new Message(0, false, 0, 1, List.of()), 0, 7, 1, Optional.empty()));
        assertThat(client.get(journey(List.copyOf(delays.keySet()).getFirst())).statusCode())
            .isEqualTo(503);
        space().discardAll();
        space().freshVersion();
      } else if (event == 4) {
        acceptALoss();
        assertThat(client.post("", late(1)).statusCode()).isEqualTo(503);
        load(true, delays.keySet().toArray(String[]::new));
        delays.replaceAll((_, _) -> 0);
      } else {
        serve();
      }
      String name = List.copyOf(delays.keySet()).getLast();
      int minutes = 1 + random.nextInt(9);
      JsonNode reply = ok(client.post("feed=" + name, late(minutes), "Idempotency-Key", one));
      assertThat(reply.path("accepted").asInt()).as("step %d, event %d", step, event).isOne();
      delays.put(name, minutes);
      repeats.add(() ->
          assertThat(ok(client.post("feed=" + name, late(minutes), "Idempotency-Key", one)))
              .isEqualTo(reply));
      repeats.get(random.nextInt(repeats.size())).run();
      delays.forEach((each, late) -> assertThat(delay(each)).as(each).isEqualTo(late));
    }
  }

  private void assertRefused(String words, String sign) {
    for (HttpResponse<String> reply : List.of(client.get(journey("a")), client.post("", late(9)))) {
      assertThat(reply.statusCode()).isEqualTo(503);
      assertThat(reply.body()).contains(words);
    }
    assertThat(ok(client.get("/v1/status")).path("transit").path(sign).toString())
        .matches("true|[1-9]");
    assertThat(client.get("/metrics").body()).containsPattern("meridian_" + sign + " [1-9]");
  }

  private void serve() throws Exception {
    client = new TransitClient(rig.serve(_ -> {}).url());
  }

  private void acceptALoss() throws Exception {
    space().freshVersion();
    rig.close();
    rig = new FeedRig(AcceptedLoss.in(folder.resolve("node")));
    serve();
  }

  private void backUpAndRestore() throws Exception {
    Path file = folder.resolve("backup");
    try (var out = Files.newOutputStream(file)) {
      Backup.save(rig.node.client().client(), TRANSIT, out).join();
    }
    rig.node.client().drop(TRANSIT);
    Restore.from(file, rig.node.client(), Optional.empty(), OptionalInt.empty());
    serve();
  }

  private Space space() {
    return rig.node.client().space(TRANSIT);
  }

  /**
   * Its stops' ids begin with its name, and it is far from the others. All timetables have a trip
   * named bus.
   */
  private static FeedText text(String name) {
    FeedText text = FeedText.small().replace("stops.txt", ",13", "," + name.hashCode() % 97);
    for (String stop : List.of("A", "B", "C", "D")) {
      text.replace("stops.txt", "\n" + stop + ",", "\n" + name + stop + ",");
      text.replace("stop_times.txt", "," + stop + ",", "," + name + stop + ",");
    }
    return text;
  }

  private List<GtfsFeed> feeds(String... names) {
    return Stream.of(names)
        .map(name -> GtfsFeed.read(name, text(name).zip(folder.resolve("feed.zip"))))
        .toList();
  }

  private void load(boolean replace, String... names) {
    load(replace, feeds(names));
  }

  private void load(boolean replace, List<GtfsFeed> feeds) {
    new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {})
        .load(feeds, replace, Deployment.withPartitions(2));
  }

  private void loadAtOnce(String... names) {
    feeds(names).stream()
        .map(it ->
            CompletableFuture.runAsync(() -> load(false, List.of(it)), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  static byte[] late(int minutes) {
    FeedMessage.Builder message = TransitTest.message(true);
    addDelay(message, "only", "bus", minutes);
    return message.build().toByteArray();
  }

  private static void addDelay(FeedMessage.Builder message, String id, String trip, int minutes) {
    var update = message.addEntityBuilder().setId(id).getTripUpdateBuilder();
    update.getTripBuilder().setTripId(trip);
    update
        .addStopTimeUpdateBuilder()
        .setStopSequence(trip.equals("bus") ? 1 : 10)
        .getDepartureBuilder()
        .setDelay(60 * minutes);
  }

  private static String journey(String name) {
    return "/v1/journeys?from_stop=%sA&to_stop=%sB&walk_m=0&depart_at=2026-06-01T05:00:00Z"
        .formatted(name, name);
  }

  /** Of the timetable's bus, in minutes. */
  private int delay(String name) {
    String departure = ok(client.get(journey(name))).at("/journeys/0/legs/0/departure").asString();
    return Integer.parseInt(departure.substring(14, 16));
  }
}
