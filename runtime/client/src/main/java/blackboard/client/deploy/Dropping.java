package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Internal;
import blackboard.client.SpaceInfo;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Roll;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * One drop of a space. Partitions serve without the control group, so the drop ends, and frees the
 * name, only when each has too few replicas left to answer anyone.
 */
@Internal
public final class Dropping {
  private static final long RETRY_MILLIS = 50;

  private final ClientContext client;
  private final String name;
  private final long deadlineNanos;
  private final Set<Integer> rid = ConcurrentHashMap.newKeySet();

  /** If the caller gives up before the space is retired, the space stays. */
  private final BooleanSupplier isGivenUp;

  private Dropping(ClientContext client, String name, BooleanSupplier isGivenUp) {
    this.isGivenUp = isGivenUp;
    this.client = client;
    this.name = name;
    deadlineNanos = client.network.nanos() + client.settings.timeoutMillis() * 1_000_000;
  }

  /**
   * Drops a space, or finishes its drop, and gives a map without it.
   *
   * @param force the caller's word that the nodes which do not answer are not serving anyone
   */
  public static CompletableFuture<ClusterMap> of(ClientContext client, String name, boolean force) {
    return of(client, name, force, () -> false);
  }

  public static CompletableFuture<ClusterMap> of(
      ClientContext client, String name, boolean force, BooleanSupplier isGivenUp) {
    var dropping = new Dropping(client, name, isGivenUp);
    return client
        .currentMap()
        .thenCompose(dropping::retire)
        .thenCompose(map -> dropping.finish(map, force));
  }

  /** Drops just the space that the caller has seen, unless that has had another revision since. */
  public static CompletableFuture<ClusterMap> ifUnchanged(
      ClientContext client, SpaceInfo seen, BooleanSupplier isGivenUp) {
    var dropping = new Dropping(client, seen.name(), isGivenUp);
    return dropping
        .retire(seen.id(), seen.revision())
        .thenCompose(map -> dropping.finish(map, false));
  }

  private CompletableFuture<ClusterMap> retire(ClusterMap map) {
    return map.roll().remains(name).isPresent()
        ? completedFuture(map)
        : retire(ClientContext.specIn(map, name).id(), Integer.MAX_VALUE);
  }

  private CompletableFuture<ClusterMap> retire(int space, int lastRevision) {
    return client
        .change(token -> new ControlRequest.RetireSpace(token, space, lastRevision), isGivenUp)
        .thenCompose(_ -> client.currentMap());
  }

  private CompletableFuture<ClusterMap> finish(ClusterMap map, boolean force) {
    Roll.Remains remains = map.roll().remains(name).orElse(null);
    if (remains == null) return completedFuture(map);
    CompletableFuture<ClusterMap> silenced = force ? completedFuture(map) : silence(map, remains);
    return silenced
        .thenCompose(
            _ -> client.change(token -> new ControlRequest.DropSpace(token, remains.space())))
        .thenCompose(_ -> client.currentMap());
  }

  private CompletableFuture<ClusterMap> silence(ClusterMap map, Roll.Remains remains) {
    List<Member> awaited = awaited(map, remains);
    if (awaited.isEmpty()) return completedFuture(map);
    if (client.network.nanos() - deadlineNanos >= 0) {
      throw new Unknown(
          Reason.UNAVAILABLE,
          ("the drop of %s is unfinished, since these have not heard of it and may still serve it:"
                  + " %s. Drop it again when they answer, or with --force if they are stopped")
              .formatted(
                  name,
                  awaited.stream()
                      .map(member -> "node " + member.id() + " at " + member.address())
                      .collect(joining(", "))));
    }
    var next = new CompletableFuture<Boolean>();
    List<CompletableFuture<Void>> asked =
        awaited.stream()
            .map(member ->
                client
                    .node(member, new NodeRequest.GetStatus())
                    .thenAccept(reply -> {
                      if (isRid(reply, member, map, remains)) rid.add(member.id());
                      if (awaited(map, remains).isEmpty()) next.complete(true);
                    }))
            .toList();
    var _ =
        Futures.ended(asked)
            .thenRunAsync(
                () -> client.network.schedule(RETRY_MILLIS, () -> next.complete(true)),
                client.network);
    return next.thenCompose(_ -> silence(map, remains));
  }

  /** The members that may yet hold enough of some partition to serve it. */
  private List<Member> awaited(ClusterMap map, Roll.Remains remains) {
    return remains.partitions().stream()
        .flatMap(holders -> {
          List<Member> unheard =
              holders.nodes().stream()
                  .filter(node -> !rid.contains(node))
                  .filter(node -> map.isUp(node) || !map.roll().isRemoved(node))
                  .flatMap(node -> map.member(node).stream())
                  .toList();
          return unheard.stream().filter(_ -> unheard.size() > holders.harmless());
        })
        .distinct()
        .toList();
  }

  /** A node deletes its replicas only when the map without them is on its disk. */
  private static boolean isRid(
      NodeReply reply, Member member, ClusterMap map, Roll.Remains remains) {
    return reply instanceof NodeReply.Status(NodeStatus status)
        && status.cluster() == map.cluster()
        && status.node() == member.id()
        && status.mapVersion() >= map.version()
        && status.replicas().stream().noneMatch(it -> it.group().space() == remains.space());
  }
}
