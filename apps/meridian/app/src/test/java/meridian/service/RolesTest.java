package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Access;
import blackboard.client.Blackboard;
import blackboard.client.Restore;
import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import meridian.index.MeridianSpace;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node and a service as real processes under TLS. The service has no member's key. */
@Timeout(300)
class RolesTest {
  private static final List<Process> processes = new ArrayList<>();

  /** Each may do all that those before it may. */
  private static final Map<String, String> tokens = new LinkedHashMap<>();

  @TempDir private static Path folder;
  private static String node;
  private static Blackboard owner;
  private static Access access;
  private static HttpClient http;
  private static URI service;
  private static URI nodeMetrics;

  @BeforeAll
  static void start() throws IOException {
    Authority.issue(folder.resolve("owner"), List.of());
    Credentials own = Credentials.load(folder.resolve("owner"));
    String ports;
    try (var peers = new ServerSocket(0);
        var web = new ServerSocket(0)) {
      ports =
          "--listen 127.0.0.1:%d --http 127.0.0.1:%d"
              .formatted(peers.getLocalPort(), web.getLocalPort());
      nodeMetrics = URI.create("https://127.0.0.1:" + web.getLocalPort() + "/metrics");
    }
    node =
        textAfter(
            "is serving on ",
            launch("blackboard node --data node --create --credentials owner " + ports));
    owner = Blackboard.connect(node, Optional.of(own));
    access = new Access(owner.client());
    tokens.put("other", access.add("other", Role.ADMIN, List.of("other")));
    for (Role role : Role.values()) {
      String name = role.toString();
      tokens.put(name, access.add(name, role, List.of("meridian")));
      Authority.prepareClientFolder(folder.resolve(name), own);
      Authority.writeToken(folder.resolve(name), tokens.get(name));
    }
    Files.writeString(folder.resolve("g.gr"), "p sp 2 1\na 1 2 100\n");
    Files.writeString(folder.resolve("g.co"), "v 1 0 0\nv 2 1000 0\n");
    Process load =
        launch(
            "meridian load g.gr --coords g.co --partitions 1 --credentials admin --cluster "
                + node);
    String said = load.inputReader().readAllAsString();
    assertThat(load.onExit().join().exitValue()).as(said).isZero();

    Files.copy(folder.resolve("owner/https.p12"), folder.resolve("write/https.p12"));
    service =
        URI.create(
            textAfter(
                "Serving on ",
                launch(
                    "meridian serve --port 0 --threads 2 --credentials write --cluster " + node)));
    http = HttpClient.newBuilder().sslContext(own.sslContext()).build();
  }

  @AfterAll
  static void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    if (owner != null) owner.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          read    | 200 | GET /v1/route?from=1&to=2
          read    | 400 | GET /route/v1/driving/0,0;0,0
          read    | 400 | POST /route/v1/driving nonsense
          read    | 400 | POST /table/v1/driving nonsense
          read    | 400 | POST /v1/routes nonsense
          read    | 200 | GET /v1/table?from=1&to=2
          read    | 400 | POST /v1/table nonsense
          read    | 400 | GET /v1/isochrone
          read    | 400 | GET /route/v1/driving/nonsense
          read    | 404 | GET /v1/reach?origin=none
          read    | 200 | GET /v1/traffic
          read    | 200 | GET /v1/origins
          read    | 200 | GET /v1/roads?box=-1,-1,1,1
          write   | 200 | POST /v1/traffic 1,2,7
          write   | 400 | POST /v1/speeds nonsense
          write   | 400 | GET /v1/feed-end
          write   | 400 | POST /v1/feed-end
          write   | 400 | POST /v1/sectors nonsense
          write   | 400 | POST /v1/origins nonsense
          write   | 200 | DELETE /v1/origins/none
          read    | 200 | GET /v1/incidents
          read    | 404 | GET /v1/incidents/none
          write   | 400 | PUT /v1/incidents/none nonsense
          write   | 200 | DELETE /v1/incidents/none
          monitor | 200 | GET /v1/status
          monitor | 200 | GET /v1/regions
          monitor | 200 | GET /metrics
          other   | 200 | GET /
          """)
  void eachEndpointRefusesEveryLesserToken(String least, int status, String request) {
    assertThat(send("", request)).isEqualTo(401);
    for (String holder : tokens.keySet().stream().takeWhile(it -> !it.equals(least)).toList()) {
      assertThat(send(tokens.get(holder), request)).as(holder).isEqualTo(403);
    }
    assertThat(send(tokens.get(least), request)).isEqualTo(status);
  }

  @Test
  void theNodeTakesAllThatAServiceWritesForAFeed() {
    assertThat(
            List.of(
                "PUT /v1/incidents/a {\"edges\":[[1,2],[2,1],[1,1]],\"ttl\":900}",
                "DELETE /v1/incidents/a",
                "POST /v1/origins b,2,\nb,1,",
                "DELETE /v1/origins/b",
                "POST /v1/speeds?ttl=900 " + "1,2,0\n".repeat(5),
                "POST /v1/traffic 2,1,5\n1,1,5\n1,2,closed\n1,2,open\n1,2,reset\n2,1,reset"))
        .allMatch(request -> send(tokens.get("write"), request) == 200);
  }

  @Test
  void aServiceThatIsStoppedAsItStartsHoldsUpNoRevocation() throws Exception {
    access.add("brief", Role.READ, List.of("meridian"));
    int before = listedServices();
    Process starting =
        launch("meridian serve --port 0 --threads 2 --credentials write --cluster " + node);
    while (listedServices() <= before) {
      Thread.sleep(5);
    }
    starting.toHandle().destroy();
    starting.waitFor();

    assertThat(access.revoke("brief", Duration.ofSeconds(20))).isTrue();
  }

  private static int listedServices() {
    var reply = owner.client().node(node, new NodeRequest.GetServices()).join();
    return ((NodeReply.Services) reply).services().size();
  }

  @Test
  void aTokenForTrafficCannotReleaseAMap() throws IOException {
    Process load =
        launch("meridian load g.gr --coords g.co --replace --credentials write --cluster " + node);
    assertThat(load.inputReader().readAllAsString()).contains("needs the role admin for meridian");
    assertThat(load.onExit().join().exitValue()).isOne();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFeedsOwnServiceAnswersNobodyElse() throws Exception {
    Process feed = launch("meridian traffic - --credentials write --cluster " + node);
    feed.outputWriter().append("1,2,4321\n").flush();
    var route = HttpRequest.newBuilder(service.resolve("/v1/route?from=1&to=2"));
    route.header("Authorization", "Bearer " + tokens.get("read"));
    while (!http.send(route.build(), HttpResponse.BodyHandlers.ofString())
        .body()
        .contains("4321")) {
      Thread.sleep(20);
    }

    assertThat(ListeningPorts.of(feed))
        .isNotEmpty()
        .allSatisfy(port -> {
          String write = "POST http://127.0.0.1:" + port + "/v1/traffic 1,2,7";
          assertThat(send("", write)).isEqualTo(401);
          assertThat(send(tokens.get("read"), write)).isEqualTo(401);
        });
    feed.outputWriter().close();
    assertThat(feed.onExit().join().exitValue()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"meridian | 0 | Saved 1 rows", "other | 1 | serves the space meridian, not other"})
  void aFeedThatNamesItsSpaceWritesToNoOther(String space, int exit, String words)
      throws IOException {
    Files.writeString(folder.resolve("rows.csv"), "1,2,9\n");
    Process feed =
        launch(
            "meridian traffic rows.csv --credentials write --url %s --space %s"
                .formatted(service, space));
    assertThat(feed.inputReader().readAllAsString()).contains(words);
    assertThat(feed.onExit().join().exitValue()).isEqualTo(exit);
  }

  @Test
  void aMonitorSeesEverySeriesThatTheAlertsUse() throws Exception {
    String speeds = "POST /v1/speeds?observed_at=1700000000 1,2,50";
    assertThat(send(tokens.get("write"), speeds)).isEqualTo(200);
    assertThat(send(tokens.get("read"), "GET /v1/route?from=1&to=2")).isEqualTo(200);
    // A call is timed whether or not it finds a route.
    assertThat(send(tokens.get("read"), "GET /route/v1/driving/0,0;0,0")).isIn(200, 400);
    AlertRules.requireFedBy(
        "meridian-alerts.yml", scrapeWith("/v1/route\"", service.resolve("/metrics")));
    // A lone node has no link that could be bad, so NodeMetricsTest covers that series.
    String badLink = "blackboard_bad_link{peer=\"2\",state=\"cut\"} 1.0\n";
    AlertRules.requireFedBy(
        "blackboard-alerts.yml",
        badLink + scrapeWith("oldest_tuple", nodeMetrics) + scrapeWith("rule_paused", nodeMetrics));
  }

  /** A busy server's scrape leaves out what is late. */
  private static String scrapeWith(String text, URI url) throws Exception {
    var request =
        HttpRequest.newBuilder(url).header("Authorization", "Bearer " + tokens.get("monitor"));
    while (true) {
      String scrape = http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
      if (scrape.contains(text)) return scrape;
      Thread.sleep(20);
    }
  }

  @Test
  void theOwnersTokenIsGoodThoughTheServiceLacksIt() {
    String token = Credentials.load(folder.resolve("owner")).token();
    assertThat(send(token, "GET /v1/status")).isEqualTo(200);
    assertThat(send(Token.digest(token), "GET /v1/status")).isEqualTo(401);
  }

  @Test
  void probesNeedNoToken() {
    assertThat(send("", "GET /health")).isEqualTo(200);
    assertThat(send("", "GET /ready")).isIn(200, 503);
  }

  @Test
  void aRunningServiceLearnsOfATokenAndOfItsEnd() throws InterruptedException {
    String lookup = "GET /v1/route?from=1&to=2&stale=ok";
    String token = access.add("app", Role.READ, List.of("meridian"));
    assertThat(statusAfter(List.of(503), token, lookup)).isEqualTo(200);

    access.revoke("app", Duration.ofMinutes(1));
    assertThat(statusAfter(List.of(200, 0), token, lookup)).isEqualTo(401);
  }

  @Test
  void aServiceWhoseOwnTokenEndsSaysSoAndExits() throws Exception {
    Path own = folder.resolve("doomed");
    Authority.prepareClientFolder(own, Credentials.load(folder.resolve("owner")));
    Authority.writeToken(own, access.add("doomed", Role.WRITE, List.of("meridian")));
    Files.copy(folder.resolve("owner/https.p12"), own.resolve("https.p12"));
    Process doomed =
        launch(
            "meridian serve --port 0 --threads 2 --warm-up 0 --credentials doomed --cluster "
                + node);
    textAfter("Serving on ", doomed);

    access.revoke("doomed", Duration.ofMinutes(1));
    assertThat(doomed.waitFor(Duration.ofMinutes(1))).as("it has exited").isTrue();
    assertThat(doomed.exitValue()).isEqualTo(1);
    assertThat(doomed.inputReader().readAllAsString()).contains("revoked", "with a new token");
  }

  @Test
  void aServiceThatIsStoppedHoldsUpNoRevocation() throws Exception {
    Process stopped =
        launch(
            "meridian serve --port 0 --threads 2 --warm-up 0 --credentials write --cluster "
                + node);
    textAfter("Serving on ", stopped);
    access.add("brief", Role.READ, List.of("meridian"));
    stopped.destroy();
    stopped.waitFor();

    assertThat(access.revoke("brief", Duration.ofMinutes(1))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"fed-space-5.zip, five", "fed-space-6.zip, six"})
  void aServiceThatMayNotReplaceOldRulesWaitsForOneThatMay(String fixture, String space)
      throws Exception {
    try (var zip =
        FileSystems.newFileSystem(Path.of(getClass().getResource("/" + fixture).toURI()))) {
      Restore.from(zip.getPath("backup"), owner, Optional.of(space), OptionalInt.empty());
    }
    Path own = folder.resolve(space);
    Authority.prepareClientFolder(own, Credentials.load(folder.resolve("owner")));
    Authority.writeToken(own, access.add(space, Role.WRITE, List.of(space)));
    try (Blackboard feed = Blackboard.connect(node, Optional.of(Credentials.load(own)));
        var waiting = new Service(feed, space, Service.Options.privately(false), _ -> {})) {
      var route = HttpRequest.newBuilder(waiting.url().resolve("/v1/route?from=1&to=2")).build();
      HttpResponse<String> refusal = http.send(route, HttpResponse.BodyHandlers.ofString());
      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.body()).contains("admin once");

      MeridianSpace.deploy(owner, owner.find(space).orElseThrow(), MeridianSpace::blueprint);

      while (http.send(route, HttpResponse.BodyHandlers.discarding()).statusCode() != 200) {
        Thread.sleep(50);
      }
    }
  }

  private static int statusAfter(List<Integer> passing, String token, String request)
      throws InterruptedException {
    while (true) {
      int status = send(token, request);
      if (!passing.contains(status)) return status;
      Thread.sleep(20);
    }
  }

  /** Gives the status, or 0 if the connection was closed. */
  private static int send(String token, String line) {
    String[] parts = line.split(" ", 3);
    var request =
        HttpRequest.newBuilder(service.resolve(parts[1]))
            .method(
                parts[0], HttpRequest.BodyPublishers.ofString(parts.length > 2 ? parts[2] : ""));
    if (!token.isEmpty()) request.header("Authorization", "Bearer " + token);
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .handle((reply, _) -> reply == null ? 0 : reply.statusCode())
        .join();
  }

  private static Process launch(String line) throws IOException {
    String[] words = line.split(" ", -1);
    words[0] = Path.of(System.getProperty("blackboard.home"), words[0]).toString();
    processes.add(
        new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true).start());
    return processes.getLast();
  }

  private static String textAfter(String mark, Process process) throws IOException {
    var said = new StringBuilder();
    for (String line;
        (line = process.inputReader().readLine()) != null;
        said.append(line).append('\n')) {
      if (line.contains(mark)) return line.substring(line.indexOf(mark) + mark.length());
    }
    throw new AssertionError(said);
  }
}
