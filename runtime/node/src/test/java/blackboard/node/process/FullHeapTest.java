package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.cluster.LocalCluster;
import blackboard.node.process.Shelf.Box;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class FullHeapTest {
  private long written;

  /** The sizes get different collectors. */
  @ParameterizedTest
  @ValueSource(longs = {110, 140, 512})
  void aFullHeapRefusesWritesAndRecoversWhenTuplesAreTaken(long megabytes, @TempDir Path folder)
      throws Exception {
    var options = new LocalCluster.Options(3, 0, megabytes << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        List<OptionalLong> pids = cluster.nodes().stream().map(cluster::pid).toList();
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          client.deploy("shelf", Shelf.class, Deployment.withPartitions(1));
          fillAndEmpty(client.space("shelf", new Shelf()));
        }
        assertThat(cluster.nodes().stream().map(cluster::pid)).isEqualTo(pids);
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  @Test
  void aCallTooLargeForItsNodeIsRefusedWithTheLimit(@TempDir Path folder) {
    var options = new LocalCluster.Options(1, 0, 200L << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          client.deploy("shelf", Shelf.class, Deployment.withPartitions(1));
          Space shelf = client.space("shelf", new Shelf());
          assertThatThrownBy(() -> shelf.write(new Shelf.Box(1, new byte[20 << 20])))
              .isInstanceOfSatisfying(
                  BlackboardException.class,
                  e -> assertThat(e.reason()).isEqualTo(BlackboardException.Reason.TOO_LARGE))
              .hasMessageContaining("an eighth of its heap");
          shelf.write(new Shelf.Box(2, new byte[1 << 20]));
          assertThat(shelf.count(Match.of(Shelf.Box.class))).isOne();
        }
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  @Test
  void aDroppedSpaceLeavesTheHeapAtOnce(@TempDir Path folder) {
    var options = new LocalCluster.Options(1, 0, 200L << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          // Two of these are more than its heap of 130 MB may hold.
          long boxes = (55 << 20) / Shelf.BOX_BYTES;
          for (String name : List.of("first", "second")) {
            client.deploy(name, Shelf.class, Deployment.withPartitions(1));
            Space shelf = client.space(name, new Shelf());
            for (long id = 0; id < boxes; id += 25) {
              shelf.write(Shelf.boxes(id, id + 25));
            }
            assertThat(shelf.count(Match.of(Box.class))).isGreaterThanOrEqualTo(boxes);
            client.drop(name);
          }
        }
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  /** Each task leaves one blob of the size that it is told. */
  public static final class Blobs implements Program {
    record Make(long id, int bytes) {}

    record Blob(long id, byte[] bytes) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var blobs = rules.bag(Blob.class, ids, Blob::id);
      rules
          .rule("make", rules.bag(Make.class, ids, Make::id))
          .fire((make, out) -> {
            byte[] bytes = new byte[make.bytes];
            for (int i = 0; i < bytes.length; i += 1000) {
              bytes[i] = (byte) (i / 1000);
            }
            out.emit(blobs, new Blob(make.id, bytes));
          });
    }
  }

  @Test
  void aTupleTooLargeForACallIsRestoredWhereItWasMade(@TempDir Path folder) throws IOException {
    var options = new LocalCluster.Options(1, 0, 300L << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("c"), options, _ -> {})) {
      try {
        cluster.up();
        try (Blackboard client = Blackboard.connect(folder.resolve("c").toString())) {
          client.deploy("blobs", Blobs.class, Deployment.withPartitions(1));
          Space space = client.space("blobs", new Blobs());
          space.write(new Blobs.Make(1, 29 << 20));
          assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
          byte[] made = space.readAll(Match.of(Blobs.Blob.class)).getFirst().bytes();
          Backup.save(client, "blobs", folder.resolve("backup"));
          client.drop("blobs");
          Restore.from(folder.resolve("backup"), client, Optional.of("copy"), OptionalInt.empty());
          var restored = client.space("copy", new Blobs()).readAll(Match.of(Blobs.Blob.class));
          assertThat(restored).hasSize(1);
          assertThat(Arrays.mismatch(restored.getFirst().bytes(), made)).isNegative();
        }
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFollowerWithLessRoomWithdrawsIfItIsSpareAndElseMakesItsLeaderRefuse(
      boolean spare, @TempDir Path folder) throws Exception {
    var options = new LocalCluster.Options(3, 0, 1000L << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          client.deploy("shelf", Shelf.class, Deployment.withPartitions(1));
          cluster.awaitHealthy(Duration.ofMinutes(1));
          int small =
              cluster.health().orElseThrow().groups().getLast().placement().leader() % 3 + 1;
          shrink(cluster, small, options);
          OptionalLong pid = cluster.pid(small);

          Space shelf = client.space("shelf", new Shelf());
          if (spare) {
            // These take more than its whole heap.
            for (; written * Shelf.BOX_BYTES < 100 << 20; written += 25) {
              shelf.write(Shelf.boxes(written, written + 25));
            }
            assertThat(shelf.count(Match.of(Box.class))).isEqualTo(written);
            assertThat(cluster.health().orElseThrow().problems().getFirst())
                .startsWith("node " + small + ": it is unfit");
          } else {
            cluster.kill(small % 3 + 1);
            assertThat(fillAndEmpty(shelf)).contains("node " + small + " holds a replica");
          }
          assertThat(cluster.pid(small)).isEqualTo(pid);
        }
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  @Test
  void aNodeWithLittleRoomGivesReplicasAwayUntilAllFits(@TempDir Path folder) throws Exception {
    var options = new LocalCluster.Options(4, 0, 1000L << 20, 1);
    try (LocalCluster cluster = LocalCluster.create(folder, options, _ -> {})) {
      try {
        cluster.up();
        shrink(cluster, 4, options);
        OptionalLong pid = cluster.pid(4);
        try (Blackboard client = Blackboard.connect(folder.toString())) {
          client.deploy("shelf", Shelf.class, Deployment.withPartitions(12));
          Space shelf = client.space("shelf", new Shelf());
          // An equal share of these would be 120 MB, and its heap has 71.
          int boxes = 8000;
          for (long id = 0; id < boxes; id++) {
            while (!fits(shelf, Shelf.Box.of(id))) {
              Thread.sleep(500);
            }
          }
          assertThat(shelf.count(Match.of(Shelf.Box.class))).isEqualTo(boxes);
          assertThat(cluster.pid(4)).isEqualTo(pid);
        }
      } finally {
        cluster.kill(cluster.nodes());
      }
    }
  }

  private static boolean fits(Space shelf, Shelf.Box box) {
    try {
      shelf.write(box);
      return true;
    } catch (BlackboardException.Refused refusal) {
      assertThat(refusal.reason()).isEqualTo(BlackboardException.Reason.FULL);
      return false;
    }
  }

  /** Starts a node again with 140 MB. */
  private static void shrink(LocalCluster cluster, int node, LocalCluster.Options options)
      throws Exception {
    cluster.kill(node);
    Path settings = cluster.path().resolve("cluster.json");
    Files.writeString(
        settings, Files.readString(settings).replace("" + options.memoryBytes(), "" + (140 << 20)));
    cluster.start(node);
    cluster.awaitHealthy(Duration.ofMinutes(1));
  }

  /** Returns the words of the refusal. */
  private String fillAndEmpty(Space space) throws InterruptedException {
    BlackboardException.Refused refusal =
        catchThrowableOfType(
            BlackboardException.Refused.class,
            () -> {
              for (; written < 100_000; written += 25) {
                space.write(Shelf.boxes(written, written + 25));
              }
            });
    assertThat(refusal).hasMessageContaining("memory is full");
    assertThat(refusal.reason()).isEqualTo(BlackboardException.Reason.FULL);
    assertThat(written * Shelf.BOX_BYTES).isGreaterThan(20 << 20);
    assertThat(space.count(Match.of(Box.class))).isEqualTo(written);

    long left = written;
    while (left > written / 2) {
      left -= space.take(Match.of(Box.class), 25, Duration.ZERO).size();
    }
    while (catchThrowableOfType(BlackboardException.class, () -> space.write(Box.of(-1))) != null) {
      Thread.sleep(100);
    }
    assertThat(space.count(Match.of(Box.class))).isEqualTo(left + 1);
    return refusal.getMessage();
  }
}
