package blackboard.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.limits.Tuning;
import blackboard.net.Address;
import blackboard.node.process.RunningNode;
import blackboard.program.Programs;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.Member;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are given no id, as on real machines, come back on their old folders. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReturningMachinesTest {
  private static final Tuning BRISK = new Tuning(200, 30_000, 3_600_000, 1_000, 3, 80);

  @TempDir Path folder;
  private final List<RunningNode> running = new ArrayList<>();
  private final List<Address> seeds = new ArrayList<>();
  private final Queue<String> logged = new ConcurrentLinkedQueue<>();
  private final Probe probe = new Probe(() -> List.of("" + seeds.getFirst()), Optional.empty());
  private final Moves moves = new Moves(probe, _ -> {});
  private Consumer<String> log = logged::add;
  private int port;
  private RunningNode first;

  @BeforeEach
  void create() throws IOException {
    first = serve("first", 0);
    seeds.add(first.serving().join());
  }

  @AfterEach
  void stop() throws IOException {
    probe.close();
    for (RunningNode node : running) {
      node.close();
    }
  }

  @Test
  void neitherANewMachineNorTheOldOneGetsADepartedNodesId() throws IOException {
    serve("second", 0);
    serve("third", 0);
    RunningNode old = serve("old", 0);
    moves.await();
    old.close();
    moves.drain(List.of(4));

    assertThat(idOf(serve("new", 0))).isEqualTo(5);
    assertThat(idOf(serve("old", 0))).isEqualTo(6);
    assertThat(probe.currentMap().members()).map(Member::id).containsExactly(1, 2, 3, 5, 6);
    assertThat(logged).anyMatch(line -> line.startsWith("node 4 at " + old.serving().join()));
  }

  @Test
  void aMachineWhosePlaceAnotherHasTakenRefusesToStart() throws IOException {
    serve("second", 0);
    RunningNode old = serve("old", 0);
    moves.await();
    old.close();
    serve("replacement", 3);

    assertThatThrownBy(() -> serve("old", 0)).hasMessageContaining("has run as node 3");
  }

  /** The command asks that, to tell a user's mistake from a crash. */
  @Test
  void whoeverHearsOfAFailedStartSeesThatTheNodeNeverServed() throws IOException {
    first.close();
    var listening = new CompletableFuture<Void>();
    // Its first line comes before it binds its port.
    log = _ -> listening.join();
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = taken.getLocalPort();
      RunningNode node = start("first", 0);
      var neverServed = node.ended().handle((_, _) -> node.serving().isCompletedExceptionally());
      listening.complete(null);

      assertThat(neverServed.join()).isTrue();
    }
  }

  @Test
  void aMachineThatHasOnlyTriedToReplaceAMemberLeavesItsFolderTrusted() throws IOException {
    List<RunningNode> lost = List.of(serve("second", 0), serve("old", 0));
    moves.await();
    for (RunningNode node : lost) {
      node.close();
    }
    serve("replacement", 3).close();

    assertThat(isTrustedAtItsNextStart("old")).isEqualTo(hasWitnesses());
  }

  @Test
  void aLoneNodeThatRunsOnACopyLeavesItsFirstFolderInDoubt() throws IOException {
    first.close();
    Path copy = Files.createDirectory(folder.resolve("copy"));
    try (Stream<Path> files = Files.list(folder.resolve("first"))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    seeds.clear();
    serve("copy", 0).close();

    assertThat(isTrustedAtItsNextStart("first")).isFalse();
  }

  private boolean isTrustedAtItsNextStart(String name) throws IOException {
    logged.clear();
    serve(name, 0);
    return logged.stream().anyMatch(line -> line.endsWith("all intact"));
  }

  private boolean hasWitnesses() {
    return logged.stream().noneMatch(line -> line.contains("no /dev/shm"));
  }

  @Test
  void aRemovalThatIsStillWaitingSparesASuccessorUnderTheSameId() throws IOException {
    serve("second", 0);
    RunningNode old = serve("old", 0);
    moves.await();
    old.close();
    var replaced = new AtomicBoolean();
    Consumer<String> replaceMeanwhile =
        _ -> {
          while (!replaced.get() && probe.currentMap().member(3).isPresent()) {
            Deadline.sleep(20);
          }
          if (!replaced.getAndSet(true)) {
            assertThatNoException().isThrownBy(() -> serve("successor", 3));
          }
        };
    new Moves(probe, replaceMeanwhile).remove(List.of(3), false);

    assertThat(replaced).isTrue();
    assertThat(probe.currentMap().member(3)).get().returns(false, Member::draining);
  }

  @Test
  void aNodeThatIsToldBothToCreateAndToJoinJoins() throws IOException {
    start("second", 0, true).serving().join();

    assertThat(probe.currentMap().members()).hasSize(2);
  }

  @Test
  void removedNodesLeaveWithoutServing() throws IOException {
    List<RunningNode> lost = List.of(serve("second", 0), serve("third", 0));
    moves.await();
    for (RunningNode node : lost) {
      node.close();
    }
    moves.remove(List.of(2, 3), true);

    for (RunningNode node : List.of(start("second", 0), start("third", 0))) {
      node.ended().join();
      assertThat(node.serving()).isNotDone();
    }
  }

  @Test
  void aNodeThatHasJustBecomeTheOnlyOneRefusesADamagedLogEvenWithoutItsWitness()
      throws IOException {
    serve("second", 0);
    moves.await();
    moves.drain(List.of(2));
    first.close();
    Files.delete(folder.resolve("first/lock"));
    Path log;
    try (Stream<Path> files = Files.list(folder.resolve("first"))) {
      log =
          files
              .filter(file -> ("" + file.getFileName()).startsWith("log-"))
              .findAny()
              .orElseThrow();
    }
    try (var file = new RandomAccessFile(log.toFile(), "rw")) {
      file.seek(300);
      file.writeLong(0x5555_5555_5555_5555L);
    }

    assertThatThrownBy(() -> serve("first", 0))
        .hasMessageContainingAll("has lost data", log.getFileName() + " is damaged");
  }

  private static int idOf(RunningNode node) {
    return node.diagnosis().join().orElseThrow().status().node();
  }

  private RunningNode serve(String name, int id) throws IOException {
    RunningNode node = start(name, id);
    node.serving().join();
    return node;
  }

  private RunningNode start(String name, int id) throws IOException {
    return start(name, id, seeds.isEmpty());
  }

  private RunningNode start(String name, int id, boolean create) throws IOException {
    var settings =
        new RunningNode.Settings(
            folder.resolve(name),
            id,
            create,
            FormatLevel.NEWEST,
            List.copyOf(seeds),
            new Address("127.0.0.1", port),
            Optional.empty(),
            "",
            "",
            "",
            1,
            256 << 20,
            false,
            BRISK,
            Optional.empty());
    running.add(RunningNode.start(settings, Programs::load, log));
    return running.getLast();
  }
}
