package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Blackboard;
import blackboard.node.cluster.LocalCluster;
import blackboard.wire.control.NodeReply.Diagnosis;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReadinessTest {
  /** The node's own view stays as it was, like that of one that has just been woken. */
  @Test
  void aNodeThatWasReadyIsNotOnceItsLeaderFindsItBehind(@TempDir Path folder)
      throws InterruptedException {
    try (var cluster = LocalCluster.create(folder, LocalCluster.Options.small(3), _ -> {})) {
      try {
        cluster.up();
        check(cluster);
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  private static void check(LocalCluster cluster) throws InterruptedException {
    try (var connection = Blackboard.connect(cluster.path().toString())) {
      var view = new AtomicReference<Optional<Diagnosis>>();
      var monitoring =
          new Monitoring(
              connection.client(),
              () -> completedFuture(view.get()),
              () -> completedFuture(Optional.empty()),
              Runnable::run);
      var third = cluster.health().orElseThrow().map().member(3).orElseThrow();
      do {
        Thread.sleep(50);
        view.set(Monitoring.diagnose(connection.client(), third).join());
      } while (monitoring.readiness().handle((_, failure) -> failure != null).join());

      cluster.kill(3);
      while (cluster.health().orElseThrow().map().isUp(3)) {
        Thread.sleep(100);
      }
      assertThatThrownBy(() -> monitoring.readiness().join()).hasMessageContaining("catching up");
    }
  }
}
