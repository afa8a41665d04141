package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.wire.Group;
import blackboard.wire.RefusalCode;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Asks nodes whether they can load a program. */
public final class NodeTrials {

  /** Longer than a node lets a program take to load. */
  private static final long NODE_MILLIS = 8000;

  private static final int USUALLY_TRYING = 8;

  /** More nodes are asked at once while their copies of the jar take no more than this. */
  private static final int TRIAL_BYTES = 16 << 20;

  private NodeTrials() {}

  /** For each of a space's nodes that answers, whether it has failed to load the revision. */
  static CompletableFuture<List<Boolean>> loadFailures(ClientContext client, SpaceSpec spec) {
    return holders(client, spec)
        .thenCompose(
            nodes -> Futures.all(nodes.stream().map(it -> failsToLoad(client, it, spec)).toList()))
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  /** Has some of a space's nodes load a program, and fails if one answers that it cannot. */
  static CompletableFuture<?> tryOnNodes(
      ClientContext client, SpaceSpec spec, byte[] jar, byte[] layout) {
    return holders(client, spec)
        .thenCompose(
            nodes -> tryOn(client, nodes.stream().limit(USUALLY_TRYING).toList(), jar, layout));
  }

  /** The same with all of them. */
  static CompletableFuture<?> tryOnAllNodes(
      ClientContext client, SpaceSpec spec, byte[] jar, byte[] layout) {
    int atOnce = Math.max(USUALLY_TRYING, TRIAL_BYTES / (jar.length + layout.length));
    return holders(client, spec)
        .thenCompose(nodes -> {
          CompletableFuture<?> tried = completedFuture(true);
          for (List<Member> some : nodes.stream().gather(Gatherers.windowFixed(atOnce)).toList()) {
            tried = tried.thenCompose(_ -> tryOn(client, some, jar, layout));
          }
          return tried;
        });
  }

  /** With some nodes for a new space, which any node may come to hold. */
  public static CompletableFuture<?> tryOnNodes(
      ClientContext client, ClusterMap map, byte[] jar, byte[] layout) {
    return tryOn(
        client,
        map.members().stream().filter(Member::up).limit(USUALLY_TRYING).toList(),
        jar,
        layout);
  }

  private static CompletableFuture<?> tryOn(
      ClientContext client, List<Member> nodes, byte[] jar, byte[] layout) {
    var request = new NodeRequest.TryProgram(jar, layout);
    return Futures.all(nodes.stream().map(it -> ask(client, it, request)).toList())
        .thenAccept(replies -> {
          for (Optional<NodeReply> reply : replies) {
            if (reply.orElse(null) instanceof NodeReply.Refused(String why, var code)
                && code == RefusalCode.PROGRAM_FAILS) {
              throw new Refused(Reason.INVALID, "the program is not deployed: " + why);
            }
          }
        });
  }

  private static CompletableFuture<List<Member>> holders(ClientContext client, SpaceSpec spec) {
    return client
        .currentMap()
        .thenApply(map ->
            IntStream.range(0, spec.partitions())
                .mapToObj(partition -> map.placement(new Group(spec.id(), partition)))
                .flatMap(Optional::stream)
                .flatMap(placement -> placement.holders().stream())
                .distinct()
                .flatMap(node -> map.member(node).stream())
                .filter(Member::up)
                .toList());
  }

  /** A node that has fallen silent must not hold up a deploy for long. */
  private static CompletableFuture<Optional<NodeReply>> ask(
      ClientContext client, Member node, NodeRequest request) {
    CompletableFuture<Optional<NodeReply>> answer =
        client.node(node, request).handle((reply, _) -> Optional.ofNullable(reply));
    return client.onLoop(() -> {
      client.network.schedule(NODE_MILLIS, () -> answer.complete(Optional.empty()));
      return answer;
    });
  }

  private static CompletableFuture<Optional<Boolean>> failsToLoad(
      ClientContext client, Member node, SpaceSpec spec) {
    return ask(client, node, new NodeRequest.GetStatus())
        .thenApply(reply ->
            reply.orElse(null) instanceof NodeReply.Status(var status)
                ? Optional.of(status.failsToLoad(spec))
                : Optional.empty());
  }
}
