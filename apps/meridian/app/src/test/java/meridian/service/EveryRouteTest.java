package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Embedded;
import com.google.transit.realtime.GtfsRealtime.FeedHeader;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.osm.GridTown;
import meridian.transit.FeedText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No request, however dense, large or often sent, ends a service with a small heap. */
@Timeout(900)
class EveryRouteTest {
  private static final int SIDE = 30;
  private static final int MOST_BODY_BYTES = 8 << 20;
  private static final int BYTES_AT_ONCE = 100 << 20;
  private static final int CALLERS = 80;
  private static final int LONG_URL = 50_000;
  private static final int CALLERS_WITH_LONG_URLS = 400;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String OSRM = "GET /{service}/v1/{profile}/{coordinates}";

  private static final String OSRM_POST = "POST /{service}/v1/{profile}";

  /** Routes that give a fixed reply at once: the map's files, and refusals of OSRM's URLs. */
  private static final String FIXED =
      "GET /(\\w+\\.(js|css)|(route|table|nearest|match|trip|tile)/.*)?";

  /** A request, and the status that it gets when it comes alone. */
  private record Case(String route, int status, String target, String body) {
    static Case of(String route, int status, String query, String body) {
      return new Case(route, status, route.replaceAll("^\\w+ |[{}]", "") + query, body);
    }

    HttpRequest to(URI service) {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      // Unlike the usual publishers, it makes no copy for each caller.
      var stream = HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(bytes));
      return HttpRequest.newBuilder(service.resolve(target))
          .method(
              route.split(" ", 2)[0],
              bytes.length == 0
                  ? HttpRequest.BodyPublishers.noBody()
                  : HttpRequest.BodyPublishers.fromPublisher(stream, bytes.length))
          .build();
    }

    int callers() {
      // The server itself bounds the bodies that it holds, but not the URLs.
      return target.length() > LONG_URL
          ? CALLERS_WITH_LONG_URLS
          : Math.min(CALLERS, BYTES_AT_ONCE / (1 + body.length()));
    }

    @Override
    public String toString() {
      return "%s as %.60s with %.30s".formatted(route, target, body.replace('\n', ' '));
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static List<Case> cases() {
    String ones = "1,".repeat(4999) + "1";
    String places = "0.001,0.001;".repeat(4999) + "0,0";
    String trip = "{\"from\":1,\"to\":%d,\"geometry\":true}".formatted(node(SIDE * SIDE - 1));
    List<Case> all =
        new ArrayList<>(
            List.of(
                Case.of(
                    "POST /v1/traffic", 200, "", joined(200_000, "\n", i -> "1,%d,5".formatted(i))),
                Case.of("POST /v1/traffic", 413, "", filled("1,2,5\n")),
                Case.of("POST /v1/speeds", 200, "?ttl=900", "1,2,5\n".repeat(200_000)),
                Case.of("POST /v1/speeds", 200, "?by=way", "1,forward,5\n".repeat(2500)),
                Case.of("POST /v1/sectors", 413, "", filled("1\n")),
                Case.of(
                    "PUT /v1/incidents/{id}",
                    200,
                    "",
                    "{\"edges\":[%s[1,2]]}".formatted("[1,2],".repeat(99_999))),
                Case.of(
                    "PUT /v1/incidents/{id}",
                    413,
                    "",
                    "{\"edges\":[%s[1,2]]}".formatted(filled("[1,2],"))),
                Case.of(
                    "PUT /v1/incidents/{id}", 400, "", "{\"ttl\":[%s{}]}".formatted(filled("{},"))),
                Case.of("POST /v1/origins", 200, "", filled("a,1,\n")),
                Case.of(
                    "POST /v1/origins", 413, "", joined(800_000, "\n", i -> "o%x,1,".formatted(i))),
                Case.of(
                    "POST /v1/origins", 200, "", joined(10_000, "\n", i -> "o%x,1,".formatted(i))),
                Case.of(
                    "POST /v1/routes", 200, "?stale=ok", "[" + joined(1000, ",", _ -> trip) + "]"),
                Case.of("POST /v1/routes", 413, "", "[" + "{},".repeat(170_000) + "{}]"),
                Case.of("POST /v1/table", 200, "", "{\"from\":[%s],\"to\":[2]}".formatted(ones)),
                Case.of("POST /v1/table", 400, "", "{\"from\":[\"%s\"]}".formatted(filled("x"))),
                Case.of("GET /v1/table", 200, "?stale=ok&to=2&from=" + ones, ""),
                Case.of("GET /v1/route", 404, "?to=2&origin=" + "x".repeat(120_000), ""),
                Case.of("GET /v1/feed-end", 400, "", ""),
                Case.of("POST /v1/feed-end", 400, "", ""),
                Case.of("GET /v1/reach", 200, "?origin=a", ""),
                Case.of("GET /v1/isochrone", 200, "?from=3&seconds=86400", ""),
                Case.of("GET /v1/journeys", 200, "?from_stop=A&to_stop=D", ""),
                Case.of("GET /v1/journeys", 404, "?from_stop=A&to_stop=" + "x".repeat(120_000), ""),
                Case.of(
                    "GET /v1/journeys",
                    200,
                    "?from=0,0&to=0.02,0.02&access_m=5000&drive_m=20000&geometry=true",
                    ""),
                Case.of("GET /v1/isochrone", 200, "?mode=transit&from_stop=A&seconds=86400", ""),
                Case.of("POST /v1/gtfs-rt", 200, "", tripUpdates(16_000)),
                Case.of("POST /v1/gtfs-rt", 413, "", tripUpdates(17_000)),
                Case.of("POST /v1/gtfs-rt", 413, "", tripUpdates(0) + filled("\u0012\u0000")),
                Case.of("GET /v1/roads", 200, "?box=-1,-1,1,1", ""),
                new Case(
                    OSRM_POST,
                    200,
                    "/table/v1/car",
                    "{\"destinations\":[0],%s}".formatted(posted(5000))),
                new Case(
                    OSRM_POST,
                    200,
                    "/nearest/v1/car",
                    "{\"number\":10,%s}".formatted(posted(1000))),
                new Case(
                    OSRM_POST,
                    400,
                    "/table/v1/car",
                    "{\"coordinates\":\"polyline(%s)\"}".formatted("AA@@".repeat(500_000))),
                new Case(
                    "POST /route/v1/{profile}",
                    400,
                    "/route/v1/car",
                    "{%s}".formatted(posted(10_000))),
                new Case(OSRM, 200, "/table/v1/driving/" + places + "?destinations=0", ""),
                new Case(
                    OSRM,
                    200,
                    "/table/v1/driving/polyline("
                        + "AA@@".repeat(30_000)
                        + ")?sources=0&destinations=1&stale=ok",
                    ""),
                new Case(
                    OSRM,
                    200,
                    "/route/v1/driving/"
                        + "0,0.002;".repeat(499)
                        + "0,0?hints="
                        + joined(500, ";", _ -> "x".repeat(240)),
                    "")));
    Stream.of(
            "GET /v1/traffic",
            "GET /v1/origins",
            "GET /v1/incidents",
            "GET /v1/incidents/{id}",
            "DELETE /v1/incidents/{id}",
            "DELETE /v1/origins/{name}",
            "GET /v1/status",
            "GET /v1/regions",
            "GET /health",
            "GET /ready",
            "GET /metrics")
        .forEach(route -> all.add(Case.of(route, 200, "", "")));
    return all;
  }

  @Test
  void eachRouteHasACase() throws Exception {
    try (var rig = new FeedRig(Embedded.start())) {
      assertThat(rig.serve(_ -> {}).routes().names())
          .filteredOn(route -> !route.matches(FIXED))
          .hasSameElementsAs(cases().stream().map(Case::route).toList());
    }
  }

  @Test
  void eachCaseIsAnsweredAloneAndSurvivedInACrowd(@TempDir Path folder) throws Exception {
    try (var shell = new Shell(folder, 1)) {
      GridTown.of(SIDE, "").write(folder);
      FeedText.small().zip(folder.resolve("town.zip"));
      shell.succeed("load --cluster c map.osm --partitions 2 --gtfs town.zip");
      Shell.Served service =
          shell.serve("--threads 2 --warm-up 0", "-Xmx256m -XX:ActiveProcessorCount=4");
      awaitStatus(Case.of("GET /ready", 200, "", "").to(service.url()), 503);

      for (Case one : cases()) {

        HttpRequest request = one.to(service.url());
        assertThat(awaitStatus(request, 429)).as("%s", one).isEqualTo(one.status);
        var crowd = Stream.generate(() -> status(request)).limit(one.callers()).toList();
        // A service that refuses a body early may close its connection.
        assertThat(crowd.stream().map(CompletableFuture::join).distinct())
            .as("%s", one)
            .isSubsetOf(one.status, 429, 503, 0);

        assertThat(service.process().isAlive())
            .as("%s: %s", one, Files.readString(service.log()))
            .isTrue();
      }
    }
  }

  private int awaitStatus(HttpRequest request, int passing) throws InterruptedException {
    for (long end = System.nanoTime() + PATIENCE.toNanos(); ; ) {
      int status = status(request).join();
      if (status != passing || System.nanoTime() - end > 0) return status;
      Thread.sleep(100);
    }
  }

  private CompletableFuture<Integer> status(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle((reply, _) -> reply == null ? 0 : reply.statusCode());
  }

  private static long node(int index) {
    return GridTown.node(index % SIDE, index / SIDE);
  }

  private static String posted(int count) {
    return "\"coordinates\":[%s]".formatted(joined(count, ",", _ -> "[0,0.002]"));
  }

  /** Each has thirty calls, and is so short that all its bytes are ASCII. */
  private static String tripUpdates(int count) {
    var message =
        FeedMessage.newBuilder().setHeader(FeedHeader.newBuilder().setGtfsRealtimeVersion("2.0"));
    for (int i = 0; i < count; i++) {
      var update = message.addEntityBuilder().setId("").getTripUpdateBuilder();
      update.getTripBuilder().setTripId("tram");
      IntStream.range(0, 30).forEach(_ -> update.addStopTimeUpdateBuilder());
    }
    return new String(message.build().toByteArray(), StandardCharsets.US_ASCII);
  }

  private static String filled(String part) {
    return part.repeat((MOST_BODY_BYTES - 100) / part.length());
  }

  private static String joined(int count, String between, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
  }
}
