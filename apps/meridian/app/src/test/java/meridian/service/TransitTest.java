package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.node.Embedded;
import com.google.protobuf.UnknownFieldSet;
import com.google.transit.realtime.GtfsRealtime.FeedHeader;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import meridian.rules.transit.Page;
import meridian.transit.FeedText;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import meridian.transit.store.TransitSpace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Timetables and their reports, by example. */
@Timeout(300)
class TransitTest {
  private static final String MORNING = "&depart_at=2026-06-01T07:00:00+02:00&within_s=20000";
  private static final String A_TO_D = "/v1/journeys?from_stop=A&to_stop=D" + MORNING;
  private static final List<String> AS_PLANNED =
      List.of("bus 08:00-08:50", "bus 08:00-08:10, train 08:15-08:25");

  @TempDir Path folder;
  private final FeedRig rig = new FeedRig(Embedded.start());
  private TransitClient client;

  @BeforeEach
  void serve() throws Exception {
    client = new TransitClient(rig.serve(_ -> {}).url());
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  private void load(String name, FeedText text, boolean replace) {
    new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {})
        .load(
            List.of(GtfsFeed.read(name, text.zip(folder.resolve("feed.zip")))),
            replace,
            Deployment.withPartitions(2));
  }

  private List<String> journeys(String target) {
    return ok(client.get(target))
        .path("journeys")
        .valueStream()
        .map(it ->
            it.path("legs")
                .valueStream()
                .map(TransitTest::summary)
                .collect(Collectors.joining(", ")))
        .toList();
  }

  private static String summary(JsonNode leg) {
    return "%s %s-%s"
        .formatted(
            leg.path("trip").isNull() ? "walk" : leg.path("trip").asString(),
            leg.path("departure").asString().substring(11, 16),
            leg.path("arrival").asString().substring(11, 16));
  }

  private static long at(String time) {
    return Instant.parse("2026-06-01T" + time + ":00+02:00").getEpochSecond();
  }

  static FeedMessage.Builder message(boolean isFull) {
    return FeedMessage.newBuilder()
        .setHeader(
            FeedHeader.newBuilder()
                .setGtfsRealtimeVersion("2.0")
                .setTimestamp(at("07:30"))
                .setIncrementality(
                    isFull
                        ? FeedHeader.Incrementality.FULL_DATASET
                        : FeedHeader.Incrementality.DIFFERENTIAL));
  }

  private static byte[] update(String trip, Consumer<TripUpdate.Builder> details) {
    FeedMessage.Builder message = message(true);
    TripUpdate.Builder update = message.addEntityBuilder().setId("only").getTripUpdateBuilder();
    update.getTripBuilder().setTripId(trip);
    details.accept(update);
    return message.build().toByteArray();
  }

  private static byte[] busLate(int minutes) {
    return update(
        "bus",
        it ->
            it.addStopTimeUpdateBuilder()
                .setStopId("B")
                .getArrivalBuilder()
                .setDelay(60 * minutes));
  }

  @Test
  void aRideHasTheSignThatItsVehicleShowsWhereItBegins() {
    load(
        "town",
        FeedText.small()
            .replace("trips.txt", "trip_id", "trip_id,trip_headsign")
            .replace("trips.txt", "bus", "bus,Docks")
            .replace("stop_times.txt", "stop_sequence", "stop_sequence,stop_headsign")
            .replace("stop_times.txt", "B,2", "B,2,\"Château, then Docks\"")
            .replace("stop_times.txt", "B,10", "B,10,Express"),
        false);
    assertThat(signs("A", "C")).containsExactly("Docks");
    assertThat(signs("B", "C")).containsExactly("Château, then Docks");
    assertThat(signs("C", "D")).containsExactly("Docks");
    assertThat(signs("B", "D")).containsExactly("Express");
    ok(client.post("feed=a", busLate(3)));
    assertThat(signs("B", "C")).containsExactly("Château, then Docks");
    byte[] earlierCopy =
        update(
            "train",
            it -> {
              it.getTripBuilder()
                  .setScheduleRelationship(TripDescriptor.ScheduleRelationship.DUPLICATED);
              it.getTripPropertiesBuilder()
                  .setTripId("extra")
                  .setStartDate("20260601")
                  .setStartTime("08:00:00");
            });
    ok(client.post("feed=a", earlierCopy));
    assertThat(journeys("/v1/journeys?from_stop=B&to_stop=D" + MORNING))
        .containsExactly("extra 08:00-08:10");
    assertThat(signs("B", "D")).containsExactly("Express");
  }

  private List<String> signs(String from, String to) {
    return ok(client.get("/v1/journeys?from_stop=" + from + "&to_stop=" + to + MORNING))
        .findValuesAsString("headsign");
  }

  /** The bus ends at B and goes on as the train, which alone serves D. */
  private static FeedText throughTrain(String doors) {
    return FeedText.small()
        .add("stops.txt", "B2,Bridge 2,52.0101,13")
        .without("stop_times.txt")
        .add(
            "stop_times.txt",
            "trip_id,arrival_time,departure_time,stop_id,stop_sequence,pickup_type,drop_off_type",
            "bus,8:00:00,8:00:00,A,1",
            "bus,8:10:00,8:10:00,B,2," + doors,
            "train,8:10:00,8:10:00,B,1," + doors,
            "train,8:25:00,8:25:00,D,2")
        .add("transfers.txt", "from_trip_id,to_trip_id,transfer_type", "bus,train,4");
  }

  @Test
  void aRiderStaysSeatedWhereNobodyGetsOnOrOff() {
    load("town", throughTrain("1,1"), false);
    String through = "bus 08:00-08:10, train 08:10-08:25";
    assertThat(journeys(A_TO_D)).containsExactly(through);
    assertThat(journeys("/v1/journeys?from_stop=A&to_stop=D&arrive_by=2026-06-01T07:00:00Z"))
        .containsExactly(through);
    assertThat(journeys("/v1/journeys?from_stop=A&to_stop=B" + MORNING)).isEmpty();
    assertThat(journeys("/v1/journeys?from_stop=B&to_stop=D" + MORNING)).isEmpty();
  }

  @Test
  void aRiderStaysSeatedAtAnotherPlatform() {
    load("town", throughTrain("0,0"), false);
    FeedMessage.Builder message = message(true);
    for (String trip : List.of("bus", "train")) {
      TripUpdate.Builder update = message.addEntityBuilder().setId(trip).getTripUpdateBuilder();
      update.getTripBuilder().setTripId(trip);
      var call = update.addStopTimeUpdateBuilder().setStopSequence(trip.equals("bus") ? 2 : 1);
      call.getArrivalBuilder().setDelay(0);
      call.getStopTimePropertiesBuilder().setAssignedStopId("B2");
    }
    assertThat(ok(client.post("feed=a", message.build().toByteArray())).path("rejected")).isEmpty();
    assertThat(client.get(A_TO_D).body()).contains("B2");
    assertThat(journeys(A_TO_D)).containsExactly("bus 08:00-08:10, train 08:10-08:25");
  }

  @Test
  void aDelayBreaksAConnectionUntilItExpires() throws InterruptedException {
    assertThat(client.get(A_TO_D).body()).contains("not_loaded", "--gtfs");
    load("town", FeedText.small(), false);
    assertThat(journeys(A_TO_D)).isEqualTo(AS_PLANNED);

    long run = ok(client.post("feed=f", busLate(5))).path("run").asLong();
    JsonNode reply = ok(client.get(A_TO_D + "&stale=ok&min_run=" + run));
    assertThat(reply.path("journeys")).hasSize(1);
    assertThat(reply.at("/journeys/0/legs/0/arrival").asString())
        .isEqualTo("2026-06-01T08:55:00+02:00");
    assertThat(reply.at("/journeys/0/legs/0/planned_arrival").asString())
        .isEqualTo("2026-06-01T08:50:00+02:00");
    assertThat(journeys(A_TO_D + "&change_s=0")).hasSize(2);
    assertThat(journeys(A_TO_D.replace("06-01", "06-02"))).isEqualTo(AS_PLANNED);

    long sent = System.nanoTime();
    ok(client.post("feed=f&ttl=2", busLate(6)));
    while (!journeys(A_TO_D).equals(AS_PLANNED)) Thread.sleep(50);
    assertThat(Duration.ofNanos(System.nanoTime() - sent)).isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void aRepeatUnderItsKeyUndoesNothing() {
    load("town", FeedText.small(), false);
    JsonNode first = ok(client.post("feed=f", busLate(5), "Idempotency-Key", "k"));
    ok(client.post("feed=f", message(true).build().toByteArray()));
    assertThat(ok(client.post("feed=f", busLate(5), "Idempotency-Key", "k"))).isEqualTo(first);
    assertThat(journeys(A_TO_D)).isEqualTo(AS_PLANNED);
    assertThat(client.post("feed=f", busLate(6), "Idempotency-Key", "k").statusCode())
        .isEqualTo(400);
  }

  @Test
  void badRequestsChangeNothing() {
    load("town", FeedText.small(), false);
    ok(client.post("feed=f", busLate(5)));
    byte[] whole = busLate(1);
    for (byte[] body :
        List.of(new byte[0], Arrays.copyOf(whole, whole.length - 1), new byte[] {'{', '}'})) {
      assertThat(client.post("feed=f", body).statusCode()).isEqualTo(400);
    }
    assertThat(ok(client.post("feed=g", update("tram", _ -> {}))).path("rejected").toString())
        .contains("unknown trip tram");
    assertThat(
            ok(client.post("feed=g", update("bus", it -> it.setDelay(Integer.MAX_VALUE))))
                .path("rejected")
                .toString())
        .contains("a week");
    assertThat(journeys(A_TO_D)).containsExactly("bus 08:00-08:55");
    assertThat(client.get(A_TO_D.replace("=A", "=Z")).body()).contains("unknown_stop");
    assertThat(client.get("/v1/journeys?from_stop=A&to_stop=D&depart_at=8am").statusCode())
        .isEqualTo(400);
  }

  @Test
  void reportsMayLackDataContradictThePlanOrNameNoTrip() {
    load("town", FeedText.small(), false);
    ok(
        client.post(
            "",
            update(
                "bus",
                it -> {
                  it.setDelay(120);
                  it.addStopTimeUpdateBuilder()
                      .setStopSequence(3)
                      .setScheduleRelationship(
                          TripUpdate.StopTimeUpdate.ScheduleRelationship.NO_DATA);
                })));
    assertThat(journeys(A_TO_D))
        .containsExactly("bus 08:02-08:52", "bus 08:02-08:12, train 08:15-08:25");

    ok(
        client.post(
            "",
            update(
                "bus",
                it ->
                    it.addStopTimeUpdateBuilder()
                        .setStopId("B")
                        .getArrivalBuilder()
                        .setTime(at("07:58")))));
    assertThat(journeys(A_TO_D).getFirst()).isEqualTo("bus 07:53-08:38");

    ok(
        client.post(
            "",
            update(
                "",
                it ->
                    it.getTripBuilder()
                        .clearTripId()
                        .setRouteId("fast")
                        .setStartDate("20260601")
                        .setStartTime("08:15:00")
                        .setScheduleRelationship(TripDescriptor.ScheduleRelationship.CANCELED))));
    assertThat(journeys(A_TO_D)).containsExactly("bus 08:00-08:50");

    ok(
        client.post(
            "",
            update(
                "extra",
                it -> {
                  var relationship = UnknownFieldSet.Field.newBuilder().addVarint(8).build();
                  it.getTripBuilder()
                      .setUnknownFields(
                          UnknownFieldSet.newBuilder().addField(4, relationship).build());
                  it.addStopTimeUpdateBuilder()
                      .setStopId("A")
                      .getDepartureBuilder()
                      .setTime(at("07:40"));
                  it.addStopTimeUpdateBuilder()
                      .setStopId("D")
                      .getArrivalBuilder()
                      .setTime(at("07:50"));
                })));
    assertThat(journeys(A_TO_D)).containsExactly("extra 07:40-07:50");
  }

  @Test
  void aReplacementKeepsTheReportsAndLeavesNoGapAndNoPages() {
    load("town", FeedText.small(), false);
    ok(client.post("feed=f", busLate(5)));
    FeedText faster = FeedText.small().replace("stop_times.txt", "8:50", "8:40");
    assertThatThrownBy(() -> load("town", faster, false)).hasMessageContaining("--replace");
    load("town", FeedText.small(), false);

    var done = new AtomicBoolean();
    var rider =
        CompletableFuture.runAsync(() -> {
          while (!done.get())
            assertThat(journeys(A_TO_D)).singleElement().isIn("bus 08:00-08:55", "bus 08:00-08:45");
        });
    for (int i = 0; i < 3; i++) load("town" + i, i == 1 ? FeedText.small() : faster, true);
    done.set(true);
    rider.join();
    assertThat(journeys(A_TO_D)).containsExactly("bus 08:00-08:45");
    assertThat(
            rig.node.client().space(TransitSpace.beside(FeedRig.SPACE)).count(Match.of(Page.class)))
        .isEqualTo(1);
  }

  @Test
  void feedsThatShareIdsAreJoinedOnFoot() {
    load("south", FeedText.small(), false);
    load(
        "north",
        FeedText.small()
            .replace("agency.txt", "Berlin", "Helsinki")
            .replace("stops.txt", "52.00,", "52.051,")
            .replace("stops.txt", "52.0", "52.1")
            .replace("stops.txt", "52.151", "52.051")
            .replace("stop_times.txt", "8:", "10:"),
        false);
    assertThat(client.get(A_TO_D).body()).contains("south:A", "north:A");
    assertThat(ok(client.post("feed=f", busLate(5))).path("rejected").toString())
        .contains("timetable=");
    ok(client.post("feed=f&timetable=north", busLate(5)));
    assertThat(journeys("/v1/journeys?from_stop=south:A&to_stop=north:B" + MORNING))
        .containsExactly("bus 08:00-08:50, walk 08:50-09:51, bus 10:00-10:15");
  }

  @Test
  void aReportKeepsToTheTimetableThatItFitted() {
    String trip = "/v1/journeys?from_stop=town:A&to_stop=town:D&walk_m=0" + MORNING;
    load("town", FeedText.small(), false);
    ok(client.post("feed=f", busLate(5)));
    load(
        "twin",
        FeedText.small()
            .replace("stops.txt", ",13", ",14")
            .replace("trips.txt", "train", "tram")
            .replace("stop_times.txt", "train", "tram"),
        false);
    assertThat(journeys(trip)).containsExactly("bus 08:00-08:55");
    assertThat(journeys(trip.replace("town:", "twin:"))).first().isEqualTo("bus 08:00-08:50");
    for (String query : List.of("feed=g&timetable=twin", "feed=twin")) {
      assertThat(ok(client.post(query, update("train", it -> it.setDelay(60)))).path("rejected"))
          .hasSize(1);
    }
  }

  @Test
  void anAddedTripIsKnownByItsDayEvenIfNoneIsGiven() {
    load("town", FeedText.small(), false);
    for (int day = 0; day < 2; day++) {
      long leaves = at("07:40") + day * 86_400L;
      ok(
          client.post(
              "feed=" + day,
              update(
                  "extra",
                  it -> {
                    it.getTripBuilder()
                        .setScheduleRelationship(TripDescriptor.ScheduleRelationship.ADDED);
                    it.addStopTimeUpdateBuilder()
                        .setStopId("A")
                        .getDepartureBuilder()
                        .setTime(leaves);
                    it.addStopTimeUpdateBuilder()
                        .setStopId("D")
                        .getArrivalBuilder()
                        .setTime(leaves + 600);
                  })));
    }
    assertThat(journeys(A_TO_D)).containsExactly("extra 07:40-07:50");
    ok(
        client.post(
            "feed=c",
            update(
                "extra",
                it ->
                    it.getTripBuilder()
                        .setStartDate("20260601")
                        .setScheduleRelationship(TripDescriptor.ScheduleRelationship.CANCELED))));
    assertThat(journeys(A_TO_D)).isEqualTo(AS_PLANNED);
    assertThat(journeys(A_TO_D.replace("06-01", "06-02"))).containsExactly("extra 07:40-07:50");
  }

  @Test
  void aLoneArrivalAtALoopsStopIsAtItsEnd() {
    load("town", FeedText.small().add("stop_times.txt", "bus,9:00:00,9:00:00,A,5"), false);
    ok(
        client.post(
            "",
            update(
                "bus",
                it ->
                    it.addStopTimeUpdateBuilder()
                        .setStopId("A")
                        .getArrivalBuilder()
                        .setTime(at("09:05")))));
    assertThat(journeys("/v1/journeys?from_stop=D&to_stop=A" + MORNING))
        .containsExactly("bus 08:50-09:05");
  }

  @Test
  void ridersStayAboardALinkedTrip() {
    load(
        "town",
        FeedText.small()
            .add("trips.txt", "slow,daily,on")
            .add("stop_times.txt", "on,8:25:00,8:25:00,D,1", "on,8:30:00,8:30:00,C,2")
            .add("transfers.txt", "from_trip_id,to_trip_id,transfer_type", "train,on,4"),
        false);
    assertThat(journeys("/v1/journeys?from_stop=B&to_stop=C" + MORNING))
        .contains("train 08:15-08:25, on 08:25-08:30");
  }
}
