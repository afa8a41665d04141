package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostStealTest {
  @TempDir Path folder;

  @Test
  void stolenTimeIsAShareOfAllTheCoresTime() throws IOException {
    Path stat = Files.writeString(folder.resolve("stat"), "cpu  10 0 10 500 5 0 0 7 0 0\ncpu0 1\n");
    var steal = new HostSteal(stat);

    Files.writeString(stat, "cpu  110 0 50 725 5 0 10 132 0 0\n");
    assertThat(steal.takePercent()).isEqualTo(25);

    Files.writeString(stat, "cpu  120 0 55 1175 5 0 10 167 0 0\n");
    assertThat(steal.takePercent()).as("of five cores that mostly sleep").isEqualTo(7);
  }

  @Test
  void aSystemThatDoesNotCountItStealsNothing() {
    assertThat(new HostSteal(folder.resolve("none")).takePercent()).isZero();
  }
}
