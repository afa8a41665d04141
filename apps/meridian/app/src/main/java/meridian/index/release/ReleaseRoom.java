package meridian.index.release;

import blackboard.client.Client;
import blackboard.client.SpaceInfo;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import meridian.graph.BadInputException;
import meridian.index.NodeRooms;
import meridian.index.traffic.IndexGrowth;
import meridian.rules.Annotations;

/**
 * Stops a release before it fills a node. A full node would refuse the served map's traffic too,
 * and the writes by which the release takes itself back.
 */
public final class ReleaseRoom {
  /** What a road map's index takes, with the names that the old cells need of it. */
  private static final long BYTES_PER_EDGE = 62;

  private static final double MOST_FILL = 0.9;
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Nodes report their sizes a little late, and an abandoned map may have just been deleted. */
  private static final int LOOKS = 4;

  private final Client client;
  private final SpaceInfo space;

  /** By how much more replicas will multiply each node's part of the space. */
  private final double growth;

  private final AtomicLong bytesInFlight = new AtomicLong();
  private long nextLookNanos = System.nanoTime();

  /** What the fullest node had to spare at the last look, less all that has been sent since. */
  private long spareBytes;

  private record Fill(int node, long needed, long room) {
    long spare() {
      return room - needed;
    }
  }

  /**
   * @param replicas how many the space will have afterwards; empty for as many as now
   */
  public ReleaseRoom(Client client, SpaceInfo space, OptionalInt replicas) {
    this.client = client;
    this.space = space;
    ClusterMap map = client.map().join();
    int present = map.placement(new Group(space.id(), 0)).map(it -> it.replicas().size()).orElse(1);
    growth = Math.max(1, (double) Math.min(replicas.orElse(present), map.staying()) / present);
  }

  /** Refuses a graph whose index is not likely to fit. */
  public void requireRoomFor(long edges, boolean annotated, long incidentsEdges) {
    long bytes =
        (BYTES_PER_EDGE + (annotated ? Annotations.BYTES_PER_EDGE : 0)) * edges
            + IndexGrowth.BLOCK_BYTES * incidentsEdges;
    for (int look = 1;
        look < LOOKS && fullest(bytes).filter(fill -> fill.spare() < 0).isPresent();
        look++) {
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
    var _ = spareAfter(bytes);
  }

  /**
   * Sends a batch if it fits, since a graph without small cuts takes more than was guessed. A small
   * node can fill in less than a second, so bytes bring the next look forward.
   */
  public <T> CompletableFuture<T> admit(long bytes, Supplier<CompletableFuture<T>> send) {
    reserve(bytes);
    return send.get().whenComplete((_, _) -> bytesInFlight.addAndGet(-bytes));
  }

  private synchronized void reserve(long bytes) {
    spareBytes -= (long) (bytes * growth);
    if (spareBytes < 0 || System.nanoTime() - nextLookNanos >= 0) {
      spareBytes = spareAfter(bytesInFlight.get() + bytes);
      nextLookNanos = System.nanoTime() + INTERVAL_NANOS;
    }
    bytesInFlight.addAndGet(bytes);
  }

  /** Throws if there would be none. */
  private long spareAfter(long bytes) {
    Optional<Fill> fullest = fullest(bytes);
    long spare = fullest.map(Fill::spare).orElse(Long.MAX_VALUE);
    if (spare < 0) {
      Fill fill = fullest.orElseThrow();
      throw new BadInputException(
          "the old map is still served, because the new one does not fit beside it: node %d would hold at least %,d MiB, and may hold %,d. Add nodes or memory, or wait if another release ended in the last 11 minutes"
              .formatted(fill.node(), fill.needed() >> 20, fill.room() >> 20));
    }
    return spare;
  }

  /** A node that does not answer refuses no write either. */
  private Optional<Fill> fullest(long bytes) {
    List<CompletableFuture<Optional<Fill>>> answers =
        client.map().join().members().stream()
            .filter(Member::up)
            .map(member ->
                NodeRooms.status(client, member)
                    .thenApply(status -> status.flatMap(node -> fill(node, bytes)))
                    .orTimeout(INTERVAL_NANOS, TimeUnit.NANOSECONDS)
                    .exceptionally(_ -> Optional.empty()))
            .toList();
    return answers.stream()
        .flatMap(answer -> answer.join().stream())
        .min(Comparator.comparingLong(Fill::spare));
  }

  private Optional<Fill> fill(NodeStatus node, long bytes) {
    NodeLoad.Holdings holdings = node.load().holdings();
    List<NodeStatus.Replica> ours =
        node.replicas().stream().filter(one -> one.group().space() == space.id()).toList();
    long part = sizeOf(ours) + bytes * ours.size() / space.partitions();
    double most = Math.min(growth, (double) space.partitions() / Math.max(1, ours.size()));
    long needed = sizeOf(node.replicas()) - sizeOf(ours) + (long) (part * most);
    long room = (long) (holdings.capacityBytes() * MOST_FILL);
    return ours.isEmpty() || holdings.capacityBytes() == 0
        ? Optional.empty()
        : Optional.of(new Fill(node.node(), needed, room));
  }

  private static long sizeOf(List<NodeStatus.Replica> replicas) {
    return replicas.stream().mapToLong(NodeStatus.Replica::sizeBytes).sum();
  }
}
