package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Machine;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.wire.Group;
import blackboard.wire.codec.Output;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import org.junit.jupiter.api.Test;

class ImageTest {
  record Box(long id) {}

  private static final Program BOXES =
      rules -> rules.table(Box.class, rules.hashed(Long.class), Box::id);

  private static final int ROWS = 160;

  private final Alone alone = new Alone(BOXES, 128 << 20);

  @Test
  void aFollowerKeepsNoVersionOfItsOldStateBesideAnImage() {
    Partition follower = followerOf(4, alone);
    follower.step();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isGreaterThan(1 << 20);
    Partition leader = followerOf(5, new Alone(BOXES));

    Machine.Restore restore = follower.restore();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isZero();
    leader.image().pieces().forEachRemaining(restore::add);
    restore.finish();
    follower.step();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isLessThan(1 << 20);
  }

  @Test
  void aReplayThatReplacesEveryRowDoesNotWaitForOldVersionsToExpire() {
    Account memory = alone.memory();
    memory.open(Use.TUPLES).set(memory.limitBytes() - (ROWS << 18) * 5 / 4);
    var follower = new Partition(new Group(1, 0), Alone.SPEC, alone);
    byte[] bytes = new byte[256 << 10];
    for (int i = 0; i < 2 * ROWS; i++) {
      follower.apply(entry(i / ROWS, new Row(i % ROWS, 0, 0, bytes)));
      follower.step();
      assertThat(memory.heldBytes()).isLessThan(memory.limitBytes() + (8 << 20));
    }
  }

  private static byte[] entry(int version, Row row) {
    var out = new Output();
    new EntryHeader(version, version - 1).write(new Store(), out);
    new Delta(out).add(Trees.tuples(0), row);
    return out.toArray();
  }

  /** It has seen so many versions, each of which rewrote one large row. */
  private static Partition followerOf(int versions, Alone node) {
    var partition = new Partition(new Group(1, 0), Alone.SPEC, node);
    for (int version = 0; version < versions; version++) {
      partition.apply(entry(version, new Row(0, 0, 0, new byte[2 << 20])));
    }
    return partition;
  }
}
