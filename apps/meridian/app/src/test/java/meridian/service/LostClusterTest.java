package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.node.cluster.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import meridian.graph.EdgeList;
import meridian.index.MeridianSpace;
import meridian.index.load.Loader;
import meridian.rules.Catalog;
import meridian.rules.Names;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostClusterTest {
  private static final String CACHED = "/v1/route?from=1&to=2&stale=ok";

  private final HttpClient http = HttpClient.newHttpClient();
  private final List<LocalCluster> made = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    for (LocalCluster cluster : made) {
      cluster.kill(cluster.nodes());
      cluster.close();
    }
  }

  @Test
  void aServiceStopsAnsweringFromALostClusterOnceAnotherHasItsAddress() throws Exception {
    LocalCluster lost = restored("lost");
    LocalCluster spare = restored("spare");
    spare.down();
    try (var client = Blackboard.connect(lost.address(1));
        var service = new Service(client, "meridian", Service.Options.privately(true), _ -> {})) {
      awaitStatus(service, "/ready", 200);
      assertThat(status(service, CACHED)).isEqualTo(200);
      lost.wipe(1);
      assertThat(status(service, CACHED)).isEqualTo(200);

      Files.move(spare.data(1), lost.data(1));
      try (LocalCluster replaced = LocalCluster.open(lost.path(), _ -> {})) {
        replaced.up();
      }
      Blackboard.connect(lost.path().toString()).close();

      awaitStatus(service, "/ready", 503);
      assertThat(status(service, CACHED)).isEqualTo(503);
      assertThat(status(service, "/v1/route?from=1&to=2&wait_ms=500")).isEqualTo(503);
    }
  }

  @Test
  void inAnOutageANewOriginIsServedFromTheCacheOrRefusedAfterTheRequestsOwnWait() throws Exception {
    LocalCluster lost = restored("lost");
    try (var client = Blackboard.connect(lost.address(1));
        var definer = new Service(client, "meridian", Service.Options.privately(true), _ -> {});
        var other = new Service(client, "meridian", Service.Options.privately(true), _ -> {})) {
      awaitStatus(definer, "/ready", 200);
      awaitStatus(other, "/ready", 200);
      new ServiceClient(definer.url(), Optional.empty()).post("/v1/origins", "late,1,");
      awaitStatus(definer, "/v1/route?from=1&to=2", 200);
      awaitStatus(other, "/v1/route?from=1&to=2", 200);
      lost.kill(1);

      String route = "/v1/route?origin=late&to=2&stale=ok&wait_ms=0";
      assertThat(status(definer, route)).isEqualTo(200);
      for (String target : List.of(route, "/v1/reach?origin=late&stale=ok&wait_ms=0")) {
        var request = HttpRequest.newBuilder(other.url().resolve(target)).build();
        var reply = http.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(reply.statusCode() + reply.body()).startsWith("503").contains("within 2000 ms");
      }
    }
  }

  /** A paused rule keeps a run from ending, as a partition without its majority does. */
  @Test
  void aServiceFillsItsCacheWhileNoRunCanEnd() throws Exception {
    try (var client = Blackboard.connect(restored("stalled").address(1))) {
      try (var first = new Service(client, "meridian", Service.Options.privately(true), _ -> {})) {
        awaitStatus(first, "/ready", 200);
        client.pauseRule("meridian", "repair cell", true);
        var post =
            HttpRequest.newBuilder(first.url().resolve("/v1/traffic"))
                .POST(HttpRequest.BodyPublishers.ofString("1,2,987"));
        assertThat(http.send(post.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(200);
        awaitStatus(first, "/v1/route?from=1&to=2&wait_ms=500", 503);
      }
      var cached = new CompletableFuture<String>();
      Consumer<String> log =
          line -> {
            if (line.startsWith("Cached")) cached.complete(line);
          };
      try (var service = new Service(client, "meridian", Service.Options.privately(true), log)) {
        assertThat(cached).succeedsWithin(Duration.ofSeconds(60));
        client.pauseRule("meridian", "repair cell", false);
        awaitStatus(service, "/ready", 200);
      }
    }
  }

  /** Services and cursors may hold on to the lost map's names for any length of time. */
  @Test
  void theReleaseAfterALostOneGetsNeitherItsNumberNorItsCells() throws Exception {
    LocalCluster cluster =
        LocalCluster.create(folder.resolve("c"), LocalCluster.Options.small(3), _ -> {});
    made.add(cluster);
    cluster.up();
    release(cluster.address(1));
    cluster.awaitHealthy(Duration.ofSeconds(60));
    cluster.kill(3);
    Catalog lost = release(cluster.address(1));
    var warmings = new Semaphore(0);
    Consumer<String> log = line -> warmings.release(line.startsWith("The service is warm") ? 1 : 0);
    try (var client = Blackboard.connect(cluster.address(1));
        var service = new Service(client, "roads", Service.Options.privately(true), log)) {
      warmings.acquire();
      loseFirstTwoNodes(cluster);

      Catalog next = release(cluster.address(3));
      assertThat(next.map()).isGreaterThan(lost.map());
      assertThat(next.firstCell()).isGreaterThan(Names.number(lost.root()));
      // An earlier release's loader may use the number again, so a service starts afresh.
      warmings.acquire();
      awaitStatus(service, "/v1/route?from=1&to=2", 200);
    }
  }

  private void loseFirstTwoNodes(LocalCluster cluster) throws Exception {
    cluster.kill(List.of(1, 2));
    cluster.start(3);
    String launcher = Path.of(System.getProperty("blackboard.home"), "blackboard").toString();
    var remove =
        new ProcessBuilder(
                launcher,
                "cluster",
                "remove",
                "1",
                "2",
                "--accept-data-loss",
                "--cluster",
                cluster.address(3))
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("remove.txt").toFile());
    while (remove.start().waitFor() != 0) {
      Thread.sleep(200);
    }
  }

  private static Catalog release(String address) {
    var edges = new EdgeList(2);
    edges.addBothWays(0, 1, 10);
    try (var client = Blackboard.connect(address)) {
      new Loader(client, "roads", Deployment.withPartitions(1), _ -> {})
          .load(edges.toGraph(2), List.of(), true);
      return MeridianSpace.open(client, client.find("roads").orElseThrow())
          .read(Match.of(Catalog.class).at(Catalog.KEY))
          .orElseThrow();
    }
  }

  private LocalCluster restored(String name) throws Exception {
    var options = LocalCluster.Options.small(1);
    LocalCluster cluster = LocalCluster.create(folder.resolve(name), options, _ -> {});
    made.add(cluster);
    cluster.up();
    Path zip = Path.of(getClass().getResource("/" + ReleasedSpaceTest.TIERED_FIXTURE).toURI());
    try (FileSystem fixture = FileSystems.newFileSystem(zip);
        var client = Blackboard.connect(cluster.address(1))) {
      Restore.from(fixture.getPath("backup"), client, Optional.empty(), OptionalInt.empty());
    }
    return cluster;
  }

  private void awaitStatus(Service service, String target, int wanted) throws Exception {
    while (status(service, target) != wanted) {
      Thread.sleep(50);
    }
  }

  private int status(Service service, String target) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(service.url().resolve(target)).build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
