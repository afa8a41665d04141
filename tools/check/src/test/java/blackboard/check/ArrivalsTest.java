package blackboard.check;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.program.Schema;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a space with runs, a watch must see each row once, as a run has left it. */
class ArrivalsTest {
  record Gauge(long key, long value) {}

  private record Gauges() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      rules.table(Gauge.class, rules.hashed(Long.class), Gauge::key);
    }
  }

  private final Schema schema = Schema.of(new Gauges(), null);
  private final ReferenceSpace space = new ReferenceSpace(schema);

  @BeforeEach
  void aClientWritesAndTwoRunsFollow() {
    space.add(valueOf(0));
    runTasks(1, 1, 2, 2);
    runTasks(2, 3, 4);
  }

  @Test
  void theWrittenValueAndThoseThatTheRunsLeftPass() {
    assertThat(judge(0, 2, 4).passed()).isTrue();
  }

  @Test
  void aHalfDoneValueAndASecondEventOfOneRunAreCaught() {
    assertThat(judge(0, 2, 3, 4).violations(Promise.ONCE)).isNotEmpty();
    assertThat(judge(0, 2, 2, 4).violations(Promise.ONCE)).isNotEmpty();
  }

  @Test
  void aRunThatIsLeftOutIsCaught() {
    assertThat(judge(0, 4).violations(Promise.ATOMIC)).isNotEmpty();
  }

  private void runTasks(long run, long... values) {
    for (long value : values) {
      space.arrivals.beginTask(run);
      space.table(schema, space.placeOf(valueOf(value))).set(new Gauge(0, value));
      space.arrivals.endTask();
    }
  }

  private Value valueOf(long value) {
    return Value.of(schema.type(Gauge.class), new Gauge(0, value));
  }

  private Verdict judge(long... values) {
    List<Record> seen = Arrays.stream(values).<Record>mapToObj(it -> new Gauge(0, it)).toList();
    var verdict = new Verdict();
    space.arrivals.check(new History.Watch(Gauge.class, seen), verdict);
    return verdict;
  }
}
