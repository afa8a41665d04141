package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.wire.memory.Use;
import org.junit.jupiter.api.Test;

class UnreadAnswersTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final int ROW_BYTES = 2 << 20;

  record Row(long id, byte[] text) {}

  private static final Program ROWS =
      rules -> rules.table(Row.class, rules.hashed(Long.class), Row::id);

  @Test
  void clientsThatNeverReadHoldABoundedAmountTogetherAndKeepNobodyElseOut() {
    var script = new Script(1, 1, ROWS, HEAP_BYTES);
    script.await(script.space.write(new Row(1, new byte[ROW_BYTES])));
    Match<Row> row = Match.of(Row.class).at(1L);
    var memory = script.cluster.node(1).memory();
    long mostBytes = 0;
    for (int i = 0; i < 40; i++) {
      var stuck = new SimClients("stuck" + i, script.world, script.cluster);
      AsyncSpace space = script.await(stuck.operator().space("test"));
      assertThat(script.await(space.count(Match.of(Row.class)))).isOne();
      var _ = script.world.network().hold(script.cluster.node(1).address(), "stuck" + i);
      var _ = space.read(row);
      script.runFor(200 * MILLIS);
      stuck.process.pause();
      mostBytes = Math.max(mostBytes, memory.heldBytes(Use.ENTRIES));
    }
    assertThat(mostBytes).isBetween(8L * ROW_BYTES, HEAP_BYTES / 2);

    script.runFor(SECONDS);
    assertThat(script.await(script.space.read(row))).isPresent();
  }
}
