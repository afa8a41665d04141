import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LauncherTest {
  @Test
  void whatAJvmLogsIsNotTakenForANodesFlags() {
    var command = new ProcessBuilder(Cluster.HOME + "/blackboard", "node", "--help");
    command.environment().put("JAVA_TOOL_OPTIONS", "-Xlog:gc -verbose:class");
    assertThat(Command.run(command).ok()).contains("--listen");
  }
}
