package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.node.Ran;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandTimeoutTest {
  @TempDir Path folder;

  private CompletableFuture<Ran> read(String timeout) {
    return CompletableFuture.supplyAsync(
        () -> Ran.on(folder, Stream.of("read", "Job", "--space", "absent", "--timeout", timeout)),
        job -> Thread.ofPlatform().start(job));
  }

  @Test
  void theTimeoutAlsoCoversConnecting() {
    var options = new LocalCluster.Options(1, FreePorts.take(2), 480L << 20, 2);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        cluster.pause(1);
        CompletableFuture<Ran> patient = read("120");
        assertThat(read("1").join().err()).contains("no node of the cluster answers");
        assertThat(patient).failsWithin(Duration.ofSeconds(11));
        cluster.resume(1);

        assertThat(patient.join().err()).contains("there is no space absent");
      } finally {
        cluster.kill(1);
      }
    }
  }
}
