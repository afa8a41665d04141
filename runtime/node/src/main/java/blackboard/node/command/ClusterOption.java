package blackboard.node.command;

import blackboard.cli.CredentialsOption;
import blackboard.client.Blackboard;
import blackboard.client.context.ClientSettings;
import blackboard.net.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin for every command that is a client of a cluster. */
public final class ClusterOption {
  /** A JVM that has just started may need this to open a space of a healthy cluster. */
  private static final long LEAST_MILLIS = 2000;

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

  /** A connection that retries for so long, also while it first looks for the cluster. */
  public Blackboard open(Duration timeout) {
    ClientSettings usual = ClientSettings.DEFAULT;
    long millis = Math.max(LEAST_MILLIS, timeout.toMillis());
    return Blackboard.open(
        cluster,
        credentials(),
        new ClientSettings(millis, usual.silenceMillis(), usual.pendingBytes()));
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
