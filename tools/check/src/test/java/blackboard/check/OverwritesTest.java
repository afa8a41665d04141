package blackboard.check;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.History.Span;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A row is written, taken by a take that is given up, removed, and goes back late. */
class OverwritesTest {
  record Rate(long key, long cents) {}

  private record Rates() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Rate.class, rules.hashed(Long.class), Rate::key);
    }
  }

  private static final Rate OLD = new Rate(1, 1);
  private static final Rate NEW = new Rate(1, 2);

  private final Schema schema = Schema.of(new Rates(), null);

  @Test
  void aRowThatWentBackLateMayBeSeenOnlyUntilItIsRemoved() {
    assertThat(maySeeOldRowAt(25)).isTrue();
    assertThat(maySeeOldRowAt(50)).isFalse();
    assertThat(maySeeOldRowAt(70)).isFalse();
  }

  private boolean maySeeOldRowAt(long time) {
    var history = new History();
    history.writes.add(new History.Write(new Span(10, 11), OLD, History.Result.SAVED));
    history.givenUp.add(new History.GivenUp(new Span(20, 21), _ -> true));
    history.removals.add(new History.Write(new Span(30, 31), OLD, History.Result.SAVED));
    history.writes.add(new History.Write(new Span(60, 61), NEW, History.Result.SAVED));
    history.reads.add(new History.Read(new Span(time, time + 1), _ -> true, List.of(OLD)));
    List<TraceEvent> trace =
        List.of(
            new TraceEvent.Wrote(1, pack(OLD)),
            new TraceEvent.Removed(2, pack(OLD)),
            new TraceEvent.Returned(3, pack(OLD), true),
            new TraceEvent.Wrote(4, pack(NEW)));
    var ending =
        new Ending(List.of(schema), List.of(), List.of(), Optional.of(List.of(trace)), false);
    var verdict = new Verdict();
    new Overwrites(history, ending, verdict).check();
    return verdict.passed();
  }

  private Tuple pack(Rate rate) {
    var type = schema.type(Rate.class);
    return new Tuple(type.id(), type.codec().encode(rate));
  }
}
