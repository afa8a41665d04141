package blackboard.node.cluster;

import blackboard.core.agent.DirectCall;
import blackboard.core.health.Health;
import blackboard.net.Credentials;
import blackboard.net.NioNetwork;
import blackboard.node.command.CommandException;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An operator's questions to a cluster. Unlike a client it asks each node once and takes silence
 * for an answer, so that it has something to say within seconds, whatever state the cluster is in.
 */
final class Probe implements AutoCloseable {
  private static final long MAP_MILLIS = 800;
  private static final long STATUS_MILLIS = 2000;
  private static final long CONTROL_MILLIS = 5000;
  private static final int SEEDS_ASKED = 16;
  private static final int MAP_TRIES = 6;

  /** With TLS, one thread could not greet a thousand nodes in time. */
  private static final int CALLS_PER_THREAD = 50;

  /** A call must not spend its time waiting behind the handshakes of all the others. */
  private static final int MOST_CALLS_AT_ONCE = 100;

  private final List<NioNetwork> networks = new ArrayList<>();
  private final Optional<Credentials> credentials;
  private final Supplier<List<String>> seeds;
  private volatile Optional<ClusterMap> known = Optional.empty();

  Probe(Supplier<List<String>> seeds, Optional<Credentials> credentials) {
    this.seeds = seeds;
    this.credentials = credentials;
  }

  private synchronized NioNetwork network() {
    int size = known.map(map -> map.members().size()).orElse(0);
    int wanted = Math.min(1 + size / CALLS_PER_THREAD, Runtime.getRuntime().availableProcessors());
    while (networks.size() < wanted) {
      networks.add(NioNetwork.start("probe", credentials, Throwable::printStackTrace));
    }
    return networks.get(ThreadLocalRandom.current().nextInt(networks.size()));
  }

  private CompletableFuture<Optional<byte[]>> call(String address, Envelope request, long millis) {
    var answer = new CompletableFuture<Optional<byte[]>>();
    NioNetwork network = network();
    network.execute(() -> DirectCall.make(network, address, request, millis, answer::complete));
    return answer.completeOnTimeout(Optional.empty(), millis, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Optional<NodeReply>> node(String address, NodeRequest request, long millis) {
    var envelope = new Envelope.ToNode(1, Codec.of(NodeRequest.class).encode(request));
    return call(address, envelope, millis).thenApply(b -> b.map(Codec.of(NodeReply.class)::decode));
  }

  /** The statuses of the nodes that answer, by address. */
  Map<String, NodeStatus> statuses(Collection<String> addresses) {
    Map<String, CompletableFuture<Optional<NodeReply>>> calls = new LinkedHashMap<>();
    var turns = new Semaphore(MOST_CALLS_AT_ONCE);
    for (String each : addresses) {
      turns.acquireUninterruptibly();
      var call = node(each, new NodeRequest.GetStatus(), STATUS_MILLIS);
      calls.put(each, call.whenComplete((_, _) -> turns.release()));
    }
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    calls.forEach((address, call) -> {
      if (call.join().orElse(null) instanceof NodeReply.Status(NodeStatus status)) {
        statuses.put(address, status);
      }
    });
    return statuses;
  }

  /** Learns from the first of these nodes to answer, and says whether any did. */
  private boolean refresh(List<String> addresses) {
    Optional<ClusterMap> had = known;
    var request = new NodeRequest.GetMap(had.map(ClusterMap::version).orElse(0L));
    var first = new CompletableFuture<Optional<NodeReply>>();
    var calls =
        addresses.stream()
            .limit(SEEDS_ASKED)
            .map(address ->
                node(address, request, MAP_MILLIS)
                    .thenAccept(reply ->
                        reply
                            .filter(each -> !(each instanceof NodeReply.Refused))
                            .ifPresent(_ -> first.complete(reply))))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> first.complete(Optional.empty()));
    Optional<NodeReply> reply = first.join();
    reply.flatMap(each -> each.advance(had)).ifPresent(map -> known = Optional.of(map));
    return reply.isPresent();
  }

  private List<String> addresses() {
    Set<String> addresses = new LinkedHashSet<>(seeds.get());
    known.ifPresent(map -> map.members().forEach(member -> addresses.add(member.address())));
    return new ArrayList<>(addresses);
  }

  /**
   * Asks every node, in two seconds for each hundred that are silent. Empty if no map can be had.
   */
  Optional<Health> health() {
    if (known.isEmpty()) {
      refresh(addresses());
    }
    Map<String, NodeStatus> statuses = statuses(addresses());
    statuses.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().mapVersion()))
        .filter(e -> e.getValue().mapVersion() > known.map(ClusterMap::version).orElse(0L))
        .ifPresent(newest -> refresh(List.of(newest.getKey())));
    return known.map(map -> Health.of(map, statuses.values()));
  }

  Health requireHealth() {
    return health().filter(health -> !health.nodes().isEmpty()).orElseThrow(this::nobodyAnswers);
  }

  private CommandException nobodyAnswers() {
    List<String> tried = seeds.get();
    return new CommandException(
        "no node answers at %s%s; check that the cluster is up, and the address and credentials"
            .formatted(
                String.join(", ", tried.subList(0, Math.min(3, tried.size()))),
                tried.size() > 3 ? " and so on" : ""));
  }

  /** One try at each replica of the control group. Empty if none of them leads. */
  Optional<ControlReply> tryControl(ControlRequest request) {
    // On a busy machine, one round of fresh TLS connections can outlast its time.
    if (IntStream.range(0, MAP_TRIES).noneMatch(_ -> refresh(addresses()))) {
      requireHealth();
    }
    ClusterMap map = known.orElseThrow(this::nobodyAnswers);
    var envelope =
        new Envelope.ToLeader(1, Group.CONTROL, Codec.of(ControlRequest.class).encode(request));
    for (int node : map.control().holders()) {
      String address = map.member(node).orElseThrow().address();
      Optional<byte[]> body = call(address, envelope, CONTROL_MILLIS).join();
      if (body.isPresent()) {
        return body.map(Codec.of(ControlReply.class)::decode);
      }
    }
    return Optional.empty();
  }

  /** Asks the control group, riding out an election. */
  ControlReply control(ControlRequest request) {
    Deadline deadline = Deadline.inSeconds(30);
    do {
      ControlReply reply = tryControl(request).orElse(null);
      if (reply instanceof ControlReply.Refused refused) {
        throw new CommandException(refused.message());
      } else if (reply != null) {
        return reply;
      }
    } while (deadline.pause(200));
    throw new CommandException(
        "the control group does not answer:\n  " + String.join("\n  ", requireHealth().problems()));
  }

  ClusterMap currentMap() {
    return ((ControlReply.Current) control(new ControlRequest.GetMap())).map();
  }

  @Override
  public synchronized void close() {
    networks.forEach(NioNetwork::close);
  }
}
