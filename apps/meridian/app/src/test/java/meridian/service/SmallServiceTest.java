package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.rules.Catalog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class SmallServiceTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private CompletableFuture<Integer> status(URI target) {
    return http.sendAsync(
            HttpRequest.newBuilder(target).build(), HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  @Test
  void reachSetsThatTogetherOutweighTheHeapTakeTurns(@TempDir Path folder) throws IOException {
    try (var shell = new Shell(folder)) {
      shell.succeed("generate --out . --edges 300000");
      shell.succeed("load --cluster c graph.gr --origins origins.csv");
      URI service = shell.serve("--threads 2 --cache-mib 4", "-Xmx128m").url();
      var asked =
          Stream.generate(() -> status(service.resolve("/v1/reach?origin=depots")))
              .limit(64)
              .toList();
      assertThat(asked.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429);
      assertThat(status(service.resolve("/v1/route?from=1&to=5000")).join()).isEqualTo(200);
      assertThatPagesShareARun(new ServiceClient(service, Optional.empty()));
    }
  }

  private static void assertThatPagesShareARun(ServiceClient client) {
    String firstPage = "/v1/reach?origin=depots&page_size=100";
    JsonNode first = client.get(firstPage);
    for (int others = 0; others < 7; others++) {
      client.post("/v1/origins", "other,1," + others);
      assertThat(client.get(firstPage).path("run")).isNotEqualTo(first.path("run"));
    }
    assertThat(client.get(first.path("next").asString()).path("run")).isEqualTo(first.path("run"));
  }

  @Test
  void aLargeOpenCellIsNotHeldForEachPlaceOriginOrSearch(@TempDir Path folder) throws IOException {
    int vertices = 60_000;
    var random = new Random(1);
    try (var shell = new Shell(folder)) {
      shell.write(
          "g.gr",
          joined(
              3 * vertices,
              "\n",
              i -> "a %d %d 100".formatted(1 + i / 3, 1 + random.nextInt(vertices))));
      shell.write("o.csv", joined(300, "\n", i -> "o%d,%d,".formatted(i, 1 + i)));
      shell.succeed("load --cluster c g.gr --origins o.csv");
      URI service = shell.serve("--threads 2 --warm-up 0", "-Xmx112m").url();
      var client = new ServiceClient(service, Optional.empty());
      JsonNode times =
          client.get("/v1/table?from=7&to=" + joined(1000, ",", i -> "" + (1 + i))).at("/times/0");
      assertThat(times.get(999)).isEqualTo(client.get("/v1/route?from=7&to=1000").path("time"));
      for (int first = 0; first < 300; first += 50) {
        int from = first;
        String trips = joined(50, ",", i -> "{\"origin\":\"o%d\",\"to\":9}".formatted(from + i));
        assertThat(client.post("/v1/routes?stale=ok", "[" + trips + "]").at("/routes/0/time"))
            .isEqualTo(client.get("/v1/route?stale=ok&to=9&from=" + (1 + from)).path("time"));
      }
      var asked =
          IntStream.rangeClosed(1, 100)
              .mapToObj(i -> status(service.resolve("/v1/route?to=9&from=" + i)))
              .toList();
      assertThat(asked.stream().map(CompletableFuture::join)).contains(200).isSubsetOf(200, 429);
    }
  }

  @Test
  void lookupsWhoseCallersHaveHungUpWaitNoLonger(@TempDir Path folder) throws Exception {
    try (var shell = new Shell(folder)) {
      shell.write("g.gr", "a 1 2 10\na 2 1 10");
      shell.succeed("load --cluster c g.gr");
      URI service = shell.serve("--threads 2 --warm-up 0", "-Xmx128m").url();
      List<Socket> callers = new ArrayList<>();
      try {
        for (String lookup : List.of("route?stale=ok&", "route?", "table?stale=ok&", "table?")) {
          String head =
              "GET /v1/%sfrom=1&to=2&min_run=1000000&wait_ms=600000 HTTP/1.1\r\nHost: localhost\r\n\r\n";
          callers.add(new Socket(service.getHost(), service.getPort()));
          callers.getLast().getOutputStream().write(head.replace("%s", lookup).getBytes(UTF_8));
        }
        awaitWaiting(service, callers.size());
      } finally {
        for (Socket caller : callers) {
          caller.close();
        }
      }
      awaitWaiting(service, 0);
    }
  }

  @Test
  void requestsThatWaitForTheClusterLeaveStaleTablesTheirRoom(@TempDir Path folder)
      throws Exception {
    try (var shell = new Shell(folder, 1)) {
      shell.write("g.gr", "a 1 2 10\na 2 1 10");
      shell.succeed("load --cluster c g.gr");
      URI service = shell.serve("--threads 2 --warm-up 0", "-Xmx128m").url();
      var client = new ServiceClient(service, Optional.empty());
      client.get("/v1/table?from=1&to=2");
      try (var cluster = Blackboard.connect(folder.resolve("c").toString())) {
        cluster.pauseRule("meridian", "repair cell", true);
      }
      client.post("/v1/traffic", "1,2,5");

      int listings = 4;
      for (int i = 0; i < listings; i++) {
        var _ = status(service.resolve("/v1/origins"));
      }
      awaitWaiting(service, listings);
      assertThat(status(service.resolve("/v1/table?from=1&to=2&stale=ok")).join()).isEqualTo(200);
      awaitWaiting(service, listings);
    }
  }

  private static void awaitWaiting(URI service, int count) throws Exception {
    String name = "meridian_waiting_requests";
    for (int i = 0; i < 600 && RegionsTest.metric(service, name) != count; i++) {
      Thread.sleep(50);
    }
    assertThat(RegionsTest.metric(service, name)).isEqualTo(count);
  }

  @Test
  void aCacheLeavesRoomForOldRunsAndTheCollector() {
    assertThat(CacheFit.mostCacheBytes(96 << 20)).isBetween(16L << 20, 24L << 20);
    assertThat(CacheFit.mostCacheBytes(256 << 20)).isGreaterThan((256L << 20) * 2 / 5);
    assertThat(CacheFit.mostCacheBytes(32 << 20)).isPositive();
  }

  /**
   * Utrecht's counts. Its index takes over 8 MiB, and a service fills three quarters of a cache.
   */
  @Test
  void theAdvisedCacheAndRegionsHoldACity() {
    var city = new Catalog(Catalog.KEY, 33_000, 62_000, 0, new long[] {-1}, 0, 0);
    String advice = new CacheFit(3 << 20, 1).judge(city, 3 << 20).orElseThrow();
    Matcher sizes = Pattern.compile("--cache-mib (\\d+), .* I/(\\d+)$").matcher(advice);
    assertThat(sizes.find()).as(advice).isTrue();
    assertThat(Integer.parseInt(sizes.group(1))).isBetween(12, 16);
    assertThat(Integer.parseInt(sizes.group(2))).isBetween(6, 12);
  }

  private static String joined(int count, String between, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
  }
}
