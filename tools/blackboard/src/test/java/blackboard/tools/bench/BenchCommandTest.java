package blackboard.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.cluster.LocalCluster;
import blackboard.tools.Tools;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BenchCommandTest {
  @TempDir Path folder;

  @Test
  void theBenchmarksGiveTheKnownSums() {
    try (var nodes = LocalCluster.create(cluster(), LocalCluster.Options.small(3), _ -> {})) {
      try {
        nodes.up();
        assertThat(bench("relay --tokens=1000 --hops=100"))
            .contains("'counter0':7743,'weighted_sum':880235777");
        assertThat(bench("hot --tokens=1000 --hops=100"))
            .contains("'counter0':53841,'weighted_sum':437792903");
        assertThat(bench("bank --accounts=1000 --seconds=1 --clients=2"))
            .contains("'accounts_checked':1000");
        assertThat(bench("lease --jobs=5000")).contains("'jobs_checked':5000");
      } finally {
        nodes.down();
      }
    }
  }

  private Path cluster() {
    return folder.resolve("cluster");
  }

  private String bench(String words) {
    String[] args =
        Stream.concat(
                Stream.of(("bench " + words + " --warm-up=0 --json").split(" ")),
                Stream.of("--cluster=" + cluster()))
            .toArray(String[]::new);
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Tools.commandLine(args)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(args);
    assertThat(exit).as("%s", err).isZero();
    return out.toString().replace('"', '\'');
  }
}
