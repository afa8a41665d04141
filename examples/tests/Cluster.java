import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Three node processes, started through the launcher and shared by all tests. */
final class Cluster {
  static final Path HOME =
      Path.of(System.getProperty("blackboard.home")).toAbsolutePath().normalize();
  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static Cluster shared;

  final Path folder;
  final Blackboard client;

  private Cluster() throws IOException {
    folder = Files.createTempDirectory("blackboard-examples");
    Runtime.getRuntime().addShutdownHook(new Thread(this::remove));
    ok("cluster", "up", "--nodes", "3", "--port", "0", "--memory", "2500");
    client = Blackboard.connect(folder.toString());
  }

  static synchronized Cluster shared() {
    try {
      if (shared == null) {
        shared = new Cluster();
      }
      return shared;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command of the launcher against this cluster. */
  Command.Result run(String... arguments) {
    var line = new ArrayList<>(List.of(HOME.resolve("blackboard").toString()));
    line.addAll(List.of(arguments));
    line.addAll(List.of("--cluster", folder.toString()));
    return Command.run(new ProcessBuilder(line));
  }

  String ok(String... arguments) {
    return run(arguments).ok();
  }

  /** Deploys an example from its source file, as a user does, in a space of the same name. */
  Space deploy(String example) {
    String name = example.toLowerCase(Locale.ROOT);
    ok(
        "deploy",
        "--space",
        name,
        "--partitions",
        "4",
        HOME.resolve("examples/" + example + ".java").toString());
    return client.space(name);
  }

  JsonNode nodes() {
    return JsonMapper.shared().readTree(ok("cluster", "status", "--json")).get("nodes");
  }

  /** Kills the nodes at these places in the status, with no warning. */
  void kill(int... places) {
    JsonNode nodes = nodes();
    for (int place : places) {
      ProcessHandle node = ProcessHandle.of(nodes.get(place).get("pid").asLong()).orElseThrow();
      node.destroyForcibly();
      node.onExit().join();
    }
  }

  void restart() {
    ok("cluster", "up");
  }

  /** Waits until no task can fire, and requires that none has failed. */
  static void finish(Space space) {
    var progress = space.await(PATIENCE);
    assertThat(progress.finished()).as(progress.reason()).isTrue();
    if (progress.parked() > 0) {
      throw new AssertionError("tasks failed: " + space.parked(3));
    }
  }

  private void remove() {
    run("cluster", "down");
    Command.run(new ProcessBuilder("rm", "-rf", folder.toString()));
  }
}
