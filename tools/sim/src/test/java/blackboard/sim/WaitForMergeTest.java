package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitForMergeTest {
  record Picked(long order, long parts) {}

  record Pick(long picker, long parts) {}

  record Picking(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.ranged(2);
      var picked =
          rules
              .bag(Picked.class, keys, Picked::order)
              .merge((a, b) -> new Picked(a.order, a.parts + b.parts));
      rules
          .rule("pick", rules.bag(Pick.class, keys, Pick::picker))
          .fire((pick, out) -> out.emit(picked, new Picked(1, pick.parts)));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aWaitEndsOnceAMergeMakesItsMatch(boolean inRuns, boolean takes) {
    Script script = new Script(3, 2, new Picking(inRuns));
    Match<Picked> whole = Match.of(Picked.class).at(1L).where("parts", 3L);
    Duration wait = Duration.ofSeconds(20);
    for (Record last : new Record[] {new Picked(1, 2), new Pick(1, 2), new Pick(0, 2)}) {
      var waiting = takes ? script.space.take(whole, wait) : script.space.read(whole, wait);
      script.await(script.space.write(new Picked(1, 1)));
      script.runFor(SECONDS / 2);
      script.await(script.space.write(last));
      script.runFor(SECONDS);
      assertThat(waiting).isCompletedWithValue(Optional.of(new Picked(1, 3)));
      script.await(script.space.take(whole));
    }
  }
}
