package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule fires at the instant that its trigger names, whatever has happened meanwhile. */
class InstantsTest {
  record Offer(long id, Instant end) {}

  record Offers(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var offers =
          rules.bag(Offer.class, rules.hashed(Long.class), Offer::id).merge((_, next) -> next);
      rules.rule("lapse", offers).at(Offer::end).fire((_, _) -> {});
    }
  }

  private Script script;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutagePutsNoInstantOff(boolean inRuns) {
    script = new Script(3, 2, new Offers(inRuns));
    write(1, 30);
    write(2, 90);
    script.await(script.space.write(new Offer(3, Instant.MAX), new Offer(4, Instant.MIN)));
    script.cluster.nodes().forEach(SimNode::kill);
    script.runFor(60 * SECONDS);
    script.cluster.nodes().forEach(SimNode::start);

    assertThat(leftAfter(10)).containsExactly(2L, 3L);
    assertThat(leftAfter(15)).containsExactly(2L, 3L);
    assertThat(leftAfter(8)).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersFollowAClockThatIsSteppedAndATupleThatIsMerged(boolean inRuns) {
    script = new Script(1, 1, new Offers(inRuns));
    write(1, 10);
    write(2, 100);
    write(3, 10);
    write(3, 1000);
    write(4, 1000);
    SimProcess node = script.leader(script.partition(0)).process();

    node.stepWallClock(-20 * SECONDS);
    assertThat(leftAfter(25)).containsExactly(1L, 2L, 3L, 4L);
    assertThat(leftAfter(8)).containsExactly(2L, 3L, 4L);
    node.stepWallClock(100 * SECONDS);
    write(4, 50);
    assertThat(leftAfter(2)).containsExactly(3L);
  }

  private void write(long id, long seconds) {
    long now = script.clients.process.epochMillis();
    script.await(script.space.write(new Offer(id, Instant.ofEpochMilli(now).plusSeconds(seconds))));
  }

  private List<Long> leftAfter(long seconds) {
    script.runFor(seconds * SECONDS);
    return script.readAll(Offer.class).stream().map(Offer::id).sorted().toList();
  }
}
