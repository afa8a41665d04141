package meridian.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.graph.BadInputException;
import tools.jackson.databind.json.JsonMapper;

/** A cluster in a folder of this machine, driven through the {@code blackboard} command. */
public record CommandedCluster(Path folder) {
  /** A node, and its process unless it is stopped. */
  public record Node(int id, Optional<ProcessHandle> process) {}

  /** Starts a new cluster on ports that are free. */
  public void create(int nodeCount) {
    run("up", "--nodes", Integer.toString(nodeCount), "--port", "0");
  }

  public void restart(int node) {
    run("up", "--only", Integer.toString(node));
  }

  public void stop() {
    run("down");
  }

  public List<Node> nodes() {
    return JsonMapper.shared()
        .readTree(run("status", "--json"))
        .path("nodes")
        .valueStream()
        .map(node ->
            new Node(
                node.path("id").asInt(),
                node.path("pid").isNumber()
                    ? ProcessHandle.of(node.path("pid").asLong())
                    : Optional.empty()))
        .toList();
  }

  void scale(int nodeCount) {
    run("scale", "--nodes", Integer.toString(nodeCount));
  }

  private String run(String verb, String... options) {
    String launcher = Path.of(System.getProperty("blackboard.home", "."), "blackboard").toString();
    var command =
        new ArrayList<>(List.of(launcher, "cluster", verb, "--cluster", folder.toString()));
    command.addAll(List.of(options));
    try {
      Path errors = Files.createTempFile("meridian-", ".log");
      try {
        Process process = new ProcessBuilder(command).redirectError(errors.toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        boolean failed = process.onExit().join().exitValue() != 0;
        // Status describes an unhealthy cluster, and also fails.
        if (failed && !output.startsWith("{")) {
          throw new BadInputException(
              "blackboard cluster " + verb + " failed: " + Files.readString(errors).strip());
        }
        return output;
      } finally {
        Files.delete(errors);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
