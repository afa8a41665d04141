package meridian.command;

import blackboard.cli.CredentialsOption;
import blackboard.client.Blackboard;
import blackboard.net.Credentials;
import java.util.Optional;
import meridian.graph.BadInputException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster, and which of its spaces. */
public final class ClusterOptions {
  public static final String USUAL_SPACE = "meridian";

  @Option(
      names = "--cluster",
      paramLabel = "C",
      description =
          "A local cluster's folder, or host:port,... of any nodes. Default, where no --url is"
              + " given: $BLACKBOARD_CLUSTER.")
  public @Nullable String address;

  @Option(names = "--space", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  public String space = USUAL_SPACE;

  @Mixin private CredentialsOption credentials = new CredentialsOption();

  public Optional<Credentials> credentials() {
    return credentials.load();
  }

  Optional<String> addressOrDefault() {
    return Optional.ofNullable(address == null ? System.getenv("BLACKBOARD_CLUSTER") : address);
  }

  public Blackboard connect() {
    String missing = "give --cluster: a cluster's folder, or host:port of any node";
    return Blackboard.connect(
        addressOrDefault().orElseThrow(() -> new BadInputException(missing)), credentials());
  }
}
