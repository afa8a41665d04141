package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import meridian.transit.LargeFeed;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a service does when timetables or reports have no room. It is told of a tiny heap. */
@Timeout(300)
class TimetablesRoomTest {
  private static final String JOURNEY =
      "/v1/journeys?from_stop=s0&to_stop=s399&walk_m=0&depart_at=2026-06-01T07:59:00%2B02:00";
  private static final String FRESH = JOURNEY + "&wait_ms=100000";

  @TempDir Path folder;
  private final FeedRig rig = new FeedRig(Embedded.start());
  private Service service;
  private TransitClient small;

  @BeforeEach
  void serve() throws Exception {
    var memory = new Service.Memory(8 << 20, _ -> {}, _ -> {});
    var options = Service.Options.privately(false);
    service = new Service(rig.node.client(), FeedRig.SPACE, options, _ -> {}, memory);
    small = new TransitClient(service.url());
    load(5000, "old");
  }

  @AfterEach
  void stop() {
    service.close();
    rig.close();
  }

  private void load(int trips, String prefix) {
    Path zip = LargeFeed.ofTrips(trips, prefix).text().zip(folder.resolve("feed.zip"));
    new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {})
        .load(List.of(GtfsFeed.read("land", zip)), true, Deployment.withPartitions(2));
  }

  private String trip(String target) {
    return ok(small.get(target)).at("/journeys/0/legs/0/trip").asString();
  }

  private static FeedMessage.Builder delays(boolean isFull, int first, int count) {
    FeedMessage.Builder message = TransitTest.message(isFull);
    for (int entity = first; entity < first + count; entity++) {
      var update = message.addEntityBuilder().setId("" + entity).getTripUpdateBuilder();
      update.setDelay(5).getTripBuilder().setTripId("old" + entity % 5000);
    }
    return message;
  }

  private int post(FeedMessage.Builder message) {
    int status = small.post("", message.build().toByteArray()).statusCode();
    ok(small.get(FRESH));
    return status;
  }

  private static void assertLacksHeap(HttpResponse<String> reply) {
    assertThat(reply.statusCode()).isEqualTo(503);
    assertThat(reply.body()).contains("need a heap of", "-Xmx");
  }

  @Test
  void theOldEditionServesStaleRequestsWhileTheNewHasNoRoom() {
    assertThat(trip(FRESH)).isEqualTo("old0");
    load(30_000, "large");
    assertLacksHeap(small.get(FRESH));
    assertThat(trip(JOURNEY + "&stale=ok")).isEqualTo("old0");
    load(14_000, "next");
    assertThat(trip(FRESH)).isEqualTo("next0");
    load(14_000, "last");
    assertThat(trip(FRESH)).isEqualTo("last0");
  }

  @Test
  void aFullServiceTakesMessagesThatNeedNoMoreRoom() {
    assertThat(post(delays(false, 0, 30_000))).isEqualTo(413);
    int count = 0;
    for (int step = 4096; step > 0; step /= 4) {
      while (post(delays(false, count, step)) == 200) count += step;
    }
    assertThat(count).isBetween(5000, 10_000);
    assertThat(post(delays(true, 0, count + 1))).isEqualTo(413);
    assertThat(post(delays(true, 0, count))).isEqualTo(200);

    assertThat(post(delays(false, 0, 100))).isEqualTo(200);
    FeedMessage.Builder deletion = TransitTest.message(false);
    deletion.addEntityBuilder().setId("0").setIsDeleted(true);
    assertThat(post(deletion)).isEqualTo(200);
    assertThat(post(delays(true, 0, 100))).isEqualTo(200);
    assertThat(post(delays(false, 10_000, 1))).isEqualTo(200);
  }

  @Test
  void messagesThatHaveYetToShowCountToo() {
    int accepted = 0;
    for (int feed = 0; feed < 10; feed++) {
      byte[] message = delays(true, 0, 3000).build().toByteArray();
      if (small.post("feed=" + feed, message).statusCode() == 200) accepted++;
    }
    assertThat(accepted).isBetween(1, 2);
    ok(small.get(FRESH));
  }

  @Test
  void reportsThatALargerServiceHasTakenAreRefusedUntilTheyGo() throws Exception {
    ok(small.get(FRESH));
    var large = new TransitClient(rig.serve(_ -> {}).url());
    ok(large.post("", delays(true, 0, 30_000).build().toByteArray()));
    assertLacksHeap(small.get(FRESH));
    ok(large.post("", delays(true, 0, 10).build().toByteArray()));
    while (small.get(FRESH).statusCode() == 503) Thread.sleep(100);
    assertThat(ok(small.get("/v1/status")).at("/transit/reports").asInt()).isEqualTo(10);
  }
}
