package blackboard.sim;

import static blackboard.sim.SimClients.PROGRESS_NANOS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Backup;
import blackboard.core.agent.SavedMap;
import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Recovery;
import blackboard.core.log.Storage;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated nodes start on the data folders that real nodes of earlier releases have left. */
@Timeout(120)
class OldReleasesTest {
  private static final Path HOME = Path.of(System.getProperty("blackboard.home"));
  private static final Path LONE_NODES = HOME.resolve("runtime/node/src/test/resources");

  /** {@code scripts/write-old-cluster.sh} made it with 0.5.0. Node 3 has 100 of the accounts. */
  private static final Path THREE_NODES =
      HOME.resolve("tools/sim/src/test/resources/cluster-5.zip");

  private static final Map<String, Long> ALL_ACCOUNTS = Map.of("bank", 200L);

  /** A cluster that has yet to be started. */
  private static final class Upgraded {
    final World world;
    final SimCluster cluster;
    final SimClients clients;

    Upgraded(long seed, List<Map<String, byte[]>> folders) {
      world = World.of(seed, Boolean.getBoolean("sim.story") ? System.out::println : _ -> {});
      world.weather().keepClocksTrue();
      var storage = new Storage.Options(2 << 20, 64 << 20, 1 << 20, 64 << 20);
      long heap = 1L << 30;
      var sizes =
          new Sizes(
              storage,
              Limits.forHeap(heap),
              Tuning.DEFAULT,
              1 << 20,
              128 << 20,
              heap,
              FormatLevel.FLOOR);
      cluster = new SimCluster(world, sizes, folders.size(), UnaryOperator.identity());
      cluster.markCreated();
      for (SimNode node : cluster.nodes()) {
        node.kill();
        node.isAudited = false;
        node.disk.restore(folders.get(node.id() - 1));
      }
      clients = new SimClients("clients", world, cluster);
    }

    static Upgraded ofThree() {
      return new Upgraded(
          1,
          List.of("node-1/", "node-2/", "node-3/").stream()
              .map(it -> read(THREE_NODES, it))
              .toList());
    }

    void start(int... nodes) {
      for (int node : nodes) cluster.node(node).start();
    }

    /** Starts a node, and says whether it lost power at a step before its partitions opened. */
    boolean cutsStartShort(int id, int step) {
      SimNode node = cluster.node(id);
      node.start();
      node.crashAfter(step, node::cutPower);
      world
          .timeline()
          .runUntil(
              () ->
                  !node.isRunning()
                      || node.status().filter(it -> it.replicas().size() > 1).isPresent(),
              PROGRESS_NANOS);
      node.crashAfter(0, () -> {});
      return !node.isRunning();
    }

    void awaitHealth() {
      cluster.await(
          "health",
          PROGRESS_NANOS,
          () ->
              cluster.map().filter(this::hasNewAddresses).isPresent() && cluster.health().healthy()
                  ? Optional.empty()
                  : Optional.of("not yet"));
    }

    private boolean hasNewAddresses(ClusterMap map) {
      return map.members().stream().allMatch(it -> it.address().equals(SimNode.addressOf(it.id())));
    }

    Map<String, Long> tuplesBySpace() {
      Map<String, Long> counts = new TreeMap<>();
      for (SpaceSpec spec : clients.await(clients.operator().currentMap()).specs()) {
        // A run that a paused rule holds up has no snapshot.
        if (!spec.pausedRules().isEmpty()) continue;
        var backup = Backup.save(clients.operator(), spec.name(), OutputStream.nullOutputStream());
        counts.put(spec.name(), clients.await(backup).tuples());
      }
      return counts;
    }

    FormatLevel savedLevel(int node) {
      return SavedMap.read(folder(node)).map(ClusterMap::storedLevel).orElseThrow();
    }

    Recovery folder(int node) {
      return new Recovery(cluster.node(node).disk.mount(() -> {}, () -> {}));
    }

    List<Group> intactGroups(int node) {
      var reply =
          clients.operator().node(cluster.node(node).address(), new NodeRequest.GetIntact());
      return ((NodeReply.Intact) clients.await(reply)).groups();
    }
  }

  private static Map<String, byte[]> read(Path zipFile, String folder) {
    Map<String, byte[]> files = new TreeMap<>();
    try (var zip = new ZipInputStream(Files.newInputStream(zipFile))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().startsWith(folder) && !entry.isDirectory()) {
          files.put(entry.getName().substring(folder.length()), zip.readAllBytes());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    files.remove("ballast");
    return files;
  }

  @ParameterizedTest
  @CsvSource({
    "data-folder-1.zip, ''",
    "new-forms-5.zip, data/",
    "busy-node-1.zip, data/",
    "busy-node-2.zip, data/",
    "busy-node-3.zip, data/",
    "busy-node-4.zip, data/",
    "busy-node-5.zip, data/"
  })
  void aLoneFolderOpensWholeThroughPowerCuts(String fixture, String folder) {
    List<Map<String, byte[]>> files = List.of(read(LONE_NODES.resolve(fixture), folder));
    var calm = new Upgraded(0, files);
    calm.start(1);
    calm.awaitHealth();

    // These folders are large, so a cut at each step would take minutes.
    var upgraded = new Upgraded(1, files);
    int step = 1;
    while (upgraded.cutsStartShort(1, step)) step *= 2;
    upgraded.awaitHealth();

    assertThat(step).isGreaterThan(16);
    assertThat(upgraded.savedLevel(1)).isEqualTo(FormatLevel.FLOOR);
    assertThat(upgraded.tuplesBySpace()).isNotEmpty().isEqualTo(calm.tuplesBySpace());
  }

  @Test
  void aMembersFolderOpensWholeThoughThePowerIsCutAtEachStep() {
    int step = 0;
    for (boolean wasCut = true; wasCut; ) {
      var upgraded = Upgraded.ofThree();
      upgraded.start(2, 3);
      wasCut = upgraded.cutsStartShort(1, ++step);
      upgraded.start(1);
      upgraded.awaitHealth();
      upgraded.cluster.node(2).kill();
      assertThat(upgraded.tuplesBySpace()).as("step %d", step).isEqualTo(ALL_ACCOUNTS);
    }
    assertThat(step).isGreaterThan(20);
  }

  @Test
  void foldersThatStoppedAtDifferentEntriesEndAlike() {
    var upgraded = Upgraded.ofThree();
    upgraded.cluster.nodes().forEach(it -> it.isAudited = true);
    upgraded.start(1, 2, 3);
    upgraded.awaitHealth();

    assertThat(upgraded.tuplesBySpace()).isEqualTo(ALL_ACCOUNTS);
    upgraded.cluster.await("rest", PROGRESS_NANOS, upgraded.cluster::unrest);
    upgraded.cluster.checkReplicasAgree();
    assertThat(List.of(1, 2, 3)).map(upgraded::savedLevel).containsOnly(FormatLevel.FLOOR);
  }

  @Test
  void noPartitionOpensUntilTheControlGroupHasRaisedTheLevel() {
    var upgraded = Upgraded.ofThree();
    upgraded.start(1);
    upgraded.world.timeline().runFor(30 * SECONDS);

    NodeStatus status = upgraded.cluster.node(1).status().orElseThrow();
    assertThat(status.replicas()).map(NodeStatus.Replica::group).containsExactly(Group.CONTROL);
    assertThat(upgraded.savedLevel(1).number()).isEqualTo(5);
  }

  @Test
  void aNodeThatSleptThroughBothRisesJoins() {
    var upgraded = Upgraded.ofThree();
    upgraded.start(1, 2, 3);
    upgraded.awaitHealth();
    SimNode sleeper = upgraded.cluster.node(3);
    var _ =
        upgraded.clients.await(
            new Operator(upgraded.world, upgraded.cluster, upgraded.clients).finalizeUpgrade());
    sleeper.cutPower();
    sleeper.disk.restore(read(THREE_NODES, "node-3/"));

    sleeper.start();
    upgraded.world.timeline().runFor(10 * SECONDS);
    upgraded.awaitHealth();
    assertThat(upgraded.savedLevel(3)).isEqualTo(FormatLevel.NEWEST);
    upgraded.cluster.node(1).kill();
    assertThat(upgraded.tuplesBySpace()).isEqualTo(ALL_ACCOUNTS);
  }

  /** Damage to its last writes before a power cut would look like a tear. */
  @Test
  void noOperatorCanVouchForAnOldFolder() {
    var upgraded = Upgraded.ofThree();
    for (int start = 0; start < 2; start++) {
      upgraded.start(1);
      upgraded.world.timeline().runFor(10 * SECONDS);
      assertThat(upgraded.intactGroups(1)).isEmpty();
      upgraded.cluster.node(1).kill();
    }
  }
}
