package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.channel.Outgoing;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Searches at one leader, batch by batch, on a clock that stands still. */
class SearchesTest {
  record Lamp(long id, boolean lit) {}

  record Order(long id) {}

  record Switch(long id) {}

  private static final Program PROGRAM =
      rules -> {
        var ids = rules.hashed(Long.class);
        var lamps = rules.table(Lamp.class, ids, Lamp::id);
        rules
            .rule("fill", rules.bag(Order.class, ids, Order::id))
            .with(lamps.existing(Order::id))
            .fire((_, _, _) -> {});
        rules
            .rule("light", rules.bag(Switch.class, ids, Switch::id))
            .with(lamps.slot())
            .fire((pressed, lamp, _) -> lamp.set(new Lamp(pressed.id(), true)));
      };

  private Alone alone;
  private Partition partition;
  private final List<Reply> answers = new ArrayList<>();
  private int writes;
  private int committed;

  @BeforeEach
  void lead() {
    lead(PROGRAM);
  }

  private void lead(Program program) {
    alone = new Alone(program);
    partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    committed = 0;
    partition.lead(alone);
    settle();
  }

  @Test
  void aWaitingReadSeesATriggerWrittenInTheSameBatch() {
    write(List.of(new Order(5)));
    peek(new Filter(alone.schema.type(Order.class).id(), Optional.empty(), List.of()), 5000);
    settle();
    assertThat(foundCounts()).containsExactly(1);
  }

  @Test
  void longSearchesTakeSeveralBatchesAndEndOneAfterAnother() {
    writeDarkLamps();
    peek(litLamps(), 0);
    peek(litLamps(), 0);
    int batches = 0;
    for (; answers.isEmpty(); batches++) step();
    assertThat(batches).isGreaterThan(2);
    step();
    assertThat(answers).hasSize(1);
    settle();
    assertThat(foundCounts()).containsExactly(0, 0);
  }

  @Test
  void aReadThatAMatchHasOvertakenIsAnsweredRatherThanLeftToWait() {
    writeDarkLamps();
    peek(litLamps(), 5000);
    step();
    write(List.of(new Lamp(0, true)));
    settle();
    peek(litLamps(), 5000);
    settle();
    assertThat(foundCounts()).containsExactly(0, 1);
  }

  @Test
  void aReadDoesNotWaitForARowThatATaskChangedBehindIt() {
    writeDarkLamps();
    peek(litLamps(), 60_000);
    assertThat(step()).as("the search goes on").isZero();
    assertThat(answers).isEmpty();

    write(List.of(new Switch(0)));
    settle();
    assertThat(answers).hasSize(1);
  }

  @Test
  void anExplainTakesSeveralBatchesAndStillListsEveryMatch() {
    writeDarkLamps();
    write(List.of(new Lamp(3, true), new Lamp(40_000, true), new Lamp(89_999, true)));
    settle();
    call(new Request.Explain(litLamps(), 10));
    step();
    assertThat(answers).isEmpty();
    call(new Request.Explain(litLamps(), 2));
    settle();
    assertThat(answers).map(each -> ((Reply.Explained) each).tuples().size()).containsExactly(3, 2);
  }

  @Test
  void runsGoOnWhileATakeSearchesAndItTakesOnlyFromAFinishedOne() {
    leadInRunsWithLastLampLit();
    takeALitLamp();
    step();
    write(List.of(new Switch(89_990)));
    call(new Request.FreshVersion(1000));
    settle();
    assertThat(answers.getFirst()).isInstanceOf(Reply.Version.class);
    assertThat(taken()).containsExactly(new Lamp(89_990, true));
  }

  @Test
  void aTakeWhoseMatchHasGoneByItsRunSearchesOn() {
    leadInRunsWithLastLampLit();
    write(List.of(new Lamp(1, true)));
    settle();
    takeALitLamp();
    takeALitLamp();
    takeALitLamp();
    settle();
    assertThat(answers).hasSize(3);
    assertThat(taken()).containsExactly(new Lamp(1, true), new Lamp(89_999, true));
  }

  private void leadInRunsWithLastLampLit() {
    lead(rules -> {
      rules.inRuns();
      PROGRAM.define(rules);
    });
    writeDarkLamps();
    write(List.of(new Lamp(89_999, true)));
    settle();
  }

  private void takeALitLamp() {
    call(new Request.Take(nextId(), litLamps(), 1, 0));
  }

  private List<Object> taken() {
    return answers.stream()
        .flatMap(each ->
            each instanceof Reply.Delivered it ? it.taken().tuples().stream() : Stream.empty())
        .map(alone.schema.type(Lamp.class).codec()::decode)
        .toList();
  }

  private RequestId nextId() {
    return new RequestId(new Key(1, 1), writes++, 0, 0);
  }

  private List<Integer> foundCounts() {
    return answers.stream().map(answer -> ((Reply.Page) answer).found().size()).toList();
  }

  private Filter litLamps() {
    TupleType lamps = alone.schema.type(Lamp.class);
    return new Filter(lamps.id(), Optional.empty(), List.of(lamps.equal(1, true)));
  }

  private void writeDarkLamps() {
    write(LongStream.range(0, 90_000).mapToObj(id -> new Lamp(id, false)).toList());
    settle();
  }

  private void write(List<? extends Record> records) {
    TupleType type = alone.schema.type(records.getFirst().getClass());
    List<Tuple> tuples =
        records.stream().map(each -> new Tuple(type.id(), type.codec().encode(each))).toList();
    var write = new Request.Write(nextId(), tuples);
    partition.call(_ -> {}, Codec.of(Request.class).encode(write));
  }

  private void peek(Filter filter, long waitMillis) {
    call(new Request.Peek(filter, 1, false, waitMillis));
  }

  private void call(Request request) {
    partition.call(
        answer -> answers.add(Outgoing.REPLIES.decode(answer)),
        Codec.of(Request.class).encode(request));
  }

  private long step() {
    long dueMillis = partition.step();
    for (; committed < alone.entries.size(); committed++) partition.committed();
    return dueMillis;
  }

  private void settle() {
    long dueMillis;
    do {
      dueMillis = step();
    } while (dueMillis == 0);
  }
}
