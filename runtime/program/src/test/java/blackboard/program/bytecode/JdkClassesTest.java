package blackboard.program.bytecode;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.Programs;
import blackboard.program.Sources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkClassesTest {
  /** Loads a jar, in a process whose classes no other test has initialized. */
  public static void main(String[] args) throws IOException {
    Programs.load(Files.readAllBytes(Path.of(args[0])), null);
  }

  @Test
  void aClassThatARuleNamesIsInitializedBeforeAnyTask(@TempDir Path folder) throws Exception {
    byte[] jar = Sources.rule(folder, "", "", "Currency.getInstance(\"EUR\");");
    Process loading =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-Xlog:class+init",
                "-cp",
                System.getProperty("java.class.path"),
                JdkClassesTest.class.getName(),
                Files.write(folder.resolve("p.jar"), jar).toString())
            .redirectErrorStream(true)
            .start();
    try (var log = loading.inputReader()) {
      assertThat(log.lines().filter(line -> line.contains("Initializing 'java/util/Currency'")))
          .hasSize(1);
    }
    assertThat(loading.waitFor()).isZero();
  }
}
