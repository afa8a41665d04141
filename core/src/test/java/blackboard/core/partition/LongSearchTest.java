package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.program.TupleType;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A search by a field takes many batches, and tasks run between them. */
class LongSearchTest {
  record Lamp(long id, boolean lit) {}

  record Switch(long id) {}

  private static final Program LAMPS =
      rules -> {
        var keys = rules.hashed(Long.class);
        var lamps = rules.table(Lamp.class, keys, Lamp::id);
        rules
            .rule("light", rules.bag(Switch.class, keys, Switch::id))
            .with(lamps.slot())
            .fire((pressed, lamp, _) -> lamp.set(new Lamp(pressed.id(), true)));
      };

  private final Alone alone = new Alone(LAMPS);
  private final Partition partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
  private int writes;
  private int committed;

  @Test
  void aReadDoesNotWaitForARowThatATaskChangedBehindIt() {
    partition.lead(alone);
    write(LongStream.range(0, 90_000).mapToObj(id -> new Lamp(id, false)).toList());
    settle();
    TupleType lamps = alone.schema.type(Lamp.class);
    var lit = new Filter(lamps.id(), Optional.empty(), List.of(lamps.equal(1, true)));
    var answers = new ArrayList<byte[]>();
    partition.call(
        answers::add, Codec.of(Request.class).encode(new Request.Peek(lit, 1, false, 60_000)));
    assertThat(step()).as("the search goes on").isZero();
    assertThat(answers).isEmpty();

    write(List.of(new Switch(0)));
    settle();
    assertThat(answers).hasSize(1);
  }

  private void write(List<? extends Record> records) {
    TupleType type = alone.schema.type(records.getFirst().getClass());
    var tuples = records.stream().map(each -> new Tuple(type.id(), type.codec().encode(each)));
    var write = new Request.Write(new RequestId(new Key(1, 1), writes++, 0, 0), tuples.toList());
    partition.call(alone.answers::add, Codec.of(Request.class).encode(write));
  }

  private long step() {
    long waitMillis = partition.step();
    for (; committed < alone.entries.size(); committed++) {
      partition.committed();
    }
    return waitMillis;
  }

  private void settle() {
    while (step() == 0) {
      // Until it has nothing to do.
    }
  }
}
