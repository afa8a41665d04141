package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.cluster.LocalCluster;
import blackboard.node.process.Shelf.Box;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of three real processes is killed, has its folder damaged, and must notice and be repaired.
 * The nodes take turns, so by the end all that the cluster holds has been through a repair.
 */
@Timeout(180)
class DamageTest {
  private static final String UNSURE = "unsure until they catch up: ";

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static Blackboard client;
  private static Space space;
  private static long written;
  private static int victim;

  private interface Damage {
    void apply(Path data) throws IOException;
  }

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.create(folder, LocalCluster.Options.small(3), _ -> {});
    cluster.up();
    client = Blackboard.connect(folder.toString());
    client.deploy("shelf", Shelf.class, Deployment.withPartitions(3));
    space = client.space("shelf", new Shelf());
    // A checkpoint that is still being written counts for nothing, and damage to it is no damage.
    // Once a node has let go of its first segment, it depends on its checkpoints.
    List<Path> firstSegments = new ArrayList<>();
    for (int node : cluster.nodes()) {
      firstSegments.add(files(cluster.data(node), "log-").getFirst());
    }
    for (Path first : firstSegments) {
      while (Files.exists(first) || files(first.getParent(), "checkpoint-1-").size() < 3) {
        write();
      }
    }
  }

  @AfterAll
  static void stop() {
    if (client != null) {
      client.close();
    }
    cluster.kill(cluster.nodes());
    cluster.close();
  }

  @BeforeEach
  void nextVictim() {
    victim = victim % 3 + 1;
  }

  @Test
  void aKillIsNotDamage() throws IOException {
    String said = restartAfter(_ -> {});
    assertThat(said).containsAnyOf("all intact", "there is no /dev/shm");
  }

  @Test
  void aTornTail() throws IOException {
    assertThat(restartAfter(data -> cut(files(data, "log-").getLast(), 50))).contains(UNSURE);
  }

  @Test
  void aFlippedBitInTheLog() throws IOException {
    assertThat(restartAfter(data -> flip(files(data, "log-").getLast(), 50))).contains(UNSURE);
  }

  @Test
  void aFlippedBitInTheCheckpoints() throws IOException {
    assertThat(restartAfter(toCheckpoints(file -> flip(file, Files.size(file) / 2))))
        .contains(UNSURE, "is damaged at byte");
  }

  @Test
  void truncatedCheckpoints() throws IOException {
    assertThat(restartAfter(toCheckpoints(file -> cut(file, Files.size(file) / 2))))
        .contains(UNSURE, "is damaged at byte");
  }

  @Test
  void missingCheckpoints() throws IOException {
    assertThat(restartAfter(toCheckpoints(Files::delete))).contains(UNSURE, "is missing");
  }

  @Test
  void unreadableCheckpointsAreKeptAndRepaired() throws IOException {
    assertThat(restartAfter(toCheckpoints(UnreadableFilesTest::spoil)))
        .contains("cannot read", "kept as unreadable-checkpoint-", UNSURE);
    for (Path kept : files(cluster.data(victim), "unreadable-")) {
      Files.delete(kept);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  void segmentsThatCannotBeOpenedAreKeptAndRepaired(int newestCount) throws IOException {
    String said =
        restartAfter(data -> {
          for (Path segment : files(data, "log-").reversed().stream().limit(newestCount).toList()) {
            Files.delete(segment);
            Files.createDirectory(segment);
          }
        });
    assertThat(said).contains("cannot open", "kept as unreadable-log-");
    for (Path kept : files(cluster.data(victim), "unreadable-")) {
      Files.delete(kept);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldCopyOfTheFolder(boolean isInPlace) throws IOException {
    Map<Path, byte[]> old = new HashMap<>();
    restartAfter(data -> {
      for (Path file : files(data, "")) {
        old.put(file, Files.readAllBytes(file));
      }
    });
    String said =
        restartAfter(data -> {
          // If the lock file stays, only the witness's position can give this away.
          for (Path file : files(data, "")) {
            if (!isInPlace || !file.endsWith("lock")) {
              Files.delete(file);
            }
          }
          for (Map.Entry<Path, byte[]> file : old.entrySet()) {
            Files.write(file.getKey(), file.getValue());
          }
        });
    assertThat(said)
        .contains(UNSURE)
        .containsAnyOf(isInPlace ? "the log ends before" : "it is a copy", "there is no /dev/shm");
  }

  @Test
  void aWipedFolder() throws IOException {
    assertThat(restartAfter(FolderDisk::erase)).doesNotContain("all intact");
  }

  /** Gives what the node logged on its way back. */
  private static String restartAfter(Damage damage) throws IOException {
    write();
    cluster.awaitHealthy(Duration.ofMinutes(1));
    cluster.kill(victim);
    int logged = Files.readString(cluster.log(victim)).length();
    damage.apply(cluster.data(victim));
    write();
    cluster.start(victim);
    cluster.awaitHealthy(Duration.ofMinutes(1));
    List<Box> boxes = space.readAll(Match.of(Box.class));
    assertThat(boxes.stream().mapToLong(Box::id).sorted().toArray())
        .isEqualTo(LongStream.range(0, written).toArray());
    boxes.forEach(box -> assertThat(box.content()).isEqualTo(Box.of(box.id()).content()));
    return Files.readString(cluster.log(victim)).substring(logged);
  }

  private static void write() {
    space.write(Shelf.boxes(written, written + 20));
    written += 20;
  }

  private static Damage toCheckpoints(Damage each) {
    return data -> {
      List<Path> checkpoints = files(data, "checkpoint-");
      assertThat(checkpoints).isNotEmpty();
      for (Path file : checkpoints) {
        each.apply(file);
      }
    };
  }

  static List<Path> files(Path data, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(data)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private static void cut(Path path, long length) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length);
    }
  }

  static void flip(Path path, long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int before = file.read();
      file.seek(offset);
      file.write(before ^ 4);
    }
  }
}
