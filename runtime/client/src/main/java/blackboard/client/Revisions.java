package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.wire.Group;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Waits for a space's partitions to switch to a revision, which each does by itself. */
final class Revisions {
  private static final long POLL_MILLIS = 20;

  private Revisions() {}

  static CompletableFuture<SpaceSpec> await(
      Partitions partitions, SpaceSpec spec, long timeoutMillis) {
    long deadlineMillis = partitions.millis() + timeoutMillis;
    return partitions
        .onAll(partition -> await(partitions, partition, spec.revision(), deadlineMillis))
        .handle((_, failure) -> {
          if (failure == null) return spec;
          throw new Unknown(
              Reason.UNAVAILABLE,
              "revision %d of %s is saved, and takes effect once this is mended: %s"
                  .formatted(spec.revision(), spec.name(), Futures.cause(failure).getMessage()));
        });
  }

  /** Whether some of a space's nodes answer, and all of those have failed to load the revision. */
  static CompletableFuture<Boolean> loadsNowhere(Client client, SpaceSpec spec) {
    return client
        .currentMap()
        .thenCompose(map ->
            Futures.all(
                IntStream.range(0, spec.partitions())
                    .mapToObj(partition -> map.placement(new Group(spec.id(), partition)))
                    .flatMap(Optional::stream)
                    .flatMap(placement -> placement.holders().stream())
                    .distinct()
                    .flatMap(node -> map.member(node).stream())
                    .filter(member -> member.up())
                    .map(member -> failsToLoad(client, member.address(), spec))
                    .toList()))
        .thenApply(answers ->
            answers.contains(Optional.of(true)) && !answers.contains(Optional.of(false)));
  }

  private static CompletableFuture<Optional<Boolean>> failsToLoad(
      Client client, String address, SpaceSpec spec) {
    return client
        .node(address, new NodeRequest.GetStatus())
        .handle((reply, _) ->
            reply instanceof NodeReply.Status(var status)
                ? Optional.of(
                    status.problems().stream().anyMatch(it -> it.startsWith(spec.loadFailure())))
                : Optional.empty());
  }

  /** Waits until every partition of a new space has a leader with the program loaded. */
  static CompletableFuture<?> awaitLeaders(Partitions partitions, long timeoutMillis) {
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
                "partition " + partition + " has not switched; " + stats.waitsFor());
          }
          return partitions
              .pause(POLL_MILLIS)
              .thenCompose(_ -> await(partitions, partition, revision, deadlineMillis));
        });
  }
}
