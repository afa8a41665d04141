package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Client;
import blackboard.client.Deployment;
import blackboard.node.Embedded;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.index.traffic.IndexGrowth;
import meridian.rules.Meridian;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NodeRoomsTest {
  private static final IndexGrowth LITTLE = new IndexGrowth(Map.of(), 1000);
  private static final IndexGrowth TOO_MUCH = new IndexGrowth(Map.of(), 1L << 50);

  @AutoClose private final Embedded node = Embedded.start();

  private NodeRooms rooms;
  private NodeStatus status;

  @BeforeEach
  void askTheNode() {
    node.deploy("map", new Meridian(), Deployment.withPartitions(1)).await(Duration.ofSeconds(60));
    Client client = node.client().client();
    rooms = new NodeRooms(client, node.client().find("map").orElseThrow());
    status =
        NodeRooms.status(client, client.map().join().members().getFirst()).join().orElseThrow();
  }

  @Test
  void aFullDiskIsToldApartFromGrowthThatWouldNeverFit() {
    assertThat(rooms.note(status)).isTrue();
    assertThat(rooms.shortage(LITTLE)).isEmpty();

    rooms.note(pastItsCapacity(true));
    assertThat(rooms.shortage(LITTLE).orElseThrow().isOfDisk()).isTrue();
    assertThat(rooms.shortage(TOO_MUCH).orElseThrow().isOfDisk()).isFalse();
  }

  @Test
  void aTightDiskTakesALittleAndStopsNothingWhereAMajorityHasRoom() {
    var much = new IndexGrowth(Map.of(), 8 << 20);
    rooms.note(pastItsCapacity(false));
    assertThat(rooms.shortage(LITTLE)).isEmpty();
    rooms.note(statusOf(2, status.load().holdings()));
    assertThat(rooms.shortage(much).orElseThrow().isOfDisk()).isTrue();
    rooms.note(statusOf(3, status.load().holdings()));
    assertThat(rooms.shortage(much)).isEmpty();
  }

  private NodeStatus pastItsCapacity(boolean isFull) {
    var replicas = status.load().holdings().replicas();
    return statusOf(
        status.node(),
        new NodeLoad.Holdings(0, isFull, false, false, replicas, NodeLoad.Spare.NONE));
  }

  private NodeStatus statusOf(int id, NodeLoad.Holdings holdings) {
    NodeLoad load = status.load();
    return new NodeStatus(
        status.cluster(),
        new Incarnation(id, 1, "", List.of(), 1),
        status.mapVersion(),
        status.cpuNanos(),
        new NodeLoad(id, load.cores(), load.work(), 0, load.leading(), holdings),
        status.problems(),
        status.replicas(),
        status.memory(),
        status.fitness(),
        List.of());
  }
}
