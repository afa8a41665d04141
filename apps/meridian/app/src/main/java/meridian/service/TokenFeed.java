package meridian.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.client.Client;
import blackboard.web.Keyring;
import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.access.Grants;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a service's copy of the cluster's tokens fresh, so that no lookup waits for a node to judge
 * its token. The copy counts only under a lease from a node, which lists the service meanwhile, so
 * that a revocation can wait for it. It runs on the client's loop.
 */
final class TokenFeed implements AutoCloseable {
  private static final long ASK_MILLIS = 250;
  private static final long GOODBYE_MILLIS = 2000;

  /** After so many beats without a lease, the control group's nodes may all be down. */
  private static final int PATIENT_BEATS = 12;

  /** Completes with the cluster's reason once it has rejected the service's own token. */
  final CompletableFuture<String> ownTokenEnded = new CompletableFuture<>();

  private final Client client;
  private final Keyring keyring;
  private final Duration lease;
  private final long id = new SecureRandom().nextLong();

  /** In place before the first beat, since a service may be stopped in its warm-up. */
  private final Thread atExit = new Thread(() -> leave().join());

  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
  private volatile Optional<ClusterMap> latest = Optional.empty();
  private long turn;
  private long leasedTurn;
  private volatile boolean closed;

  TokenFeed(Client client, Keyring keyring, Duration lease) {
    this.client = client;
    this.keyring = keyring;
    this.lease = lease;
    keyring.endLease();
    Runtime.getRuntime().addShutdownHook(atExit);
    client.network.execute(this::tick);
  }

  private void tick() {
    if (closed || client.isClosed()) return;
    if (client.whyBarred().isPresent()) {
      // The service's own token is revoked, so it would never hear of another revocation.
      keyring.update(Grants.UNKNOWN);
      keyring.updateOwner(Optional.empty());
      var _ = leave().thenRun(() -> ownTokenEnded.complete(client.whyBarred().orElseThrow()));
      return;
    }
    client.network.schedule(ASK_MILLIS, this::tick);
    if (asking.isDone()) asking = client.map().thenAcceptAsync(this::learn, client.network);
    latest.ifPresent(this::askInTurn);
  }

  /** The client's usual node may be cut off from the control group, and still answer. */
  private void askInTurn(ClusterMap map) {
    turn++;
    List<Member> control = controlNodes(map);
    if (!control.isEmpty()) ask(control.get(Math.floorMod(turn, control.size())), map);
    if (turn - leasedTurn > PATIENT_BEATS) {
      ask(map.members().get(Math.floorMod(turn, map.members().size())), map);
    }
  }

  private static List<Member> controlNodes(ClusterMap map) {
    return map.control().replicas().stream().flatMap(it -> map.member(it).stream()).toList();
  }

  private void ask(Member node, ClusterMap map) {
    var _ =
        client
            .node(node.address(), new NodeRequest.GetMap(map.version()))
            .thenAcceptAsync(
                reply -> reply.advance(Optional.of(map)).ifPresent(this::learn), client.network);
    var term = Keyring.Lease.fromNow(lease);

    var beat = new NodeRequest.ServiceBeat(id, map.version(), lease.toMillis());
    var _ =
        client
            .node(node.address(), beat)
            .thenAcceptAsync(
                reply -> {
                  if (!closed
                      && reply instanceof NodeReply.OwnersDigest(var digest, var isLeased)) {
                    keyring.updateOwner(digest);
                    if (isLeased) renew(term);
                  }
                },
                client.network);
  }

  private synchronized void renew(Keyring.Lease term) {
    leasedTurn = turn;
    if (!closed) keyring.renew(term);
  }

  private void learn(ClusterMap map) {
    if (!closed && map.version() > latest.map(ClusterMap::version).orElse(0L)) {
      latest = Optional.of(map);
      keyring.update(map.grants());
    }
  }

  /** Gives the lease up, and completes once the nodes have heard that, or have had their time. */
  private synchronized CompletableFuture<?> leave() {
    List<Member> told = closed ? List.of() : latest.map(TokenFeed::controlNodes).orElse(List.of());
    closed = true;
    keyring.endLease();
    return CompletableFuture.allOf(
        told.stream().map(this::sayGoodbye).toArray(CompletableFuture<?>[]::new));
  }

  /** It has a connection of its own, since a client whose token has ended makes no calls. */
  private CompletableFuture<Boolean> sayGoodbye(Member node) {
    var heard = new CompletableFuture<Boolean>();
    var untilClosed =
        new Network.Receiver() {
          @Override
          public void frame(Network.Connection from, ByteBuffer frame) {}

          @Override
          public void closed(Network.Connection connection, String reason) {
            heard.complete(true);
          }
        };
    byte[] goodbye = Codec.of(Envelope.class).encode(new Envelope.ServiceLeft(id));
    client.network.execute(() -> client.network.connect(node.address(), untilClosed).send(goodbye));
    return heard.completeOnTimeout(false, GOODBYE_MILLIS, MILLISECONDS);
  }

  @Override
  public void close() {
    var _ = leave().join();
    try {
      Runtime.getRuntime().removeShutdownHook(atExit);
    } catch (IllegalStateException _) {
      // The process is ending already.
    }
  }
}
