import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs a secured cluster as the manual says, with a loopback address for each machine. */
class InstallationManualTest {
  private static final List<String> MACHINES =
      List.of("a.example.net", "b.example.net", "c.example.net");
  private static final String SHELL =
      """
      export PATH='%s':$PATH BLACKBOARD_JAVA_OPTS='-Xms64m -Xmx512m -XX:TieredStopAtLevel=1'
      curl() { command curl -sS --noproxy '*' "$@"; echo; }
      """
          .formatted(Cluster.HOME);

  @TempDir Path folder;
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void theClusterServesTheHolderOfANamedToken() throws Exception {
    List<String> steps = Manual.snippets("operations.md", "sh");
    Manual.bash(folder, SHELL + onThisMachine(steps.get(0))).ok();
    Files.delete(folder.resolve("credentials/authority.p12"));
    for (String machine : MACHINES) {
      nodes.add(startNode(machine, steps.get(1)));
    }
    for (int i = 0; i < nodes.size(); i++) {
      awaitListening(MACHINES.get(i), nodes.get(i));
    }

    String creation =
        onThisMachine(Manual.snippets("operations.md", "console").getFirst().replace("$ ", ""));
    assertThat(Manual.bash(folder, "set -e\n" + SHELL + creation).ok())
        .contains("The cluster is created.", "space bank: revision 1");

    String operator = SHELL + String.join("\n", Manual.groups("(?m)^(export .*)", creation));
    Manual.replay(folder, "security.md", operator, this::onThisMachine);
    for (String page : List.of("alerts.md", "upgrading.md")) {
      String command = Manual.snippets(page, "console").getFirst().replace("$ ", "");
      Manual.bash(folder, operator + "\n" + command).ok();
    }
    assertThat(folder.resolve("monitor/token")).isNotEmptyFile();
  }

  private Process startNode(String machine, String command) throws IOException {
    String own =
        command
            .replaceAll("(--listen|--http) a.example.net", "$1 " + machine)
            .replace("/var/lib/blackboard", "data-" + nodes.size())
            .replace("blackboard node", "exec blackboard node");
    var node = new ProcessBuilder("bash", "-c", SHELL + onThisMachine(own));
    node.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return node.directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve(machine + ".log").toFile())
        .start();
  }

  private void awaitListening(String machine, Process node) throws Exception {
    long end = System.nanoTime() + Cluster.PATIENCE.toNanos();
    while (true) {
      try {
        new Socket(addressOf(machine), 7100).close();
        return;
      } catch (ConnectException _) {
        assertThat(node.isAlive() && System.nanoTime() < end)
            .as("%s", Files.readString(folder.resolve(machine + ".log")))
            .isTrue();
        Thread.sleep(50);
      }
    }
  }

  private String onThisMachine(String commands) {
    String adapted =
        commands
            .replace("*.example.net", String.join(",", MACHINES))
            .replace("/etc/blackboard", folder.resolve("credentials").toString())
            .replace("/opt/blackboard", Cluster.HOME.toString());
    for (String machine : MACHINES) {
      adapted = adapted.replace(machine, addressOf(machine));
    }
    return adapted;
  }

  /** The addresses follow this process's id, so that two runs can both use the manual's ports. */
  private static String addressOf(String machine) {
    long id = ProcessHandle.current().pid();
    return "127.%d.%d.%d".formatted(1 + id / 256 % 250, id % 256, 1 + MACHINES.indexOf(machine));
  }
}
