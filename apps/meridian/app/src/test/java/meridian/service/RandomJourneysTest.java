package meridian.service;

import static meridian.service.TransitClient.ok;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.node.Embedded;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import meridian.transit.JourneyCheck;
import meridian.transit.RandomTimetable;
import meridian.transit.Vehicles;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Journeys equal an independent scan's, on random timetables under random reports. */
@Timeout(900)
class RandomJourneysTest {
  private static final List<String> FEEDS = List.of("a", "b");
  private static final byte[] NOTHING = TransitTest.message(true).build().toByteArray();

  @TempDir Path folder;

  @Test
  void eachTownReplacesTheLast() throws Exception {
    var changes = new IntSummaryStatistics();
    try (var rig = new FeedRig(Embedded.start())) {
      var client = new TransitClient(rig.serve(_ -> {}).url());
      var loader = new TimetableLoader(rig.node.client(), FeedRig.SPACE, _ -> {});
      for (int seed = 0; seed < Integer.getInteger("towns", 12); seed++) {
        var town = new RandomTimetable(seed);
        if (seed >= 8) town.addSequels();
        var random = new Random(seed);
        var vehicles = new Vehicles(town, random);
        GtfsFeed feed = GtfsFeed.read("town", town.text.zip(folder.resolve("town.zip")));
        loader.load(List.of(feed), true, Deployment.withPartitions(3));
        FEEDS.forEach(name -> ok(client.post("feed=" + name, NOTHING)));
        for (int round = 0; round < 6; round++) {
          for (int question = 0; question < 20; question++) {
            var check = new JourneyCheck(town, vehicles, random);
            changes.accept(check.verify(ok(client.get(check.target()))));
          }
          String name = FEEDS.get(random.nextInt(2));
          assertThat(ok(client.post("feed=" + name, vehicles.message(name))).path("rejected"))
              .isEmpty();
        }
        // A new service reads the stored reports, which the first has only heard of as news.
        try (var late =
            new Service(
                rig.node.client(), FeedRig.SPACE, Service.Options.privately(false), _ -> {})) {
          for (int question = 0; question < 10; question++) {
            var check = new JourneyCheck(town, vehicles, random);
            check.verify(ok(new TransitClient(late.url()).get(check.target())));
          }
        }
      }
    }
    assertThat(changes.getMax()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void reportsOutliveEachNode() throws Exception {
    var town = new RandomTimetable(100);
    var random = new Random(100);
    var vehicles = new Vehicles(town, random);
    town.text.zip(folder.resolve("town.zip"));
    try (var shell = new Shell(folder)) {
      shell.succeed("load --cluster c --gtfs town.zip");
      var writer = new TransitClient(shell.serve("--threads 2", "-Xmx512m").url());
      var reader = new TransitClient(shell.serve("--threads 2", "-Xmx512m").url());
      ok(reader.get("/ready"));
      for (int round = 0; round < 9; round++) {
        int node = round / 3 + 1;
        if (round % 3 == 1) {
          ProcessHandle victim = shell.cluster.nodes().get(node - 1).process().orElseThrow();
          victim.destroyForcibly();
          victim.onExit().join();
        }
        String name = FEEDS.get(round % 2);
        byte[] message = vehicles.message(name);
        String key = "round " + round;
        persist(() -> writer.post("feed=" + name, message, "Idempotency-Key", key));
        for (int question = 0; question < 15; question++) {
          var check = new JourneyCheck(town, vehicles, random);
          check.verify(persist(() -> reader.get(check.target())));
        }
        if (round % 3 == 2) shell.cluster.restart(node);
      }
    }
  }

  private static JsonNode persist(Supplier<HttpResponse<String>> request) {
    while (true) {
      HttpResponse<String> reply = request.get();
      if (reply.statusCode() != 503 && reply.statusCode() != 429) return ok(reply);
    }
  }
}
