package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostStealTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @TempDir Path folder;

  @Test
  void stolenTimeIsAShareOfTheTimeThatCoresWereWanted() throws IOException {
    Path stat = Files.writeString(folder.resolve("stat"), "cpu  10 0 10 500 5 0 0 7 0 0\ncpu0 1\n");
    var steal = new HostSteal(stat);

    Files.writeString(stat, "cpu  110 0 50 900 5 0 10 57 0 0\n");
    assertThat(steal.takePercent(SECOND_NANOS)).isEqualTo(25);

    Files.writeString(stat, "cpu  112 0 50 1400 5 0 10 59 0 0\n");
    assertThat(steal.takePercent(SECOND_NANOS)).as("of a machine that is idle").isEqualTo(2);
  }

  @Test
  void aSystemThatDoesNotCountItStealsNothing() {
    assertThat(new HostSteal(folder.resolve("none")).takePercent(SECOND_NANOS)).isZero();
  }
}
