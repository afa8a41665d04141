package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No version that was lost gets a second meaning, so a mirror that spans the loss is right. */
class LostVersionsTest {
  private static final String CHECKPOINT = "checkpoint-1-0-";

  record Row(long id, String text) {}

  record Rows(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      rules.table(Row.class, rules.hashed(Long.class), Row::id);
    }
  }

  private Script script;

  /** With no versions between, the mirror shows the very one that the survivor has open. */
  @ParameterizedTest
  @CsvSource({"true,1,0", "true,4,0", "false,1,0", "false,4,3", "true,1,66000"})
  void aMirrorLosesTheLostRowsAndShowsLaterOnes(boolean inRuns, int partitions, int versions) {
    script = AcceptedLossTest.unaudited(3, partitions, new Rows(inRuns));
    script.await(script.space.write(new Row(1, "first"), new Row(2, "first")));
    script.runFor(2 * SECONDS);
    SimNode survivor = script.cluster.node(3);
    survivor.kill();
    for (int i = 0; i < versions; i++) {
      script.await(script.space.freshVersion());
    }
    script.await(script.space.write(new Row(1, "lost")));
    script.runFor(SECONDS);
    Mirror mirror =
        script.await(
            Mirror.open(script.space, 1 << 20, List.of(Row.class), script.clients.process));
    if (!inRuns) {
      script.await(mirror.fresh(Duration.ofSeconds(50)));
    }
    assertThat(texts(mirror.latest())).containsExactly("lost", "first");
    AcceptedLossTest.loseAllBut(script, survivor);

    script.await(script.space.write(new Row(2, "later")));
    assertThat(texts(script.await(mirror.fresh(Duration.ofSeconds(50)))))
        .containsExactly("first", "later");
  }

  @Test
  void aLoneNodeGoesBackToTheSameStateTwice() {
    script = AcceptedLossTest.unaudited(1, 1, new Rows(true));
    SimNode only = script.cluster.node(1);
    only.acceptsLoss = true;
    long last = -1;
    for (int loss = 0; loss < 3; loss++) {
      assertThat(script.await(script.space.freshVersion()).version()).isGreaterThan(last);
      while (only.disk.copy().keySet().stream().noneMatch(it -> it.startsWith(CHECKPOINT))) {
        script.await(script.space.write(new Row(1, "x".repeat(10_000))));
      }
      last = script.await(script.space.freshVersion()).version();
      only.kill();
      Map<String, byte[]> files = only.disk.copy();
      files.keySet().removeIf(name -> name.startsWith(CHECKPOINT));
      only.disk.restore(files);
      only.start();
      script.finish();
    }
  }

  private List<String> texts(MirrorView view) {
    return List.of(1L, 2L).stream()
        .map(id -> script.await(view.load(Row.class, id)).get(0, new Row(id, "none")).text())
        .toList();
  }
}
