package meridian.service;

import blackboard.client.Client;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The nodes' wall clock, from which a ttl must count, since they are the ones who wait for its end.
 * It follows the middle one of a few nodes, so one wrong clock does not spread.
 */
final class ClusterClock {
  private static final long ASK_MILLIS = 5000;
  private static final long PATIENCE_MILLIS = 1000;

  /** A node, and how to ask for its time. One of 0.5.0 refuses. */
  record Node(int id, Supplier<CompletableFuture<NodeReply>> ask) {}

  /** A reading of this machine's two clocks. The steady one stops while it is suspended. */
  private record Moment(long wallMillis, long steadyMillis) {}

  /** A node's time, at some point between two moments. */
  private record Sample(Moment asked, long nodeMillis, Moment answered) {
    /** The own wall clock if the node's may agree with it, and else the latest that it can show. */
    long millisAt(Moment now) {
      long earliest = nodeMillis + now.steadyMillis - answered.steadyMillis;
      long latest =
          nodeMillis
              + Math.max(now.steadyMillis - asked.steadyMillis, now.wallMillis - asked.wallMillis);
      return earliest <= now.wallMillis && now.wallMillis <= latest ? now.wallMillis : latest;
    }
  }

  private final LongSupplier wallMillis;
  private final LongSupplier steadyMillis;
  private final Supplier<CompletableFuture<List<Node>>> nodes;
  private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();
  private long dueMillis = Long.MIN_VALUE;

  ClusterClock(
      LongSupplier wallMillis,
      LongSupplier steadyMillis,
      Supplier<CompletableFuture<List<Node>>> nodes) {
    this.wallMillis = wallMillis;
    this.steadyMillis = steadyMillis;
    this.nodes = nodes;
  }

  static ClusterClock of(Client client) {
    return new ClusterClock(
        System::currentTimeMillis,
        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
        () -> client.map().thenApply(map -> controlReplicas(map, client)));
  }

  private static List<Node> controlReplicas(ClusterMap map, Client client) {
    return map.control().replicas().stream()
        .flatMap(node -> map.member(node).stream())
        .map(member ->
            new Node(member.id(), () -> client.node(member, new NodeRequest.GetWallClock())))
        .toList();
  }

  /** Asks the nodes if that is due, and ends with their answers or soon. One thread calls it. */
  CompletableFuture<?> renew() {
    if (steadyMillis.getAsLong() < dueMillis) {
      return CompletableFuture.completedFuture(true);
    }
    dueMillis = steadyMillis.getAsLong() + ASK_MILLIS;
    return nodes
        .get()
        .thenCompose(all -> {
          samples.keySet().retainAll(all.stream().map(Node::id).toList());
          return CompletableFuture.allOf(
              all.stream().map(this::ask).toArray(CompletableFuture<?>[]::new));
        })
        .handle((_, _) -> true)
        .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<?> ask(Node node) {
    Moment asked = now();
    return node.ask
        .get()
        .thenAccept(reply -> {
          if (reply instanceof NodeReply.WallClock(long millis)) {
            samples.put(node.id, new Sample(asked, millis, now()));
          }
        });
  }

  long epochMillis() {
    Moment now = now();
    long[] times = samples.values().stream().mapToLong(it -> it.millisAt(now)).sorted().toArray();
    return times.length == 0 ? now.wallMillis : times[times.length / 2];
  }

  private Moment now() {
    return new Moment(wallMillis.getAsLong(), steadyMillis.getAsLong());
  }
}
