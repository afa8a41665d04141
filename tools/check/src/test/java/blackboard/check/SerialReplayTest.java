package blackboard.check;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.program.Schema;
import blackboard.wire.space.TraceEvent;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The replay accepts a true trace, and names what is wrong with each false one. */
class SerialReplayTest {
  record Ask(long key, long least) {}

  record Offer(long key, long size) {}

  record Latest(long key, long size) {}

  record Setting(long key, long value) {}

  private record Matching() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      rules.table(Setting.class, keys, Setting::key);
      var offers = rules.bag(Offer.class, keys, Offer::key);
      var latest = rules.bag(Latest.class, keys, Latest::key).merge((_, newer) -> newer);
      rules
          .rule("match", rules.bag(Ask.class, keys, Ask::key))
          .with(offers.take(Ask::key))
          .when((ask, offer) -> offer.size >= ask.least)
          .fire((_, offer, out) -> out.emit(latest, new Latest(0, offer.size)));
    }
  }

  private final Schema schema = Schema.of(new Matching(), null);
  private final Ask ask = new Ask(1, 5);
  private final Offer small = new Offer(1, 3);
  private final Offer large = new Offer(1, 8);
  private final Latest result = new Latest(0, 8);
  private long time;

  @Test
  void aTrueTracePasses() {
    Verdict verdict =
        judge(
            List.of(wrote(ask), wrote(small), wrote(large), fired(large, result), merged(result)),
            List.of(small, result));
    assertThat(verdict.passed()).as("%s", verdict).isTrue();
  }

  @Test
  void aTaskThatAnyChoiceEnablesMeansThatTheRunIsNotFinished() {
    Verdict verdict =
        judge(List.of(wrote(ask), wrote(small), wrote(large)), List.of(ask, small, large));
    assertThat(verdict.violations(Promise.SERIAL)).anyMatch(it -> it.contains("was enabled"));
  }

  @Test
  void aTriggerConsumedTwiceIsCaught() {
    Verdict verdict =
        judge(
            List.of(wrote(ask), wrote(large), fired(large, result), fired(large, result)),
            List.of());
    assertThat(verdict.violations(Promise.ONCE)).anyMatch(it -> it.contains("was not there"));
  }

  @Test
  void aFalseGuardAndAWrongOutputAreCaught() {
    assertThat(judge(List.of(wrote(ask), wrote(small), fired(small, result)), List.of()).toString())
        .contains("its guard is false");
    assertThat(
            judge(List.of(wrote(ask), wrote(large), fired(large, new Latest(0, 9))), List.of())
                .toString())
        .contains("it emits");
  }

  @Test
  void anOutputThatNeverArrivesIsCaught() {
    Verdict verdict = judge(List.of(wrote(ask), wrote(large), fired(large, result)), List.of());
    assertThat(verdict.violations(Promise.ATOMIC)).anyMatch(it -> it.contains("not there"));
  }

  @Test
  void anOlderTupleMergedAfterANewerIsCaught() {
    Latest older = new Latest(0, 1);
    Verdict verdict =
        judge(List.of(wrote(older), wrote(result), merged(result), merged(older)), List.of(older));
    assertThat(verdict.violations(Promise.SERIAL)).anyMatch(it -> it.contains("after a newer"));
  }

  @Test
  void aLateReturnOfARowAppliesIfAndOnlyIfNobodyHasChangedItSinceTheTake() {
    var old = new Setting(1, 1);
    var newer = new Setting(1, 2);
    List<TraceEvent> taken = List.of(wrote(old), removed(old));
    List<TraceEvent> written = then(taken, wrote(newer));
    List<TraceEvent> gone = then(written, removed(newer));

    assertThat(judge(then(taken, late(old, false)), List.of(old)).passed()).isTrue();
    assertThat(judge(then(written, late(old, true)), List.of(newer)).passed()).isTrue();
    assertThat(judge(then(gone, late(old, true)), List.of()).passed()).isTrue();

    assertThat(judge(then(taken, late(old, true)), List.of()).toString())
        .contains("nobody had changed its row");
    assertThat(judge(then(written, late(old, false)), List.of(newer)).toString())
        .contains("its row had been changed");
    assertThat(judge(then(gone, late(old, false)), List.of(old)).toString())
        .contains("its row had been changed");
  }

  @Test
  void aBagsTupleNeverStaysAway() {
    Verdict verdict = judge(List.of(wrote(small), removed(small), late(small, true)), List.of());
    assertThat(verdict.violations(Promise.ATOMIC)).anyMatch(it -> it.contains("stayed away"));
  }

  private static List<TraceEvent> then(List<TraceEvent> trace, TraceEvent next) {
    return Stream.concat(trace.stream(), Stream.of(next)).toList();
  }

  private TraceEvent removed(Record tuple) {
    return new TraceEvent.Removed(++time, encode(tuple));
  }

  private TraceEvent late(Record tuple, boolean isVoid) {
    return new TraceEvent.Returned(++time, encode(tuple), true, isVoid);
  }

  private Verdict judge(List<TraceEvent> trace, List<Record> tuples) {
    Verdict verdict = new Verdict();
    SerialReplay.check(
        new Ending(List.of(schema), tuples, List.of(), Optional.of(List.of(trace)), false),
        verdict);
    return verdict;
  }

  private Tuple encode(Record tuple) {
    var type = schema.type(tuple.getClass());
    return new Tuple(type.id(), type.codec().encode(tuple));
  }

  private TraceEvent wrote(Record tuple) {
    return new TraceEvent.Wrote(++time, encode(tuple));
  }

  private TraceEvent merged(Record tuple) {
    return new TraceEvent.Merged(++time, encode(tuple));
  }

  private TraceEvent fired(Offer taken, Latest emitted) {
    return new TraceEvent.Fired(
        ++time,
        "match",
        0,
        encode(ask).bytes(),
        List.of(List.of(encode(taken).bytes())),
        List.of(encode(emitted)));
  }
}
