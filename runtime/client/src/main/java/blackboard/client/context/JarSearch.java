package blackboard.client.context;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.transport.Futures;
import blackboard.client.transport.NodeConnections;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches a program's jar: from a node, then the control group, then the other nodes in turn. Every
 * node keeps the present programs, but only the control group can say that a jar is gone, so its
 * failure ends the search. On the loop thread.
 */
public final class JarSearch {
  /** A node whose disk hangs still answers pings, so after this the next is asked as well. */
  private static final long PATIENCE_MILLIS = 1000;

  private final ClientContext client;
  private final NodeConnections links;
  private final String program;
  private final SequencedSet<Member> unasked = new LinkedHashSet<>();
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private int turns;

  public JarSearch(ClientContext client, NodeConnections links, ClusterMap map, SpaceSpec spec) {
    this.client = client;
    this.links = links;
    program = spec.program();
    for (int node : map.placement(new Group(spec.id(), 0)).orElse(map.control()).holders()) {
      map.member(node).ifPresent(unasked::add);
    }
    unasked.addAll(map.members());
  }

  public CompletableFuture<byte[]> run() {
    askNext();
    return result;
  }

  private void askNext() {
    if (client.isClosed()) {
      result.completeExceptionally(new Refused(Reason.UNAVAILABLE, "the client is closed"));
    }
    if (result.isDone()) return;
    var turnOver = new CompletableFuture<Boolean>();
    if (++turns == 2) {
      Futures.then(
          client.control(new ControlRequest.GetJar(program)),
          result,
          reply -> result.complete(((ControlReply.Jar) reply).bytes()));
    } else if (unasked.isEmpty()) {
      return;
    } else {
      askNode(turnOver);
    }
    Futures.then(turnOver, result, _ -> askNext());
    var _ = result.whenComplete((_, _) -> turnOver.complete(true));
    endLater(client, links, turnOver);
  }

  private void askNode(CompletableFuture<Boolean> turnOver) {
    Member node =
        unasked.stream()
            .filter(it -> it.up() && links.isLively(it.id(), it.address()))
            .findFirst()
            .orElse(unasked.getFirst());
    unasked.remove(node);
    var _ =
        client
            .node(node, new NodeRequest.GetJar(program))
            .whenComplete((reply, _) -> {
              if (reply instanceof NodeReply.Jar(byte[] jar)) result.complete(jar);
              turnOver.complete(true);
            });
  }

  /**
   * A turn goes on while the jar may be arriving, since a second copy would halve a slow link. It
   * is static so that the timer, which cannot be cancelled, does not keep the jar.
   */
  private static void endLater(
      ClientContext client, NodeConnections links, CompletableFuture<Boolean> turnOver) {
    long before = links.longFrameTicks();
    client.network.schedule(
        PATIENCE_MILLIS,
        () -> {
          if (turnOver.isDone() || links.longFrameTicks() == before) {
            turnOver.complete(true);
          } else {
            endLater(client, links, turnOver);
          }
        });
  }
}
