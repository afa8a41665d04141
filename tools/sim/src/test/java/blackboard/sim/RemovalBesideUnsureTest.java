package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Note;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The operator's command repeats its order every second, for as long as a group waits. */
class RemovalBesideUnsureTest {
  private static final int NOTES = 100;

  @Test
  void aSurvivorThatNeedsSecondsToCatchUpIsNotMadeToStartAgain() {
    Script script = new Script(3, 1, new TreeSum(false));
    SimNode unsure = script.cluster.node(3);
    unsure.cutPower();
    long[] filling = new long[10_000];
    Arrays.fill(filling, Long.MIN_VALUE);
    for (int key = 0; key < NOTES; key++) {
      script.await(script.space.write(new Note(key, filling)));
    }
    script.runFor(5 * SECONDS);

    SimNode lost = script.cluster.node(2);
    lost.destroy();
    unsure.start();
    script.world.network().delay(unsure.address(), SECONDS / 10);
    unsure.slowDownDisk(10);
    script.operator.remove(lost);
    script.runFor(40 * SECONDS);

    assertThat(script.health().available()).as(script.cluster::describe).isTrue();
    assertThat(script.readAll(Note.class)).hasSize(NOTES);
  }
}
