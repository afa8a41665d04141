package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapPrefaultTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void theCommittedHeapBecomesResidentAndTheReservedPartDoesNot() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseG1GC",
                "-Xms256m",
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HeapPrefaultTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = jvm.inputReader().readAllAsString();
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) throws Throwable {
    long before = residentMebibytes();
    HeapPrefault.populate();
    assertThat(residentMebibytes() - before).isBetween(200L, 600L);
  }

  private static long residentMebibytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceAll("(?s).*VmRSS:\\s*(\\d+).*", "$1")) >> 10;
  }
}
