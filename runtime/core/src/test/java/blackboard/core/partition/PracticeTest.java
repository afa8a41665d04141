package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.room.OldStateBudget;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PracticeTest {
  private static final int RUN_MILLIS = 250;
  private static final int RUNS_PER_SAMPLE = (int) Sampler.PERIOD_MILLIS / RUN_MILLIS;

  private static final long HEAP_BYTES = 64 << 20;
  private static final int SHELF_BYTES = 100_000;

  record Box(long id) {}

  record Lid(long id) {}

  record Shelf(long id, byte[] goods) {}

  /** A node on which opening a box takes some time. */
  private static final class Node {
    final List<Long> opened = new ArrayList<>();
    final List<Long> closed = new ArrayList<>();
    final Account memory = Account.forHeap(HEAP_BYTES);
    final Alone alone =
        new Alone(program(), memory, new OldStateBudget(memory, Long.MAX_VALUE, () -> false));
    final Partition partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    long taskMillis = 10;
    long slowdownMillis;
    boolean overflows;
    long mostHeldInTask;

    Node() {
      alone.queueBytes = HEAP_BYTES / 256;
    }

    private Program program() {
      return rules -> {
        rules.inRuns();
        var boxes = rules.bag(Box.class, rules.hashed(Long.class), Box::id);
        var lids = rules.bag(Lid.class, rules.hashed(Long.class), Lid::id);
        rules
            .rule("open", boxes)
            .fire((box, out) -> {
              opened.add(box.id());
              mostHeldInTask = Math.max(mostHeldInTask, memory.heldBytes());
              alone.pass(taskMillis);
              taskMillis += slowdownMillis;
              if (overflows) {
                throw new StackOverflowError();
              }
              out.emit(lids, new Lid(box.id()));
            });
        rules.table(Shelf.class, rules.hashed(Long.class), Shelf::id);
        rules.rule("close", lids).stage(_ -> 3).fire((lid, _) -> closed.add(lid.id()));
      };
    }
  }

  private final Node leader = new Node();
  private final Node follower = new Node();
  private final Partition idleFollower =
      new Partition(new Group(1, 0), Alone.SPEC, new Node().alone);
  private long boxes;
  private long writes;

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

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15, 20, 30, 40, 50})
  void aTakeRunsOnlyWithRoomForTwoCopiesOfItsPartition(int percentOfHeap) {
    long shelvesBytes = HEAP_BYTES * percentOfHeap / 100;
    for (long id = 0; id < shelvesBytes / SHELF_BYTES; id++) {
      write(2, new Shelf(id, new byte[SHELF_BYTES]));
    }
    lead(3 * RUNS_PER_SAMPLE);

    assertThat(follower.partition.storedBytes()).isGreaterThan(shelvesBytes - SHELF_BYTES);
    if (percentOfHeap <= 20) {
      assertThat(follower.opened).hasSize(1);
      assertThat(follower.mostHeldInTask).isBetween(3 * shelvesBytes, follower.memory.limitBytes());
    } else {
      assertThat(follower.opened).isEmpty();
    }
    assertThat(follower.partition.isCold()).isFalse();
    assertThat(follower.memory.heldBytes(Use.VERSIONS)).isLessThan(follower.alone.queueBytes);
  }

  @Test
  void aTaskThatHasOvertaxedItsLeaderReachesNoFollower() {
    leader.overflows = true;
    lead(3 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).isEmpty();

    long lastFaulty = boxes;
    leader.overflows = false;
    lead(2 * RUNS_PER_SAMPLE);
    assertThat(follower.opened).isNotEmpty().allMatch(box -> box > lastFaulty);
  }

  @Test
  void aReplayRunsNoSampleThatTookItsLeaderLongerThanASampleLasts() {
    leader.taskMillis = Sampler.PERIOD_MILLIS;
    for (int i = 0; i < 10; i++) {
      write(0, new Box(++boxes));
      var _ = follower.partition.step();
    }
    assertThat(follower.opened).isEmpty();
  }

  private void write(int type, Record record) {
    if (writes++ == 0) {
      leader.partition.lead(leader.alone);
      settle();
    }
    var tuple = new Tuple(type, leader.alone.schema.types().get(type).codec().encode(record));
    var write = new Request.Write(new RequestId(new Key(1, 1), writes, writes, 0), List.of(tuple));
    leader.partition.call(leader.alone.answers::add, Codec.of(Request.class).encode(write));
    settle();
  }

  private void lead(int runs) {
    for (int i = 0; i < runs; i++) {
      write(0, new Box(++boxes));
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
