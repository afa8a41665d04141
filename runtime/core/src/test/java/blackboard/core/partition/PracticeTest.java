package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PracticeTest {
  record Box(long id) {}

  private final AtomicInteger opened = new AtomicInteger();
  private final Alone alone =
      new Alone(rules -> {
        rules.inRuns();
        var boxes = rules.bag(Box.class, rules.hashed(Long.class), Box::id);
        rules.rule("open", boxes).fire((_, _) -> opened.incrementAndGet());
      });

  @Test
  void aFollowerRunsTheWaitingTasksAndKeepsNothingOfThem() {
    var leader = new Partition(new Group(1, 0), Alone.SPEC, alone);
    leader.lead(alone);
    stepUntilIdle(leader);
    alone.entries.forEach(_ -> leader.committed());
    var box = new Tuple(0, alone.schema.types().getFirst().codec().encode(new Box(1)));
    var write = new Request.Write(new RequestId(new Key(1, 1), 1, 0, 0), List.of(box));
    leader.call(alone.answers::add, Codec.of(Request.class).encode(write));
    leader.step();
    assertThat(alone.answers).hasSize(1);

    var follower = new Partition(new Group(1, 0), Alone.SPEC, alone);
    alone.entries.forEach(follower::apply);
    byte[] before = follower.image().pieces().next();
    stepUntilIdle(follower);
    assertThat(opened).hasValue(0);
    follower.practise();
    stepUntilIdle(follower);
    assertThat(opened).hasValue(1);
    assertThat(follower.image().pieces().next()).isEqualTo(before);
  }

  private static void stepUntilIdle(Partition partition) {
    long waitMillis;
    do {
      waitMillis = partition.step();
    } while (waitMillis == 0);
  }
}
