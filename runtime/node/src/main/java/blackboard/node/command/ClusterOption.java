package blackboard.node.command;

import blackboard.cli.CredentialsOption;
import blackboard.client.Blackboard;
import blackboard.net.Credentials;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for every command that is a client of a cluster. */
public final class ClusterOption {
  @Option(
      names = "--cluster",
      required = true,
      defaultValue = "${env:BLACKBOARD_CLUSTER}",
      paramLabel = "C",
      description =
          "A local cluster's folder, or host:port,... of any nodes. Default: $BLACKBOARD_CLUSTER.")
  private String cluster = "";

  @Mixin private CredentialsOption credentials = new CredentialsOption();

  public Blackboard connect() {
    return Blackboard.connect(cluster, credentials());
  }

  public Optional<Credentials> credentials() {
    return credentials.load();
  }

  /** These options, for another command. */
  public List<String> arguments() {
    return Stream.concat(
            Stream.of("--cluster=" + cluster),
            credentials.folder().map(path -> "--credentials=" + path).stream())
        .toList();
  }
}
