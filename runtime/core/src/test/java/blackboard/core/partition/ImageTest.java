package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.engine.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Machine;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.wire.Group;
import blackboard.wire.codec.Output;
import blackboard.wire.memory.Use;
import org.junit.jupiter.api.Test;

class ImageTest {
  record Box(long id) {}

  private static final Program BOXES =
      rules -> rules.table(Box.class, rules.hashed(Long.class), Box::id);

  private final Alone alone = new Alone(BOXES);

  @Test
  void aFollowerKeepsNoVersionOfItsOldStateBesideAnImage() {
    Partition follower = followerOf(4);
    follower.step();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isGreaterThan(1 << 20);
    Partition leader = followerOf(5);

    Machine.Restore restore = follower.restore();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isZero();
    leader.image().pieces().forEachRemaining(restore::add);
    restore.finish();
    follower.step();
    assertThat(alone.memory().heldBytes(Use.VERSIONS)).isLessThan(1 << 20);
  }

  /** It has seen so many versions, each of which rewrote one large row. */
  private Partition followerOf(int versions) {
    var partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
    for (int version = 0; version < versions; version++) {
      var out = new Output();
      new EntryHeader(version, version - 1).write(out);
      new Delta(out).add(Trees.tuples(0), new Row(0, 0, 0, new byte[2 << 20]));
      partition.apply(out.toArray());
    }
    return partition;
  }
}
