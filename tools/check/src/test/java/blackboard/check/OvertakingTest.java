package blackboard.check;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A younger trigger may pass an older only while news from another partition is on its way. */
class OvertakingTest {
  /** Waits until a key has no marks. */
  record Ask(long marksAt) {}

  record Mark(long key) {}

  private final Schema schema = Schema.of(OvertakingTest::define, null);

  private static void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var marks = rules.bag(Mark.class, keys, Mark::key);
    rules
        .rule("ask", rules.bag(Ask.class, keys, _ -> 0L))
        .with(marks.all(Ask::marksAt))
        .when((_, all) -> !all.iterator().hasNext())
        .fire((_, _, _) -> {});
  }

  @Test
  void newsFromAnotherPartitionExcusesIt() {
    assertThat(violationsWithMarkAt(1)).isEmpty();
  }

  @Test
  void aChangeAtItsOwnPartitionDoesNot() {
    assertThat(violationsWithMarkAt(0)).anyMatch(it -> it.contains("the younger"));
  }

  private List<String> violationsWithMarkAt(int partition) {
    List<List<TraceEvent>> traces = List.of(new ArrayList<>(), new ArrayList<>());
    traces.get(partition).add(new TraceEvent.Wrote(1, encode(new Mark(1))));
    traces.getFirst().add(new TraceEvent.Wrote(2, encode(new Ask(1))));
    traces.getFirst().add(new TraceEvent.Wrote(3, encode(new Ask(2))));
    traces.get(partition).add(new TraceEvent.Removed(4, encode(new Mark(1))));
    traces.getFirst().add(fired(5, new Ask(2)));
    traces.getFirst().add(fired(6, new Ask(1)));
    var verdict = new Verdict();
    SerialReplay.check(
        new Ending(List.of(schema), List.of(), List.of(), Optional.of(traces), false), verdict);
    return verdict.violations(Promise.SERIAL);
  }

  private TraceEvent fired(long time, Ask ask) {
    return new TraceEvent.Fired(time, "ask", 0, encode(ask).bytes(), List.of(List.of()), List.of());
  }

  private Tuple encode(Record tuple) {
    var type = schema.type(tuple.getClass());
    return new Tuple(type.id(), type.codec().encode(tuple));
  }
}
