package blackboard.node;

import blackboard.client.Access;
import blackboard.client.Blackboard;
import blackboard.net.Authority;
import blackboard.net.Credentials;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.CommandException;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import blackboard.wire.access.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

@Command(name = "access", description = "Makes, lists and revokes named tokens.")
@SuppressWarnings("NullAway.Init")
final class AccessCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** One token; {@code spaces} is null if it is for all. */
  record Listed(String name, String role, @Nullable List<String> spaces) {
    static Listed of(Grant grant) {
      return new Listed(
          grant.name(), grant.role().toString(), grant.spaces().isEmpty() ? null : grant.spaces());
    }
  }

  @Spec private CommandSpec command;

  @Command(name = "add", description = "Makes a token and prints it. It is never shown again.")
  void add(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", description = "Who holds it, for the log.") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "monitor, read, write or admin. Each includes those before it.")
          Role role,
      @Option(
              names = "--space",
              split = ",",
              paramLabel = "NAME",
              description = "A space that it is for, which need not exist yet.")
          @Nullable List<String> spaces,
      @Option(names = "--all-spaces", description = "It is for every space, now and later.")
          boolean allSpaces,
      @Option(
              names = "--out",
              paramLabel = "DIR",
              description = "Print nothing secret, and make a folder for --credentials instead.")
          @Nullable Path out)
      throws IOException {
    List<String> chosen = Objects.requireNonNullElse(spaces, List.of());
    if (allSpaces != chosen.isEmpty()) {
      throw new CommandException("give either --space or --all-spaces");
    }
    Credentials own =
        cluster
            .credentials()
            .orElseThrow(() ->
                new CommandException(
                    "give --credentials; a cluster that runs without any lets everyone in, so"
                        + " tokens are of no use there"));
    if (out != null) Authority.prepareClientFolder(out, own);
    try (Blackboard connection = cluster.connect()) {
      String token = new Access(connection.client()).add(name, role, chosen);
      if (out != null) Authority.writeToken(out, token);
      print(out == null ? token : out.toAbsolutePath().toString());
    }
  }

  @Command(name = "list", description = "Lists the tokens, with their roles and spaces.")
  void list(
      @Mixin ClusterOption cluster,
      @Option(names = "--json", description = "Print JSON.") boolean json) {
    List<Grant> grants;
    try (Blackboard connection = cluster.connect()) {
      grants =
          new Access(connection.client())
              .list().stream().sorted(Comparator.comparing(Grant::name)).toList();
    }
    if (json) {
      List<Listed> listed = grants.stream().map(Listed::of).toList();
      print(JsonMapper.shared().writeValueAsString(Map.of("tokens", listed)));
    } else if (grants.isEmpty()) {
      command.commandLine().getErr().println("There are no named tokens; 'access add' makes one.");
    } else {
      grants.forEach(grant -> print(grant.name() + ": " + grant.rights()));
    }
  }

  @Command(
      name = "revoke",
      description =
          "Ends a token and its connections, and returns when every node and service knows.")
  void revoke(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", description = "The token's name.") String name) {
    Optional<String> ownDigest =
        cluster
            .credentials()
            .filter(it -> !it.isMember())
            .flatMap(it -> Token.parse(it.token()))
            .map(it -> Token.digest(it.secret()));
    try (Blackboard connection = cluster.connect()) {
      var access = new Access(connection.client());
      if (access.list().stream()
          .anyMatch(it -> it.name().equals(name) && ownDigest.equals(Optional.of(it.digest())))) {
        throw new CommandException(
            "a token could not see its own revocation through; use other credentials");
      }
      if (!access.revoke(name, PATIENCE)) {
        throw new CommandException("no node has a token " + name + "; see 'access list'");
      }
      print("revoked " + name);
    }
  }

  private void print(String line) {
    command.commandLine().getOut().println(line);
  }
}
