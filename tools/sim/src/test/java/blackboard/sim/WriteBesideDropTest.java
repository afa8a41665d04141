package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.control.ControlRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteBesideDropTest {
  record Job(long id) {}

  record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::id);
    }
  }

  /** A refusal would have a node's HTTP service make it again in the space's successor. */
  @Test
  void aWriteThatMayHaveBeenSavedBeforeTheDropIsNotCalledRefused() {
    var script = new Script(3, 1, new Jobs());
    script.await(script.space.write(new Job(1)));
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    Runnable heal = script.world.network().cut(nodes, List.of("clients"));
    var write = script.space.write(new Job(2));
    script.runFor(10 * Timeline.MILLIS);
    var others = new SimClients("others", script.world, script.cluster);
    script.await(others.change(new ControlRequest.DropSpace(1, script.spec.id())));
    // Long enough for the connection, and the reply in it, to be given up.
    script.runFor(20 * Timeline.SECONDS);
    heal.run();

    assertThat(Depot.failureOf(script, write))
        .hasMessageContaining("dropped")
        .isInstanceOf(Unknown.class);
  }
}
