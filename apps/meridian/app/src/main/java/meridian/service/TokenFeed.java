package meridian.service;

import blackboard.client.Client;
import blackboard.web.Keyring;
import blackboard.wire.access.Grants;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a service's copy of the cluster's tokens fresh, so that no lookup waits for a node to judge
 * its token. While no node answers, the last copy stands. It tells the control group's nodes which
 * copy that is, so that a revocation can wait for it. It runs on the client's loop.
 */
final class TokenFeed implements AutoCloseable {
  private static final long ASK_MILLIS = 250;

  /** Completes with the cluster's reason once it has rejected the service's own token. */
  final CompletableFuture<String> ownTokenEnded = new CompletableFuture<>();

  private final Client client;
  private final Keyring keyring;
  private final long id = new SecureRandom().nextLong();
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
  private Optional<ClusterMap> latest = Optional.empty();
  private long turn;
  private volatile boolean closed;

  TokenFeed(Client client, Keyring keyring) {
    this.client = client;
    this.keyring = keyring;
    client.network.execute(this::tick);
  }

  private void tick() {
    if (closed || client.isClosed()) return;
    if (client.whyBarred().isPresent()) {
      // The service's own token is revoked, so it would never hear of another revocation.
      keyring.update(Grants.UNKNOWN);
      keyring.updateOwner(Optional.empty());
      closed = true;
      ownTokenEnded.complete(client.whyBarred().orElseThrow());
      return;
    }
    client.network.schedule(ASK_MILLIS, this::tick);
    if (asking.isDone()) asking = client.map().thenAcceptAsync(this::learn, client.network);
    latest.ifPresent(this::askControlReplica);
  }

  /** The client's usual node may be cut off from the control group, and still answer. */
  private void askControlReplica(ClusterMap map) {
    List<Integer> replicas = map.control().replicas();
    map.member(replicas.get(Math.floorMod(turn++, replicas.size())))
        .ifPresent(member -> {
          var _ =
              client
                  .node(member.address(), new NodeRequest.GetMap(map.version()))
                  .thenAcceptAsync(
                      reply -> reply.advance(Optional.of(map)).ifPresent(this::learn),
                      client.network);
          var _ =
              client
                  .node(member.address(), new NodeRequest.ServiceBeat(id, map.version()))
                  .thenAcceptAsync(this::learnOwner, client.network);
        });
  }

  private void learnOwner(NodeReply reply) {
    if (!closed && reply instanceof NodeReply.OwnersDigest(var digest)) keyring.updateOwner(digest);
  }

  private void learn(ClusterMap map) {
    if (!closed && map.version() > latest.map(ClusterMap::version).orElse(0L)) {
      latest = Optional.of(map);
      keyring.update(map.grants());
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
