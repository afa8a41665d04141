package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.Group;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.SpaceSpec;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairBesideFullSpaceTest {
  record Image(long id, byte[] pixels) {}

  private static final Program PROGRAM =
      rules -> rules.table(Image.class, rules.hashed(Long.class), Image::id);

  @Test
  void aSmallSpaceIsRebuiltOnNodesThatAnotherHasFilled() {
    Script script = new Script(4, 4, PROGRAM, 8L << 20);
    SpaceSpec small = script.await(script.clients.create("small", PROGRAM, 4, false));
    script.rest();
    for (int id = 0; id < 1000; id++) {
      script.await(script.space.write(new Image(id, new byte[10_000])).exceptionally(_ -> null));
    }
    // Writes stop at the first replica that is full. This puts the others past their quotas too.
    for (SimNode node : script.cluster.nodes()) {
      Account memory = node.memory();
      long freeAtQuota = memory.heldBytes(Use.TUPLES) / Account.QUOTA_TIMES_FREE;
      node.crowd(Math.min(memory.freeTupleBytes(), freeAtQuota) * 3 / 4);
    }
    script.runFor(10 * SECONDS);
    assertThat(script.cluster.nodes())
        .allMatch(node -> node.status().orElseThrow().load().holdings().full());

    script.cluster.node(4).kill();
    script.runFor(60 * SECONDS);
    assertThat(IntStream.range(0, 4).mapToObj(i -> script.placement(new Group(small.id(), i))))
        .allMatch(it -> it.settled() && it.replicas().size() == 3 && !it.holds(4));
  }
}
