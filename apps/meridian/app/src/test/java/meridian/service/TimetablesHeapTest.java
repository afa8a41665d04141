package meridian.service;

import static meridian.service.LiveHeap.histogram;
import static meridian.service.LiveHeap.liveBytes;
import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import meridian.transit.LargeFeed;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Services as processes of their own, whose heaps are too small for a mistake. */
@Timeout(600)
class TimetablesHeapTest {
  private static final String WHEN = "&depart_at=2026-06-01T07:59:00%2B02:00&wait_ms=200000";

  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void start() {
    shell = new Shell(folder, 1);
  }

  @AfterEach
  void stop() {
    shell.close();
  }

  private void load(LargeFeed feed) {
    try (var cluster = Blackboard.connect(folder.resolve("c").toString())) {
      new TimetableLoader(cluster, "meridian", _ -> {})
          .load(
              List.of(GtfsFeed.read("land", feed.text().zip(folder.resolve("feed.zip")))),
              true,
              Deployment.withPartitions(2));
    }
  }

  private static String departure(Shell.Served service, LargeFeed feed, int walkMetres) {
    String target =
        "/v1/journeys?from_stop=s0&to_stop=s%d&walk_m=%d".formatted(feed.stops() - 1, walkMetres);
    return ok(new TransitClient(service.url()).get(target + WHEN))
        .at("/journeys/0/departure")
        .asString();
  }

  /** Without requests, whose charges may outlast their replies for a moment. */
  private static long chargedBytes(Shell.Served service) throws IOException {
    long bytes = 0;
    for (String use : List.of("tuples", "spares")) {
      bytes += (long) RegionsTest.metric(service.url(), "meridian_memory_bytes{use=\"" + use);
    }
    return bytes;
  }

  /** Each feed is large in another way. {@code -Dfeeds=N} tries more. */
  @Test
  void whatIsHeldIsWithinAFifthOfWhatIsCharged() throws IOException {
    LargeFeed tiny = LargeFeed.ofTrips(1, "t");
    load(tiny);
    // A client has a thread for each core. Left to itself, jcmd waits only seconds for a listener.
    String options = "-Xmx512m -XX:ActiveProcessorCount=32 -XX:+StartAttachListener";
    Shell.Served service = shell.serve("--threads 2 --warm-up 0", options);
    departure(service, tiny, 0);
    long uncharged = liveBytes(histogram(service)) - chargedBytes(service);
    for (int seed = 0; seed < Integer.getInteger("feeds", 6); seed++) {
      LargeFeed feed = feed(seed);
      load(feed);
      departure(service, feed, 400);
      String histogram = histogram(service);
      assertThat(liveBytes(histogram) - uncharged)
          .as("%s%n%.1500s", feed, histogram)
          .isCloseTo(chargedBytes(service), withinPercentage(20));
    }
  }

  private static LargeFeed feed(int seed) {
    var random = new Random(31L * seed);
    int size = random.nextInt(40_000, 60_000);
    String prefix = seed + "-".repeat(random.nextInt(1, 60));
    return switch (seed % 6) {
      case 0 -> LargeFeed.ofTrips(2 * size, prefix);
      case 1 -> new LargeFeed(size, 0, 500, 20, 500, 1, 0, prefix);
      case 2 -> new LargeFeed(400, 0, 50, 2, size / 100, 500, 0, prefix);
      case 3 -> new LargeFeed(1000, 0, size / 3, 8, size / 3, 1, 0, prefix);
      case 4 -> new LargeFeed(1000, 4, 100, 4, size / 3, 1, size / 3, prefix);
      default -> new LargeFeed(1500, 300, 100, 15, size / 10, 40, 0, prefix);
    };
  }

  @Test
  void longWalksThatOutweighTheHeapAreWorkedOutAgain() throws IOException {
    var city = new LargeFeed(6400, 0, 160, 40, 160, 300, 0, "t");
    load(city);
    Shell.Served service = shell.serve("--threads 2 --warm-up 0", "-Xmx128m");
    String area = "/v1/isochrone?mode=transit&from_stop=s0&walk_m=2000&seconds=7200";
    ok(new TransitClient(service.url()).get(area + WHEN));
    Shell.Served roomy = shell.serve("--threads 2 --warm-up 0", "-Xmx1g");
    assertThat(departure(service, city, 2000)).isNotEmpty().isEqualTo(departure(roomy, city, 2000));
  }

  @Test
  void aTimetableThatFitsOnlyOnceIsReplaced() throws IOException {
    load(LargeFeed.ofTrips(50_000, "a".repeat(1000)));
    Shell.Served service = shell.serve("--threads 2 --warm-up 0", "-Xmx144m");
    for (String letter : List.of("a", "b")) {
      LargeFeed feed = LargeFeed.ofTrips(50_000, letter.repeat(1000));
      departure(service, feed, 0);
      load(feed);
      assertThat(departure(service, feed, 0)).startsWith("2026-06-01T08:00");
    }
  }

  @Test
  void aServiceCatchesUpWithMessagesThatTogetherOutweighItsHeap() throws Exception {
    var land = new LargeFeed(400, 0, 20, 20, 4000, 1, 0, "t");
    load(land);
    Shell.Served roomy = shell.serve("--threads 2 --warm-up 0", "-Xmx1g");
    // A message would wait only seconds for the timetable.
    departure(roomy, land, 0);
    var writer = new TransitClient(roomy.url());
    Shell.Served reader = shell.serve("--threads 2 --warm-up 0", "-Xmx128m");
    departure(reader, land, 0);
    signal("STOP", reader);
    for (int delay = 10; delay < 20; delay++) ok(writer.post("", everyCallLate(land, delay)));
    signal("CONT", reader);
    assertThat(departure(reader, land, 0)).startsWith("2026-06-01T08:00:19");
  }

  private static void signal(String name, Shell.Served service) throws Exception {
    String command = "kill -" + name + " " + service.process().pid();
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }

  private static byte[] everyCallLate(LargeFeed feed, int delay) {
    FeedMessage.Builder message = TransitTest.message(true);
    for (int trip = 0; trip < feed.trips(); trip++) {
      var update = message.addEntityBuilder().setId("" + trip).getTripUpdateBuilder();
      update.getTripBuilder().setTripId(feed.tripId(trip));
      for (int call = 0; call < feed.calls(); call++) {
        var at = update.addStopTimeUpdateBuilder().setStopSequence(call);
        at.setStopId("s" + feed.stopOf(trip, call));
        at.getArrivalBuilder().setDelay(delay + call);
        at.getDepartureBuilder().setDelay(delay + call);
      }
    }
    return message.build().toByteArray();
  }
}
