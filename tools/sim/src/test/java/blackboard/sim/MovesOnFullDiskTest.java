package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.control.Placement;
import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Replicas move to and from a node whose disk something else has filled. */
class MovesOnFullDiskTest {
  record Note(long id, long[] filling) {}

  private static final int NOTES = 200;

  private static final Program PROGRAM =
      rules -> rules.table(Note.class, rules.hashed(Long.class), Note::id);

  private final Script script = new Script(3, 1, PROGRAM);

  @Test
  void thePartitionTakesWritesAndItsRepairGoesToTheNextNodeThatJoins() {
    long[] filling = new long[2000];
    Arrays.fill(filling, Long.MIN_VALUE);
    for (int i = 0; i < NOTES; i++) script.await(script.space.write(new Note(i, filling)));
    script.cluster.node(3).kill();
    script.runFor(60 * SECONDS);

    SimNode newcomer = script.cluster.add();
    script.cluster.await(
        "a move",
        20 * SECONDS,
        () -> placement().holds(4) ? Optional.empty() : Optional.of("node 4 holds nothing"));
    newcomer.disk.fill(300 << 10);
    script.runFor(10 * SECONDS);
    assertThat(placement().settled()).isFalse();
    script.await(script.space.write(new Note(NOTES, filling)));

    script.cluster.add();
    script.runFor(30 * SECONDS);
    assertThat(placement().settled()).isTrue();
    assertThat(placement().replicas()).containsExactlyInAnyOrder(1, 2, 5);
    assertThat(script.readAll(Note.class)).hasSize(NOTES + 1);
  }

  @Test
  void aLeaderWhoseBallastIsTakenTooHoldsUpNeitherAnUpgradeNorItsDrain() {
    script.cluster.add();
    script.runFor(10 * SECONDS);
    script.rest();
    SimNode full = script.leader(script.partition(0));
    // The log still has room written ahead, and the ballast goes to whatever fills the disk.
    full.disk.fill(-full.disk.copy().get("ballast").length);

    script.await(script.clients.upgrade(script.spec, PROGRAM));
    script.operator.drain(full);
    script.runFor(60 * SECONDS);
    assertThat(script.cluster.map().orElseThrow().members()).hasSize(3);
    assertThat(placement().holds(full.id())).isFalse();
    script.await(script.space.write(new Note(1, new long[0])));
  }

  private Placement placement() {
    return script.placement(script.partition(0));
  }
}
