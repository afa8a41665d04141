package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(400)
class MainJobTest {
  /** Speed is not asserted: a slow machine may miss the limits, but never an answer. */
  @Test
  void answersStayExactAfterEarlierTrafficAndThroughAKilledNode(@TempDir Path folder)
      throws IOException {
    try (var shell = new Shell(folder)) {
      shell.succeed("generate --out . --edges 60000 --seed 5 --shuffle");
      shell.succeed("load --cluster c graph.gr --coords graph.co --origins origins.csv");
      String services = shell.serve("--threads 2").url() + "," + shell.serve("--threads 2").url();
      shell.succeed("traffic traffic.csv --cluster c");
      Shell.Result result =
          shell.run(
              "bench graph.gr --coords graph.co --cluster c --seed 5 --rate 300 --warm-up 2"
                  + " --seconds 10 --storm-at 0 --kill-at 3 --burst-at 6 --json --url "
                  + services);
      assertThat(result.exit()).as("%s", result).isIn(0, 3);
      assertThat(result.err()).contains("Earlier traffic", "Killed node", "Restarted node");
      JsonNode report = JsonMapper.shared().readTree(result.out());
      assertThat(report.path("check").path("wrong")).isEmpty();
      assertThat(report.path("check").path("complete").asBoolean()).isTrue();
      assertThat(report.path("check").path("checked").asInt()).isGreaterThan(500);
      assertThat(report.path("tasks_per_update").asDouble()).isPositive();
      assertThat(report.path("cores").asDouble()).isPositive();
    }
  }

  @Test
  void lookupsByPositionAreExactOnAGeneratedMap(@TempDir Path folder) throws IOException {
    try (var shell = new Shell(folder)) {
      shell.succeed("generate --map --out . --edges 30000");
      shell.succeed("generate --graph map.osm.pbf --out .");
      shell.succeed("load --cluster c map.osm.pbf --origins origins.csv");
      Shell.Result result =
          shell.run(
              "bench map.osm.pbf --positions --rate 300 --warm-up 1 --seconds 2 --url "
                  + shell.serve("--threads 2").url());
      assertThat(result.exit()).as("%s", result).isIn(0, 3);
      assertThat(result.out()).contains(": 0 wrong").containsPattern("pair lookups +\\d+ +0 ");
    }
  }

  @Test
  void longSearchesOfAGraphWithoutSmallCutsAreExactOnTheirOwnThreads(@TempDir Path folder)
      throws IOException {
    var random = new SplittableRandom(1);
    var graph = new StringBuilder("p sp 12000 96000\n");
    for (int edge = 0; edge < 96_000; edge++) {
      graph.append(
          "a %d %d %d\n"
              .formatted(edge / 8 + 1, random.nextInt(1, 12_001), random.nextInt(1000, 9000)));
    }
    try (var shell = new Shell(folder)) {
      shell.write("g.gr", graph.toString());
      shell.succeed("load --cluster c g.gr");
      URI url = shell.serve("--threads 2").url();
      long rehearsed = longSearches(url);
      Shell.Result result =
          shell.run("bench g.gr --rate 20 --lookups 200 --warm-up 1 --seconds 3 --url " + url);
      assertThat(result.exit()).as("%s", result).isIn(0, 3);
      assertThat(result.out()).contains(": 0 wrong").containsPattern("pair lookups +\\d+ +0 ");
      assertThat(longSearches(url)).isGreaterThan(rehearsed);
    }
  }

  private static long longSearches(URI service) throws IOException {
    try (var metrics = service.resolve("/metrics").toURL().openStream()) {
      return new String(metrics.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("meridian_long_searches"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
          .sum();
    }
  }
}
