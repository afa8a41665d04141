package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.health.Health;
import blackboard.core.log.Recovery;
import blackboard.node.cluster.LocalCluster;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MapDelta;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class UnreadableFilesTest {
  private static final int NODE = 3;

  /** Leaves a file that opens, but gives an error for every read at a position. */
  static void spoil(Path file) throws IOException {
    Files.deleteIfExists(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().onExit().join().exitValue())
        .isZero();
  }

  @Test
  void aFileIsSetAsideOnlyByAMemberThatTheOthersCanSpare(@TempDir Path folder) throws IOException {
    Health health;
    Path data;
    try (LocalCluster cluster =
        LocalCluster.create(folder, LocalCluster.Options.small(3), _ -> {})) {
      try {
        cluster.up();
        cluster.awaitHealthy(Duration.ofMinutes(1));
        health = cluster.health().orElseThrow();
        data = cluster.data(NODE);
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
    spoil(data.resolve("synced"));
    ClusterMap map = health.map();
    ClusterMap removed =
        map.apply(new MapDelta(map.version() + 1, List.of(new MapDelta.Expel(NODE, true))));
    var onlyOne = List.of(health.nodes().get(1));

    assertRefused(data, Optional.empty(), "no other node answers");
    assertRefused(data, Optional.of(Health.of(map, onlyOne)), "no current majority");
    assertRefused(data, Optional.of(Health.of(removed, health.nodes().values())), "no member's");

    assertThat(recover(data, Optional.of(health)).identity()).isPresent();
    assertThat(data.resolve("unreadable-synced")).exists();

    for (Path segment : DamageTest.files(data, "log-")) {
      spoil(segment);
    }
    assertRefused(data, Optional.of(health), "which node");
  }

  private static void assertRefused(Path data, Optional<Health> others, String why)
      throws IOException {
    List<Path> before = DamageTest.files(data, "");
    assertThatThrownBy(() -> recover(data, others)).hasMessageContainingAll("cannot read", why);
    assertThat(DamageTest.files(data, "")).isEqualTo(before);
  }

  private static Recovery recover(Path data, Optional<Health> others) throws IOException {
    try (FolderDisk disk = FolderDisk.lock(data)) {
      return UnreadableFiles.recover(disk, "moved:7000", (_, _) -> others, Duration.ZERO, _ -> {});
    }
  }
}
