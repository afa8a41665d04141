package blackboard.node.process;

import blackboard.core.agent.DirectCall;
import blackboard.core.health.Health;
import blackboard.net.Credentials;
import blackboard.net.NioNetwork;
import blackboard.wire.Envelope;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Levels;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks about a cluster for a node that does not listen yet, and so is counted nowhere. */
final class OtherNodes {
  private static final long CALL_MILLIS = 3000;
  private static final int MOST_SEEDS_ASKED = 16;

  private final NioNetwork network;
  private final long cluster;

  private OtherNodes(NioNetwork network, long cluster) {
    this.network = network;
    this.cluster = cluster;
  }

  /** The cluster's state, if any node answers. It blocks for some seconds. */
  static Optional<Health> ask(long cluster, List<String> seeds, Optional<Credentials> credentials) {
    try (NioNetwork network = NioNetwork.start("inquiry", credentials, _ -> {})) {
      return new OtherNodes(network, cluster).health(seeds);
    }
  }

  /** The levels of the nodes that answer, by address. It ends at the first that decides. */
  static Map<String, Levels> levels(
      long cluster,
      List<String> seeds,
      Optional<Credentials> credentials,
      Predicate<Levels> decides) {
    try (NioNetwork network = NioNetwork.start("inquiry", credentials, _ -> {})) {
      return new OtherNodes(network, cluster).levels(seeds, decides);
    }
  }

  private Map<String, Levels> levels(List<String> seeds, Predicate<Levels> decides) {
    Map<String, Levels> answers = new ConcurrentHashMap<>();
    var decided = new CompletableFuture<Boolean>();
    BiConsumer<String, byte[]> heard =
        (address, body) -> {
          Levels told = Levels.in(Codec.of(NodeReply.class).decode(body));
          answers.put(address, told);
          if (decides.test(told)) decided.complete(true);
        };
    Envelope.ToNode question = envelope(new NodeRequest.GetLevels());
    CompletableFuture<?>[] calls =
        seeds.stream()
            .limit(MOST_SEEDS_ASKED)
            .map(seed ->
                call(seed, question)
                    .thenAccept(it -> it.ifPresent(body -> heard.accept(seed, body))))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(decided, CompletableFuture.allOf(calls)).join();
    return Map.copyOf(answers);
  }

  private Envelope.ToNode envelope(NodeRequest request) {
    return new Envelope.ToNode(1, cluster, Codec.of(NodeRequest.class).encode(request));
  }

  private Optional<Health> health(List<String> seeds) {
    return ask(seeds.stream().limit(MOST_SEEDS_ASKED), new NodeRequest.GetMap(0))
        .flatMap(reply -> reply.advance(Optional.empty()).stream())
        .max(Comparator.comparingLong(ClusterMap::version))
        .map(map -> Health.of(map, statuses(map)));
  }

  private List<NodeStatus> statuses(ClusterMap map) {
    return ask(map.members().stream().map(Member::address), new NodeRequest.GetStatus())
        .flatMap(reply ->
            reply instanceof NodeReply.Status(NodeStatus status)
                ? Stream.of(status)
                : Stream.empty())
        .toList();
  }

  private Stream<NodeReply> ask(Stream<String> addresses, NodeRequest request) {
    Envelope.ToNode envelope = envelope(request);
    List<CompletableFuture<Optional<byte[]>>> calls =
        addresses.map(address -> call(address, envelope)).toList();
    return calls.stream()
        .flatMap(call -> call.join().stream())
        .map(Codec.of(NodeReply.class)::decode);
  }

  private CompletableFuture<Optional<byte[]>> call(String address, Envelope.ToNode request) {
    var answer = new CompletableFuture<Optional<byte[]>>();
    network.execute(
        () -> DirectCall.make(network, address, request, CALL_MILLIS, answer::complete));
    return answer.completeOnTimeout(Optional.empty(), CALL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
