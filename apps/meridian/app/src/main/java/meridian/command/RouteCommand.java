package meridian.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import meridian.graph.BadInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** One lookup, which covers every write acknowledged before it. */
@Command(name = "route", description = "Print the quickest route.")
public final class RouteCommand implements Callable<Integer> {
  @Mixin private ServiceOptions service = new ServiceOptions();

  @Option(
      names = "--from",
      paramLabel = "PLACE",
      description = "A vertex id, or LONGITUDE,LATITUDE.")
  private @Nullable String from;

  @Option(
      names = "--origin",
      paramLabel = "NAME",
      description = "Start at a standing origin instead.")
  private @Nullable String origin;

  @Option(names = "--to", paramLabel = "PLACE", required = true, description = "Like --from.")
  private String to = "";

  @Option(
      names = "--radius",
      paramLabel = "METRES",
      description = "How far a position may be from a road. Default: 10000.")
  private @Nullable Integer radius;

  @Option(names = "--profile", paramLabel = "NAME", description = "Who travels. Default: the car.")
  private @Nullable String profile;

  @Option(names = "--path", description = "Print the vertices too.")
  private boolean path;

  @Option(names = "--json", description = "Print the service's reply.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((from == null) == (origin == null)) {
      throw new BadInputException("give either --from or --origin");
    }
    String target =
        "/v1/route?%s=%s&to=%s&path=%b%s%s"
            .formatted(
                from == null ? "origin" : "from",
                URLEncoder.encode(String.valueOf(from == null ? origin : from), UTF_8),
                URLEncoder.encode(to, UTF_8),
                path,
                radius == null ? "" : "&radius=" + radius,
                profile == null ? "" : "&profile=" + URLEncoder.encode(profile, UTF_8));
    return service.use(client -> {
      print(client.get(target));
      return 0;
    });
  }

  private void print(JsonNode reply) {
    for (String end : List.of("from", "to")) {
      JsonNode snap = reply.path(end + "_snap");
      if (!json && !snap.isMissingNode()) {
        System.err.printf(
            "--%s is %.0f m from its road%s%n",
            end, snap.path("distance").asDouble(), snap.has("closed") ? ", which is closed" : "");
      }
    }
    if (json) {
      System.out.println(reply);
    } else if (!reply.path("reachable").asBoolean()) {
      System.out.println("unreachable at run " + reply.path("run"));
    } else {
      long time = reply.path("time").asLong();
      System.out.printf(
          "%d (%d min %d s) at run %s%n", time, time / 60_000, time / 1000 % 60, reply.path("run"));
      if (reply.has("length")) {
        System.err.printf("%.0f m long%n", reply.path("length").asDouble());
      }
      if (reply.has("zone_crossings")) {
        System.err.println("destination-only zones crossed: " + reply.path("zone_crossings"));
      }
      if (path) {
        System.out.println(
            reply.path("path").valueStream().map(JsonNode::toString).collect(joining(" ")));
      }
    }
  }
}
