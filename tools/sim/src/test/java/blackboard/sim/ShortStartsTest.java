package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import blackboard.wire.FormatLevel;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node loses power again before its disk has saved anything of its start. */
class ShortStartsTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void itsIntactDiskDoesNotCountAsLostBesideAnEmptiedOne(int level) {
    Script script = new Script(3, 1, new TreeSum(false), new FormatLevel(level));
    script.await(script.space.write(new Note(1, new long[1])));
    script.runFor(6 * SECONDS);
    SimNode intact = script.cluster.node(2);
    intact.cutPower();
    intact.hangDisk();
    intact.start();
    script.runFor(500 * MILLIS);
    intact.cutPower();
    intact.mendDisk();
    SimNode emptied = script.cluster.node(3);
    emptied.cutPower();
    emptied.disk.restore(Map.of());
    script.runFor(SECONDS);

    script.cluster.nodes().forEach(SimNode::start);
    script.rest();
    assertThat(script.readAll(Note.class)).hasSize(1);
  }
}
