package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Client;
import blackboard.sim.RepeatsAcrossUpgradesTest.Bank;
import blackboard.wire.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client gets a program from whichever node can give it. */
class FetchingJarsTest {
  @Test
  void aNewClientDoesNotWaitForAHungDisk() {
    var script = new Script(3, 4, new Bank(false));
    int first = script.placement(script.partition(0)).holders().getFirst();
    script.cluster.nodes().stream().filter(it -> it.id() == first).forEach(SimNode::hangDisk);
    // The node's reads now queue behind the saving of a map.
    script.await(script.clients.create("another", new Bank(true), 1, false));
    script.runFor(5 * SECONDS);

    var space = connect(script).space("test");
    script.runFor(4 * SECONDS);

    assertThat(space).isCompleted();
  }

  @Test
  void theLastNodeServesThoughItHoldsNoPartitionAndTheControlGroupIsOutOfReach() {
    var script = new Script(9, 1, new Bank(false));
    Client client = connect(script);
    byte[] jar = script.await(client.jar(script.spec));
    SimNode last =
        script.cluster.nodes().stream()
            .filter(it -> !script.placement(script.partition(0)).holders().contains(it.id()))
            .filter(it -> !script.placement(Group.CONTROL).holders().contains(it.id()))
            .findFirst()
            .orElseThrow();
    List<String> others =
        script.cluster.nodes().stream()
            .filter(it -> !it.equals(last))
            .map(SimNode::address)
            .toList();
    var _ = script.isolate(last);
    var _ = script.world.network().cut(List.of("new"), others);

    var again = client.jar(script.spec);
    script.runFor(25 * SECONDS);

    assertThat(again).isCompleted();
    assertThat(again.resultNow()).isEqualTo(jar);
  }

  private static Client connect(Script script) {
    return new SimClients("new", script.world, script.cluster).operator();
  }
}
