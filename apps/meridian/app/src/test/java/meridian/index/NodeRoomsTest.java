package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Client;
import blackboard.client.Deployment;
import blackboard.node.Embedded;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeStatus;
import java.time.Duration;
import java.util.Map;
import meridian.index.traffic.IndexGrowth;
import meridian.rules.Meridian;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodeRoomsTest {
  private static final IndexGrowth LITTLE = new IndexGrowth(Map.of(), 1000);
  private static final IndexGrowth TOO_MUCH = new IndexGrowth(Map.of(), 1L << 50);

  @AutoClose private final Embedded node = Embedded.start();

  @Test
  void aFullDiskIsToldApartFromGrowthThatWouldNeverFit() {
    node.deploy("map", new Meridian(), Deployment.withPartitions(1)).await(Duration.ofSeconds(60));
    Client client = node.client().client();
    var rooms = new NodeRooms(client, node.client().find("map").orElseThrow());
    NodeStatus status =
        NodeRooms.status(client, client.map().join().members().getFirst()).join().orElseThrow();
    assertThat(rooms.note(status)).isTrue();
    assertThat(rooms.shortage(LITTLE)).isEmpty();

    rooms.note(withFullDisk(status));
    assertThat(rooms.shortage(LITTLE).orElseThrow().isOfDisk()).isTrue();
    assertThat(rooms.shortage(TOO_MUCH).orElseThrow().isOfDisk()).isFalse();
  }

  private static NodeStatus withFullDisk(NodeStatus status) {
    NodeLoad load = status.load();
    var holdings =
        new NodeLoad.Holdings(
            0, true, false, false, load.holdings().replicas(), NodeLoad.Spare.NONE);
    return new NodeStatus(
        status.cluster(),
        status.self(),
        status.mapVersion(),
        status.cpuNanos(),
        new NodeLoad(load.node(), load.cores(), load.work(), 0, load.leading(), holdings),
        status.problems(),
        status.replicas(),
        status.memory(),
        status.fitness());
  }
}
