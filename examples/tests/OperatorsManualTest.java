import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Deployment;
import blackboard.program.ProgramJar;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples on the manual's pages for operators. */
class OperatorsManualTest {
  @TempDir Path folder;

  @Test
  void theHttpRequestsGetTheRepliesShown() throws IOException {
    Manual.deployBank("manual-http");
    String space =
        Cluster.shared().nodes().get(0).get("http").asString() + "/v1/spaces/manual-http";
    Manual.replay(
        folder,
        "http.md",
        "curl() { command curl -sS --noproxy '*' \"$@\"; echo; }",
        line -> line.startsWith("S=") ? "S=" + space : line);
  }

  @Test
  void theCommandsPrintWhatIsShown() throws IOException {
    Manual.deployBank("manual-commands");
    Manual.replay(
        folder,
        "commands.md",
        "export PATH='%s':$PATH BLACKBOARD_CLUSTER='%s' BLACKBOARD_SPACE=manual-commands"
            .formatted(Cluster.HOME, Cluster.shared().folder),
        line -> line);
  }

  @Test
  void aCommandKeepsItsTextWithoutALocale() {
    Cluster.shared()
        .client
        .deploy(
            "manual-text",
            ProgramJar.read(Cluster.HOME.resolve("examples/Jobs.java")),
            Deployment.withPartitions(1));
    String script =
        """
        export LC_ALL=C BLACKBOARD_CLUSTER='%s' BLACKBOARD_SPACE=manual-text; cd '%s'
        ./blackboard write Progress $'{"batch":"caf\\xc3\\xa9","done":1}' >&2
        ./blackboard read Progress $'batch=caf\\xc3\\xa9'
        """
            .formatted(Cluster.shared().folder, Cluster.HOME);
    assertThat(Manual.bash(folder, script).ok()).isEqualTo("{\"batch\":\"café\",\"done\":1}\n");
  }
}
