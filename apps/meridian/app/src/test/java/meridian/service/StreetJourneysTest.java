package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Random;
import meridian.osm.GridTown;
import meridian.osm.MapText;
import meridian.osm.ProfileFile;
import meridian.transit.FeedText;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import tools.jackson.databind.JsonNode;

/** Journeys between positions, with and without a map. A block of the town is 111 metres long. */
@Timeout(300)
class StreetJourneysTest {
  private static final double BLOCK_METRES = 111.195;
  private static final String WHEN = "&depart_at=2026-06-01T07:45:00+02:00&within_s=20000";

  @TempDir Path folder;
  private final FeedRig rig = new FeedRig(Embedded.start());
  private TransitClient client;

  /** A is in the town's corner, B beyond its river, and the others are far away. */
  @BeforeEach
  void loadTimetable() throws Exception {
    FeedText feed =
        FeedText.small()
            .replace("stops.txt", "52.00,13", "0,0")
            .replace("stops.txt", "52.01,13", "0,0.026")
            .replace("stops.txt", "52.04,13", "0,0.2")
            .replace("stops.txt", "52.05,13", "0,0.3");
    new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {})
        .load(
            List.of(GtfsFeed.read("town", feed.zip(folder.resolve("feed.zip")))),
            false,
            Deployment.withPartitions(1));
    client = new TransitClient(rig.serve(_ -> {}).url());
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  /** Only a motorway crosses the river in the south, and a street ten blocks to the north. */
  private void loadMap() throws Exception {
    MapText map =
        GridTown.of(25, "")
            .node(90_000, 26, 0, "")
            .node(90_010, 26, 10, "")
            .way(5000, "highway=residential", GridTown.node(24, 10), 90_010, 90_000)
            .way(5001, "highway=motorway,oneway=no", GridTown.node(24, 0), 90_000)
            .node(90_001, 26, 1, "")
            .node(90_002, 25, 0.5, "barrier=gate,locked=yes")
            .way(5002, "highway=footway,bridge=yes", GridTown.node(24, 3), 90_003, 90_001, 90_000)
            .node(90_003, 26, 3, "")
            .way(5003, "highway=footway,access=private", GridTown.node(24, 1), 90_001)
            .way(5004, "highway=footway", GridTown.node(24, 1), 90_002, 90_000);
    rig.loader(2, _ -> {}).load(map.read(folder), List.of(), false);
    client = new TransitClient(rig.serve(_ -> {}).url());
  }

  private JsonNode journeys(String query) {
    return ok(client.get("/v1/journeys?" + query + WHEN)).path("journeys");
  }

  private static double seconds(JsonNode leg) {
    return (double) Duration.between(time(leg, "departure"), time(leg, "arrival")).toSeconds();
  }

  private static OffsetDateTime time(JsonNode leg, String field) {
    return OffsetDateTime.parse(leg.path(field).asString());
  }

  @Test
  void aWalkIsStraightUntilAMapIsLoaded() throws Exception {
    String trip = "from=0.003,0.004&to=0.3,0.001&geometry=true";
    JsonNode legs = journeys(trip).at("/0/legs");
    assertThat(legs.findValuesAsString("mode")).containsExactly("walk", "ride", "walk");
    assertThat(seconds(legs.get(0))).isCloseTo(5 * BLOCK_METRES / 1.2, within(2.0));
    assertThat(legs.at("/0/arrival").asString()).isEqualTo("2026-06-01T08:00:00+02:00");
    assertThat(client.get("/v1/journeys?" + trip + "&drive_m=900").statusCode()).isEqualTo(503);

    loadMap();
    legs = journeys(trip).at("/0/legs");
    assertThat(seconds(legs.get(0))).isCloseTo(7 * BLOCK_METRES / 1.2, within(2.0));
    assertThat(legs.at("/0/geometry").size()).isGreaterThan(7);
    assertThat(seconds(legs.get(2))).as("off the map").isCloseTo(BLOCK_METRES / 1.2, within(2.0));
    assertThat(journeys(trip + "&access_m=700")).isEmpty();
  }

  @Test
  void walksIgnoreOneWayStreetsAndClosuresButKeepOffMotorways() throws Exception {
    loadMap();
    rig.ok("PUT /v1/incidents/works", "{\"edges\":[[1,2],[2,1],[1,1001],[1001,1]]}");
    var random = new Random(1);
    for (int i = 0; i < 60; i++) {
      // One end lies along a street and the other along an avenue, so no walk doubles back.
      double[] from = {random.nextDouble(24), i == 0 ? 0 : random.nextInt(25)};
      double[] to = {i == 0 ? 0 : random.nextInt(25), i == 0 ? 0 : random.nextDouble(24)};
      double blocks = Math.abs(from[0] - to[0]) + Math.abs(from[1] - to[1]);
      String ends = "%s=%.6f,%.6f&%s=%.6f,%.6f&access_m=3000";
      JsonNode there =
          journeys(
              ends.formatted(
                  "from", from[0] / 1000, from[1] / 1000, "to", to[0] / 1000, to[1] / 1000));
      JsonNode back =
          journeys(
              ends.formatted(
                  "to", from[0] / 1000, from[1] / 1000, "from", to[0] / 1000, to[1] / 1000));
      assertThat(seconds(there.get(0)))
          .isCloseTo(blocks * BLOCK_METRES / 1.2, within(3.0))
          .isEqualTo(seconds(back.get(0)));
    }
    JsonNode overTheRiver = journeys("from=0.024,0.001&to_stop=B&access_m=2500&max_changes=0");
    assertThat(seconds(overTheRiver.get(0))).isCloseTo(21 * BLOCK_METRES / 1.2, within(3.0));
  }

  @Test
  void walksTakeTheFootbridgeOnceTheFootProfileIsLoadedButNoPrivatePathOrLockedGate()
      throws Exception {
    loadMap();
    rig.load(ProfileFile.named("foot"), folder.resolve("map.osm"), _ -> {});
    rig.ok("GET /v1/route?from=1&to=2&profile=foot", "");
    JsonNode overTheRiver = journeys("from=0.023,0.001&to_stop=B&access_m=2500&max_changes=0");
    assertThat(seconds(overTheRiver.get(0))).isCloseTo(8 * BLOCK_METRES / 1.2, within(3.0));
    JsonNode legs = journeys("from=0.024,0.005&to_stop=D&drive_m=1000&access_m=100").at("/0/legs");
    assertThat(legs.findValuesAsString("mode")).containsExactly("drive", "ride");
  }

  @Test
  void aWalkLeavesAndEntersAnEnclosedPathByItsPrivateDrive() throws Exception {
    MapText map =
        GridTown.of(6, "")
            .node(90_001, -1, 2, "")
            .node(90_002, -2, 2, "")
            .node(90_003, -2, 3, "")
            .way(5000, "highway=service,access=private", GridTown.node(0, 2), 90_001)
            .way(5001, "highway=footway", 90_001, 90_002, 90_003);
    rig.loader(2, _ -> {}).load(map.read(folder), List.of(), false);
    client = new TransitClient(rig.serve(_ -> {}).url());
    rig.load(ProfileFile.named("foot"), folder.resolve("map.osm"), _ -> {});
    rig.ok("GET /v1/route?from=1&to=2&profile=foot", "");
    for (String trip : List.of("from=-0.002,0.003&to=0,0", "to=-0.002,0.003&from=0,0")) {
      assertThat(journeys(trip)).as(trip).isNotEmpty();
      assertThat(seconds(journeys(trip).get(0))).isCloseTo(5 * BLOCK_METRES / 1.2, within(3.0));
      assertThat(journeys(trip + "&access_m=250")).as("too far").isEmpty();
    }
  }

  @Test
  void aJamMakesADriverMissTheTrain() throws Exception {
    loadMap();
    String trip = "from=0.024,0.005&to_stop=D&drive_m=1000&geometry=true";
    JsonNode legs = journeys(trip).at("/0/legs");
    assertThat(legs.findValuesAsString("mode")).containsExactly("drive", "ride");
    assertThat(legs.at("/1/trip").asString()).isEqualTo("train");
    long millis = rig.ok("GET /v1/route?from=0.024,0.005&to=0.026,0", "").path("time").asLong();
    assertThat(seconds(legs.get(0))).isEqualTo(Math.ceil((double) millis / 1000) + 60);

    long run =
        rig.ok("POST /v1/traffic", "25,90000,2000000 90010,90000,2000000").at("/runs/1").asLong();
    JsonNode jammed = ok(client.get("/v1/journeys?" + trip + WHEN));
    assertThat(jammed.path("journeys")).isEmpty();
    assertThat(jammed.path("road_run").asLong()).isGreaterThanOrEqualTo(run);
  }

  @Test
  void anAreaHoldsJustThePlacesThatAJourneyReaches() {
    var random = new Random(2);
    for (String side : List.of("from", "to")) {
      boolean forward = side.equals("from");
      String terms =
          forward
              ? "from=0.001,0.001&depart_at=2026-06-01T05:55:00Z"
              : "to=0.3,0.001&arrive_by=2026-06-01T06:32:00Z";
      JsonNode area =
          ok(client.get("/v1/isochrone?mode=transit&seconds=2300&" + terms))
              .at("/features/0/geometry/coordinates");
      assertThat(area).hasSize(forward ? 2 : 3);
      int inside = 0;
      for (int i = 0; i < 150; i++) {
        double east = List.of(0.026, forward ? 0.3 : 0).get(i % 2) + random.nextDouble(-0.01, 0.01);
        var point = new Coordinate(east, random.nextDouble(-0.01, 0.01));
        String target =
            "/v1/journeys?%s&%s=%.6f,%.6f"
                .formatted(terms, forward ? "to" : "from", point.x, point.y);
        // The grid's squares are 66 metres wide.
        if (contains(area, point)) {
          inside++;
          assertThat(ok(client.get(target + "&within_s=2400&access_m=1100")).path("journeys"))
              .as(target)
              .isNotEmpty();
        } else {
          assertThat(ok(client.get(target + "&within_s=2200&access_m=900")).path("journeys"))
              .as(target)
              .isEmpty();
        }
      }
      assertThat(inside).isBetween(15, 135);
    }
    assertThat(client.get("/v1/isochrone?from=0,0&seconds=60&walk_m=5").body())
        .contains("mode=car");
  }

  private static boolean contains(JsonNode polygons, Coordinate point) {
    return polygons
        .valueStream()
        .map(rings ->
            rings
                .get(0)
                .valueStream()
                .map(it -> new Coordinate(it.get(0).asDouble(), it.get(1).asDouble())))
        .anyMatch(ring -> PointLocation.isInRing(point, ring.toArray(Coordinate[]::new)));
  }
}
