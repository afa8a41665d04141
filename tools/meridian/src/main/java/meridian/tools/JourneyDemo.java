package meridian.tools;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import meridian.service.ServiceClient;
import meridian.transit.gtfs.GtfsFeed;
import meridian.transit.store.TimetableLoader;
import tools.jackson.databind.JsonNode;

/** The part of the demo in which a late bus makes a rider miss a train. */
record JourneyDemo(String before, String after) {
  private static final String JOURNEY =
      "/v1/journeys?from_stop=church&to_stop=city&depart_at=2027-03-01T06:55:00Z";

  static JourneyDemo run(
      Blackboard cluster, String space, ServiceClient service, Consumer<String> progress)
      throws IOException {
    Path examples = Path.of(System.getProperty("blackboard.home"), "examples");
    new TimetableLoader(cluster, space, progress)
        .load(
            List.of(GtfsFeed.read("town", examples.resolve("town-gtfs"))),
            false,
            Deployment.withPartitions(1));
    String before = describe(service.get(JOURNEY));
    service.post(
        "/v1/gtfs-rt?feed=buses", Files.readAllBytes(examples.resolve("town-late-bus.pb")));
    return new JourneyDemo(before, describe(service.get(JOURNEY)));
  }

  private static String describe(JsonNode reply) {
    return reply
        .at("/journeys/0/legs")
        .valueStream()
        .map(leg ->
            "%s %s to %s"
                .formatted(
                    leg.path("trip").asString(), clock(leg, "departure"), clock(leg, "arrival")))
        .collect(Collectors.joining(", "));
  }

  private static String clock(JsonNode leg, String field) {
    return OffsetDateTime.parse(leg.path(field).asString()).toLocalTime().toString();
  }

  boolean hasChanged() {
    return !before.equals(after);
  }
}
