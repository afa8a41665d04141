package blackboard.node.program;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.node.ClusterOption;
import blackboard.node.CommandException;
import blackboard.wire.program.Layout;
import blackboard.wire.program.ProgramJar;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** Goes back to an earlier program. */
@Command(name = "rollback", description = "Go back to a space's earlier program. Its tuples stay as they are.")
public final class RollbackCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--space", required = true, paramLabel = "NAME", description = "The space.")
  private String space = "";

  @Option(names = "--to", paramLabel = "REVISION", description = "Default: the program before the present one.")
  private @Nullable Integer revision;

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      SpaceSpec spec = connection.rollback(space, revision == null ? OptionalInt.empty() : OptionalInt.of(revision));
      System.out.printf("%s runs the earlier program as revision %d%n", space, spec.revision());
    }
  }
}
