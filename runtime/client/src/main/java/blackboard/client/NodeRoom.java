package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.PartitionCosts;
import blackboard.wire.memory.Use;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Refuses a change that a node has no memory for. One that does not answer is passed over. */
@Internal
public final class NodeRoom {
  /** A node's reserve covers a space this small, so no node need be asked. */
  private static final long LITTLE_BYTES = 1 << 20;

  private NodeRoom() {}

  /** For a new space. Its leaders must also fit while one node is down. */
  public static CompletableFuture<?> forPartitions(Client client, int partitions, int replicas) {
    return client
        .currentMap()
        .thenCompose(map -> {
          int nodes = Math.max(1, map.staying());
          long bytes =
              PartitionCosts.REPLICA_BYTES * partitions * Math.min(replicas, nodes) / nodes
                  + PartitionCosts.leaderBytes(partitions) * partitions / Math.max(1, nodes - 1);
          return bytes < LITTLE_BYTES || partitions > ControlRequest.MAX_PARTITIONS
              ? completedFuture(true)
              : check(client, map, _ -> bytes, partitions + " partitions", "ask for fewer")
                  .thenApply(_ -> true);
        });
  }

  static CompletableFuture<?> check(
      Client client,
      ClusterMap map,
      ToLongFunction<NodeStatus> addedBytes,
      String what,
      String remedy) {
    return Futures.all(
        map.members().stream()
            .filter(member -> map.isUp(member.id()))
            .map(member ->
                client
                    .node(member.address(), new NodeRequest.GetStatus())
                    .handle((reply, _) -> {
                      if (reply instanceof NodeReply.Status(NodeStatus node)) {
                        check(node, addedBytes.applyAsLong(node), what, remedy);
                      }
                      return true;
                    }))
            .toList());
  }

  private static void check(NodeStatus node, long addedBytes, String what, String remedy) {
    long heldBytes =
        node.memory().held().stream()
            .filter(held -> held.use().equals(Use.TUPLES.label()))
            .mapToLong(NodeStatus.Held::bytes)
            .sum();
    long freeBytes = Math.max(0, Account.withReserve(node.memory().limitBytes()) - heldBytes);
    if (addedBytes > freeBytes) {
      throw new Refused(
          Reason.FULL,
          "%s would take %d MiB more on node %d, which has %d MiB free; %s, add a node or raise -Xmx"
              .formatted(what, addedBytes >> 20, node.node(), freeBytes >> 20, remedy));
    }
  }
}
