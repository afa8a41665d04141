package meridian.command;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.net.URI;
import java.util.Objects;
import java.util.function.ToIntFunction;
import meridian.graph.BadInputException;
import meridian.service.Service;
import meridian.service.ServiceClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a shell command sends its requests: to a running service, or through one of its own. */
final class ServiceOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "A running service, instead of --cluster.")
  private @Nullable URI url;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  int use(ToIntFunction<ServiceClient> action) throws IOException, InterruptedException {
    if (url == null ? cluster.addressOrDefault().isEmpty() : cluster.address != null) {
      throw new BadInputException("give either --cluster or --url");
    }
    if (url != null) {
      var client = new ServiceClient(url, cluster.credentials());
      if (Objects.requireNonNull(command)
          .commandLine()
          .getParseResult()
          .hasMatchedOption("--space")) {
        requireSpace(client);
      }
      return action.applyAsInt(client);
    }
    try (Blackboard connected = cluster.connect()) {
      return Service.serveOnly(action, connected, cluster.space);
    }
  }

  private void requireSpace(ServiceClient client) {
    String served = client.get("/v1/status").path("space").asString("");
    if (!served.equals(cluster.space)) {
      throw new BadInputException(
          "%s serves the space %s, not %s".formatted(client.url(), served, cluster.space));
    }
  }
}
