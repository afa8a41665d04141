package blackboard.wire.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The operator's side of {@code cluster create}, which the simulator runs too. */
public final class CreationRequest {
  private CreationRequest() {}

  /**
   * Finds the first founder through any waiting node, and asks it. The result is empty if a cluster
   * is being made, and otherwise says why not.
   */
  public static CompletableFuture<Optional<String>> send(
      String anyNode,
      BiFunction<String, NodeRequest, CompletableFuture<Optional<NodeReply>>> call) {
    return call.apply(anyNode, new NodeRequest.GetWaiting())
        .thenCompose(reply ->
            reply.orElse(null) instanceof NodeReply.Waiting any && !any.founders().isEmpty()
                ? sendTo(any.founders().getFirst(), call)
                : completedFuture(Optional.of(objection(anyNode, reply))));
  }

  private static CompletableFuture<Optional<String>> sendTo(
      String first, BiFunction<String, NodeRequest, CompletableFuture<Optional<NodeReply>>> call) {
    return call.apply(first, new NodeRequest.GetWaiting())
        .thenCompose(reply ->
            reply.orElse(null) instanceof NodeReply.Waiting waiting
                ? call.apply(first, new NodeRequest.Create(waiting.bootId()))
                : completedFuture(reply))
        .thenApply(reply ->
            reply.orElse(null) instanceof NodeReply.Noted
                ? Optional.empty()
                : Optional.of(objection(first, reply)));
  }

  /** Words a reply that keeps a cluster from being made. */
  public static String objection(String node, Optional<NodeReply> reply) {
    return switch (reply.orElse(null)) {
      case NodeReply.Refused(String why, var _) -> node + " says: " + why;
      case NodeReply.Waiting other -> node + " has other --join addresses: " + other.founders();
      case null, default -> node + " does not answer";
    };
  }
}
