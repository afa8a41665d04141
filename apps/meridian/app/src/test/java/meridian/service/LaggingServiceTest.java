package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import meridian.command.ClusterOptions;
import meridian.index.MeridianSpace;
import meridian.index.RoadIndex;
import meridian.rules.HelpCall;
import meridian.rules.Steer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A mirror that is held up stands for a service of the whole map that lags. */
@Timeout(300)
class LaggingServiceTest {
  private static void reviewUntil(Twins twins, BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      twins.review();
      Thread.sleep(100);
    }
  }

  @Test
  void itIsLeftBehindOnlyWhileAnotherKeepsUp(@TempDir Path folder)
      throws IOException, InterruptedException {
    var release = new CompletableFuture<Boolean>();
    try (var shell = new Shell(folder, 1)) {
      shell.succeed("load --cluster c generated:5000:1 --partitions 2");
      try (var cluster = Blackboard.connect(folder.resolve("c").toString());
          var held = Blackboard.connect(folder.resolve("c").toString())) {
        var spec = cluster.find(ClusterOptions.USUAL_SPACE).orElseThrow();
        Space space = MeridianSpace.open(cluster, spec);
        Mirror mirror = MeridianSpace.open(held, spec).mirror(1 << 20, RoadIndex.TABLES);
        long first = mirror.latest().version();
        mirror.beforeEachView(view -> {
          if (view.version() > first) release.join();
        });
        try {
          space.write(Steer.NOTHING);
          var twins = new Twins(space, mirror, Currency.of(space, mirror));

          reviewUntil(twins, () -> space.count(Match.of(HelpCall.class)) > 0);
          assertThat(twins.isLeftBehind()).isFalse();

          shell.serve("--threads 2 --warm-up 0");
          reviewUntil(twins, twins::isLeftBehind);

          release.complete(true);
          reviewUntil(
              twins, () -> !twins.isLeftBehind() && space.count(Match.of(HelpCall.class)) == 0);
        } finally {
          release.complete(true);
        }
      }
    }
  }
}
