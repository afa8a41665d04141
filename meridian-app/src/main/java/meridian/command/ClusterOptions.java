package meridian.command;

import blackboard.client.Blackboard;
import blackboard.net.Credentials;
import java.nio.file.Path;
import java.util.Optional;
import meridian.graph.BadInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster, and which of its spaces. */
final class ClusterOptions {
  static final String USUAL_SPACE = "meridian";

  @Option(
      names = "--cluster",
      paramLabel = "C",
      description = "A local cluster's folder, or host:port,... of any nodes.")
  @Nullable String address;

  @Option(names = "--space", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  String space = USUAL_SPACE;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The cluster's credentials. Default: $" + Credentials.VARIABLE + ".")
  private @Nullable Path credentialsFolder;

  Optional<Credentials> credentials() {
    return Credentials.find(credentialsFolder);
  }

  Blackboard connect() {
    if (address == null) {
      throw new BadInputException("give --cluster: a cluster's folder, or host:port of any node");
    }
    return Blackboard.connect(address, credentials());
  }
}
