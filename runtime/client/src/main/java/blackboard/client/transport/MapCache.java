package blackboard.client.transport;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Envelope;
import blackboard.wire.Network;
import blackboard.wire.Speaks;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The client's copy of the cluster map, kept fresh while it is used. On the loop thread. */
public final class MapCache {
  private static final long STALE_NANOS = 1_000_000_000;
  private static final long DOUBT_NANOS = 100_000_000;
  private static final long ANSWER_NANOS = 5_000_000_000L;
  private static final long RETRY_MILLIS = 50;

  /** In a larger cluster, this many nodes stand for all. */
  private static final int MOST_POLLED = 15;

  private final Network network;
  private final NodeConnections links;
  private final List<String> seeds;
  private final Consumer<ClusterMap> listener;
  private volatile Optional<ClusterMap> map = Optional.empty();

  /** Which of the known addresses is asked. It moves on when an answer is missing or no help. */
  private int source;

  private int lastAsked;
  private long askedNanos;

  public MapCache(
      Network network, NodeConnections links, List<String> seeds, Consumer<ClusterMap> listener) {
    if (seeds.isEmpty())
      throw new IllegalArgumentException("give the address of at least one node");
    this.network = network;
    this.links = links;
    this.seeds = List.copyOf(seeds);
    this.listener = listener;
  }

  /** Any thread may call this. */
  public Optional<ClusterMap> known() {
    return map;
  }

  public void learn(ClusterMap offered) {
    if (map.isEmpty()
        || (offered.cluster() == map.get().cluster() && offered.version() > map.get().version())) {
      map = Optional.of(offered);
      listener.accept(offered);
    }
  }

  void refreshIfStale() {
    if (network.nanos() - askedNanos >= STALE_NANOS) ask(_ -> {});
  }

  /** A call went astray. The last source may be cut off with an old map, so this asks another. */
  void doubt() {
    if (network.nanos() - askedNanos < DOUBT_NANOS) return;
    // A failure has moved on already, and a second step could skip the only node that answers.
    if (source == lastAsked) source++;
    ask(_ -> {});
  }

  /** The map as some node has it now. */
  public CompletableFuture<ClusterMap> refresh(long timeoutMillis) {
    var result = new CompletableFuture<ClusterMap>();
    refresh(result, network.nanos() + timeoutMillis * 1_000_000);
    return result;
  }

  private void refresh(CompletableFuture<ClusterMap> result, long deadlineNanos) {
    ask(failure -> {
      if (failure.isEmpty() && map.isPresent()) {
        result.complete(map.get());
      } else if (links.whyBarred().isPresent()) {
        result.completeExceptionally(
            new Refused(Reason.FORBIDDEN, links.whyBarred().orElseThrow()));
      } else if (network.nanos() - deadlineNanos >= 0) {
        result.completeExceptionally(
            new Refused(
                Reason.UNAVAILABLE,
                "no node of the cluster answers (%s); is it running, and is that a node's own port, not its HTTP one?"
                    .formatted(failure.orElse(""))));
      } else {
        boolean triedAll = source % addresses().size() == 0;
        network.schedule(triedAll ? RETRY_MILLIS : 0, () -> refresh(result, deadlineNanos));
      }
    });
  }

  private void ask(Consumer<Optional<String>> then) {
    askedNanos = network.nanos();
    int asked = source;
    lastAsked = asked;
    List<String> addresses = addresses();
    ask(
        NodeConnections.ANY_NODE,
        addresses.get(Math.floorMod(asked, addresses.size())),
        failure -> {
          if (failure.isPresent() && source == asked) source++;
          then.accept(failure);
        });
  }

  /** Learns from all members at once, and says whether most of them answered. */
  CompletableFuture<Boolean> askMost() {
    List<Member> members = map.orElseThrow().members();
    int polled = Math.min(members.size(), MOST_POLLED);
    var result = new CompletableFuture<Boolean>();
    List<Boolean> answered = new ArrayList<>();
    for (int i = 0; i < polled; i++) {
      Member member = members.get(i * members.size() / polled);
      ask(
          member.id(),
          member.address(),
          failure -> {
            answered.add(failure.isEmpty());
            boolean most = 2 * Collections.frequency(answered, true) > polled;
            if (most || answered.size() == polled) result.complete(most);
          });
    }
    return result;
  }

  private void ask(int node, String address, Consumer<Optional<String>> then) {
    long have = map.map(ClusterMap::version).orElse(0L);
    byte[] body = Codec.of(NodeRequest.class).encode(new NodeRequest.GetMap(have));
    links.call(
        node,
        address,
        call -> new Envelope.ToNode(call, links.cluster(), body),
        network.nanos() + ANSWER_NANOS,
        outcome -> {
          Optional<String> failure =
              switch (outcome) {
                case NodeConnections.Answered(byte[] answer) -> absorb(answer);
                case NodeConnections.Redirected(int _, String reason, boolean _, var _) ->
                    Optional.of(reason);
                case NodeConnections.Unread(boolean _, String reason) -> Optional.of(reason);
                case NodeConnections.Denied(boolean _, String reason) -> Optional.of(reason);
                case NodeConnections.Lost(boolean _, String reason) -> Optional.of(reason);
              };
          then.accept(failure.map(reason -> address + ": " + reason));
        });
  }

  private Optional<String> absorb(byte[] answer) {
    NodeReply reply;
    try {
      reply = Codec.of(NodeReply.class).decode(answer);
    } catch (MalformedException e) {
      return Optional.of("this client cannot read its map, so their releases may differ");
    }
    if (reply instanceof NodeReply.Refused(String message, var _)) return Optional.of(message);
    Optional<ClusterMap> next = reply.advance(map);
    if (map.isEmpty() && next.filter(ClusterMap::isBelowFloor).isPresent()) {
      return Optional.of(
          "its cluster is still at format %s; %s"
              .formatted(next.orElseThrow().storedLevel(), Speaks.WAYS_TO_THE_FLOOR));
    }
    next.ifPresent(this::learn);
    return Optional.empty();
  }

  private List<String> addresses() {
    if (source == 0) return seeds;
    var all = new LinkedHashSet<>(seeds);
    map.ifPresent(known -> known.members().forEach(member -> all.add(member.address())));
    return List.copyOf(all);
  }
}
