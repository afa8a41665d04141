package meridian.service;

import static meridian.service.LiveHeap.histogram;
import static meridian.service.LiveHeap.liveBytes;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a service holds for its maps, beside their rows. */
@Timeout(600)
class MapsHeapTest {
  private static final long NOISE_BYTES = 1 << 20;

  @TempDir Path folder;

  @Test
  void theHeapIsTouchedOnceForAllProfiles() throws Exception {
    try (var shell = new Shell(folder, 1)) {
      shell.write(
          "town.osm",
          """
          <osm version="0.6">
          <node id="1" lon="7" lat="45"/><node id="2" lon="7.001" lat="45"/>
          <way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="residential"/></way>
          </osm>
          """);
      shell.succeed("load --cluster c --partitions 1 --profile truck,bike,foot town.osm");
      var touches = new AtomicInteger();
      var memory = new Service.Memory(1 << 30, _ -> {}, _ -> touches.incrementAndGet());
      var warm = new Semaphore(0);
      Consumer<String> log = line -> warm.release(line.contains("is warm") ? 1 : 0);
      try (var cluster = Blackboard.connect(folder.resolve("c").toString());
          var service =
              new Service(cluster, "meridian", Service.Options.privately(true), log, memory)) {
        var client = new ServiceClient(service.url(), Optional.empty());
        // A real lookup ends the rehearsal.
        while (!warm.tryAcquire(4, 100, TimeUnit.MILLISECONDS)) {
          client.get("/v1/route?from=7,45&to=7.001,45");
        }
        assertThat(touches).hasValue(1);
      }
    }
  }

  @Test
  void theCacheCountsTheIndexesThatSearchesByPositionMake() throws IOException {
    try (var shell = new Shell(folder, 1)) {
      shell.succeed("generate --out . --edges 1000000");
      shell.succeed("load --cluster c graph.gr --coords graph.co --partitions 2");
      Shell.Served service = shell.serve("--threads 2 --warm-up 0", "-Xmx768m");
      var client = new ServiceClient(service.url(), Optional.empty());
      List<String> vertices =
          Files.readAllLines(folder.resolve("graph.co")).stream()
              .filter(line -> line.startsWith("v"))
              .toList();
      search(client, vertices.getFirst());
      long liveBefore = liveBytes(histogram(service));
      long countedBefore = countedBytes(service);
      for (int i = 0; i < vertices.size(); i += 400) search(client, vertices.get(i));

      long held = liveBytes(histogram(service)) - liveBefore;
      long counted = countedBytes(service) - countedBefore;
      // A segment takes eight bytes, most have an edge each way, and not all cells are searched.
      assertThat(counted).isBetween(1_200_000L, 6_000_000L);
      assertThat(held).isLessThanOrEqualTo(NOISE_BYTES + 2 * counted);
    }
  }

  private static long countedBytes(Shell.Served service) throws IOException {
    return (long) RegionsTest.metric(service.url(), "meridian_cache_bytes");
  }

  private static void search(ServiceClient client, String vertex) {
    String[] at = vertex.split(" ", -1);
    String place = Double.parseDouble(at[2]) / 1e6 + "," + Double.parseDouble(at[3]) / 1e6;
    client.get("/v1/route?from=" + place + "&to=" + place);
  }
}
