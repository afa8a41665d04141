package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DroppedSpaceTest {
  record Box(long id, byte[] content) {}

  record Shelf() implements Program {
    @Override
    public void define(Rules rules) {
      var _ = rules.table(Box.class, rules.hashed(Long.class), Box::id);
    }
  }

  private static final int BOX_BYTES = 100_000;

  /** The list stands for a timer, which may refer to a closed replica for up to a minute. */
  @Test
  void itsReplicasKeepNoRowAndNoVersionThoughTheyAreStillReferredTo() {
    List<Machine> replicas = new ArrayList<>();
    var script =
        new Script(
            3,
            1,
            new Shelf(),
            Limits.forHeap(1L << 30),
            (_, machine) -> {
              replicas.add(machine);
              return machine;
            });
    long version = script.await(script.space.write(new Box(1, new byte[BOX_BYTES]))).version();
    assertThat(script.readAll(Box.class)).hasSize(1);
    script.runFor(SECONDS);
    assertThat(replicas).hasSize(3).allMatch(it -> it.image().sizeBytes() > BOX_BYTES);
    assertThat(replicas).allMatch(it -> canPin(it, version));

    script.await(script.clients.change(new ControlRequest.DropSpace(1, script.spec.id())));
    script.runFor(SECONDS);

    assertThat(replicas).allMatch(it -> it.image().sizeBytes() == 0);
    assertThat(replicas).noneMatch(it -> canPin(it, version));
  }

  private static boolean canPin(Machine replica, long version) {
    List<Reply> replies = new ArrayList<>();
    replica.read(
        reply -> replies.add(ReplicaSnapshots.REPLIES.decode(reply)),
        ReplicaSnapshots.REQUESTS.encode(new Request.Pin(version, 1, 60_000)));
    return !(replies.getFirst() instanceof Reply.Refused);
  }
}
