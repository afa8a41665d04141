package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.SpaceInfo;
import blackboard.node.command.ClusterOption;
import blackboard.program.Layout;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Lists a cluster's spaces. */
@Command(name = "spaces", description = "Lists the spaces, with their types and revisions.")
public final class SpacesCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  /** One space; {@code history} has the revisions that {@code rollback --to} accepts. */
  public record Listed(
      String name,
      int partitions,
      int revision,
      boolean runs,
      boolean traced,
      @JsonProperty("protected") boolean isProtected,
      List<String> types,
      List<String> paused,
      List<Integer> history) {}

  @Override
  public void run() {
    List<Listed> spaces;
    try (Blackboard connection = cluster.connect()) {
      spaces =
          connection.spaces().stream()
              .flatMap(spec -> describeIfAllowed(spec, connection).stream())
              .toList();
    }
    if (json) {
      System.out.println(JsonMapper.shared().writeValueAsString(Map.of("spaces", spaces)));
    } else if (spaces.isEmpty()) {
      System.err.println("There are no spaces; 'blackboard deploy' makes one.");
    } else {
      spaces.forEach(SpacesCommand::print);
    }
  }

  private static Optional<Listed> describeIfAllowed(SpaceInfo spec, Blackboard connection) {
    try {
      return Optional.of(
          describe(spec, connection.isProtected(spec.name()), connection.history(spec.name())));
    } catch (BlackboardException.Refused refused) {
      if (refused.reason() != BlackboardException.Reason.FORBIDDEN) throw refused;
      return Optional.empty();
    }
  }

  private static Listed describe(SpaceInfo spec, boolean isProtected, List<SpaceInfo> history) {
    Layout layout = Layout.decode(spec.layout());
    return new Listed(
        spec.name(),
        spec.partitions(),
        spec.revision(),
        layout.inRuns(),
        spec.traced(),
        isProtected,
        layout.types().stream().map(SpacesCommand::describe).toList(),
        spec.pausedRules(),
        history.stream().map(SpaceInfo::revision).toList());
  }

  private static String describe(Layout.Type type) {
    String start = (type.kind().isBag() ? "bag " : "table ") + type.name() + "(";
    return type.storedFields().declared().stream()
        .map(Layout.Field::toString)
        .collect(Collectors.joining(", ", start, ")"));
  }

  private static void print(Listed space) {
    System.out.printf(
        "%s: revision %d, %d partitions%s%s%s%n",
        space.name(),
        space.revision(),
        space.partitions(),
        space.runs() ? ", in runs" : "",
        space.traced() ? ", traced" : "",
        space.isProtected() ? ", protected" : "");
    space.types().forEach(type -> System.out.println("  " + type));
    space.paused().forEach(rule -> System.out.println("  paused: " + rule));
    if (space.history().size() > 1) {
      System.out.println("  programs were deployed at revisions " + space.history());
    }
  }
}
