package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's connection dies silently, while new ones to the same node work. */
class DeadConnectionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itsCallsGoOnWithinASecond(int nodes) {
    Script script = new Script(nodes, 1, new TreeSum(false));
    for (int key = 0; key < 3; key++) {
      script.await(script.space.write(new Note(key, new long[1])));
      String leader = script.leader(script.partition(0)).address();
      script.world.network().hold(script.clients.process.address(), leader);

      long began = script.world.timeline().nanos();
      script.await(script.space.write(new Note(-1 - key, new long[1])));
      assertThat(script.world.timeline().nanos() - began).isLessThan(SECONDS);
    }
    assertThat(script.readAll(Note.class)).hasSize(6);
  }
}
