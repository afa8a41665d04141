package meridian.service;

import static com.google.transit.realtime.GtfsRealtime.TripDescriptor.ScheduleRelationship.ADDED;
import static com.google.transit.realtime.GtfsRealtime.TripDescriptor.ScheduleRelationship.CANCELED;
import static com.google.transit.realtime.GtfsRealtime.TripDescriptor.ScheduleRelationship.DUPLICATED;
import static com.google.transit.realtime.GtfsRealtime.TripDescriptor.ScheduleRelationship.REPLACEMENT;
import static com.google.transit.realtime.GtfsRealtime.TripDescriptor.ScheduleRelationship.SCHEDULED;
import static com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate.ScheduleRelationship.NO_DATA;
import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.node.Embedded;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.transit.realtime.GtfsRealtime.FeedEntity;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.rules.transit.Report;
import meridian.transit.FeedText;
import meridian.transit.ReportForms;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import meridian.transit.store.TransitSpace;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * An accepted report names one run, is applied whole, and leaves a trip that a vehicle can make.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("deprecation") // The specification has since brought REPLACEMENT back.
class LiveReportsTest {
  private final FeedRig rig = new FeedRig(Embedded.start());
  private TransitClient client;
  private String madeAt;

  @BeforeAll
  void serve(@TempDir Path folder) throws Exception {
    client = new TransitClient(rig.serve(_ -> {}).url());
    FeedText text =
        FeedText.small()
            .add("stops.txt", "E,E,53,13", "F,F,53.1,13", "G,G,53.2,13", "H,H,54,13", "I,I,54.1,13")
            .add("stops.txt", "J,J,55,13", "K,K,55.1,13", "L,L,55.2,13", "M,M,55.3,13")
            .add("stops.txt", "west,W,-17,179.9995", "east,E,-17,-179.9995", "far,F,-17,179.9")
            .add(
                "trips.txt",
                "slow,daily,one",
                "slow,daily,two",
                "slow,daily,three",
                "slow,daily,isle")
            .add(
                "transfers.txt",
                "from_trip_id,to_trip_id,transfer_type",
                "one,two,4",
                "two,three,4")
            .add("stops.txt", "N,N,56,13", "O,O,56.1,13", "P,P,56.2,13")
            .add("trips.txt", "slow,daily,stays")
            .add(
                "stop_times.txt",
                "stays,8:00:00,8:00:00,N,1",
                "stays,8:10:00,8:20:00,O,2",
                "stays,8:30:00,8:30:00,P,3")
            .add("trips.txt", "slow,daily,loop", "slow,daily,often", "slow,daily,night")
            .add(
                "stop_times.txt",
                "loop,8:00:00,8:00:00,E,1",
                "loop,8:10:00,8:10:00,F,2",
                "loop,8:20:00,8:20:00,G,3",
                "loop,8:30:00,8:30:00,E,4",
                "often,7:00:00,7:00:00,H,1",
                "often,7:10:00,7:10:00,I,2",
                "one,8:00:00,8:00:00,J,1",
                "one,8:10:00,8:10:00,K,2",
                "two,8:12:00,8:12:00,K,1",
                "two,8:20:00,8:20:00,L,2",
                "three,8:25:00,8:25:00,L,1",
                "three,8:30:00,8:30:00,M,2",
                "isle,8:00:00,8:00:00,west,1",
                "isle,8:10:00,8:10:00,far,2",
                "night,23:00:00,23:00:00,I,1",
                "night,23:10:00,23:10:00,H,2")
            .add("calendar_dates.txt", "service_id,date,exception_type", "daily,20260603,2")
            .add(
                "frequencies.txt",
                "trip_id,start_time,end_time,headway_secs",
                "often,7:00:00,7:50:00,1200");
    new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {})
        .load(
            List.of(GtfsFeed.read("town", text.zip(folder.resolve("feed.zip")))),
            false,
            Deployment.withPartitions(2));
  }

  @BeforeEach
  void forgetReports() {
    madeAt = "06:30";
    // One without a timestamp replaces any.
    FeedMessage.Builder nothing = TransitTest.message(true);
    nothing.getHeaderBuilder().clearTimestamp();
    ok(client.post("feed=f", nothing.build().toByteArray()));
    rides("A", "B");
  }

  @AfterAll
  void stop() {
    rig.close();
  }

  @Test
  void reportsOnAnExtraRunLeaveThePlannedOne() {
    accept(entity("x", "bus", ADDED, "10:00"), entity("y", "bus", ADDED, "08:20"));
    assertThat(rides("A", "B"))
        .containsExactly("bus 08:00-08:10", "bus 08:20-08:30", "bus 10:00-10:10");
    accept(
        entity("y", "bus", SCHEDULED, "08:20", late(1, 3)), entity("x", "bus", CANCELED, "10:00"));
    assertThat(rides("A", "B")).containsExactly("bus 08:00-08:10", "bus 08:23-08:33");
  }

  @Test
  void anExtraRunOnADayOffCanBeCancelled() {
    accept(on("20260603", entity("x", "bus", ADDED, "08:00")));
    accept(on("20260603", entity("y", "bus", CANCELED, "08:00")));
    String target = "/v1/journeys?from_stop=A&to_stop=B&walk_m=0&within_s=9000&depart_at=";
    assertThat(ok(client.get(target + "2026-06-03T07:00:00+02:00")).path("journeys")).isEmpty();
  }

  @Test
  void onlyADelayMayHaveASlightlyWrongStart() {
    FeedEntity.Builder otherRoute = entity("r", "bus", CANCELED, "");
    otherRoute.getTripUpdateBuilder().getTripBuilder().setRouteId("fast");
    JsonNode reply =
        post(
            false,
            entity("near", "bus", SCHEDULED, "08:01", late(1, 2)),
            entity("far", "bus", SCHEDULED, "10:00", late(1, 9)),
            entity("gone", "bus", CANCELED, "08:01"),
            entity("bare", "bus", DUPLICATED, ""),
            on("20260602", entity("date", "bus", SCHEDULED, "", timed("A", "08:05"))),
            on("20260531", entity("eve", "bus", SCHEDULED, "", timed("A", "08:05"))),
            otherRoute);
    assertThat(reply.path("accepted").asInt()).isEqualTo(1);
    assertThat(reply.path("rejected")).hasSize(6);
    assertThat(rides("A", "B")).containsExactly("bus 08:02-08:12");
  }

  @Test
  void extraRunsWithTimesAreWholeCopies() {
    accept(
        entity("x", "bus", ADDED, "10:00", timed("A", "10:00"), timed("B", "10:10")),
        entity("y", "bus", ADDED, "", timed("A", "11:00"), timed("B", "11:10")),
        entity("back", "bus", ADDED, "12:00", timed("D", "12:00"), timed("A", "12:30")));
    assertThat(rides("A", "C"))
        .containsExactly("bus 08:00-08:40", "bus 10:00-10:40", "bus 11:00-11:40");
    assertThat(rides("D", "A")).containsExactly("bus 12:00-12:30");
  }

  @Test
  void anAddedTwinOfADuplicateIsPassedOver() {
    FeedEntity.Builder copy = entity("new", "bus", DUPLICATED, "");
    copy.getTripUpdateBuilder()
        .getTripPropertiesBuilder()
        .setTripId("more")
        .setStartTime("10:00:00");
    accept(copy, entity("old", "bus", ADDED, "10:00"));
    accept(entity("gone", "more", CANCELED, ""));
    assertThat(rides("A", "B")).containsExactly("bus 08:00-08:10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twinsInTwoMessagesAreOneVehicle(boolean isAddedFirst) {
    FeedEntity.Builder copy = entity("new", "bus", DUPLICATED, "");
    copy.getTripUpdateBuilder()
        .getTripPropertiesBuilder()
        .setTripId("more")
        .setStartTime("10:00:00");
    var twins = List.of(copy, entity("old", "bus", ADDED, "10:00"));
    (isAddedFirst ? twins.reversed() : twins).forEach(this::accept);
    assertThat(rides("A", "B")).hasSize(2);
    accept(entity("late", "bus", SCHEDULED, "10:00", late(1, 5)));
    assertThat(rides("A", "B")).containsExactly("bus 08:00-08:10", "bus 10:05-10:15");
    accept(entity("gone", "more", CANCELED, ""));
    assertThat(rides("A", "B")).containsExactly("bus 08:00-08:10");
  }

  @Test
  void aLateVehicleBeginsItsNextTripsLateUnlessAReportSaysOtherwise() {
    accept(entity("x", "one", SCHEDULED, "", late(1, 10)));
    assertThat(rides("J", "M")).containsExactly("one 08:10-08:20");
    assertThat(rides("K", "L")).containsExactly("two 08:20-08:28");
    assertThat(rides("L", "M")).containsExactly("three 08:28-08:33");
    accept(entity("y", "two", SCHEDULED, "", late(1, 0)));
    assertThat(rides("J", "M")).isEmpty();
    assertThat(rides("L", "M")).containsExactly("three 08:25-08:30");
    post(true, entity("x", "one", SCHEDULED, "", late(1, 3)));
    assertThat(rides("K", "L")).containsExactly("two 08:13-08:21");
    post(true);
    assertThat(rides("K", "L")).containsExactly("two 08:12-08:20");
  }

  @Test
  void aBusCatchesUpByAShorterStayAndNotByAHopInNoTime() {
    accept(entity("x", "stays", SCHEDULED, "", late(1, 10), late(2, 0).clearArrival()));
    assertThat(rides("N", "O")).containsExactly("stays 08:10-08:15");
  }

  @Test
  void aRiderWalksAcrossLongitude180() {
    for (String start : List.of("from=-179.9995,-17", "from_stop=east")) {
      String target = "/v1/journeys?to_stop=far&depart_at=2026-06-01T07:50:00+02:00&" + start;
      assertThat(ok(client.get(target)).at("/journeys/0/legs/1/trip").asString(""))
          .isEqualTo("isle");
    }
  }

  @Test
  void theNewestOfShuffledDatasetsCounts() {
    var minutes = new ArrayList<>(IntStream.rangeClosed(1, 12).boxed().toList());
    Collections.shuffle(minutes, new Random(1));
    for (int minute : minutes) {
      JsonNode reply = postDataset("", at("07:00") + 60L * minute, minute);
      // Without a look between them, only the rules know of the one before.
      if (minute % 2 == 0) continue;
      int newest = Collections.max(minutes.subList(0, minutes.indexOf(minute) + 1));
      assertThat(rides("A", "B"))
          .as("%s", reply)
          .singleElement()
          .asString()
          .startsWith("bus 08:%02d".formatted(newest));
    }
    rides("A", "B");
    assertThat(postDataset("", at("07:00"), 0).path("rejected").toString())
        .contains("later timestamp");
  }

  @Test
  void aWrongClockDoesNotSilenceItsFeed() throws InterruptedException {
    long now = Instant.now().getEpochSecond();
    postDataset("", now + 1_000_000, 1);
    postDataset("&ttl=1", now + 1000, 2);
    rides("A", "B");
    while (!postDataset("", 1, 3).path("rejected").isEmpty()) {
      Thread.sleep(100);
    }
    assertThat(rides("A", "B")).containsExactly("bus 08:03-08:13");
  }

  private JsonNode postDataset(String parameters, long timestamp, int minutesLate) {
    FeedMessage.Builder message = TransitTest.message(true);
    message.getHeaderBuilder().setTimestamp(timestamp);
    message.addEntity(on("20260601", entity("x", "bus", SCHEDULED, "", late(1, minutesLate))));
    return ok(client.post("feed=f" + parameters, message.build().toByteArray()));
  }

  @Test
  void aLoopsReportLandsOnThePassThatItsTimeFits() {
    madeAt = "08:25";
    for (var last : List.of(timed("E", "08:31"), late(4, 1).clearStopSequence().setStopId("E"))) {
      accept(entity("x", "loop", SCHEDULED, "", last));
      assertThat(rides("F", "E")).containsExactly("loop 08:10-08:31");
    }
    accept(entity("x", "loop", SCHEDULED, "", timed("E", "08:28"), timed("F", "08:38")));
    assertThat(rides("F", "E")).containsExactly("loop 08:38-08:58");
    madeAt = "07:55";
    accept(entity("x", "loop", SCHEDULED, "", timed("E", "08:16")));
    assertThat(rides("F", "E")).containsExactly("loop 08:26-08:46");
  }

  @Test
  void aStopWithOnlyAScheduledTimeIsKept() {
    StopTimeUpdate.Builder first = timed("D", "10:05");
    ReportForms.setScheduled(first.getDepartureBuilder(), at("10:00"));
    ReportForms.setScheduled(first.getArrivalBuilder(), at("10:00"));
    var last = StopTimeUpdate.newBuilder().setStopId("A").setScheduleRelationship(NO_DATA);
    assertThat(
            post(false, entity("x", "bus", REPLACEMENT, "", first, timed("B", "10:20"), last))
                .toString())
        .contains("scheduled_time");
    ReportForms.setScheduled(last.getArrivalBuilder(), at("10:30"));
    FeedEntity.Builder added = entity("x", "extra", ADDED, "", first, last);
    ReportForms.setNew(added.getTripUpdateBuilder().getTripBuilder());
    for (var entity : List.of(added, entity("x", "bus", REPLACEMENT, "", first, last))) {
      accept(entity);
      assertThat(rides("D", "A")).singleElement().asString().endsWith(" 10:05-10:35");
      JsonNode leg = firstLeg("D", "A", at("06:00"));
      assertThat(clock(leg, "planned_departure") + "-" + clock(leg, "planned_arrival"))
          .isEqualTo("10:00-10:30");
    }
  }

  @Test
  void aReportShutsDoors() {
    StopTimeUpdate.Builder full = timed("F", "08:10");
    ReportForms.setDoors(full, false, true);
    StopTimeUpdate.Builder through = StopTimeUpdate.newBuilder().setStopSequence(3);
    ReportForms.setDoors(through, true, false);
    accept(entity("x", "loop", SCHEDULED, "", full, through));
    assertThat(rides("F", "E")).isEmpty();
    assertThat(rides("E", "G")).isEmpty();
    assertThat(rides("E", "F")).containsExactly("loop 08:00-08:10");
    assertThat(rides("G", "E")).containsExactly("loop 08:20-08:30");
    // A service of 0.7.0 looks up the lower half of each sequence.
    var space = rig.node.client().space(TransitSpace.beside(FeedRig.SPACE));
    assertThat(space.readAll(Match.of(Report.class)))
        .flatMap(it -> it.says().calls())
        .map(it -> (int) it.sequence())
        .containsExactly(2, 3);
  }

  @Test
  void noHopIsMadeInNoTime() {
    var unknown = StopTimeUpdate.newBuilder().setStopSequence(2).setScheduleRelationship(NO_DATA);
    accept(entity("x", "loop", SCHEDULED, "", late(1, 20), unknown));
    assertThat(rides("E", "G")).containsExactly("loop 08:20-08:40");
    accept(entity("x", "loop", SCHEDULED, "", late(3, -15)));
    assertThat(rides("F", "G")).containsExactly("loop 08:00-08:05");
    accept(entity("x", "loop", SCHEDULED, "", late(1, 20), late(3, 4)));
    assertThat(rides("F", "G")).containsExactly("loop 08:22-08:24");
    accept(entity("x", "loop", SCHEDULED, "", late(1, 20), late(2, 0)));
    assertThat(rides("E", "F")).containsExactly("loop 08:20-08:25");
  }

  @Test
  void aVehicleThatKeepsAHeadwayStandsForTheNearestPlannedOne() {
    accept(
        entity("x", "often", SCHEDULED, "07:02"),
        entity("y", "often", SCHEDULED, "07:06"),
        entity("z", "often", ADDED, "07:38"));
    assertThat(departures()).containsExactly("07:02", "07:06", "07:20", "07:38", "07:40");
    accept(entity("x", "often", CANCELED, "07:02"), entity("y", "often", CANCELED, "07:06"));
    accept(entity("z", "often", CANCELED, "07:38"));
    assertThat(departures()).containsExactly("07:20", "07:40");
    post(true);
    assertThat(departures()).containsExactly("07:00", "07:20", "07:40");
  }

  @Test
  void withoutADateAMorningsReportIsAboutTonight() {
    madeAt = "00:30";
    accept(entity("x", "night", CANCELED, ""));
    assertThat(firstLeg("I", "H", at("22:00")).isMissingNode()).isFalse();
    madeAt = "09:00";
    accept(entity("x", "night", CANCELED, ""));
    assertThat(firstLeg("I", "H", at("22:00")).isMissingNode()).isTrue();
  }

  @Test
  void aRejectedEntityEndsItsPredecessorAndNoOther() {
    accept(entity("x", "bus", CANCELED, ""));
    FeedEntity.Builder position = FeedEntity.newBuilder().setId("p");
    position.getVehicleBuilder().getPositionBuilder().setBearing(1);
    JsonNode reply =
        post(
            false,
            entity("x", "bus", SCHEDULED, "", late(9, 1)),
            position,
            entity("", "bus", CANCELED, "").clearId(),
            entity("y", "loop", CANCELED, ""));
    assertThat(reply.path("accepted").asInt()).isEqualTo(1);
    assertThat(reply.path("rejected")).hasSize(2);
    assertThat(rides("A", "B")).containsExactly("bus 08:00-08:10");
    assertThat(rides("E", "F")).isEmpty();
  }

  /** Expected to fail: a stored report has no place for text, so the leg should say "Depot". */
  @Test
  void knownIssueALiveHeadsignIsPassedOver() {
    FeedEntity.Builder entity =
        entity("x", "bus", REPLACEMENT, "", timed("A", "08:00"), timed("C", "08:30"));
    var headsign =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8("Depot"))
            .build();
    entity
        .getTripUpdateBuilder()
        .getTripPropertiesBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(5, headsign).build());
    accept(entity);
    assertThat(firstLeg("A", "C", at("07:00")).toString())
        .contains("08:30")
        .doesNotContain("Depot");
  }

  private static FeedEntity.Builder entity(
      String id,
      String trip,
      TripDescriptor.ScheduleRelationship how,
      String start,
      StopTimeUpdate.Builder... calls) {
    var entity = FeedEntity.newBuilder().setId(id);
    var update = entity.getTripUpdateBuilder();
    update.getTripBuilder().setTripId(trip).setScheduleRelationship(how);
    if (!start.isEmpty()) update.getTripBuilder().setStartTime(start + ":00");
    for (var call : calls) update.addStopTimeUpdate(call);
    return entity;
  }

  private static FeedEntity.Builder on(String date, FeedEntity.Builder entity) {
    entity.getTripUpdateBuilder().getTripBuilder().setStartDate(date);
    return entity;
  }

  private static StopTimeUpdate.Builder late(int sequence, int minutes) {
    var call = StopTimeUpdate.newBuilder().setStopSequence(sequence);
    call.setDeparture(call.getArrivalBuilder().setDelay(60 * minutes));
    return call;
  }

  private static StopTimeUpdate.Builder timed(String stop, String time) {
    var call = StopTimeUpdate.newBuilder().setStopId(stop);
    call.setDeparture(call.getArrivalBuilder().setTime(at(time)));
    return call;
  }

  private static long at(String time) {
    return Instant.parse("2026-06-01T" + time + ":00+02:00").getEpochSecond();
  }

  private JsonNode post(boolean isFull, FeedEntity.Builder... entities) {
    FeedMessage.Builder message = TransitTest.message(isFull);
    message.getHeaderBuilder().setTimestamp(at(madeAt));
    for (var entity : entities) message.addEntity(entity.buildPartial());
    return ok(client.post("feed=f", message.buildPartial().toByteArray()));
  }

  private void accept(FeedEntity.Builder... entities) {
    assertThat(post(false, entities).path("rejected")).isEmpty();
  }

  private JsonNode firstLeg(String from, String to, long after) {
    return ok(client.get(
            "/v1/journeys?from_stop=%s&to_stop=%s&walk_m=0&within_s=21600&depart_at=%s"
                .formatted(from, to, Instant.ofEpochSecond(after))))
        .at("/journeys/0/legs/0");
  }

  /** Each vehicle from one stop to another, in the first half of the day. */
  private List<String> rides(String from, String to) {
    List<String> rides = new ArrayList<>();
    for (JsonNode leg = firstLeg(from, to, at("06:45"));
        !leg.isMissingNode();
        leg = firstLeg(from, to, at(clock(leg, "departure")) + 60)) {
      rides.add(
          "%s %s-%s"
              .formatted(
                  leg.path("trip").asString(), clock(leg, "departure"), clock(leg, "arrival")));
    }
    return rides;
  }

  private List<String> departures() {
    return rides("H", "I").stream().map(it -> it.substring(6, 11)).toList();
  }

  private static String clock(JsonNode leg, String field) {
    return leg.path(field).asString().substring(11, 16);
  }
}
