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

/** Deletes a space. */
@Command(name = "drop", description = "Delete a space and all its tuples, for good.")
public final class DropCommand implements Runnable {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(names = "--space", required = true, paramLabel = "NAME", description = "The space.")
  private String space = "";

  @Override
  public void run() {
    try (Blackboard connection = cluster.connect()) {
      connection.drop(space);
      System.out.println("dropped " + space);
    }
  }
}
