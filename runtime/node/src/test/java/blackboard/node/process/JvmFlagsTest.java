package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
  @Test
  void aNodeWithAShareOfTheMemoryTakesThatShareOfTheCores() {
    assertThat(JvmFlags.onMachine(32L << 30, 8, Map.of("BLACKBOARD_NODE_MIB", "6144")))
        .contains("-XX:ActiveProcessorCount=2", "-Xmx5610m");
    assertThatThrownBy(() -> JvmFlags.onMachine(32L << 30, 8, Map.of("BLACKBOARD_NODE_MIB", "6g")))
        .hasMessageContaining("a number of MiB");
  }

  @ParameterizedTest
  @CsvSource({
    "65536, -Xmx500m",
    "65536, -Xmx8g -Xmx131072K",
    "500, -Xmx67108864",
    "65536, -Xmx12g",
    "6000, -Xmx200m",
    "700, -Xss1m"
  })
  void aJvmStartsQuietlyWithASmallerHeapOfTheUsersChoice(long memoryMib, String options)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmFlags.forOnlyNode(memoryMib << 20, 2, options));
    command.addAll(List.of(options.split(" ", -1)));
    command.add("--version");
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(java.getInputStream().readAllBytes(), UTF_8);
    assertThat(java.onExit().join().exitValue()).as(output).isZero();
    assertThat(output).doesNotContain("[gc");
  }
}
