package blackboard.sim;

import static blackboard.sim.PlantedBugsTest.replace;
import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.memory.Use;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A leader keeps its messages until the entries before them commit. */
class WaitingMessagesTest {
  private static final int HEAP_BYTES = 64 << 20;
  private static final int COPIES = 250;

  record Order(long partition) {}

  record Parcel(long partition, String text) {}

  record Shipping() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2);
      var parcels = rules.bag(Parcel.class, keys, Parcel::partition);
      rules
          .rule("ship", rules.bag(Order.class, keys, Order::partition))
          .fire((_, out) -> out.emit(parcels, new Parcel(0, "x".repeat(64 << 10))));
    }
  }

  private boolean repeats;
  private long repeatedBytes;

  /**
   * One leader repeats each of its own here, in place of the hundreds of leaders that it takes to
   * fill a node.
   */
  @Test
  void theyAreCountedAndTheirLeaderMakesNoMoreUntilTheyHaveLeft() {
    Script script = new Script(3, 2, new Shipping(), HEAP_BYTES, (_, it) -> repeating(it));
    script.await(script.space.write(new Order(1)));
    script.finish();
    SimNode leader = script.leader(script.partition(1));
    long bytesBefore = leader.memory().heldBytes();

    Runnable heal = script.isolate(leader);
    repeats = true;
    var write = script.space.write(Collections.nCopies(10, new Order(1)));
    script.runFor(50 * MILLIS);

    assertThat(write).isNotDone();
    assertThat(script.cluster.leader(script.partition(1))).contains(leader);
    assertThat(repeatedBytes).as("one batch's").isBetween(HEAP_BYTES / 5L, HEAP_BYTES / 3L);
    assertThat(leader.memory().heldBytes() - bytesBefore).isGreaterThan(repeatedBytes);

    repeats = false;
    script.runFor(10_000 * MILLIS);
    heal.run();
    script.finish();
    assertThat(leader.memory().heldBytes(Use.ENTRIES)).isLessThan(repeatedBytes / 2);
  }

  private Machine repeating(Machine machine) {
    return replace(
        Machine.class, machine, "lead", lead -> machine.lead(repeating((Leadership) lead[0])));
  }

  private Leadership repeating(Leadership real) {
    return replace(
        Leadership.class,
        real,
        "sendAfterCommit",
        post -> {
          byte[] body = (byte[]) post[1];
          int linger = post.length > 2 ? (int) post[2] : Leadership.DIRECT;
          for (int i = 0; i < (repeats ? COPIES : 1); i++) {
            real.sendAfterCommit((Group) post[0], body.clone(), linger);
            if (repeats) repeatedBytes += body.length;
          }
        });
  }
}
