package blackboard.node.cluster;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Client;
import blackboard.client.context.ClientSettings;
import blackboard.client.transport.Futures;
import blackboard.core.agent.DirectCall;
import blackboard.core.health.Health;
import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.net.Greeting;
import blackboard.net.NioNetwork;
import blackboard.node.command.CommandException;
import blackboard.wire.Envelope;
import blackboard.wire.access.Need;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's questions to a cluster. Unlike a client it asks each node once and takes silence
 * for an answer, so that it has something to say within seconds, whatever state the cluster is in.
 * What needs a leader, or a way round a cut link, it leaves to a client.
 */
final class Probe implements AutoCloseable {
  private static final long MAP_MILLIS = 800;
  private static final long STATUS_MILLIS = 2000;
  private static final long DETOUR_AFTER_MILLIS = 800;
  private static final int GREETING_MILLIS = 1000;
  private static final Duration CONTROL = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final int SEEDS_ASKED = 16;
  private static final int MAP_TRIES = 6;

  /** With TLS, one thread could not greet a thousand nodes in time. */
  private static final int CALLS_PER_THREAD = 50;

  /** A call must not spend its time waiting behind the handshakes of all the others. */
  private static final int MOST_CALLS_AT_ONCE = 100;

  /** If no call ends for this long and there is no work, the open ones are with silent nodes. */
  private static final long LULL_MILLIS = 30;

  private final List<NioNetwork> networks = new ArrayList<>();
  private final Optional<Credentials> credentials;
  private final Supplier<List<String>> seeds;
  private final LongSupplier cluster;
  private volatile Optional<ClusterMap> known = Optional.empty();
  private @Nullable Blackboard connection;

  /** Keeps to the cluster that gives it its first map. */
  Probe(Supplier<List<String>> seeds, Optional<Credentials> credentials) {
    this(seeds, () -> Envelope.ANY_CLUSTER, credentials);
  }

  Probe(Supplier<List<String>> seeds, LongSupplier cluster, Optional<Credentials> credentials) {
    this.cluster = cluster;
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

  private synchronized Client client() {
    if (connection == null) {
      connection =
          Blackboard.open(String.join(",", addresses()), credentials, ClientSettings.DEFAULT);
    }
    known.ifPresent(connection.client()::learn);
    return connection.client();
  }

  private CompletableFuture<Optional<byte[]>> call(
      OptionalInt node, String address, Envelope.ToNode request, long millis) {
    var answer = new CompletableFuture<Optional<byte[]>>();
    NioNetwork network = network();
    network.execute(
        () -> DirectCall.make(network, node, address, request, millis, answer::complete));
    return answer.completeOnTimeout(Optional.empty(), millis, TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Optional<NodeReply>> node(String address, NodeRequest request, long millis) {
    return node(cluster(), address, request, millis);
  }

  /** Another node at the address counts as silence. */
  CompletableFuture<Optional<NodeReply>> member(
      int id, String address, NodeRequest request, long millis) {
    return node(cluster(), OptionalInt.of(id), address, request, millis);
  }

  List<String> seeds() {
    return seeds.get();
  }

  private long cluster() {
    return known.map(ClusterMap::cluster).orElseGet(cluster::getAsLong);
  }

  private CompletableFuture<Optional<NodeReply>> node(
      long meant, String address, NodeRequest request, long millis) {
    return node(meant, OptionalInt.empty(), address, request, millis);
  }

  private CompletableFuture<Optional<NodeReply>> node(
      long meant, OptionalInt id, String address, NodeRequest request, long millis) {
    var envelope = new Envelope.ToNode(1, meant, Codec.of(NodeRequest.class).encode(request));
    return call(id, address, envelope, millis)
        .thenApply(b -> b.map(Codec.of(NodeReply.class)::decode));
  }

  /** What each of these nodes reads and writes, if it answers, by id. */
  Map<Integer, NodeReply.Levels> levels(List<Member> members, long millis) {
    return askEach(members, new NodeRequest.GetLevels(), millis, NodeReply.Levels::in);
  }

  /** What is amiss with the certificates of the nodes that have answered. */
  List<String> certificateWarnings(Health health) {
    if (credentials.isEmpty()) return List.of();
    Map<String, List<Integer>> nodes = new TreeMap<>();
    List<Member> answering =
        health.map().members().stream().filter(it -> health.nodes().containsKey(it.id())).toList();
    new TreeMap<>(askEach(answering, new NodeRequest.GetSecurity(), MAP_MILLIS, reply -> reply))
        .forEach((node, reply) -> {
          if (reply instanceof NodeReply.Security told) {
            told.warnings()
                .forEach(it -> nodes.computeIfAbsent(it, _ -> new ArrayList<>()).add(node));
          }
        });
    return nodes.entrySet().stream()
        .map(it -> Health.name(it.getValue()) + ": " + it.getKey())
        .toList();
  }

  /** A node's refusal looks like silence here, so a token that would get one is told first. */
  void requireClusterAdmin(ClusterMap map) {
    credentials
        .flatMap(it -> it.refusal(map.grants(), Need.CLUSTER_ADMIN, ""))
        .ifPresent(refusal -> {
          throw new CommandException(refusal);
        });
  }

  private <T> Map<Integer, T> askEach(
      List<Member> members, NodeRequest request, long millis, Function<NodeReply, T> reading) {
    Map<Integer, T> answers = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    List<CompletableFuture<?>> open = new ArrayList<>();
    for (Member member : members) {
      awaitTurn(open);
      var call =
          member(member.id(), member.address(), request, millis)
              .thenAccept(
                  reply -> reply.ifPresent(it -> answers.put(member.id(), reading.apply(it))));
      calls.add(call);
      open.add(call);
    }
    calls.forEach(CompletableFuture::join);
    return answers;
  }

  /** The statuses of the nodes that answer, by address. */
  Map<String, NodeStatus> statuses(Collection<String> addresses) {
    return statuses(cluster(), addresses);
  }

  /** The same, whichever cluster each belongs to. */
  Map<String, NodeStatus> statusesOfAnyone(Collection<String> addresses) {
    return statuses(Envelope.ANY_CLUSTER, addresses);
  }

  private Map<String, NodeStatus> statuses(long meant, Collection<String> addresses) {
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    diagnoses(meant, addresses, Set.of())
        .forEach((address, it) -> statuses.put(address, it.status()));
    return statuses;
  }

  private Map<String, Diagnosis> diagnoses(
      long meant, Collection<String> addresses, Set<String> up) {
    Map<String, CompletableFuture<Optional<Diagnosis>>> calls = new LinkedHashMap<>();
    List<CompletableFuture<?>> open = new ArrayList<>();
    for (String each : addresses) {
      awaitTurn(open);
      var call =
          Diagnosis.ask(request -> {
            var direct = node(meant, each, request, STATUS_MILLIS);
            return up.contains(each) ? orByDetour(each, request, direct) : direct;
          });
      calls.put(each, call);
      open.add(call);
    }
    Map<String, Diagnosis> diagnoses = new LinkedHashMap<>();
    calls.forEach((address, call) -> call.join().ifPresent(it -> diagnoses.put(address, it)));
    return diagnoses;
  }

  /** Calls to silent nodes cost nothing while they wait, so they hold up no others. */
  private void awaitTurn(List<CompletableFuture<?>> open) {
    open.removeIf(CompletableFuture::isDone);
    if (open.size() < MOST_CALLS_AT_ONCE) return;
    CompletableFuture.anyOf(open.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(Optional.empty(), LULL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    if (open.removeIf(CompletableFuture::isDone)) return;
    awaitHandshakes();
    if (!open.removeIf(CompletableFuture::isDone)) open.clear();
  }

  private void awaitHandshakes() {
    List<NioNetwork> all;
    synchronized (this) {
      all = List.copyOf(networks);
    }
    for (NioNetwork network : all) {
      CompletableFuture.runAsync(() -> {}, network).join();
    }
  }

  /** A node that the control group hears may be cut off only from here. */
  private CompletableFuture<Optional<NodeReply>> orByDetour(
      String address, NodeRequest request, CompletableFuture<Optional<NodeReply>> direct) {
    CompletableFuture<Optional<NodeReply>> either =
        direct
            .copy()
            .completeOnTimeout(Optional.empty(), DETOUR_AFTER_MILLIS, TimeUnit.MILLISECONDS)
            .thenComposeAsync(reply ->
                reply.isPresent()
                    ? direct
                    : client()
                        .node(address, request)
                        .thenApply(Optional::of)
                        .exceptionallyCompose(_ -> direct));
    var _ = direct.thenAccept(reply -> reply.ifPresent(_ -> either.complete(reply)));
    return either.completeOnTimeout(Optional.empty(), STATUS_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Learns from the first of these nodes to answer, and says whether any did. */
  private boolean refresh(List<String> addresses) {
    Optional<ClusterMap> had = known;
    long meant = had.map(ClusterMap::cluster).orElseGet(cluster::getAsLong);
    var request = new NodeRequest.GetMap(had.map(ClusterMap::version).orElse(0L));
    var first = new CompletableFuture<Optional<NodeReply>>();
    var calls =
        addresses.stream()
            .limit(SEEDS_ASKED)
            .map(address ->
                node(meant, address, request, MAP_MILLIS)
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

  /** Asks every node. Empty if no map can be had. */
  Optional<Health> health() {
    if (known.isEmpty()) {
      refresh(addresses());
    }
    Set<String> up = new LinkedHashSet<>();
    known.ifPresent(map ->
        map.members().stream().filter(Member::up).forEach(member -> up.add(member.address())));
    Map<String, Diagnosis> answers = diagnoses(cluster(), addresses(), up);
    answers.entrySet().stream()
        .max(Comparator.comparingLong(entry -> entry.getValue().status().mapVersion()))
        .filter(e -> e.getValue().status().mapVersion() > known.map(ClusterMap::version).orElse(0L))
        .ifPresent(newest -> refresh(List.of(newest.getKey())));
    return known.map(map -> Health.diagnosed(map, answers.values()));
  }

  Health requireHealth() {
    return health().filter(health -> !health.nodes().isEmpty()).orElseThrow(this::nobodyAnswers);
  }

  /** A node that runs, but that this command cannot talk to. */
  record Mismatch(String address, String why) {
    String line() {
      return "the node at " + address + " is running, but " + why;
    }
  }

  List<Mismatch> mismatches(Collection<String> addresses) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Optional<Mismatch>>> lines =
          addresses.stream()
              .map(each -> CompletableFuture.supplyAsync(() -> mismatch(each), threads))
              .toList();
      return lines.stream().flatMap(line -> line.join().stream()).toList();
    }
  }

  private Optional<Mismatch> mismatch(String address) {
    return Greeting.from(Address.parse(address), credentials, GREETING_MILLIS)
        .flatMap(it -> it.mismatch().or(() -> silence(address)))
        .map(why -> new Mismatch(address, why));
  }

  /** A node that greets is running, so its silence must never pass for its death. */
  private Optional<String> silence(String address) {
    var status = new NodeRequest.GetStatus();
    if (node(Envelope.ANY_CLUSTER, address, status, STATUS_MILLIS).join().isPresent()) {
      return Optional.empty();
    }
    if (credentials.map(Credentials::isMember).orElse(true)) {
      return Optional.of("it does not answer; it may be starting");
    }
    return rejectionOfToken(address)
        .or(() ->
            Optional.of(
                "it does not answer this token, which it may not have heard of; use the owner's credentials"));
  }

  private Optional<String> rejectionOfToken(String address) {
    return client()
        .node(address, new NodeRequest.GetLevels())
        .handle((_, failure) ->
            Optional.ofNullable(failure)
                .filter(it -> Futures.isRefusal(it, BlackboardException.Reason.FORBIDDEN))
                .map(it -> Futures.cause(it).getMessage()))
        .completeOnTimeout(Optional.empty(), GREETING_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  /** The same for the members that gave no status, or for the seeds if there is no map. */
  List<Mismatch> mismatchesOfSilent(Optional<Health> health) {
    return mismatches(
        health
            .map(found ->
                found.map().members().stream()
                    .filter(member -> !found.nodes().containsKey(member.id()))
                    .map(Member::address)
                    .toList())
            .orElseGet(seeds));
  }

  private CommandException nobodyAnswers() {
    List<String> tried = seeds.get();
    List<Mismatch> mismatches = mismatches(tried.stream().limit(SEEDS_ASKED).toList());
    if (!mismatches.isEmpty()) {
      return new CommandException("no node answers: " + mismatches.getFirst().line());
    }
    return new CommandException(
        "no node answers at %s%s; check that the cluster is up, and the address and credentials"
            .formatted(
                String.join(", ", tried.subList(0, Math.min(3, tried.size()))),
                tried.size() > 3 ? " and so on" : ""));
  }

  /** Empty if the control group does not answer within a moment. */
  Optional<ControlReply> tryControl(ControlRequest request) {
    return control(request, POLL);
  }

  /** Asks the control group, riding out an election. */
  ControlReply control(ControlRequest request) {
    return control(request, CONTROL)
        .orElseThrow(() ->
            new CommandException(
                "the control group does not answer:\n  "
                    + String.join("\n  ", requireHealth().problems())));
  }

  private Optional<ControlReply> control(ControlRequest request, Duration timeout) {
    // On a busy machine, one round of fresh TLS connections can outlast its time.
    if (IntStream.range(0, MAP_TRIES).noneMatch(_ -> refresh(addresses()))) {
      requireHealth();
    }
    try {
      return Optional.of(client().control(request, timeout).join());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof BlackboardException failure)) throw e;
      if (failure.reason() == BlackboardException.Reason.UNAVAILABLE) return Optional.empty();
      throw new CommandException(String.valueOf(failure.getMessage()));
    }
  }

  ClusterMap currentMap() {
    return ((ControlReply.Current) control(new ControlRequest.GetMap())).map();
  }

  @Override
  public synchronized void close() {
    if (connection != null) connection.close();
    networks.forEach(NioNetwork::close);
  }
}
