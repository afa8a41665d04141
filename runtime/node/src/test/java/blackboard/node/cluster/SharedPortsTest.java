package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import blackboard.client.Blackboard;
import blackboard.client.LocalFolder;
import blackboard.client.context.ClientSettings;
import blackboard.node.Ran;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two folders have the same ports, and a command that names one never reaches the other. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedPortsTest {
  @TempDir Path folder;
  private final int port = FreePorts.take(4);
  private final List<LocalCluster> made = new ArrayList<>();

  @AfterEach
  void stop() {
    for (LocalCluster cluster : made) {
      cluster.kill(cluster.nodes());
      cluster.close();
    }
  }

  private LocalCluster up(String name, int nodes) {
    var options = new LocalCluster.Options(nodes, port, 480L << 20, 2);
    made.add(LocalCluster.create(folder.resolve(name), options, _ -> {}));
    made.getLast().up();
    return made.getLast();
  }

  private static int exit(Path cluster, String... words) {
    return Ran.on(cluster, Stream.concat(Stream.of("cluster"), Stream.of(words))).exit();
  }

  private static void assertReachesNothing(Path cluster) {
    assertThat(exit(cluster, "can-stop", "2")).isNotZero();
    assertThat(Ran.on(cluster, Stream.of("cluster", "status", "--json")).out())
        .doesNotContainPattern("\"healthy\" ?: ?true");
    try (var client = Blackboard.open("" + cluster, Optional.empty(), ClientSettings.DEFAULT)) {
      assertThat(client.client().map(Duration.ofSeconds(1))).failsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void aStoppedClusterIsNotTakenForTheRunningOne() throws IOException {
    LocalCluster stopped = up("a", 2);
    stopped.down();
    LocalCluster running = up("b", 1);

    assertReachesNothing(stopped.path());
    assertThat(exit(stopped.path(), "scale", "--nodes", "1")).isNotZero();
    assertThat(stopped.data(2)).isNotEmptyDirectory();

    // As 0.3.0 left it.
    Files.delete(stopped.path().resolve(LocalFolder.ID));
    assertReachesNothing(stopped.path());
    running.down();
    assertThat(exit(stopped.path(), "up")).isZero();
    assertThat(stopped.path().resolve(LocalFolder.ID)).exists();
    Blackboard.connect(stopped.path().toString()).close();
  }

  @Test
  void anEmptiedNodeDoesNotJoinTheRunningOne() {
    LocalCluster stopped = up("a", 2);
    stopped.down();
    stopped.wipe(2);
    up("b", 1);

    assertThat(exit(stopped.path(), "up", "--only", "2")).isNotZero();
    assertThat(stopped.pid(2)).isEmpty();
  }

  @Test
  void aCopyOfAFolderIsNotTakenForTheOriginal() throws IOException {
    assertReachesNothing(copyOf(up("a", 1)).path());
  }

  @Test
  void aCopyStartsNoNodeBesideTheOriginal() throws IOException {
    LocalCluster original = up("a", 2);
    original.kill(1);
    LocalCluster copy = copyOf(original);
    Files.createDirectory(copy.data(1));
    try (Stream<Path> files = Files.walk(original.data(1))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, copy.data(1).resolve(original.data(1).relativize(file)));
      }
    }

    assertThat(exit(copy.path(), "up", "--only", "1")).isNotZero();
    assertThat(copy.pid(1)).isEmpty();
    assertReachesNothing(copy.path());
  }

  /** The JDK shows only the first 4,096 bytes of another process's command line. */
  @Test
  void aLongClassPathDoesNotHideTheOriginal() throws IOException {
    String jars = System.getProperty("java.class.path") + ":/absent.jar".repeat(400);
    System.setProperty("blackboard.node.jars", jars);
    try {
      assertReachesNothing(copyOf(up("a", 1)).path());
    } finally {
      System.clearProperty("blackboard.node.jars");
    }
  }

  @Test
  void aClientThatIsOpenedBeforeTheFirstNodeReachesIt() {
    var options = new LocalCluster.Options(1, port, 480L << 20, 2);
    made.add(LocalCluster.create(folder.resolve("a"), options, _ -> {}));
    String path = made.getLast().path().toString();
    try (var early = Blackboard.open(path, Optional.empty(), ClientSettings.DEFAULT)) {
      assertThat(early.client().map(Duration.ZERO)).failsWithin(Duration.ofMinutes(1));
      made.getLast().up();

      assertThat(early.client().map()).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void aNodeInAnotherNetworkNamespaceDoesNotHaveItsPorts() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/unshare")));
    assumeTrue(new ProcessBuilder("unshare", "-rn", "true").start().waitFor() == 0);
    LocalCluster cluster = up("a", 1);
    cluster.down();
    String address = Files.readAllLines(cluster.path().resolve(LocalFolder.ADDRESSES)).getFirst();
    List<String> flags = new LocalFolder(folder).flags(1, address);

    assertThat(upBeside(cluster, List.of("env"), flags)).isNotZero();
    assertThat(upBeside(cluster, List.of("unshare", "-rn"), flags)).isZero();
  }

  /** Runs {@code cluster up} beside a process that has a node's flags. */
  private static int upBeside(LocalCluster cluster, List<String> launcher, List<String> flags)
      throws Exception {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of("sh", "-c", "echo; read line"));
    command.addAll(flags);
    command.add("node");
    Process other = new ProcessBuilder(command).start();
    try {
      assertThat(other.getInputStream().read()).isEqualTo('\n');
      return exit(cluster.path(), "up");
    } finally {
      other.destroyForcibly().waitFor();
    }
  }

  private LocalCluster copyOf(LocalCluster original) throws IOException {
    Path copy = Files.createDirectory(folder.resolve("copy"));
    for (String file :
        List.of("cluster.json", "node-1.pid", LocalFolder.ADDRESSES, LocalFolder.ID)) {
      Files.copy(original.path().resolve(file), copy.resolve(file));
    }
    made.add(LocalCluster.open(copy, _ -> {}));
    return made.getLast();
  }
}
