package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.wire.memory.Account;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.command.ClusterOptions;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.index.region.RunMissed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three regional services, beside one that holds the whole map. */
@Timeout(300)
class RegionsTest {
  private static final int REGIONS = 3;

  private final SplittableRandom random = new SplittableRandom(1);
  private long vertices;

  private static ServiceClient client(Shell.Served served) {
    return new ServiceClient(served.url(), Optional.empty());
  }

  static double metric(URI service, String name) throws IOException {
    try (var in = service.resolve("/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
          .sum();
    }
  }

  private static void awaitPeers(List<Shell.Served> services) throws IOException {
    for (Shell.Served each : services) {
      while (metric(each.url(), "meridian_peers_up") != services.size() - 1) {
        LockSupport.parkNanos(20_000_000);
      }
    }
  }

  private long vertex() {
    return random.nextLong(1, vertices + 1);
  }

  /** Slows some routes through one service, and compares every service's answers. */
  private void compare(ServiceClient whole, List<Shell.Served> services) {
    for (Shell.Served served : services) {
      ServiceClient regional = client(served);
      for (int i = 0; i < 9; i++) {
        String start = i % 3 == 2 ? "origin=depots" : "from=" + vertex();
        String route = "/v1/route?" + start + "&to=" + vertex() + "&path=true";
        JsonNode path = regional.get(route).path("path");
        var rows = new StringBuilder("from,to,weight\n");
        for (int step = 1; step < path.size(); step += 5) {
          rows.append(
              "%s,%s,%d\n".formatted(path.get(step - 1), path.get(step), random.nextInt(200_000)));
        }
        JsonNode receipt = regional.post("/v1/traffic", rows.toString());
        assertThat(receipt.path("rejected")).isEmpty();
        assertThat(receipt.has("warnings")).isFalse();

        JsonNode answer = regional.get(route);
        JsonNode expected = whole.get(route);
        assertThat(answer.path("time")).isEqualTo(expected.path("time"));
        assertThat(answer.path("path")).isEqualTo(expected.path("path"));
        assertThat(regional.get("/v1/status").path("run").asLong())
            .isGreaterThanOrEqualTo(answer.path("run").asLong());
      }
      String odd = "%d,%d,closed\n%d,1,5\n1,1,5\n".formatted(vertex(), vertex(), vertices + 1);
      JsonNode remarks = regional.post("/v1/traffic", odd);
      JsonNode expectedRemarks = whole.post("/v1/traffic", odd);
      assertThat(remarks.path("warnings")).hasSize(2).isEqualTo(expectedRemarks.path("warnings"));
      assertThat(remarks.path("rejected")).hasSize(1).isEqualTo(expectedRemarks.path("rejected"));
      String batch =
          Stream.generate(() -> "{\"from\":%d,\"to\":%d}".formatted(vertex(), vertex()))
              .limit(200)
              .collect(Collectors.joining(",", "[", "]"));
      assertThat(times(regional.post("/v1/routes", batch)))
          .isEqualTo(times(whole.post("/v1/routes", batch)));
    }
  }

  /** No service can be made to skip a run, so these lookups only say that one has. */
  private static void beginAgainAtALaterRun(Path folder, ServiceClient service) throws IOException {
    var region = Region.parse("2/" + REGIONS, Optional.empty(), 0);
    try (var cluster = Blackboard.connect(folder.resolve("c").toString());
        var searchers = new Searchers(1, new Admission(new Account(1 << 30)));
        var cold = new Regions(region, Service.Options.privately(true), searchers, () -> false)) {
      Space space =
          MeridianSpace.open(cluster, cluster.find(ClusterOptions.USUAL_SPACE).orElseThrow());
      Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES);
      cold.join(cluster.client(), space, mirror);
      searchers.beginAgainAt(run -> mirror.atLeast(run, Duration.ofMinutes(1)));
      MirrorView old = mirror.latest();
      long next = service.post("/v1/traffic", "1,1,5").at("/runs/0").asLong();
      mirror.atLeast(next, Duration.ofMinutes(1)).join();
      Searchers.Lookup<Long> once =
          (_, run) -> {
            if (run < next) {
              throw new RunMissed(next);
            }
            return run;
          };
      Searchers.Lookup<Optional<String>> always =
          (index, run) ->
              Objects.requireNonNull(index.far())
                  .await(CompletableFuture.failedFuture(new RunMissed(run)));

      assertThat(searchers.run(old, once).join()).isGreaterThanOrEqualTo(next);
      assertThat(searchers.runAside(old, once).join()).isGreaterThanOrEqualTo(next);
      // In the end a lookup does the other region's work itself, as a long job does at once.
      assertThat(searchers.run(old, always).join()).isEmpty();
      assertThat(always.answer(RoadIndex.of(mirror.latest()), next)).isEmpty();
    }
  }

  /** A service that never gets warm reaches all the others, which do not count on it. */
  private static void startWithoutGettingWarm(Path folder, ServiceClient other) throws IOException {
    var region = Region.parse("2/" + REGIONS, Optional.empty(), 0);
    try (var cluster = Blackboard.connect(folder.resolve("c").toString());
        var searchers = new Searchers(1, new Admission(new Account(1 << 30)));
        var cold = new Regions(region, Service.Options.privately(true), searchers, () -> false)) {
      Space space =
          MeridianSpace.open(cluster, cluster.find(ClusterOptions.USUAL_SPACE).orElseThrow());
      cold.join(cluster.client(), space, space.mirror(1 << 20, RoadIndex.TABLES));
      while (cold.peers().stream().filter(Peer::isUp).count() < REGIONS) {
        LockSupport.parkNanos(20_000_000);
      }

      assertThat(other.get("/v1/regions").at("/regions/1/services")).hasSize(1);
    }
  }

  /**
   * Speed is not asserted. One driver alone would count half as many updates and lookups, and find
   * wrong answers.
   */
  private static void benchWithTwoDrivers(Shell shell, List<Shell.Served> services)
      throws IOException {
    int port;
    try (var free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    String bench =
        services.stream()
            .map(each -> each.url().toString())
            .collect(Collectors.joining(",", "bench graph.gr --coords graph.co --url ", " "));
    var other =
        CompletableFuture.supplyAsync(
            () -> shell.succeed(bench + "--join http://127.0.0.1:" + port),
            Thread::startVirtualThread);
    Shell.Result result =
        shell.run(
            bench
                + "--rate 200 --lookups 400 --warm-up 1 --seconds 3 --checks 200 --json --by-region"
                + " --drivers 2 --listen 127.0.0.1:"
                + port);

    assertThat(result.exit()).as("%s", result).isIn(0, 3);
    assertThat(other.join()).isEmpty();
    JsonNode report = JsonMapper.shared().readTree(result.out());
    assertThat(report.path("lookups_per_second").asDouble()).isBetween(320.0, 480.0);
    assertThat(report.path("updates_per_second").asDouble()).isBetween(180.0, 220.0);
    assertThat(report.at("/check/complete").asBoolean()).isTrue();
    assertThat(report.at("/check/checked").asInt()).isGreaterThan(50);
  }

  /** Both ends are positions, and the reply has more of them, so it needs several regions' rows. */
  private void comparePositions(ServiceClient whole, List<Shell.Served> services) {
    JsonNode box = whole.get("/v1/status").path("bounds");
    Supplier<String> position =
        () ->
            random.nextDouble(box.get(0).asDouble(), box.get(2).asDouble())
                + ","
                + random.nextDouble(box.get(1).asDouble(), box.get(3).asDouble());
    for (int i = 0; i < 12; i++) {
      String ends = "?stale=ok&radius=1000000&from=" + position.get() + "&to=" + position.get();
      ServiceClient regional = client(services.get(i % services.size()));
      String route = "/v1/route" + ends + "&geometry=true";
      assertThat(regional.get(route).path("geometry"))
          .isNotEmpty()
          .isEqualTo(whole.get(route).path("geometry"));
      assertThat(regional.get("/v1/table" + ends).path("times"))
          .isEqualTo(whole.get("/v1/table" + ends).path("times"));
    }
  }

  private static List<JsonNode> changes(ServiceClient service) {
    List<JsonNode> rows = new ArrayList<>();
    for (String page = "/v1/traffic"; !page.isEmpty(); ) {
      JsonNode reply = service.get(page);
      reply.path("rows").forEach(rows::add);
      page = reply.path("next").asString("");
    }
    return rows;
  }

  private static List<JsonNode> times(JsonNode batch) {
    return batch.path("routes").valueStream().map(route -> route.path("time")).toList();
  }

  @Test
  void anyServiceAnswersExactlyFromItsShareAlsoWithoutAnother(@TempDir Path folder)
      throws IOException {
    try (var shell = new Shell(folder)) {
      shell.succeed("generate --out . --edges 190000");
      shell.succeed("load --cluster c graph.gr --coords graph.co --origins origins.csv");
      Shell.Served unsplit = shell.serve("--threads 2");
      ServiceClient whole = client(unsplit);
      vertices = whole.get("/v1/status").path("vertices").asLong();
      List<Shell.Served> services = new ArrayList<>();
      for (int region = 1; region <= REGIONS; region++) {
        services.add(shell.serve("--threads 2 --warm-up 0 --region " + region + "/" + REGIONS));
      }
      awaitPeers(services);

      compare(whole, services);
      assertThat(changes(client(services.getLast()))).isNotEmpty().isEqualTo(changes(whole));
      for (Shell.Served each : services) {
        assertThat(metric(each.url(), "meridian_forwarded_lookups")).isGreaterThan(50);
        assertThat(metric(each.url(), "meridian_cache_bytes"))
            .isLessThan(0.6 * metric(unsplit.url(), "meridian_cache_bytes"));
      }

      JsonNode regions = client(services.getFirst()).get("/v1/regions").path("regions");
      assertThat(regions.valueStream().map(one -> one.at("/services/0/url").asString()))
          .containsExactlyElementsOf(services.stream().map(one -> one.url().toString()).toList());
      for (JsonNode region : regions) {
        JsonNode span = region.at("/ids/0");
        long agreeing =
            random
                .longs(20, span.get(0).asLong(), span.get(1).asLong() + 1)
                .mapToObj(id -> client(services.getFirst()).get("/v1/regions?at=" + id))
                .filter(reply -> reply.at("/regions/0/region").equals(region.path("region")))
                .count();
        assertThat(agreeing).isGreaterThan(10);
      }
      JsonNode best = client(services.getFirst()).get("/v1/regions?at=1").at("/regions/0");
      URI home = URI.create(best.at("/services/0/url").asString());
      double forwarded = metric(home, "meridian_forwarded_lookups");
      new ServiceClient(home, Optional.empty()).get("/v1/route?from=2&to=1");
      assertThat(metric(home, "meridian_forwarded_lookups")).isEqualTo(forwarded);

      benchWithTwoDrivers(shell, services);
      beginAgainAtALaterRun(folder, whole);
      startWithoutGettingWarm(folder, client(services.getFirst()));

      Process lost = services.remove(1).process();
      new ProcessBuilder("sh", "-c", "kill -STOP " + lost.pid()).start().onExit().join();
      compare(whole, services.subList(0, 1));
      lost.destroyForcibly();
      compare(whole, services.subList(1, 2));
      services.add(shell.serve("--threads 2 --warm-up 0 --region 2/" + REGIONS));
      awaitPeers(services);
      compare(whole, services.subList(0, 1));

      Shell.Served twin = shell.serve("--threads 2 --warm-up 0 --region 3/" + REGIONS);
      awaitPeers(Stream.concat(services.stream(), Stream.of(twin)).toList());
      compare(whole, services.subList(0, 1));
      twin.process().destroyForcibly().onExit().join();

      ServiceClient cramped = client(shell.serve("--threads 2 --cache-mib 1 --region 1/2"));
      assertThat(cramped.get("/v1/status").path("warning").asString())
          .contains("cannot hold", "--cache-mib", "--region");
      assertThat(shell.run("serve --cluster c --region 4/3").err()).contains("must be I/N");

      awaitPeers(services);
      shell.cluster.stop();
      comparePositions(whole, services);
    }
  }
}
