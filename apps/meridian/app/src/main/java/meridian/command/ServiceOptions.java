package meridian.command;

import blackboard.client.Blackboard;
import java.io.IOException;
import java.net.URI;
import java.util.Optional;
import java.util.function.ToIntFunction;
import meridian.graph.BadInputException;
import meridian.service.Service;
import meridian.service.ServiceClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a shell command sends its requests: to a running service, or through one of its own. */
final class ServiceOptions {
  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "A running service, instead of --cluster.")
  private @Nullable URI url;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  int use(ToIntFunction<ServiceClient> action) throws IOException, InterruptedException {
    if (url == null ? cluster.addressOrDefault().isEmpty() : cluster.address != null) {
      throw new BadInputException("give either --cluster or --url");
    }
    if (url != null) {
      return action.applyAsInt(new ServiceClient(url, cluster.credentials()));
    }
    try (Blackboard connected = cluster.connect();
        var service =
            new Service(connected, cluster.space, Service.Options.privately(false), _ -> {})) {
      return action.applyAsInt(new ServiceClient(service.url(), Optional.empty()));
    }
  }
}
