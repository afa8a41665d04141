package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.bench.CommandedCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP contract and the commands, on three nodes and two services that are real processes. */
@Timeout(300)
class ServiceTest {
  /** 1-2-3-4 is a road with a slower bypass 1-3. Vertex 5 is far off, and 6 has no edge. */
  private static final String GRAPH =
      """
      p sp 6 7
      a 1 2 100
      a 1 2 900
      a 2 3 100
      a 1 3 500
      a 3 4 2147483647
      a 4 5 2147483647
      a 3 1 0
      """;

  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static Shell shell;
  private static Path cluster;
  private static URI one;
  private static URI other;

  private record Reply(int status, JsonNode json) {}

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shell = new Shell(folder);
    cluster = folder.resolve("c");
    shell.write("g.gr", GRAPH);
    shell.write("g.co", "v 1 0 0\nv 2 1000 0\nv 3 2000 0\nv 4 3000 0\nv 5 4000 0\nv 6 0 9000\n");
    shell.write("o.csv", "origin,vertex,limit\nnear,1,200\nboth,1,\nboth,4,\nfree,1,\n");
    one = shell.serve("--threads 2").url();
    assertError(get("/v1/route?from=1&to=2"), 503, "meridian load");
    shell.succeed("load --cluster c g.gr --coords g.co --origins o.csv --partitions 3");
    other = shell.serve("--threads 2").url();
  }

  @AfterAll
  static void stop() {
    if (shell != null) {
      shell.close();
    }
  }

  @BeforeEach
  void undoTraffic() {
    assertThat(post("1,2,reset\n2,3,reset\n1,3,reset\n1,6,reset").status()).isEqualTo(200);
  }

  private static Reply send(HttpRequest.Builder request) {
    var response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), JsonMapper.shared().readTree(response.body()));
  }

  private static Reply get(String target) {
    return get(one, target);
  }

  private static Reply get(URI service, String target) {
    return send(HttpRequest.newBuilder(service.resolve(target)));
  }

  private static HttpRequest.Builder posting(URI service, String target, String body) {
    return HttpRequest.newBuilder(service.resolve(target))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static Reply post(String rows) {
    return send(posting(one, "/v1/traffic", rows));
  }

  /** A fresh answer from the service that takes no traffic, without its run. */
  private static String route(String query) {
    Reply reply = get(other, "/v1/route?" + query);
    assertThat(reply.status()).as("%s", reply).isEqualTo(200);
    return withoutRun(reply.json()).replaceAll("[\"}]", "");
  }

  private static String withoutRun(JsonNode reply) {
    return reply.toString().replaceFirst("^\\{\"run\":\\d+,", "");
  }

  private static void assertError(Reply reply, int status, String words) {
    assertThat(reply.status()).as("%s", reply).isEqualTo(status);
    assertThat(reply.json().path("error").asString()).matches("[a-z_]+");
    assertThat(reply.json().path("message").asString()).contains(words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "from=1&to=3&path=true | reachable:true,time:200,path:[1,2,3]",
        "from=1&to=5 | reachable:true,time:4294967494",
        "from=6&to=6&path=true | reachable:true,time:0,path:[6]",
        "from=1&to=6&path=true | reachable:false,time:null",
        "origin=near&to=3 | reachable:true,time:200",
        "origin=near&to=4 | reachable:false,time:null",
        "origin=both&to=5&path=true | reachable:true,time:2147483647,path:[4,5]",
        "origin=free&to=4 | reachable:true,time:2147483847",
        "from=0.0001,0&to=0.0011,0&geometry=true"
            + " | reachable:true,time:100,from:1,"
            + "from_snap:{position:[0.0,0.0],distance:11.1,connected:true,to:2,"
            + "to_snap:{position:[0.001,0.0],distance:11.1,connected:true,"
            + "length:111.2,geometry:[[0.0,0.0],[0.001,0.0]]"
      })
  void answersRoutes(String query, String answer) {
    assertThat(route(query)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/route?from=1&to=99 | 404 | unknown vertex 99",
        "/v1/route?origin=nobody&to=1 | 404 | unknown origin nobody",
        "/v1/route?from=1 | 400 | to is missing",
        "/v1/route?from=1&origin=near&to=2 | 400 | either",
        "/v1/route?from=x&to=2 | 400 | vertex id",
        "/v1/route?from=1&to=200,0 | 400 | longitude",
        "/v1/route?from=1&to=2&stale=yes | 400 | stale",
        "/v1/route?from=1&to=2&min_run=99999999&wait_ms=50 | 503 | ready",
        "/v1/nothing | 404 | nothing"
      })
  void explainsABadLookup(String target, int status, String words) {
    assertError(get(target), status, words);
  }

  @Test
  void manyLookupsInOneRequestGetWhatEachWouldAlone() {
    String lookups =
        """
        [{"from":1,"to":3,"path":true}, {"origin":"near","to":"4"}, {"from":1,"to":99},
         {"from":"0.0001,0","to":"0.0011,0","geometry":true}, {"from":1,"to":"100,50"}]
        """;
    long run = post("1,2,7").json().path("runs").path(0).asLong();
    JsonNode reply = send(posting(other, "/v1/routes", lookups)).json();
    assertThat(reply.path("run").asLong()).isGreaterThanOrEqualTo(run);
    assertThat(reply.path("routes").path(0).path("time").asLong()).isEqualTo(107);
    assertThat(reply.path("routes").valueStream().map(ServiceTest::withoutRun))
        .containsExactlyElementsOf(
            Stream.of(
                    "from=1&to=3&path=true",
                    "origin=near&to=4",
                    "from=1&to=99",
                    "from=0.0001,0&to=0.0011,0&geometry=true",
                    "from=1&to=100,50")
                .map(query -> withoutRun(get(other, "/v1/route?" + query).json()))
                .toList());
    assertThat(send(posting(one, "/v1/routes", "[]")).json().path("routes").toString())
        .isEqualTo("[]");
  }

  @Test
  void aMalformedOrOverlongListOfLookupsIsRefusedWhole() {
    String good = "{\"from\":1,\"to\":2}";
    for (String body :
        List.of(
            "",
            "null",
            good,
            "[null]",
            "[" + good,
            "[{\"form\":1,\"to\":2}]",
            "[{\"from\":1,\"to\":2,\"to\":3}]")) {
      assertError(send(posting(one, "/v1/routes", body)), 400, "JSON array");
    }
    assertError(send(posting(one, "/v1/routes", "[" + good + ",{\"from\":1}]")), 400, "lookup 2");
    assertError(send(posting(one, "/v1/routes", "[{\"from\":1.5,\"to\":2}]")), 400, "vertex id");
    String tooMany = "[" + (good + ",").repeat(1000) + good + "]";
    assertError(send(posting(one, "/v1/routes", tooMany)), 413, "at most 1000");
  }

  @Test
  void rowsApplyInOrderAndUnknownVerticesAreRejected() {
    JsonNode reply = post("from,to,weight\n1,2,7\n1,2,closed\n1,99,5\n2,6,closed\n").json();
    assertThat(reply.path("runs").toString()).matches("\\[\\d+,\\d+,null,\\d+]");
    assertThat(reply.path("rejected"))
        .hasToString("[{\"row\":3,\"reason\":\"unknown vertex 99\"}]");
    assertThat(route("from=1&to=3&path=true")).endsWith("time:500,path:[1,3]");
    assertThat(route("origin=near&to=3")).endsWith("time:null");
    assertThat(get("/v1/traffic").json().path("rows")).hasToString("[[1,2,\"closed\"]]");
    post("1,2,1");
    assertThat(route("from=1&to=3")).endsWith("time:101");
  }

  @Test
  void aWeightAddsAnEdgeAndResetClosesIt() {
    post("1,6,42");
    assertThat(route("origin=both&to=6&path=true")).endsWith("time:42,path:[1,6]");
    post("1,6,reset");
    assertThat(route("from=1&to=6")).endsWith("time:null");
  }

  @Test
  void aMalformedOrOversizedBodyAppliesNothing() {
    assertError(post("1,2,closed\n2,3,slow"), 400, "line 2");
    assertError(post("1,2,closed\n".repeat(200_001)), 413, "200000 rows");
    assertError(post("1,2,closed\n".repeat(1_000_000)), 413, "bytes");
    assertThat(post("").json()).hasToString("{\"runs\":[],\"rejected\":[]}");
    assertThat(route("from=1&to=2")).endsWith("time:100");
  }

  @Test
  void aRepeatedKeyAppliesOnceAtAnyService() {
    String rows = "1,2,11\n7,7,7";
    Reply first = send(posting(one, "/v1/traffic", rows).header("Idempotency-Key", "k"));
    post("1,2,22");
    assertThat(route("from=1&to=2")).endsWith("time:22");
    assertThat(send(posting(other, "/v1/traffic", rows).header("Idempotency-Key", "k")))
        .isEqualTo(first);
    assertThat(route("from=1&to=2")).endsWith("time:22");
  }

  @Test
  void everyKindOfLookupMatchesItsRun() {
    for (int weight = 1; weight <= 50; weight++) {
      long run = post("1,2," + weight).json().path("runs").path(0).asLong();
      JsonNode stale = get(other, "/v1/route?from=1&to=2&stale=ok").json();
      assertThat(stale.path("time").asInt() == weight).isEqualTo(stale.path("run").asLong() >= run);
      String wait = List.of("", "&min_run=" + run, "&stale=ok&min_run=" + run).get(weight % 3);
      JsonNode fresh = get(other, "/v1/route?from=1&to=2" + wait).json();
      assertThat(fresh.path("time").asInt()).isEqualTo(weight);
      JsonNode status = get(other, "/v1/status").json();
      assertThat(status.path("run").asLong()).isGreaterThanOrEqualTo(run);
      assertThat(status.path("failed_tasks").asLong()).isZero();
    }
  }

  /** The callers share their waits, each of which must still cover its last caller's write. */
  @Test
  void aCrowdsFreshLookupsSeeEveryWriteBeforeThem() {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (int weight = 1; weight <= 30; weight++) {
      post("1,2," + weight);
      int least = weight;
      for (int i = 0; i < 10; i++) {
        lookups.add(
            CompletableFuture.runAsync(
                () ->
                    assertThat(get(other, "/v1/route?from=1&to=2").json().path("time").asInt())
                        .isBetween(least, 30),
                Thread::startVirtualThread));
      }
    }
    lookups.forEach(CompletableFuture::join);
  }

  /** A paused rule keeps the run of a write from ending. */
  @Test
  void aServiceMayBeStaleByDefault() throws IOException {
    URI lax = shell.serve("--threads 2 --stale ok").url();
    String trip = "/v1/route?from=1&to=2";
    assertThat(get(lax, trip + "&stale=no").json().path("time").asInt()).isEqualTo(100);
    try (var client = Blackboard.connect(cluster.toString())) {
      client.pauseRule("meridian", "repair cell", true);
      try {
        post("1,2,7");
        assertThat(get(lax, trip).json().path("time").asInt()).isEqualTo(100);
        assertError(get(lax, trip + "&stale=no&wait_ms=200"), 503, "fresh");
        assertError(get(other, trip + "&wait_ms=200"), 503, "fresh");
      } finally {
        client.pauseRule("meridian", "repair cell", false);
      }
    }
    assertThat(get(lax, trip + "&stale=no").json().path("time").asInt()).isEqualTo(7);
  }

  @Test
  void speedsSetKnownSegmentsOnly() {
    JsonNode reply = send(posting(one, "/v1/speeds", "1,2,40.03,1.5\n2,1,50\n1,3,0")).json();
    assertThat(reply.path("rejected").path(0).path("row").asInt()).isEqualTo(2);
    assertThat(route("from=1&to=3&path=true")).endsWith("time:10100,path:[1,2,3]");
  }

  @Test
  void originsComeAndGo() {
    assertError(send(posting(one, "/v1/origins", "a b,99,")), 400, "line 1: unknown vertex 99");
    assertThat(send(posting(one, "/v1/origins", "a b,2,100\na b,6,100")).status()).isEqualTo(200);
    assertThat(route("origin=a+b&to=1&path=true")).endsWith("time:100,path:[2,3,1]");
    assertThat(get("/v1/origins").json().path("origins").path(0))
        .hasToString("{\"name\":\"a b\",\"vertices\":[2,6],\"limit\":100}");
    assertThat(send(HttpRequest.newBuilder(one.resolve("/v1/origins/a%20b")).DELETE()).status())
        .isEqualTo(200);
    assertError(get(other, "/v1/route?origin=a+b&to=1"), 404, "unknown origin");
  }

  @Test
  void aTableHasEveryPair() {
    assertThat(get("/v1/table?from=1,3&to=2,3,6").json().path("times"))
        .hasToString("[[100,200,null],[100,0,null]]");
    assertError(get("/v1/table?to=1&from=" + "1,".repeat(5000) + "1"), 413, "5000 places");
  }

  @Test
  void largeRequestsThatWaitForARunHoldUpNoOthers() {
    String waiting = "/v1/table?from=1&to=2&stale=ok&min_run=99999999&wait_ms=4000";
    var request = HttpRequest.newBuilder(one.resolve(waiting)).build();
    var replies =
        Stream.generate(() -> HTTP.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
            .limit(80)
            .toList();
    assertThat(get("/v1/route?from=1&to=2").status()).isEqualTo(200);
    assertThat(get("/v1/table?from=1&to=2").status()).isEqualTo(200);
    assertThat(replies).extracting(reply -> reply.join().statusCode()).containsOnly(503);
  }

  @Test
  void withoutAMajorityOnlyStaleLookupsAreAnswered() {
    assertThat(route("from=1&to=3")).endsWith("time:200");
    for (CommandedCluster.Node node : shell.cluster.nodes().subList(0, 2)) {
      node.process().orElseThrow().destroyForcibly();
      node.process().orElseThrow().onExit().join();
    }
    try {
      assertError(get(other, "/v1/route?from=1&to=3&wait_ms=500"), 503, "500 ms");
      assertThat(route("from=1&to=3&stale=ok")).endsWith("time:200");
    } finally {
      shell.cluster.restart(1);
      shell.cluster.restart(2);
    }
    assertThat(post("1,2,1").status()).isEqualTo(200);
    assertThat(route("from=1&to=3")).endsWith("time:101");
  }

  @Test
  void anAddressBeyondThisMachineNeedsCredentials() {
    assertThat(shell.run("serve --cluster c --port 0 --host 0.0.0.0").err())
        .contains("credentials");
  }

  @Test
  void theReachSetsPagesShareOneRun() {
    List<String> reached = new ArrayList<>();
    for (String page = "/v1/reach?origin=near&page_size=1"; !page.isEmpty(); ) {
      JsonNode reply = get(page).json();
      reached.add(reply.path("vertices") + "=" + reply.path("times"));
      post("1,2,closed");
      page = reply.path("next").asString("");
    }
    assertThat(reached).containsExactlyInAnyOrder("[1]=[0]", "[2]=[100]", "[3]=[200]");
  }

  @Test
  void servesTheMapAndItsOwnFigures() throws Exception {
    assertThat(get("/v1/roads?box=-1,-1,1,1").json().path("roads")).hasSize(6);
    assertThat(get("/health").status()).isEqualTo(200);
    for (String[] page :
        new String[][] {{"/", "<canvas"}, {"/metrics", "meridian_lookups_total "}}) {
      var request = HttpRequest.newBuilder(one.resolve(page[0])).build();
      assertThat(HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body()).contains(page[1]);
    }
  }

  @Test
  void theShellsCommandsApplyWholeFilesOrNothing() throws IOException {
    shell.write("bad.csv", "1,2,closed\n1,3\n");
    assertThat(shell.run("traffic bad.csv --url " + one).err()).contains("bad.csv, line 2");
    shell.write("bad.gr", "a 1 2 x\n");
    assertThat(shell.run("load --cluster c --replace bad.gr").err()).contains("bad.gr, line 1");
    assertThat(shell.run("load --cluster c g.gr").err()).contains("--replace");
    shell.write("t.csv", "from;to;weight\n2;3;5\n\n8;1;1\n");
    Shell.Result sent = shell.run("traffic t.csv --url " + one);
    assertThat(sent.exit()).isEqualTo(1);
    assertThat(sent.err()).contains("t.csv, line 4: unknown vertex 8");
    assertThat(shell.succeed("route --cluster c --from 1 --to 3 --path"))
        .startsWith("105 ")
        .endsWith("1 2 3\n");
  }

  @Test
  void aServiceFollowsAReplacedGraph() throws IOException {
    shell.write("big.gr", "a 9223372036854775807 0 3\n");
    shell.succeed("load --cluster c --space second g.gr");
    URI second = shell.serve("--space second").url();
    assertError(get(second, "/v1/route?from=0,0&to=1"), 400, "--coords");
    shell.succeed("load --cluster c --space second --replace big.gr");
    assertThat(get(second, "/v1/route?from=9223372036854775807&to=0&path=true").json().path("path"))
        .hasToString("[9223372036854775807,0]");
  }
}
