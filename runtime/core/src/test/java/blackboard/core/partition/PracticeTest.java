package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PracticeTest {
  private static final int RUN_MILLIS = 250;
  private static final int RUNS_PER_SAMPLE = (int) Sampler.PERIOD_MILLIS / RUN_MILLIS;

  record Box(long id) {}

  record Lid(long id) {}

  /** A node on which opening a box takes some time. */
  private static final class Node {
    final List<Long> opened = new ArrayList<>();
    final List<Long> closed = new ArrayList<>();
    final Alone alone = new Alone(program());
    final Partition partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    long taskMillis = 10;
    long slowdownMillis;

    private Program program() {
      return rules -> {
        rules.inRuns();
        var boxes = rules.bag(Box.class, rules.hashed(Long.class), Box::id);
        var lids = rules.bag(Lid.class, rules.hashed(Long.class), Lid::id);
        rules
            .rule("open", boxes)
            .fire((box, out) -> {
              opened.add(box.id());
              alone.pass(taskMillis);
              taskMillis += slowdownMillis;
              out.emit(lids, new Lid(box.id()));
            });
        rules.rule("close", lids).stage(_ -> 3).fire((lid, _) -> closed.add(lid.id()));
      };
    }
  }

  private final Node leader = new Node();
  private final Node follower = new Node();
  private final Partition idleFollower =
      new Partition(new Group(1, 0), Alone.SPEC, new Node().alone);
  private long boxes;

  @Test
  void aFollowerThatKeepsUpRunsOneSampleAndThenRests() {
    lead(5 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSize(1).isEqualTo(follower.closed);
    assertThat(follower.partition.isCold()).isFalse();
    lead(4 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSize(2).doesNotHaveDuplicates();
    assertThat(leader.opened).hasSize((int) boxes).doesNotHaveDuplicates();
  }

  @Test
  void theRestGrowsUntilTheWorkPauses() {
    lead(24 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSize(3);
    leader.taskMillis = 0;
    lead(4 * RUNS_PER_SAMPLE);
    leader.taskMillis = 10;
    lead(2 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSize(4);
  }

  @Test
  void aSlowFollowerIsColdAndRepeatsUntilItKeepsUpAndKeepsNothingOfThat() {
    follower.taskMillis = 40;
    lead(2 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSizeGreaterThan(5);
    assertThat(follower.partition.isCold()).isTrue();
    follower.taskMillis = 10;
    lead(2 * RUNS_PER_SAMPLE);
    assertThat(follower.partition.isCold()).isFalse();
    assertThat(follower.partition.image().pieces().next())
        .isEqualTo(idleFollower.image().pieces().next());
    follower.partition.checkOldStates();
  }

  @Test
  void oneThatNeverKeepsUpMayLeadInTheEndAndStopsRepeating() {
    follower.taskMillis = 40;
    lead(8 * RUNS_PER_SAMPLE);
    assertThat(follower.partition.isCold()).isFalse();
    follower.opened.clear();
    lead(8 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSizeBetween(1, 2).doesNotHaveDuplicates();
    assertThat(follower.partition.isCold()).isFalse();
  }

  @Test
  void aSampleIsNotRepeatedOnceItsTakesSlowDown() {
    follower.taskMillis = 40;
    follower.slowdownMillis = 1;
    lead(2 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).hasSize(2);
    assertThat(follower.partition.isCold()).isTrue();
  }

  @Test
  void lightWorkIsNotSampled() {
    leader.taskMillis = 0;
    lead(3 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).isEmpty();
    assertThat(follower.partition.isCold()).isFalse();
  }

  private void lead(int runs) {
    if (boxes == 0) {
      leader.partition.lead(leader.alone);
      settle();
    }
    for (int i = 0; i < runs; i++) {
      var box = new Box(++boxes);
      var tuple = new Tuple(0, leader.alone.schema.types().getFirst().codec().encode(box));
      var write = new Request.Write(new RequestId(new Key(1, 1), boxes, boxes, 0), List.of(tuple));
      leader.partition.call(leader.alone.answers::add, Codec.of(Request.class).encode(write));
      settle();
      leader.alone.pass(RUN_MILLIS - leader.taskMillis);
      long endMillis = follower.alone.epochMillis() + RUN_MILLIS;
      while (follower.alone.epochMillis() < endMillis) {
        long leftMillis = endMillis - follower.alone.epochMillis();
        follower.alone.pass(Math.min(leftMillis, follower.partition.step()));
      }
    }
  }

  private void settle() {
    List<byte[]> entries = leader.alone.entries;
    while (leader.partition.step() == 0 || !entries.isEmpty()) {
      while (!entries.isEmpty()) {
        byte[] entry = entries.removeFirst();
        leader.partition.committed();
        follower.partition.apply(entry);
        idleFollower.apply(entry);
      }
    }
  }
}
