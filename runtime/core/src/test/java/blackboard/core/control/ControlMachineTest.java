package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.Damage;
import blackboard.core.log.DamagedException;
import blackboard.core.log.Disk;
import blackboard.core.log.MemoryDisk;
import blackboard.core.log.Shelf;
import blackboard.core.machine.Machine;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlReply.Why;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.space.SpaceSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlMachineTest {
  private final PaperCluster cluster = new PaperCluster(3);

  private static Why why(ControlReply reply) {
    return ((ControlReply.Refused) reply).why();
  }

  private ControlRequest upgrade(int revision, int jar) {
    return new ControlRequest.UpgradeSpace(
        cluster.token(), 1, revision, new byte[] {(byte) jar}, new byte[0]);
  }

  private ControlReply join(long clusterId, int node, Member.Profile profile) {
    List<ControlReply> replies =
        cluster.send(new ControlRequest.Join(clusterId, node, 0, profile, cluster.map().version()));
    cluster.pass(1);
    return replies.getFirst();
  }

  @Test
  void aRepeatedChangeAppliesOnce() {
    var creation = cluster.creation("s", 2);
    ControlReply first = cluster.ask(creation);
    cluster.ask(new ControlRequest.DropSpace(cluster.token(), 1));
    assertThat(cluster.ask(creation)).usingRecursiveComparison().isEqualTo(first);
    assertThat(cluster.map().spaces()).isEmpty();
  }

  @Test
  void anUpgradeCheckedAgainstAnOldRevisionIsRefused() {
    cluster.create("s", 2);
    cluster.ask(new ControlRequest.PauseRule(cluster.token(), 1, "pay", true));
    assertThat(why(cluster.ask(upgrade(1, 2)))).isEqualTo(Why.CONFLICT);
    SpaceSpec spec = ((ControlReply.Deployed) cluster.ask(upgrade(2, 2))).spec();
    assertThat(spec.revision()).isEqualTo(3);
    assertThat(spec.pausedRules()).containsExactly("pay");
  }

  @Test
  void onlyTheLastProgramsAreKept() {
    cluster.create("s", 2);
    for (int revision = 1; revision < 50; revision++) {
      cluster.ask(upgrade(revision, revision + 1));
    }
    cluster.pass(15 * 60);
    assertThat(history(1)).as("while a key lasts").hasSize(50);
    cluster.pass(2 * 60);
    var history = (ControlReply.History) cluster.ask(new ControlRequest.GetHistory(1));
    assertThat(history.revisions()).hasSize(10);
    var oldest = new ControlRequest.GetJar(history.revisions().getFirst().program());
    assertThat(((ControlReply.Jar) cluster.ask(oldest)).bytes()).containsExactly(41);
    var dropped = new ControlRequest.GetJar(OperatorChanges.nameOf(new byte[] {40}));
    assertThat(why(cluster.ask(dropped))).isEqualTo(Why.NOT_FOUND);
  }

  @Test
  void programsLingerWithinABoundAndOneSpaceDoesNotCrowdOutAnother() {
    cluster.create("s", 2);
    cluster.create("busy", 2);
    for (int revision = 1; revision < 15; revision++) {
      cluster.ask(upgrade(revision, revision + 1));
    }
    for (int revision = 1; revision < 400; revision++) {
      byte[] jar = revision < 380 ? new byte[] {(byte) revision, 0} : new byte[4 << 20];
      jar[1] = (byte) revision;
      cluster.ask(new ControlRequest.UpgradeSpace(cluster.token(), 2, revision, jar, new byte[0]));
      assertThat(history(2).size()).isBetween(Math.min(10, revision), 10 + 256 - 5);
    }

    assertThat(history(1)).hasSize(15);
    assertThat(history(2)).hasSize(10 + 7);
    assertThat(cluster.disk.list()).hasSize(10 + 7);
  }

  private List<SpaceSpec> history(int space) {
    return ((ControlReply.History) cluster.ask(new ControlRequest.GetHistory(space))).revisions();
  }

  @Test
  void keptJarsLieOnTheDiskAndNotOnTheHeap() {
    cluster.create("s", 2);
    for (int revision = 1; revision < 15; revision++) {
      cluster.ask(
          new ControlRequest.UpgradeSpace(
              cluster.token(), 1, revision, largeJar(revision), new byte[0]));
    }
    cluster.pass(17 * 60);
    assertThat(cluster.disk.list()).hasSize(10);

    var disk = new MemoryDisk();
    Machine learner = replica(disk);
    Machine.Restore restore = learner.restore();
    pieces(cluster.machine).forEach(restore::add);
    assertThat(disk.list()).isEqualTo(cluster.disk.list());
    restore.finish();
    assertThat(pieces(learner)).hasSize(11).containsExactlyElementsOf(pieces(cluster.machine));

    var oldest = new ControlRequest.GetJar(OperatorChanges.nameOf(largeJar(5)));
    assertThat(((ControlReply.Jar) cluster.ask(oldest)).bytes()).isEqualTo(largeJar(5));
    // With the files gone, no copy is left.
    cluster.disk.list().forEach(cluster.disk::delete);
    assertThatThrownBy(() -> cluster.ask(oldest)).isInstanceOf(DamagedException.class);
  }

  @Test
  void aDamagedJarIsNotTakenForADiscardedOne() {
    cluster.create("s", 2);
    cluster.ask(new ControlRequest.UpgradeSpace(cluster.token(), 1, 1, largeJar(1), new byte[0]));
    String name = cluster.disk.list().getFirst();
    try (Disk.File file = cluster.disk.open(name)) {
      file.write(5000, ByteBuffer.wrap(new byte[] {1}));
    }
    assertThatThrownBy(() -> pieces(cluster.machine))
        .isInstanceOf(DamagedException.class)
        .hasMessageContaining(name);
    var request = new ControlRequest.GetJar(OperatorChanges.nameOf(largeJar(1)));
    assertThatThrownBy(() -> cluster.ask(request)).isInstanceOf(DamagedException.class);
  }

  @Test
  void anImageLeavesOutAJarThatWasDiscardedSince() {
    cluster.create("s", 2);
    cluster.ask(new ControlRequest.UpgradeSpace(cluster.token(), 1, 1, largeJar(1), new byte[0]));
    int whole = pieces(cluster.machine).size();
    var image = cluster.machine.image();
    cluster.ask(new ControlRequest.DropSpace(cluster.token(), 1));
    assertThat(image.pieces()).toIterable().hasSize(whole - 1);
  }

  @Test
  void aRestoreDiscardsOnlyTheJarsThatItsWholeImageLacks() {
    cluster.create("s", 2);
    List<byte[]> withoutJar = pieces(cluster.machine);
    cluster.ask(new ControlRequest.UpgradeSpace(cluster.token(), 1, 1, largeJar(1), new byte[0]));
    List<byte[]> withJar = pieces(cluster.machine);
    var disk = new MemoryDisk();
    Machine follower = replica(disk);
    cluster.log.forEach(follower::apply);
    var image = follower.image();

    Machine.Restore restore = follower.restore();
    assertThat(image.pieces()).toIterable().containsExactlyElementsOf(withJar);
    withJar.forEach(restore::add);
    restore.finish();
    assertThat(image.pieces()).toIterable().containsExactlyElementsOf(withJar);

    restore = follower.restore();
    withoutJar.forEach(restore::add);
    restore.finish();
    assertThat(disk.list()).isEmpty();
  }

  private static byte[] largeJar(int content) {
    byte[] jar = new byte[100_000];
    jar[0] = (byte) content;
    return jar;
  }

  @Test
  void badRequestsChangeNothing() {
    cluster.create("s", 2);
    long version = cluster.map().version();
    assertThat(why(cluster.ask(cluster.creation("s", 2)))).isEqualTo(Why.CONFLICT);
    assertThat(why(cluster.ask(cluster.creation("../s", 2)))).isEqualTo(Why.INVALID);
    assertThat(why(cluster.ask(cluster.creation("t", 1 << 20)))).isEqualTo(Why.INVALID);
    var drainAll = new ControlRequest.Drain(cluster.token(), List.of(1, 2, 3), true);
    assertThat(why(cluster.ask(drainAll))).isEqualTo(Why.INVALID);
    assertThat(why(join(5, 4, cluster.profile(4)))).isEqualTo(Why.INVALID);
    assertThat(cluster.map().version()).isEqualTo(version);
  }

  @Test
  void aWipedNodeGetsItsOldIdAndAMovedOneItsNewAddress() {
    assertThat(((ControlReply.Joined) join(0, 0, cluster.profile(2))).node()).isEqualTo(2);
    assertThat(why(join(0, 3, cluster.profile(9)))).isEqualTo(Why.NOT_YET);
    cluster.dead.add(3);
    cluster.pass(10);
    cluster.dead.clear();
    var joined = (ControlReply.Joined) join(0, 3, cluster.profile(9));
    assertThat(joined.map().member(3).orElseThrow().address()).isEqualTo("n9:1");
  }

  @Test
  void anEmptyMachineAtTheAddressOfARemovedMemberIsANewNode() {
    cluster.grow(4);
    cluster.create("s", 4);
    cluster.ask(new ControlRequest.Remove(cluster.token(), List.of(4), true));
    assertThat(cluster.map().member(4)).isPresent();
    assertThat(((ControlReply.Joined) join(0, 0, cluster.profile(4))).node()).isEqualTo(5);
  }

  @Test
  void aJoinThatOutlastsItsNodesDrainAdmitsNobody() {
    cluster.grow(4);
    long before = cluster.map().version();
    long since = cluster.map().roll().since(4);
    cluster.ask(new ControlRequest.Drain(cluster.token(), List.of(4), true));
    cluster.pass(5);
    long id = cluster.map().cluster();
    cluster.send(new ControlRequest.Join(id, 4, since, cluster.profile(4), before));
    cluster.send(new ControlRequest.Join(0, 0, 0, cluster.profile(4), before));
    cluster.pass(1);
    assertThat(cluster.map().members()).hasSize(3);

    assertThat(why(join(id, 4, cluster.profile(4)))).isEqualTo(Why.NOT_FOUND);
    assertThat(((ControlReply.Joined) join(0, 0, cluster.profile(4))).node()).isEqualTo(5);
    assertThat(cluster.map().members()).hasSize(4);
  }

  @Test
  void theLogAndAnImageBothRebuildTheLeadersState() {
    cluster.create("s", 4);
    cluster.ask(upgrade(1, 2));
    cluster.grow(5);
    Machine follower = replica(new MemoryDisk());
    cluster.log.forEach(follower::apply);
    Machine learner = replica(new MemoryDisk());
    Machine.Restore restore = learner.restore();
    pieces(follower).forEach(restore::add);
    restore.finish();
    assertThat(pieces(learner)).hasSize(3).containsExactlyElementsOf(pieces(cluster.machine));
  }

  @Test
  void aDamagedEntryOrPieceIsReadOrRefused() {
    cluster.create("s", 4);
    cluster.grow(5);
    for (byte[] entry : List.of(cluster.log.getFirst(), cluster.log.getLast())) {
      Damage.assertSurvives(entry, Codec.of(ControlState.Entry.class)::decode);
    }
    Damage.assertSurvives(
        pieces(cluster.machine).getFirst(), piece -> cluster.machine.restore().add(piece));
  }

  private Machine replica(Disk disk) {
    return new ControlMachine(
        PaperCluster.TUNING, () -> 0, cluster::map, PaperCluster.NO_JARS, new Shelf(disk), _ -> {});
  }

  private static List<byte[]> pieces(Machine machine) {
    List<byte[]> pieces = new ArrayList<>();
    machine.image().pieces().forEachRemaining(pieces::add);
    return pieces;
  }
}
