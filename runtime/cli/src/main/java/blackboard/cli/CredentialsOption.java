package blackboard.cli;

import blackboard.net.Credentials;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin for every command that connects or listens. */
public final class CredentialsOption {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The cluster's credentials. Default: $" + Credentials.VARIABLE + ", or none.")
  private @Nullable Path folder;

  public Optional<Path> folder() {
    return Optional.ofNullable(folder);
  }

  public Optional<Credentials> load() {
    return Credentials.find(folder);
  }
}
