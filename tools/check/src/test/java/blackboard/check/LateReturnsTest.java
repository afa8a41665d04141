package blackboard.check;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.History.Span;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LateReturnsTest {
  record Job(long key) {}

  private record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::key);
    }
  }

  private static final long SECOND = 1_000_000_000;
  private static final Span TAKE = new Span(10 * SECOND, 11 * SECOND);

  private final Schema schema = Schema.of(new Jobs(), null);
  private final History history = new History();

  @Test
  void onlyACutOffAtTheTimeOfATakeExcusesItsOneReturn() {
    history.givenUp.add(new History.GivenUp(TAKE, _ -> true));
    assertThat(passes(1)).isFalse();
    history.cutOffs.add(new Span(0, 9 * SECOND));
    history.cutOffs.add(new Span(30 * SECOND, 40 * SECOND));
    assertThat(passes(1)).isFalse();
    history.cutOffs.add(new Span(10 * SECOND, 14 * SECOND));
    assertThat(passes(1)).isTrue();
    assertThat(passes(2)).isFalse();
  }

  @Test
  void shortCutsAtOneTimeDoNotAddUp() {
    history.givenUp.add(new History.GivenUp(TAKE, _ -> true));
    history.cutOffs.addAll(Collections.nCopies(4, new Span(10 * SECOND, 21 * SECOND / 2)));
    assertThat(passes(1)).isFalse();
  }

  @Test
  void aTakeThatDoesNotMatchTheTupleIsNoExcuse() {
    history.givenUp.add(new History.GivenUp(TAKE, new Job(2)::equals));
    history.cutOffs.add(new Span(10 * SECOND, 14 * SECOND));
    assertThat(passes(1)).isFalse();
  }

  private boolean passes(int lateReturns) {
    var type = schema.type(Job.class);
    var job = new Tuple(type.id(), type.codec().encode(new Job(1)));
    List<TraceEvent> trace =
        Collections.nCopies(lateReturns, new TraceEvent.Returned(1, job, true));
    var ending =
        new Ending(List.of(schema), List.of(), List.of(), Optional.of(List.of(trace)), false);
    var verdict = new Verdict();
    LateReturns.check(history, ending, verdict);
    return verdict.passed();
  }
}
