package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import meridian.index.load.Loader;
import meridian.osm.MapText;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What replies say of positions on a scrap of road, and on a road that is closed. */
@Timeout(120)
class PositionsTest {
  private static final String SHOP = "0.0025,0.0";
  private static final String HOUSE = "0.0095,0.0";
  private static final String GATE = "0.003,-0.0012";
  private static final String FARM = "0.003,-0.0029";

  private static Embedded node;
  private static Service service;
  private static ServiceClient client;

  /** A street of ten nodes, and a lane behind a private road. */
  @BeforeAll
  static void serve(@TempDir Path folder) throws Exception {
    var map = new MapText();
    LongStream.rangeClosed(1, 10).forEach(id -> map.node(id, (double) id, 0, ""));
    map.way(1, "highway=road", LongStream.rangeClosed(1, 10).toArray());
    map.node(11, 3, -1, "").node(12, 3, -3, "");
    map.way(2, "highway=road,access=private", 3, 11).way(3, "highway=road", 11, 12);
    node = Embedded.start();
    new Loader(node.client(), "town", Deployment.withPartitions(1), _ -> {})
        .load(map.read(folder), List.of(), false);
    service = new Service(node.client(), "town", Service.Options.privately(false), _ -> {});
    client = new ServiceClient(service.url(), Optional.empty());
  }

  @AfterAll
  static void stop() {
    service.close();
    node.close();
  }

  private static JsonNode route(String from, String to) {
    return client.get("/v1/route?geometry=true&from=" + from + "&to=" + to);
  }

  private static JsonNode table(List<String> places) {
    String list = String.join("%7C", places);
    return client.get("/v1/table?from=" + list + "&to=" + list);
  }

  @Test
  void onlyTheTripsThatLeaveAScrapMoveOffIt() {
    List<String> places = List.of(GATE, FARM, SHOP, "12");
    JsonNode table = table(places);
    for (int i = 0; i < places.size(); i++) {
      for (int j = 0; j < places.size(); j++) {
        assertThat(table.path("times").path(i).path(j))
            .isEqualTo(route(places.get(i), places.get(j)).path("time"));
      }
    }
    assertThat(route(GATE, FARM).path("length").asInt()).isEqualTo(189);
    assertThat(route(SHOP, FARM).at("/to_snap/distance"))
        .isEqualTo(table.at("/to_snap_distances/1"))
        .isEqualTo(table(List.of(GATE, FARM)).at("/to_snap_distances/1"));
  }

  @Test
  void aPostedTableTakesEveryFormOfPlaceAndGivesItsRoutesLengths() {
    String places = "[[%s],\"%s\",[%s],12,\"4\"]".formatted(GATE, FARM, SHOP);
    JsonNode table =
        client.post("/v1/table?distances=true", "{\"from\":%s,\"to\":%1$s}".formatted(places));
    List<String> same = List.of(GATE, FARM, SHOP, "12", "4");
    for (int i = 0; i < same.size(); i++) {
      for (int j = 0; j < same.size(); j++) {
        JsonNode route = route(same.get(i), same.get(j));
        assertThat(table.path("times").path(i).path(j)).isEqualTo(route.path("time"));
        assertThat(table.path("distances").path(i).path(j))
            .isEqualTo(route.path(route.has("length") ? "length" : "time"));
      }
    }
  }

  @Test
  void aTableThatIsStreamedHasTheCellsOfASmallOne() {
    List<String> few = List.of(GATE, FARM, SHOP);
    String small = "{\"from\":[%s],\"to\":[%1$s]}";
    String places = "[" + String.join("],[", few) + "]";
    JsonNode expected = client.post("/v1/table?distances=true", small.formatted(places));
    String many = String.join(",", Collections.nCopies(170, places));
    JsonNode large = client.post("/v1/table?distances=true", small.formatted(many));
    for (String matrix : List.of("times", "distances")) {
      assertThat(large.path(matrix)).hasSize(510).allMatch(row -> row.size() == 510);
      for (int i = 0; i < 510; i++) {
        int j = i * 7 / 3 % 510;
        assertThat(large.path(matrix).path(i).path(j))
            .isEqualTo(expected.path(matrix).path(i % 3).path(j % 3));
      }
    }
  }

  @Test
  void thousandsOfVehiclesKeepTheirOrderAndTheFirstBadOneIsNamed() {
    String pair = "[%s],[%s],".formatted(GATE, SHOP);
    String form = "{\"from\":[%s%s],\"to\":[5]}";
    JsonNode few = client.post("/v1/table", form.formatted(pair, 1)).path("times");
    JsonNode many = client.post("/v1/table", form.formatted(pair.repeat(1500), 1)).path("times");
    for (int i = 0; i <= 3000; i++) {
      assertThat(many.path(i)).isEqualTo(few.path(i == 3000 ? 2 : i % 2));
    }
    String twoBad = form.formatted(pair.repeat(400) + "98," + pair.repeat(600), 99);
    assertThatThrownBy(() -> client.post("/v1/table", twoBad)).hasMessageContaining("vertex 98");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                                 | must be a JSON object
          {"from":[1],"to":[2]} 3            | must be a JSON object
          {"from":[1],"to":[2                | must be a JSON object
          {"from":[1],"to":[2],"to":[3]}     | must be a JSON object
          {"from":1,"to":[2]}                | must be a JSON object
          {"from":[1]}                       | at least one place in to
          {"from":[],"to":[2]}               | at least one place in from
          {"sources":[1],"to":[2]}           | unknown field "sources"
          {"from":[1,null],"to":[2]}         | place 2 of from
          {"from":[0.001,0.0],"to":[2]}      | place 1 of from
          {"from":[1],"to":[[0,0,0]]}        | place 1 of to
          {"from":[1],"to":[[0]]}            | place 1 of to
          {"from":[1],"to":[[0,91]]}         | latitude must be
          {"from":[-1],"to":[2]}             | vertex id must be
          {"from":[99],"to":[2]}             | unknown vertex 99
          {"from":[1],"to":[[5,5]]}          | beyond the radius
          """)
  void aBadTableGetsItsReason(String body, String reason) {
    assertThatThrownBy(() -> client.post("/v1/table", body)).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"from", "to"})
  void anIsochroneIsGeoJsonWithTheLargestAreaFirst(String side) {
    JsonNode reply = client.get("/v1/isochrone?seconds=32,64&" + side + "=" + SHOP);
    assertThat(reply.path("type").asString()).isEqualTo("FeatureCollection");
    assertThat(reply.path(side + "_snap").path("position")).hasToString("[" + SHOP + "]");
    assertThat(reply.findValues("seconds")).hasToString("[64, 32]");
    for (JsonNode feature : reply.path("features")) {
      List<JsonNode> ring = feature.at("/geometry/coordinates/0/0").valueStream().toList();
      assertThat(ring.getFirst()).isEqualTo(ring.getLast());
      // A thousandth of a degree takes 16 s.
      assertThat(ring.stream().mapToDouble(point -> point.get(0).asDouble()).max().orElseThrow())
          .isCloseTo(
              0.0025 + feature.at("/properties/seconds").asDouble() / 16_000, within(0.0002));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seconds=60                              | either from=PLACE or to=PLACE
          from=1&to=2&seconds=60                  | either from=PLACE or to=PLACE
          from=1                                  | seconds is missing
          from=1&seconds=0                        | from 1 to 86400
          from=1&seconds=60,                      | from 1 to 86400
          from=1&seconds=1,2,3,4,5,6,7,8,9,10,11  | at most 10 limits
          from=99&seconds=60                      | unknown vertex 99
          to=5,5&seconds=60                       | beyond the radius
          """)
  void aBadIsochroneGetsItsReason(String query, String reason) {
    assertThatThrownBy(() -> client.get("/v1/isochrone?" + query)).hasMessageContaining(reason);
  }

  @Test
  void aPlaceOnAClosedRoadIsUnreachableAndTheReplySaysWhy() {
    client.post("/v1/traffic", "10,9,closed");
    assertThat(route(SHOP, HOUSE).path("to_snap").has("closed")).isFalse();
    assertThat(table(List.of(SHOP, HOUSE)).has("to_snap_closed")).isFalse();
    client.post("/v1/traffic", "9,10,closed");
    JsonNode route = route(SHOP, HOUSE);
    assertThat(route.path("reachable").asBoolean()).isFalse();
    assertThat(route.path("to_snap"))
        .hasToString(
            "{\"position\":[0.0095,0.0],\"distance\":0.0,\"connected\":true,\"closed\":true}");
    assertThat(route(HOUSE, HOUSE).path("time")).hasToString("0");
    JsonNode table = table(List.of(SHOP, HOUSE));
    assertThat(table.path("times")).hasToString("[[0,null],[null,0]]");
    assertThat(table.path("to_snap_closed")).hasToString("[false,true]");
  }
}
