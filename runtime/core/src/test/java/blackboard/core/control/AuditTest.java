package blackboard.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.log.MemoryDisk;
import blackboard.core.log.Shelf;
import blackboard.core.machine.Caller;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest implements Caller {
  private final PaperCluster cluster = new PaperCluster(3);

  @Override
  public void answer(byte[] body) {}

  @Override
  public void audit(String deed) {
    cluster.audit.add(deed);
  }

  @Test
  void aChangeIsOnlyAskedForUntilSomeReplicaCommitsIt() {
    cluster.create("s", 1);
    ClusterMap before = cluster.map();
    cluster.audit.clear();
    var pause = new ControlRequest.PauseRule(0xabc, 1, "pay", true);
    cluster.machine.call(this, Codec.of(ControlRequest.class).encode(pause));
    assertThat(cluster.audit)
        .containsExactly("asks for change 00000abc, which pauses the rule 'pay' of the space s");

    String made = "audit: change 00000abc is made (map %d)".formatted(before.version() + 1);
    assertThat(linesOfRestart(before)).containsExactly(made);

    cluster.audit.clear();
    ClusterMap after = cluster.map();
    assertThat(cluster.audit).hasSize(2).startsWith(made);
    assertThat(cluster.audit.getLast())
        .startsWith("pauses the rule 'pay' of the space s (revision 2");
    assertThat(linesOfRestart(after)).isEmpty();
  }

  @Test
  void eachJoinIsLoggedAndAFailureIsNoChangeOfMembers() {
    cluster.dead.add(3);
    cluster.pass(60);
    assertThat(cluster.audit)
        .map(line -> line.replaceAll(" \\(map \\d+\\)", ""))
        .containsExactly("audit: node 2 joins at n2:1", "audit: node 3 joins at n3:1");
  }

  /** What a replica logs that starts with this map, and learns that all entries are committed. */
  private List<String> linesOfRestart(ClusterMap saved) {
    List<String> lines = new ArrayList<>();
    var shelf = new Shelf(new MemoryDisk());
    var replica =
        new ControlMachine(
            PaperCluster.TUNING, () -> 0, () -> saved, PaperCluster.NO_JARS, shelf, lines::add);
    cluster.log.forEach(replica::apply);
    return lines;
  }
}
