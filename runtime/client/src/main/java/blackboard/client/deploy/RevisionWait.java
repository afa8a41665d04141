package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.wire.Group;
import blackboard.wire.RefusalCode;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Waits for a space's partitions to switch to a revision, which each does by itself. */
public final class RevisionWait {
  private static final long POLL_MILLIS = 20;

  /** Longer than a node lets a program take to load. */
  private static final long NODE_MILLIS = 8000;

  /** Enough for an election. Partition 0 never answers if no program loads there. */
  private static final long RUNNING_MILLIS = 3000;

  /** Partition 0 never answers if the program that it runs does not load. */
  private static final long FORGO_MILLIS = 8000;

  private static final int USUALLY_TRYING = 8;

  /** More nodes are asked at once while their copies of the jar take no more than this. */
  private static final int TRIAL_BYTES = 16 << 20;

  private RevisionWait() {}

  public static CompletableFuture<SpaceSpec> await(
      Partitions partitions, SpaceSpec spec, long timeoutMillis) {
    long deadlineMillis = partitions.millis() + timeoutMillis;
    return partitions
        .onAll(partition -> await(partitions, partition, spec.revision(), deadlineMillis))
        .thenApply(_ -> spec);
  }

  /** What a deploy says when {@link #await} fails. */
  public static Unknown notInEffect(SpaceSpec spec, Throwable failure) {
    return new Unknown(
        Reason.UNAVAILABLE,
        "revision %d of %s is saved, and takes effect once this is mended: %s"
            .formatted(spec.revision(), spec.name(), Futures.cause(failure).getMessage()));
  }

  /** The revision that a space runs. No revision is 0, so this forgoes none. */
  public static CompletableFuture<SpaceSpec> running(Partitions partitions) {
    return running(partitions, 0, RUNNING_MILLIS);
  }

  static CompletableFuture<SpaceSpec> running(Partitions partitions, int partition, long millis) {
    return partitions
        .ask(partition, new Request.Forgo(0, ""), Reply.Running.class, 0, millis)
        .thenApply(Reply.Running::spec);
  }

  /** Has a space pass over a revision whose program it does not run, and gives what it runs. */
  static CompletableFuture<SpaceSpec> forgo(Partitions partitions, SpaceSpec spec) {
    var forgo = new Request.Forgo(spec.revision(), spec.program());
    return partitions
        .ask(0, forgo, Reply.Running.class, 0, FORGO_MILLIS)
        .thenApply(Reply.Running::spec);
  }

  /** For each of a space's nodes that answers, whether it has failed to load the revision. */
  static CompletableFuture<List<Boolean>> loadFailures(Client client, SpaceSpec spec) {
    return holders(client, spec)
        .thenCompose(
            nodes -> Futures.all(nodes.stream().map(it -> failsToLoad(client, it, spec)).toList()))
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  /** Has some of a space's nodes load a program, and fails if one answers that it cannot. */
  static CompletableFuture<?> tryOnNodes(Client client, SpaceSpec spec, byte[] jar, byte[] layout) {
    return holders(client, spec)
        .thenCompose(
            nodes -> tryOn(client, nodes.stream().limit(USUALLY_TRYING).toList(), jar, layout));
  }

  /** The same with all of them. */
  static CompletableFuture<?> tryOnAllNodes(
      Client client, SpaceSpec spec, byte[] jar, byte[] layout) {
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
      Client client, ClusterMap map, byte[] jar, byte[] layout) {
    return tryOn(
        client,
        map.members().stream().filter(Member::up).limit(USUALLY_TRYING).toList(),
        jar,
        layout);
  }

  private static CompletableFuture<?> tryOn(
      Client client, List<Member> nodes, byte[] jar, byte[] layout) {
    var request = new NodeRequest.TryProgram(jar, layout);
    return Futures.all(nodes.stream().map(it -> ask(client, it, request)).toList())
        .thenAccept(replies -> {
          for (Optional<NodeReply> reply : replies) {
            if (reply.orElse(null) instanceof NodeReply.Refused(String why, var code)
                && RefusalCode.PROGRAM_FAILS.isMeantBy(code, why, client.level())) {
              throw new Refused(Reason.INVALID, "the program is not deployed: " + why);
            }
          }
        });
  }

  private static CompletableFuture<List<Member>> holders(Client client, SpaceSpec spec) {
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
      Client client, Member node, NodeRequest request) {
    CompletableFuture<Optional<NodeReply>> answer =
        client.node(node, request).handle((reply, _) -> Optional.ofNullable(reply));
    return client.onLoop(() -> {
      client.network.schedule(NODE_MILLIS, () -> answer.complete(Optional.empty()));
      return answer;
    });
  }

  private static CompletableFuture<Optional<Boolean>> failsToLoad(
      Client client, Member node, SpaceSpec spec) {
    return ask(client, node, new NodeRequest.GetStatus())
        .thenApply(reply ->
            reply.orElse(null) instanceof NodeReply.Status(var status)
                ? Optional.of(status.failsToLoad(spec, client.level()))
                : Optional.empty());
  }

  /** Waits until every partition of a new space has a leader with the program loaded. */
  public static CompletableFuture<?> awaitLeaders(Partitions partitions, long timeoutMillis) {
    long deadlineMillis = partitions.millis() + timeoutMillis;
    return partitions.onAll(partition -> await(partitions, partition, 0, deadlineMillis));
  }

  private static CompletableFuture<Reply.Stats> await(
      Partitions partitions, int partition, int revision, long deadlineMillis) {
    long left = Math.max(1000, deadlineMillis - partitions.millis());
    return partitions
        .ask(partition, new Request.GetStats(), Reply.Stats.class, 0, left)
        .thenCompose(stats -> {
          if (stats.revision() >= revision) return completedFuture(stats);
          if (partitions.millis() >= deadlineMillis) {
            throw new Refused(
                Reason.UNAVAILABLE,
                "partition %d has not switched; %s"
                    .formatted(
                        partition,
                        stats.waitsFor().isEmpty()
                            ? "every partition must have its majority and the program, so see cluster status"
                            : stats.waitsFor()));
          }
          return partitions
              .pause(POLL_MILLIS)
              .thenCompose(_ -> await(partitions, partition, revision, deadlineMillis));
        });
  }
}
