import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a cluster's data from other users of its machine. */
class PrivacyTest {
  @TempDir Path folder;

  private Command.Result run(Map<String, String> variables, String... words) {
    var line = new ArrayList<>(List.of(Cluster.HOME.resolve("blackboard").toString()));
    line.addAll(List.of(words));
    var command = new ProcessBuilder(line);
    command.environment().put("BLACKBOARD_CLUSTER", folder.resolve("c").toString());
    command.environment().putAll(variables);
    return Command.run(command);
  }

  private Command.Result up(Map<String, String> variables) {
    return run(variables, "cluster", "up", "--nodes", "1", "--port", "0", "--memory", "500");
  }

  @AfterEach
  void stop() {
    run(Map.of(), "cluster", "down");
  }

  private String mode(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name)));
  }

  @Test
  void dataAndLogsAreTheirOwnersAloneAlsoIfAnEarlierReleaseMadeThem() throws IOException {
    for (int start = 0; start < 2; start++) {
      up(Map.of()).ok();
      assertThat(mode("c/node-1")).isEqualTo("rwx------");
      assertThat(mode("c/node-1.log")).isEqualTo("rw-------");
      run(Map.of(), "cluster", "down").ok();
      Files.setPosixFilePermissions(
          folder.resolve("c/node-1"), PosixFilePermissions.fromString("rwxr-xr-x"));
      Files.setPosixFilePermissions(
          folder.resolve("c/node-1.log"), PosixFilePermissions.fromString("rw-r--r--"));
    }
  }

  @Test
  void aClusterThatHadCredentialsDoesNotComeUpWithoutThem() {
    String keys = folder.resolve("keys").toString();
    Map<String, String> secured = Map.of("BLACKBOARD_CREDENTIALS", keys);
    run(Map.of(), "credentials", keys).ok();
    up(secured).ok();
    String app = folder.resolve("app").toString();
    run(secured, "access", "add", "app", "--role", "admin", "--all-spaces", "--out", app).ok();
    assertThat(run(Map.of("BLACKBOARD_CREDENTIALS", app), "cluster", "roll").err())
        .contains("member.p12");
    run(secured, "cluster", "down").ok();

    Command.Result plain = up(Map.of());
    assertThat(plain.exit()).isEqualTo(1);
    assertThat(plain.err()).contains("BLACKBOARD_CREDENTIALS");
    up(secured).ok();
  }
}
