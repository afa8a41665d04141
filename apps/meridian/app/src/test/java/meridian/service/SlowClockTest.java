package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.control.NodeReply;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class SlowClockTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aTtlCountsFromTheNodesTime(@TempDir Path folder) throws Exception {
    Process asked = new ProcessBuilder("faketime", "-m", "now", "printenv", "LD_PRELOAD").start();
    Map<String, String> slow =
        Map.of(
            "LD_PRELOAD", asked.inputReader().readLine(),
            "FAKETIME", "-10000s",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0");
    try (var shell = new Shell(folder, 1)) {
      shell.write("g.gr", "a 1 2 10\na 2 1 10");
      shell.write("g.co", "v 1 0 0\nv 2 1000 0\n");
      shell.succeed("load --cluster c g.gr --coords g.co --partitions 1");
      URI service = shell.serve("--threads 1 --warm-up 0", "", slow).url();
      var client = new ServiceClient(service, Optional.empty());
      Instant before = Instant.now();
      assertThat(client.get("/v1/status").path("clock_ms").asLong())
          .isLessThan(before.minusSeconds(9000).toEpochMilli());

      client.post("/v1/speeds?ttl=5000", "2,1,0");
      var body = HttpRequest.BodyPublishers.ofString("{\"edges\":[[1,2]],\"ttl\":5000}");
      var put = HttpRequest.newBuilder(service.resolve("/v1/incidents/crash")).PUT(body).build();
      HttpClient.newHttpClient().send(put, HttpResponse.BodyHandlers.discarding());

      assertThat(Instant.parse(client.get("/v1/incidents/crash").path("ends_at").asString()))
          .isBetween(before.plusSeconds(4999), Instant.now().plusSeconds(5300));
      assertThat(client.get("/v1/traffic").path("rows")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"900, 900", "-900, -900", "0 0 900, 0", "-900 0 0, 0", "900 0 900, 900", "old, 0"})
  void mostNodesDecide(String leads, long lead) {
    var own = new AtomicLong(10_000);
    List<ClusterClock.Node> nodes = new ArrayList<>();
    for (String its : leads.split(" ", -1)) {
      NodeReply reply =
          its.equals("old")
              ? new NodeReply.Refused("unreadable request")
              : new NodeReply.WallClock(own.get() + Long.parseLong(its));
      nodes.add(new ClusterClock.Node(nodes.size(), () -> completedFuture(reply)));
    }
    var clock = new ClusterClock(own::get, own::get, () -> completedFuture(nodes));
    clock.renew().join();
    own.addAndGet(70);
    assertThat(clock.epochMillis()).isEqualTo(10_070 + lead);
  }
}
