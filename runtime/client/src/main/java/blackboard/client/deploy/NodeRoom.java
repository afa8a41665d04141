package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.DefaultPartitions;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.PartitionCosts;
import blackboard.wire.memory.Use;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/** Refuses a change that a node has no memory for. One that does not answer is passed over. */
@Internal
public final class NodeRoom {
  private NodeRoom() {}

  /**
   * For a new space. No take frees what partitions take, so they get only what a space's tuples
   * would, and leave room for writes.
   *
   * @param asked how many partitions, or 0 for the default
   */
  public static CompletableFuture<?> forPartitions(ClientContext client, int asked, int replicas) {
    return client
        .currentMap()
        .thenCompose(map -> {
          int nodes = Math.max(1, map.staying());
          int partitions = asked > 0 ? asked : DefaultPartitions.on(nodes);
          long allBytes =
              map.specs().stream()
                  .mapToLong(
                      it -> PartitionCosts.shareOf(it.partitions(), map.replicasOf(it.id()), nodes))
                  .sum();
          long chargedBytes = Math.max(0, allBytes - PartitionCosts.FREE_BYTES);
          long addedBytes =
              allBytes
                  + PartitionCosts.shareOf(partitions, replicas, nodes)
                  - PartitionCosts.FREE_BYTES
                  - chargedBytes;
          if (addedBytes <= 0 || partitions > ControlRequest.MAX_PARTITIONS) {
            return completedFuture(true);
          }
          return check(
                  client,
                  map,
                  _ -> addedBytes,
                  node -> freeForPartitions(node, chargedBytes),
                  partitions + " partitions",
                  "ask for fewer, drop a space")
              .thenApply(_ -> true);
        });
  }

  /** For a new program's tasks, which may take the reserve. */
  static CompletableFuture<?> forTasks(
      ClientContext client, ClusterMap map, ToLongFunction<NodeStatus> addedBytes, String remedy) {
    return check(
        client,
        map,
        addedBytes,
        node -> Account.withReserve(node.memory().limitBytes()) - tupleBytes(node),
        "this program's tasks for the stored tuples",
        remedy);
  }

  /** For a program with a new index, which is built only within the quota. */
  static CompletableFuture<?> forIndexes(
      ClientContext client, ClusterMap map, ToLongFunction<NodeStatus> addedBytes) {
    return check(
        client,
        map,
        addedBytes,
        node -> Account.quotaOf(Account.forTuples(node.memory().limitBytes())) - tupleBytes(node),
        "this program's indexes and tasks for the stored tuples",
        "declare fewer indexes, take tuples out");
  }

  /** Has every node set aside the room for growth that must leave the reserve. */
  static CompletableFuture<?> reserve(
      ClientContext client,
      ClusterMap map,
      NodeRequest.Reserve request,
      String what,
      String remedy) {
    return askAll(
        client,
        map,
        request,
        (node, reply) -> {
          if (reply instanceof NodeReply.NoRoom(long wantedBytes, long freeBytes)) {
            throw refusal(node, wantedBytes, freeBytes, what, remedy);
          }
        });
  }

  /** Adds up the bytes of a space's partitions that have a replica on a node. */
  static ToLongFunction<NodeStatus> ofReplicas(int space, IntToLongFunction partitionBytes) {
    return node ->
        node.replicas().stream()
            .filter(replica -> replica.group().space() == space)
            .mapToLong(replica -> partitionBytes.applyAsLong(replica.group().partition()))
            .sum();
  }

  /** All spaces' partitions share one quota, or a series of small spaces would leave nothing. */
  private static long freeForPartitions(NodeStatus node, long chargedBytes) {
    long limitBytes = Account.forTuples(node.memory().limitBytes());
    return Math.min(
        Account.quotaOf(limitBytes - tupleBytes(node)), Account.quotaOf(limitBytes) - chargedBytes);
  }

  private static long tupleBytes(NodeStatus node) {
    return node.memory().held().stream()
        .filter(held -> held.use().equals(Use.TUPLES.label()))
        .mapToLong(NodeStatus.Held::bytes)
        .sum();
  }

  private static CompletableFuture<?> check(
      ClientContext client,
      ClusterMap map,
      ToLongFunction<NodeStatus> addedBytes,
      ToLongFunction<NodeStatus> freeBytes,
      String what,
      String remedy) {
    return askAll(
        client,
        map,
        new NodeRequest.GetStatus(),
        (node, reply) -> {
          if (reply instanceof NodeReply.Status(NodeStatus status)) {
            long wantedBytes = addedBytes.applyAsLong(status);
            long leftBytes = Math.max(0, freeBytes.applyAsLong(status));
            if (wantedBytes > leftBytes) throw refusal(node, wantedBytes, leftBytes, what, remedy);
          }
        });
  }

  private static CompletableFuture<?> askAll(
      ClientContext client,
      ClusterMap map,
      NodeRequest request,
      BiConsumer<Integer, NodeReply> judge) {
    return Futures.all(
        map.members().stream()
            .filter(member -> map.isUp(member.id()))
            .map(member ->
                client
                    .node(member, request)
                    .handle((reply, _) -> {
                      if (reply != null) judge.accept(member.id(), reply);
                      return true;
                    }))
            .toList());
  }

  private static Refused refusal(
      int node, long addedBytes, long freeBytes, String what, String remedy) {
    return new Refused(
        Reason.FULL,
        "%s would take %d MiB more on node %d, which has %d MiB free; %s, add a node or raise -Xmx"
            .formatted(what, Math.ceilDiv(addedBytes, 1 << 20), node, freeBytes >> 20, remedy));
  }
}
