package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.index.load.Loader;
import meridian.osm.GridTown;
import meridian.osm.MapText;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** OSRM's API, on a high street that leads east to a roundabout and on to a motorway. */
@Timeout(120)
class OsrmTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final String ROUTE = "/route/v1/driving/";
  private static final String TABLE = "/table/v1/driving/";
  private static final String TRIP = "0.0005,0;0.002,0.0015";

  private static Embedded node;
  private static Service service;
  private static ServiceClient client;

  private static MapText town() {
    var map = new MapText();
    for (int id = 0; id <= 5; id++) {
      map.node(id, id, 0, "");
    }
    map.way(1, "highway=primary,name=High Street,ref=B1", 0, 1, 2, 3);
    map.way(2, "highway=primary,name=East Road", 3, 4, 5);
    map.node(10, 2, 1, "").node(11, 2, 2, "").node(12, 1, 2, "").node(13, 3, 2, "");
    map.way(3, "highway=residential,name=Große Straße", 2, 10, 11);
    map.way(4, "highway=residential,name=Top Road", 12, 11, 13);
    map.node(14, -3, 2, "").way(5, "route=ferry,name=Ferry", 12, 14);
    map.node(15, -4, 2, "").way(15, "highway=road,name=Quay", 14, 15);
    map.node(20, 6, -1, "").node(21, 7, 0, "").node(22, 6, 1, "");
    map.way(6, "highway=primary,junction=roundabout", 5, 20, 21, 22, 5);
    map.node(23, 6, -3, "").way(7, "highway=road,name=South Road,tunnel=yes", 20, 23);
    map.node(24, 6, 3, "").way(8, "highway=road,name=North Road", 22, 24);
    map.node(25, 9, 0, "").node(26, 11, 0, "").way(9, "highway=primary,name=Far Road", 21, 25, 26);
    map.node(30, 8, 3, "").node(31, 14, 3, "").node(32, 18, 3, "").node(33, 24, 3, "");
    map.way(10, "highway=motorway,ref=M1", 30, 31, 32, 33);
    map.node(34, 9, 2, "").way(11, "highway=motorway_link,oneway=yes", 25, 34, 31);
    map.node(35, 22, 2, "").node(36, 26, 2, "").node(37, 26, 0, "");
    map.way(12, "highway=motorway_link,oneway=yes,destination=Port", 32, 35, 36);
    // The slip road beside this one leads only off the map, and this one comes only from there.
    map.node(38, 10, 2, "").way(14, "highway=road,oneway=yes", 38, 26);
    map.node(40, 0.5, -3, "barrier=bollard").node(41, 0.5, -4, "").node(42, 3, -4, "");
    map.way(16, "highway=road,oneway=yes", 42, 41, 40, 42).way(17, "highway=road", 4, 42);
    map.node(43, 3, -6, "barrier=bollard").node(44, 5, -6, "");
    map.way(18, "highway=road", 42, 43, 44, 42);
    return map.way(13, "highway=motorway_link,oneway=yes", 35, 37);
  }

  @BeforeAll
  static void serve(@TempDir Path folder) throws Exception {
    node = Embedded.start();
    new Loader(node.client(), "town", Deployment.withPartitions(1), _ -> {})
        .load(town().read(folder), List.of(), false);
    service = new Service(node.client(), "town", Service.Options.privately(false), _ -> {});
    client = new ServiceClient(service.url(), Optional.empty());
  }

  @AfterAll
  static void stop() {
    service.close();
    node.close();
  }

  private static JsonNode route(String request) {
    return client.get(ROUTE + request).at("/routes/0");
  }

  /** Places fall on segments, on bends and junctions, and beyond dead ends. */
  @Test
  void aReplyWithoutALineSaysAllElseAsOneWithIt() {
    var random = new SplittableRandom(1);
    Supplier<String> place =
        () -> random.nextInt(-1, 12) / 2000.0 + "," + random.nextInt(0, 6) / 2000.0;
    for (int i = 0; i < 300; i++) {
      String trip = ROUTE + place.get() + ";" + place.get() + "?stale=ok&overview=";
      var whole = (ObjectNode) client.get(trip + "full");
      ((ObjectNode) whole.at("/routes/0")).remove("geometry");
      var bare = (ObjectNode) client.get(trip + "false");

      assertThat(bare.without("run").toString())
          .as(trip)
          .isEqualTo(whole.without("run").toString());
    }
  }

  private static String describe(JsonNode step) {
    return Stream.of(
            "/maneuver/type",
            "/maneuver/modifier",
            "/maneuver/exit",
            "/name",
            "/ref",
            "/destinations")
        .map(field -> step.at(field).asString(""))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining(" "));
  }

  private static double sum(List<JsonNode> numbers) {
    return numbers.stream().mapToDouble(JsonNode::asDouble).sum();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          0.0005,0;0.0022,0.0015 > depart High Street B1, turn left Große Straße, arrive right Große Straße
          0.002,0.001;0,0.002 > depart Große Straße, end of road left Top Road, arrive Top Road
          0.001,0;0.006,0.002 > depart High Street B1, new name straight East Road, roundabout slight right 3 North Road, exit roundabout slight right 3 North Road, arrive North Road
          0.004,0;0.0065,-0.0005 > depart East Road, roundabout slight right, arrive
          0.008,0;0.026,0 > depart Far Road, on ramp left, merge slight left M1, off ramp slight right Port, fork slight right, arrive
          0.0015,0.002;-0.0035,0.002 > depart Top Road, notification straight Ferry, notification straight Quay, arrive Quay
          0.009,0.003;0.023,0.003 > depart M1, arrive M1
          0.0005,0;0,0&bearings=90,20; > depart High Street B1, new name straight East Road, roundabout slight right 4 East Road, exit roundabout slight right 4 East Road, new name straight High Street B1, arrive High Street B1
          0.002,0.00202;0,0.002&bearings=0,20; > depart Große Straße, end of road left Top Road, arrive Top Road
          0.0025,0.002;0.00302,0.0021&approaches=;curb > depart Top Road, continue uturn Top Road, arrive right Top Road
          0.004,0;0.004,0 > depart East Road, arrive East Road
          """)
  void stepsSayWhatADriverMustDoAndAddUpToTheRoute(String request, String expected) {
    JsonNode route = route((request + "&steps=true&annotations=true").replaceFirst("&", "?"));
    List<JsonNode> steps = route.at("/legs/0/steps").valueStream().toList();
    assertThat(steps.stream().map(OsrmTest::describe)).containsExactly(expected.split(", ", -1));
    for (String total : List.of("duration", "distance")) {
      assertThat(route.path(total).asDouble())
          .isCloseTo(sum(steps.stream().map(step -> step.path(total)).toList()), within(0.3))
          .isCloseTo(
              sum(route.at("/legs/0/annotation/" + total).valueStream().toList()), within(0.1));
    }
  }

  @Test
  void aStopAtABollardOnAOneWayStreetMovesToARoadThatCanBePassed() {
    assertThat(route("0.0035,0;0.0004,-0.0029;0.0035,0").path("legs")).hasSize(2);
  }

  @Test
  void theKerbCountsOnAOneWayStreetThatTrafficHasOpenedBothWays() {
    client.post("/v1/traffic?add=true", "41,42,9000");
    JsonNode route = route("0.0035,0;0.001,-0.0041?approaches=;curb&annotations=nodes");
    client.post("/v1/traffic?add=true", "41,42,reset");
    assertThat(route.at("/legs/0/annotation/nodes")).hasToString("[3,4,42,41,42]");
  }

  @Test
  void aRepeatedFinishMovesOffItsScrapOnce() {
    String trip = "0.004,0;0.0101,0.0018";
    JsonNode repeated = route(trip + ";0.0101,0.0018");
    assertThat(repeated.at("/legs/1/duration").asDouble(-1)).isZero();
    assertThat(repeated.path("duration").asDouble())
        .isEqualTo(route(trip).path("duration").asDouble());
  }

  /** The first two lie on a road that only enters the map, the last two on one that only leaves. */
  @Test
  void stopsThatTheirScrapJoinsStayThoughAnotherStopMoves() {
    String entering = "0.0101,0.0018;0.0103,0.0014";
    String leaving = "0.023,0.002;0.025,0.002";
    JsonNode legs = route(entering + ";0.004,0;0.0101,0.0018;0.004,0;" + leaving).path("legs");
    assertThat(legs.at("/0/distance")).isEqualTo(route(entering).path("distance"));
    assertThat(legs.at("/5/distance")).isEqualTo(route(leaving).path("distance"));
  }

  @Test
  void aDurationIsThatOfMeridiansOwnRouteAfterTheLastWrite() {
    client.post("/v1/traffic", "2,10,123457");
    JsonNode route = route(TRIP + ".json?&alternatives=true&hints=;&annotations=datasources,nodes");
    assertThat(Math.round(route.path("duration").asDouble() * 1000))
        .isEqualTo(client.get("/v1/route?from=0.0005,0&to=0.002,0.0015").path("time").asLong());
    assertThat(route.at("/legs/0/annotation/nodes")).hasToString("[0,1,2,10,11]");
    assertThat(route.at("/legs/0/annotation/datasources")).hasToString("[0,0,1,0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          overview=full&geometries=geojson > /geometry/coordinates > [[5.0E-4,0.0],[0.001,0.0],[0.002,0.0],[0.002,0.001],[0.002,0.0015]]
          geometries=geojson > /geometry/coordinates > [[5.0E-4,0.0],[0.002,0.0],[0.002,0.0015]]
          geometries=polyline > /geometry > "?cB?kHkH?"
          geometries=polyline6 > /geometry > "?g^?w|Aw|A?"
          overview=false > /geometry > ''
          """)
  void aLineComesInEachForm(String options, String field, String expected) {
    assertThat(route(TRIP + "?" + options).at(field)).hasToString(expected);
  }

  @Test
  void coordinatesMayBeAPolylineWhoseQuestionMarksAreNotEscaped() {
    for (String line :
        List.of("polyline(?cBkHkH)", "polyline(%3FcBkHkH).json", "polyline6(?g%5Ew%7CAw%7CA)")) {
      assertThat(route(line + "?steps=true")).isEqualTo(route(TRIP + "?steps=true"));
      assertThat(route(line)).isEqualTo(route(TRIP));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          0.001,0;0.002,0.0005;0.003,0?continue_straight=false > [[1,2,10], [10,2,3]]
          0.001,0;0.002,0.0005;0.003,0?continue_straight=true > [[1,2,10], [2,10,11,13,11,10,2,3]]
          0.001,0;0.002,0.001;0.003,0?waypoints=0;2 > [[1,2,10,11,13,11,10,2,3]]
          0.002,0.001;0.003,0.002;0.002,0.001? > [[10,11,13], [13,11,10]]
          0.001,0;0.0021,0.0005?approaches=;curb > [[1,2,10]]
          0.001,0;0.0019,0.0005?approaches=;curb > [[1,2,10,11,13,11,10,2]]
          0.008,0;0.009,0.0015;0.007,0?continue_straight=false > [[21,25], [25,21]]
          0.003,-0.004;0.003,-0.006;0.005,-0.006?continue_straight=false > [[42,43], [43,42,44]]
          0.006,-0.002;0.007,0? > [[20,21]]
          0.006,-0.002;0.007,0?bearings=0,10; > [[23,20,21]]
          """)
  void optionsDecideHowTheCarMeetsEachStop(String request, String nodesOfLegs) {
    assertThat(route(request + "&annotations=nodes").findValues("nodes")).hasToString(nodesOfLegs);
  }

  @Test
  void eachCellOfATableIsItsPairsRoute() {
    List<String> places = List.of("0.0005,0", "0.0025,0.002", "0.006,0.002");
    JsonNode table =
        client.get(TABLE + String.join(";", places) + "?sources=2;0&annotations=distance,duration");
    assertThat(table.path("sources").findValuesAsString("name"))
        .containsExactly("North Road", "High Street");
    for (int row = 0; row < 2; row++) {
      for (int column = 0; column < places.size(); column++) {
        JsonNode route = route(places.get(2 - 2 * row) + ";" + places.get(column));
        assertThat(table.path("durations").path(row).path(column))
            .isEqualTo(route.path("duration"));
        assertThat(table.path("distances").path(row).path(column))
            .isEqualTo(route.path("distance"));
      }
    }
  }

  /** No road leads to the motorway's start, which is 950 m from the town's. */
  @Test
  void aTableHasNullOrAnEstimateWhereThereIsNoRoute() {
    String request = TABLE + "0,0;0.008,0.003?radiuses=5;5&sources=0;0";
    assertThat(client.get(request).at("/durations/0")).hasToString("[0.0,null]");
    JsonNode table = client.get(request + "&fallback_speed=10&scale_factor=2");
    assertThat(table.at("/durations/0/1").asDouble()).isCloseTo(190, within(0.1));
    assertThat(table.path("fallback_speed_cells")).hasToString("[[0,1],[1,1]]");
  }

  @Test
  void aUrlMayListThousandsOfCoordinates() {
    String many = "0.000500000,0.0000000;".repeat(3999) + "0.004,0";
    JsonNode durations =
        client.get(TABLE + many + "?sources=" + "0;".repeat(69) + "3999").path("durations");
    assertThat(durations).hasSize(70).allMatch(row -> row.size() == 4000);
    assertThat(durations.at("/69/0")).isEqualTo(route("0.004,0;0.0005,0").path("duration"));
  }

  private static Service region(String part) throws Exception {
    Service.Options usual = Service.Options.privately(true);
    var options =
        new Service.Options(
            usual.host(),
            0,
            1,
            usual.cacheBytes() / 4,
            true,
            usual.warmUp(),
            usual.maxLag(),
            usual.credentials(),
            Optional.of(Region.parse(part, Optional.empty(), 0)),
            usual.origins(),
            Service.Options.USUAL_TOKEN_LEASE,
            usual.staleness());
    return new Service(node.client(), "grid", options, _ -> {});
  }

  @Test
  void aRegionsServiceAnswersAsOneWithTheWholeMap(@TempDir Path folder) throws Exception {
    new Loader(node.client(), "grid", Deployment.withPartitions(2), _ -> {})
        .load(GridTown.of(40, "").read(folder), List.of(), false);
    String corners = "0.0005,0;0.038,0.0385;0.0385,0.001;0,0.0375";
    try (var whole = new Service(node.client(), "grid", Service.Options.privately(false), _ -> {});
        Service first = region("1/2");
        Service second = region("2/2")) {
      for (String target :
          List.of(
              ROUTE + corners + "?steps=true&annotations=true",
              TABLE + corners + "?annotations=duration,distance",
              "/nearest/v1/driving/0.0005,0.0002?number=5")) {
        List<JsonNode> replies =
            Stream.of(whole, first, second)
                .map(each -> new ServiceClient(each.url(), Optional.empty()).get(target))
                .<JsonNode>map(reply -> ((ObjectNode) reply).without("run"))
                .toList();
        assertThat(replies).containsOnly(replies.getFirst());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"car", "Driving", "driving-traffic", "business"})
  void aProfileThatNamesNoOtherVehicleIsACars(String profile) {
    assertThat(client.get("/route/v1/" + profile + "/" + TRIP).at("/routes/0"))
        .isEqualTo(route(TRIP));
  }

  @Test
  void theLastValueOfARepeatedOptionCounts() {
    assertThat(
            route(TRIP + "?overview=false&wait_ms=0&radiuses=50;%2B50&overview=full&wait_ms=15000"))
        .isEqualTo(route(TRIP + "?overview=full"));
  }

  @Test
  void aLiveSpeedIsMarkedAlthoughItEqualsTheMaps() {
    String request = "0.001,0.002;0.003,0.002?annotations=true";
    JsonNode before = route(request);
    client.post("/v1/speeds", "12,11,25");
    assertThat(route(request).path("duration")).isEqualTo(before.path("duration"));
    assertThat(route(request).at("/legs/0/annotation/datasources")).hasToString("[1,0]");
    client.post("/v1/traffic", "12,11,reset");
    assertThat(route(request)).isEqualTo(before);
  }

  @Test
  void theLineOfATripThatGoesNowhereHasTwoPointsOnBothApis() {
    assertThat(client.get("/v1/route?from=2&to=2&geometry=true").path("geometry")).hasSize(2);
    assertThat(route("0.002,0;0.002,0?geometries=geojson").at("/geometry/coordinates")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"90,'[1,2]'", "270,'[2,1]'"})
  void nearestListsASegmentsNodesInTheOrderOfTheBearing(int bearing, String nodes) {
    JsonNode found = client.get("/nearest/v1/driving/0.0016,0?bearings=" + bearing + ",20");
    assertThat(found.at("/waypoints/0/nodes")).hasToString(nodes);
  }

  @Test
  void nearestListsSegmentsByTheirDistance() {
    JsonNode found = client.get("/nearest/v1/driving/0.0016,0.0003?number=2").path("waypoints");
    assertThat(found.findValues("nodes")).hasToString("[[1,2], [2,10]]");
    assertThat(found.findValuesAsString("name")).containsExactly("High Street", "Große Straße");
    assertThat(found.at("/1/location")).hasToString("[0.002,3.0E-4]");
    assertThat(found.at("/1/distance").asDouble()).isCloseTo(44.5, within(0.1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          /route/v1/driving/ > InvalidUrl
          /routing/v1/driving/0,0;0,0 > InvalidService
          /route/v2/driving/0,0;0,0 > InvalidVersion
          /route/v1/driving/0,0;0,x > InvalidQuery
          /route/v1/driving/0,0;0,NaN > InvalidQuery
          /route/v1/driving/polyline(cBc) > InvalidQuery
          /route/v1/driving/0,0;0,0?steps=yes > InvalidQuery
          /route/v1/driving/0,0;0,0?stops=true > InvalidQuery
          /route/v1/driving/0,0;0,0?stale=yes > InvalidQuery
          /route/v1/driving/0,0 > InvalidOptions
          /route/v1/driving/0,0;0,0?bearings=0,10 > InvalidOptions
          /route/v1/driving/0,0;0,0?bearings=361,10; > InvalidOptions
          /nearest/v1/driving/0,0?number=0 > InvalidOptions
          /table/v1/driving/0,0;0,0?sources=2 > InvalidOptions
          /table/v1/driving/0,0;0,0?scale_factor=0 > InvalidOptions
          /route/v1/driving/0,0;0,91 > InvalidValue
          /route/v1/foot/0,0;0,0 > InvalidValue
          /route/v1/Pedestrian/0,0;0,0 > InvalidValue
          /table/v1/cycling-regular/0,0;0,0 > InvalidValue
          /nearest/v1/city_bus/0,0 > InvalidValue
          /route/v1/driving/0,0;0,0?exclude=toll > InvalidValue
          /route/v1/driving/0,0;0,0?waypoints=0 > InvalidValue
          /route/v1/driving/0,0;0,-0.001?radiuses=;100 > NoSegment
          /nearest/v1/driving/0,0?bearings=0,10&radiuses=100 > NoSegment
          /route/v1/driving/0,0;0.008,0.003?radiuses=5;5 > NoRoute
          /nearest/v1/driving/0,0?number=5000 > TooBig
          /match/v1/driving/0,0;0,0 > NotImplemented
          /trip/v1/driving/0,0;0,0 > NotImplemented
          /tile/v1/driving/tile(1,2,13).mvt > NotImplemented
          """)
  void aRefusalHasOsrmsCode(String target, String code) {
    assertThat(refusal("GET", target, "")).isEqualTo("400 " + code);
  }

  private static String refusal(String method, String target, String body) {
    var request =
        HttpRequest.newBuilder(service.url().resolve(target))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    var reply = HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    JsonNode json = JsonMapper.shared().readTree(reply.body());
    assertThat(json.path("message").asString()).isNotEmpty();
    return (reply.statusCode() + " " + json.path("code").asString("")).strip();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          GET > /route > '' > 404 InvalidUrl
          GET > /route/v1/driving/0,0/0,0 > '' > 404 InvalidUrl
          GET > /v1/nothing > '' > 404
          PUT > /route/v1/driving/0,0;0,0 > '' > 405 InvalidMethod
          GET > /route/v1/driving/0,0;0,0 > text > 400 InvalidQuery
          POST > /route/v1/driving > '' > 400 InvalidQuery
          POST > /route/v1/driving > {} > 400 InvalidQuery
          POST > /route/v1/driving > {"coordinates":[[0,0],[0,0] > 400 InvalidQuery
          POST > /route/v1/driving > {"coordinates":[[0,0],[0,0,0]]} > 400 InvalidQuery
          POST > /route/v1/driving > {"coordinates":[[0,0],[0,{}]]} > 400 InvalidQuery
          POST > /route/v1/driving > {"coordinates":[[0,0],[0,0]],"stops":true} > 400 InvalidQuery
          POST > /route/v1/driving > {"coordinates":[[0,0]]} > 400 InvalidOptions
          POST > /route/v1/driving > {"coordinates":[[0,0],[0,0]],"format":"flatbuffers"} > 400 NotImplemented
          POST > /match/v1/driving > {"coordinates":[[0,0],[0,0]]} > 400 NotImplemented
          POST > /route/v1/foot > {"coordinates":[[0,0],[0,0]]} > 400 InvalidValue
          """)
  void soHasOneOfAnotherMethodOrPath(String method, String target, String body, String expected) {
    assertThat(refusal(method, target, body)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          route > ?steps=true&bearings=270,20;&radiuses=unlimited;50 > "steps":true,"bearings":[[270,20],null],"radiuses":["unlimited",50]
          route > ?annotations=nodes,speed&overview=false > "annotations":["nodes","speed"],"overview":"false","exclude":[],"hints":[null,"x"],"format":"json"
          table > ?sources=1&annotations=duration,distance > "sources":[1],"annotations":true
          nearest > ?number=2&approaches=curb; > "number":2,"approaches":["curb",null]
          """)
  void aPostIsAnsweredAsItsUrlWouldBe(String name, String query, String fields) {
    String path = "/" + name + "/v1/driving";
    JsonNode expected = ((ObjectNode) client.get(path + "/" + TRIP + query)).without("run");
    for (String coordinates : List.of("[[5e-4,0],[0.002,0.0015]]", "\"polyline(?cBkHkH)\"")) {
      String body = "{\"coordinates\":%s,%s}".formatted(coordinates, fields);
      JsonNode reply = ((ObjectNode) client.post(path + "?wait_ms=9000", body)).without("run");
      assertThat(reply).isEqualTo(expected);
    }
  }

  @Test
  void eachLegMayHaveItsOwnLine() {
    JsonNode route = route(TRIP + ";0.002,0.002?overview=by_legs&geometries=geojson");
    assertThat(route.has("geometry")).isFalse();
    assertThat(route.at("/legs/0/geometry"))
        .isEqualTo(route(TRIP + "?overview=full&geometries=geojson").path("geometry"));
    assertThat(route.at("/legs/1/geometry/coordinates"))
        .hasToString("[[0.002,0.0015],[0.002,0.002]]");
  }

  @Test
  void nearestAnswersEachOfSeveralCoordinatesByItself() {
    String nearest = "/nearest/v1/driving/0.0016,0.0003";
    JsonNode groups = client.get(nearest + ";1,1?number=2&radiuses=;99").path("waypoints");
    assertThat(groups.path(0)).isEqualTo(client.get(nearest + "?number=2").path("waypoints"));
    assertThat(groups.at("/1/code").asString()).isEqualTo("NoSegment");
  }
}
