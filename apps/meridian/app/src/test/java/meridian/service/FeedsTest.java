package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Match;
import blackboard.node.Embedded;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import meridian.command.TrafficCommand;
import meridian.graph.Graph;
import meridian.index.Graphs;
import meridian.osm.MapText;
import meridian.rules.Catalog;
import meridian.rules.FeedTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** What {@link RandomFeedsTest} does not reach: maps, repeats, bad input and an earlier release. */
@Timeout(120)
class FeedsTest {
  private static final String[] KEY = {"Idempotency-Key", "once"};

  @TempDir Path folder;

  /** The ban gives node 2 copies. Way 30 is one-way. */
  private Graph town(String ban) {
    var map = new MapText();
    IntStream.rangeClosed(1, 4).forEach(id -> map.node(id, id, 0, ""));
    return map.node(5, 2, 1, "")
        .way(10, "highway=primary", 1, 2)
        .way(20, "highway=primary", 2, 3, 4)
        .way(30, "highway=primary,oneway=yes", 4, 5)
        .way(40, "highway=primary", 5, 2)
        .restriction("restriction=no_left_turn", ban)
        .read(folder);
  }

  private FeedRig servedTown() throws Exception {
    var rig = new FeedRig(Embedded.start());
    rig.loader(3, _ -> {}).load(town("from:w10 via:n2 to:w40"), List.of(), false);
    rig.serve(_ -> {});
    return rig;
  }

  @Test
  void speedsByWayAndIncidentsEndOnTimeInANewMap() throws Exception {
    try (FeedRig rig = servedTown()) {
      JsonNode reply =
          rig.ok(
              "POST /v1/speeds?by=way&ttl=5000&observed_at=2020-01-01T01:00:00+01:00",
              "20,forward,10 30,backward,10 99,+,10");
      assertThat(reply.path("rejected").findValuesAsString("row")).containsExactly("2", "3");
      rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[2,1],[\"2\",\"5\"]],\"ttl\":15000}");
      rig.ok("PUT /v1/incidents/road%20works", "{\"edges\":[[2,1]]}");

      rig.loader(3, _ -> {}).load(town("from:w40 via:n2 to:w20"), List.of(), true);
      rig.ok("POST /v1/speeds?observed_at=1577836799.5", "2,3,99");

      String blocked = "[2,1,\"closed\"]";
      assertThat(rig.changes())
          .containsExactlyInAnyOrder("[2,3,40030]", "[3,4,40030]", blocked, "[2,5,\"closed\"]");
      assertThat(rig.ok("GET /v1/incidents/crash", "").toString())
          .contains("\"edges\":[[2,1],[2,5]],\"ends_at\":\"2");
      rig.node.advance(Duration.ofSeconds(10_000));
      assertThat(rig.changes()).containsExactlyInAnyOrder(blocked, "[2,5,\"closed\"]");
      rig.node.advance(Duration.ofSeconds(10_000));
      assertThat(rig.changes()).containsExactly(blocked);
      assertThat(rig.incidents()).containsExactly("road works");
      assertThat(rig.send("GET /v1/incidents/crash", "").statusCode()).isEqualTo(404);
      rig.ok("DELETE /v1/incidents/road%20works", "");
      assertThat(rig.changes()).isEmpty();
    }
  }

  @Test
  void aDatedRequestAppliesOnlyNearItsDate() throws Exception {
    try (FeedRig rig = servedTown()) {
      for (String path : List.of("POST /v1/traffic?sent_at=", "POST /v1/speeds?sent_at=")) {
        assertThat(rig.send(path + (System.currentTimeMillis() - 11_000), "1,2,5").statusCode())
            .isEqualTo(503);
        assertThat(rig.send(path + (System.currentTimeMillis() + 600_000), "1,2,5").body())
            .contains("ahead of");
      }
      assertThat(rig.changes()).isEmpty();

      rig.ok("POST /v1/traffic?sent_at=" + (System.currentTimeMillis() + 4000), "1,2,5");
      assertThat(rig.changes()).containsExactly("[1,2,5]");
    }
  }

  @Test
  void aRepeatAppliesOnceThoughItsDeadlineWouldBeLater() throws Exception {
    try (FeedRig rig = servedTown()) {
      String incident = "{\"edges\":[[1,2]],\"ttl\":5000}";
      String[] otherKey = {KEY[0], "other"};
      JsonNode speed = rig.ok("POST /v1/speeds?ttl=5000", "2,3,10", KEY);
      JsonNode closure = rig.ok("PUT /v1/incidents/a", incident, otherKey);
      rig.ok("POST /v1/traffic", "2,3,reset");
      rig.ok("DELETE /v1/incidents/a", "");
      // A speed's deadline is a whole second.
      Thread.sleep(1000);
      rig.serve(_ -> {});

      assertThat(rig.ok("POST /v1/speeds?ttl=5000", "2,3,10", KEY)).isEqualTo(speed);
      String dated = "POST /v1/speeds?ttl=5000&sent_at=" + (System.currentTimeMillis() + 4000);
      assertThat(rig.ok(dated, "2,3,10", KEY)).isEqualTo(speed);
      assertThat(rig.ok("PUT /v1/incidents/a", incident, otherKey)).isEqualTo(closure);
      assertThat(rig.send("POST /v1/speeds?ttl=9000", "2,3,10", KEY).statusCode()).isEqualTo(400);
      rig.loader(3, _ -> {}).load(town("from:w40 via:n2 to:w20"), List.of(), true);
      assertThat(rig.changes()).isEmpty();
      assertThat(rig.ok("POST /v1/speeds?ttl=5000", "2,3,10", KEY)).isEqualTo(speed);
      assertThat(rig.ok("PUT /v1/incidents/a", incident, otherKey)).isEqualTo(closure);
      assertThat(rig.changes()).isEmpty();
    }
  }

  @Test
  void aMapWhoseTimesWouldNotFitTakesNone() throws Exception {
    try (FeedRig rig = servedTown()) {
      Catalog it = rig.space().read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
      rig.space()
          .write(
              new Catalog(
                  it.key(),
                  it.vertexCount(),
                  1L << 40,
                  it.root(),
                  it.firstIds(),
                  it.map(),
                  it.firstCell()));
      assertThat(rig.changes()).isEmpty();

      HttpResponse<String> reply = rig.send("POST /v1/speeds?ttl=5000", "3,4,10");

      assertThat(reply.statusCode() + reply.body()).startsWith("413").contains("no room");
      rig.ok("POST /v1/speeds", "2,3,10");
      assertThat(rig.changes()).containsExactly("[2,3,40030]");
    }
  }

  @Test
  void badInputChangesNothing() throws Exception {
    String put = "PUT /v1/incidents/a";
    String[][] cases = {
      {"POST /v1/speeds?ttl=0", "1,2,9", "ttl must be"},
      {"POST /v1/speeds?ttl=1e99", "1,2,9", "ttl must be"},
      {"POST /v1/traffic?ttl=5", "1,2,9", "no parameter 'ttl'"},
      {"POST /v1/speeds", "1,2,5.52,3,5.5", "--data-binary"},
      {"POST /v1/speeds", "1;2;5,52;3;5,53;4;5,5", "--data-binary"},
      {"POST /v1/speeds?by=way", "1,forward,201,backward,20", "--data-binary"},
      {"POST /v1/speeds", "from,to,speed,note1,2,30,jam", "--data-binary"},
      {"POST /v1/speeds?observed_at=noon", "1,2,9", "observed_at must be"},
      {"POST /v1/speeds?observed_at=1577836800000", "1,2,9", "in the future"},
      {"POST /v1/speeds", "from,to,speed,observed_at 1,2,9,1577836800 2,3,9,-5", "line 3"},
      {"POST /v1/speeds?by=road", "1,2,9", "by must be"},
      {"POST /v1/speeds?by=way", "10,forward,9 20,up,9", "forward or backward"},
      {put, "", "the body must be"},
      {put, "[[1,2]]", "the body must be"},
      {put, "{\"edges\":[[1,2]]} x", "not JSON"},
      {put, "{\"edges\":[]}", "needs an edge"},
      {put, "{\"edges\":[[1,2,3]]}", "the body must be"},
      {put, "{\"edges\":[[1,2.5]]}", "vertex id"},
      {put, "{\"edges\":[[1,2],[1,77]]}", "edge 2: unknown vertex 77"},
      {put, "{\"edges\":[[1,2],[5,4]]}", "unknown segment 5 to 4"},
      {put, "{\"edges\":[[1,2]],\"ttl\":-1}", "ttl must be"},
      {put, "{\"edges\":[[1,2]],\"tll\":5}", "no field"},
      {put + "a".repeat(200), "{\"edges\":[[1,2]]}", "1 to 200"},
    };
    try (FeedRig rig = servedTown()) {
      rig.ok(put, "{\"edges\":[[3,4]]}");
      for (String[] one : cases) {
        HttpResponse<String> reply = rig.send(one[0], one[1]);
        assertThat(reply.statusCode() + reply.body())
            .as(one[0] + one[1])
            .startsWith("400")
            .contains(one[2]);
      }
      assertThat(rig.changes()).containsExactly("[3,4,\"closed\"]");
    }
  }

  @Test
  void sectorsNameTheirMap() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      rig.loader(3, _ -> {}).load(Graphs.grid(40), List.of(), false);
      rig.serve(_ -> {});
      JsonNode before = rig.ok("POST /v1/sectors", "1 2 1599 999999");
      int[] sectors = before.path("sectors").valueStream().mapToInt(JsonNode::asInt).toArray();
      assertThat(sectors[0]).isEqualTo(sectors[1]).isNotEqualTo(sectors[2]);
      assertThat(sectors[3]).isZero();
      assertThat(rig.send("POST /v1/sectors", "1 x").statusCode()).isEqualTo(400);

      rig.loader(3, _ -> {}).load(town("from:w10 via:n2 to:w40"), List.of(), true);
      assertThat(rig.changes()).isEmpty();
      JsonNode after = rig.ok("POST /v1/sectors?by=way", "10 99");
      assertThat(after.path("sectors")).hasSize(2);
      assertThat(after.path("map")).isNotEqualTo(before.path("map"));
    }
  }

  @Test
  void aDumpKeepsEachEdgesOrderAndAnyServiceKnowsItsAge() throws Exception {
    Path dump = folder.resolve("dump.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(dump))) {
      String rows = "20,forward,50\n10,backward,0\n".repeat(15_000) + "20,forward,10\n";
      out.write(rows.getBytes(StandardCharsets.UTF_8));
    }
    try (FeedRig rig = servedTown()) {
      assertThat(rig.send("GET /metrics", "").body()).doesNotContain("meridian_feed_age");
      String url = "--url=" + rig.serve(_ -> {}).url();
      assertThat(
              new CommandLine(new TrafficCommand())
                  .execute(dump.toString(), url, "--ways", "--ttl=5000"))
          .isZero();
      assertThat(rig.changes())
          .containsExactlyInAnyOrder("[2,3,40030]", "[3,4,40030]", "[2,1,\"closed\"]");

      rig.serve(_ -> {});
      while (!rig.send("GET /metrics", "").body().contains("meridian_feed_age_seconds")) {
        Thread.sleep(20);
      }
      rig.node.advance(Duration.ofSeconds(10_000));
      assertThat(rig.changes()).isEmpty();
    }
  }

  @Test
  void aCommandsOwnServiceSharesTheFeedsAgeBeforeItEnds() throws Exception {
    try (FeedRig rig = servedTown()) {
      for (long seconds = 1_700_000_000; seconds < 1_700_000_003; seconds++) {
        String target = "/v1/speeds?by=way&observed_at=" + seconds;
        Service.serveOnly(
            client -> client.post(target, "20,forward,50").size(),
            rig.node.client(),
            FeedRig.SPACE);
        assertThat(rig.space().readAll(Match.of(FeedTime.class)))
            .contains(new FeedTime(FeedTime.OBSERVED, 1000 * seconds));
      }
    }
  }

  @Test
  void aServiceReplacesTheRulesOf040() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      ReleasedSpaceTest.restoreLevel4(rig.node, FeedRig.SPACE);
      rig.serve(_ -> {});
      String incident = "{\"edges\":[[2,3]]}";
      List<String> before = rig.changes();

      rig.ok("POST /v1/speeds?ttl=5000", "3,4,0");
      rig.ok("PUT /v1/incidents/a", incident);
      assertThat(rig.incidents()).containsExactly("a");
      assertThat(rig.changes()).hasSize(before.size() + 2);
      rig.ok("DELETE /v1/incidents/a", "");
      rig.node.advance(Duration.ofSeconds(10_000));
      assertThat(rig.changes()).isEqualTo(before);

      // The rules of 0.4.0 would neither end a speed nor see the closures that these have stored.
      assertThatThrownBy(() -> rig.node.client().rollback(FeedRig.SPACE, OptionalInt.empty()))
          .hasMessageContaining("data version");
    }
  }
}
