package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.transport.ControlCalls;
import blackboard.client.transport.Futures;
import blackboard.client.transport.MapCache;
import blackboard.client.transport.NameConfirmations;
import blackboard.client.transport.NodeConnections;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RevisionWait;
import blackboard.client.transport.Router;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.Envelope;
import blackboard.wire.FormatLevel;
import blackboard.wire.Network;
import blackboard.wire.access.Need;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the parts of a client share: its threads, its connections, the cluster's map and its open
 * spaces. Any thread may call it.
 */
public class ClientContext implements AutoCloseable {

  /** How long a name waits for the control group before the nodes themselves are asked. */
  private static final Duration CONFIRM = Duration.ofSeconds(1);

  public final Network network;
  public final Executor background;
  public final ClientSettings settings;
  public final RandomGenerator random;
  public final AtomicLong pendingBytes = new AtomicLong();
  public final OpenTakes takes = new OpenTakes();

  private final BiFunction<byte[], Layout, Schema> loader;

  /** What its unanswered reads take. */
  public final Account readsMemory;

  private final NodeConnections links;
  private final MapCache directory;
  private final NameConfirmations confirmations;
  private final Router router;
  private final ControlCalls controlCalls;
  private final Map<Integer, OpenSpace> spaces = new HashMap<>();
  private final Map<Integer, OpenSpace> writersSpaces = new HashMap<>();
  private final Set<CompletableFuture<?>> unfinished = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  @SuppressWarnings("this-escape") // Its parts call back only once a call has been made.
  protected ClientContext(
      Network network,
      List<String> seeds,
      RandomGenerator random,
      Executor background,
      BiFunction<byte[], Layout, Schema> loader,
      ClientSettings settings) {
    this.network = network;
    this.random = random;
    this.background = background;
    this.loader = loader;
    this.settings = settings;
    this.links = new NodeConnections(network, settings.silenceMillis());
    this.directory = new MapCache(network, links, seeds, this::mapChanged);
    this.confirmations =
        new NameConfirmations(
            network, directory, () -> control(new ControlRequest.GetMap(), CONFIRM));
    this.readsMemory = new Account(settings.openReadBytes());
    this.router = new Router(network, links, directory, confirmations, random);
    this.controlCalls = new ControlCalls(router, directory);
  }

  private void mapChanged(ClusterMap map) {
    links.learn(map);
    writersSpaces.keySet().removeIf(id -> map.space(id).isEmpty());
    if (spaces.keySet().removeIf(id -> map.space(id).isEmpty())) router.forgetDroppedSpaces(map);
  }

  /** Starts a call on the network's thread. */
  @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
  public <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> call) {
    var result = new CompletableFuture<T>();
    unfinished.add(result);
    var _ = result.whenComplete((_, _) -> unfinished.remove(result));
    if (closed) {
      result.completeExceptionally(new Refused(Reason.UNAVAILABLE, "the client is closed"));
    } else {
      network.execute(() -> Futures.pipe(Futures.guarded(call), result));
    }
    return result;
  }

  /** Holds the client to one cluster. Otherwise it keeps to the one that gives it its first map. */
  public void keepTo(LongSupplier cluster) {
    network.execute(() -> links.keepTo(cluster));
  }

  /** Whether no member answers, and another cluster does in their place. Any thread may ask. */
  public boolean isDisplaced() {
    return links.isDisplaced();
  }

  /** Why the cluster has rejected this client's token for good, if it has. Any thread may ask. */
  public Optional<String> whyBarred() {
    return links.whyBarred();
  }

  public boolean isClosed() {
    return closed;
  }

  /** The newest map that this client has heard of. Any thread may ask, and none waits. */
  public Optional<ClusterMap> knownMap() {
    return directory.known();
  }

  public Optional<SpaceSpec> knownSpec(int space) {
    return directory.known().flatMap(map -> map.space(space)).map(ClusterMap.Space::spec);
  }

  /** Why this client's token does not allow a call, if its map says so. Any thread may ask. */
  public Optional<String> refusal(Need need, String space) {
    return network
        .shownToken()
        .flatMap(
            token -> directory.known().flatMap(map -> map.grants().refusal(token, need, space)));
  }

  /** The cluster's id, once this client has heard from it. */
  public Optional<Long> knownCluster() {
    return directory.known().map(ClusterMap::cluster);
  }

  /** The cluster's level, as far as this client has heard. Any thread may ask, and none waits. */
  public FormatLevel level() {
    return directory.known().map(ClusterMap::level).orElse(FormatLevel.FLOOR);
  }

  /** The cluster map as some node has it. This needs no majority, and may be a little behind. */
  public CompletableFuture<ClusterMap> map() {
    return map(Duration.ofMillis(settings.timeoutMillis()));
  }

  public CompletableFuture<ClusterMap> map(Duration timeout) {
    return onLoop(() -> directory.refresh(timeout.toMillis()));
  }

  /** Offers a map that the caller has come by, which counts if it is newer. */
  public void learn(ClusterMap map) {
    network.execute(() -> directory.learn(map));
  }

  /** The cluster map with every change acknowledged so far. */
  public CompletableFuture<ClusterMap> currentMap() {
    return control(new ControlRequest.GetMap())
        .thenApply(reply -> ((ControlReply.Current) reply).map());
  }

  /**
   * The map as the control group has it, or else as most nodes do. If neither answers, this is soon
   * refused.
   */
  public CompletableFuture<ClusterMap> confirmedMap() {
    return onLoop(confirmations::confirm);
  }

  /** On the network's thread. */
  public OpenSpace open(SpaceSpec spec) {
    return spaces.computeIfAbsent(
        spec.id(), _ -> new OpenSpace(this, partitions(spec, false), Optional.empty()));
  }

  /** The same for calls that the leaders are to judge as those of the role write. */
  protected OpenSpace openForWriters(SpaceSpec spec) {
    return writersSpaces.computeIfAbsent(
        spec.id(),
        _ -> new OpenSpace(this, partitions(spec, true), Optional.of(open(spec).downloaded)));
  }

  private Partitions partitions(SpaceSpec spec, boolean isForWriters) {
    return new Partitions(network, random, router, directory, readsMemory, spec, isForWriters);
  }

  /** What the cluster holds about a space. Only the control group can say that there is none. */
  public CompletableFuture<SpaceSpec> spec(String name) {
    return directory
        .known()
        .map(CompletableFuture::completedFuture)
        .orElseGet(this::map)
        .thenCompose(_ -> onLoop(() -> confirmations.mapFor(name)))
        .thenCompose(map -> map.space(name).isPresent() ? completedFuture(map) : currentMap())
        .thenApply(map -> specIn(map, name));
  }

  public static SpaceSpec specIn(ClusterMap map, String name) {
    return map.space(name)
        .orElseThrow(() -> {
          List<String> names = map.specs().stream().map(SpaceSpec::name).toList();
          String others =
              names.isEmpty()
                  ? "deploy a program first"
                  : "the cluster has " + String.join(", ", names);
          return new Refused(Reason.NOT_FOUND, "there is no space " + name + "; " + others);
        })
        .spec();
  }

  public CompletableFuture<Schema> download(SpaceSpec spec) {
    return jar(spec).thenCompose(jar -> define(spec, jar));
  }

  /** Defines a jar's program on the layout of a revision. */
  public CompletableFuture<Schema> define(SpaceSpec spec, byte[] jar) {
    return define(spec, () -> loader.apply(jar, Layout.decode(spec.layout())));
  }

  protected CompletableFuture<Schema> define(SpaceSpec spec, Supplier<Schema> schema) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return schema.get();
          } catch (ProgramException e) {
            throw new Refused(
                    Reason.INVALID,
                    "the program does not fit " + spec.name() + ": " + e.getMessage(),
                    true)
                .causedBy(e);
          }
        },
        background);
  }

  /** The jar of a revision. A node's own copy serves even while the control group is down. */
  public CompletableFuture<byte[]> jar(SpaceSpec spec) {
    // Asking for a newer map can spend its whole time on silent nodes, and any map names the
    // others.
    return map()
        .exceptionallyCompose(failure ->
            directory
                .known()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> CompletableFuture.failedFuture(failure)))
        .thenComposeAsync(map -> new JarSearch(this, links, map, spec).run(), network);
  }

  /** Calls the control group's leader. A refusal fails the future. */
  public CompletableFuture<ControlReply> control(ControlRequest request) {
    return control(request, Duration.ofMillis(settings.timeoutMillis()));
  }

  public CompletableFuture<ControlReply> control(ControlRequest request, Duration timeout) {
    return control(() -> request, timeout.toMillis(), () -> false);
  }

  private CompletableFuture<ControlReply> control(
      Supplier<ControlRequest> request, long timeoutMillis, BooleanSupplier isGivenUp) {
    var result = new CompletableFuture<ControlReply>();
    Futures.pipe(
        onLoop(() ->
            controlCalls.send(
                request.get(), timeoutMillis, () -> result.isDone() || isGivenUp.getAsBoolean())),
        result);
    return result;
  }

  /** Calls one node, and once more if a new way to it is found. No other node can answer for it. */
  public CompletableFuture<NodeReply> node(Member member, NodeRequest request) {
    return node(member.id(), member.address(), request);
  }

  /** The same for whichever node has an address. */
  public CompletableFuture<NodeReply> node(String address, NodeRequest request) {
    return node(NodeConnections.ANY_NODE, address, request);
  }

  private CompletableFuture<NodeReply> node(int node, String address, NodeRequest request) {
    byte[] body = Codec.of(NodeRequest.class).encode(request);
    return onLoop(() -> {
      var outcome = new CompletableFuture<NodeConnections.Outcome>();
      long deadlineNanos = network.nanos() + settings.timeoutMillis() * 1_000_000;
      links.callByAnyWay(
          node,
          address,
          call -> new Envelope.ToNode(call, links.cluster(), body),
          deadlineNanos,
          outcome::complete);
      return outcome.thenApply(ended ->
          switch (ended) {
            case NodeConnections.Answered(byte[] answer) ->
                Codec.of(NodeReply.class).decode(answer);
            case NodeConnections.Redirected(int _, String reason, boolean _, var _) ->
                new NodeReply.Refused(reason);
            case NodeConnections.Unread(boolean _, String reason) -> new NodeReply.Refused(reason);
            case NodeConnections.Denied(boolean _, String reason) ->
                throw new Refused(Reason.FORBIDDEN, reason);
            case NodeConnections.Lost(boolean _, String reason) ->
                throw new Refused(Reason.UNAVAILABLE, address + ": " + reason);
          });
    });
  }

  /** Makes a change of the control group's under a fresh token. */
  public CompletableFuture<ControlReply> change(LongFunction<ControlRequest.Change> withToken) {
    return change(withToken, () -> false);
  }

  /** The same for a step of a longer call, whose caller may give up. */
  public CompletableFuture<ControlReply> change(
      LongFunction<ControlRequest.Change> withToken, BooleanSupplier isGivenUp) {
    return control(() -> withToken.apply(random.nextLong()), settings.timeoutMillis(), isGivenUp);
  }

  /** Waits until every partition runs a revision or a later one. */
  public CompletableFuture<SpaceSpec> awaitRevision(SpaceSpec spec) {
    return currentMap()
        .thenCompose(_ ->
            awaitSwitch(spec)
                .exceptionally(failure -> {
                  throw RevisionWait.notInEffect(spec, failure);
                }));
  }

  /** The same for a revision of a map that this client has. */
  public CompletableFuture<SpaceSpec> awaitSwitch(SpaceSpec spec) {
    // Every node loads the program, and a space with many partitions may have many on one machine.
    long millis = settings.timeoutMillis() + 200L * spec.partitions();
    return onLoop(() -> RevisionWait.await(open(spec).partitions, spec, millis));
  }

  /**
   * Refuses new takes and leases, and fails the open ones. Completes once what reached nobody has
   * gone back, which {@link #close} would cut short.
   */
  public CompletableFuture<Boolean> stopTaking() {
    return takes.stop();
  }

  /**
   * Sends nothing more, and completes once no change that was sent can apply. Only then is the
   * outcome that {@link #close} reports final. On the network's thread.
   */
  public CompletableFuture<Boolean> stopSending() {
    router.close();
    return router.heldCopiesEnded();
  }

  /** Waits for a change. If that is interrupted, it goes on waiting while a copy may yet apply. */
  public <T> T awaitChange(CompletableFuture<T> change) {
    return awaitChange(change, router::copiesEnded);
  }

  /** The same for a completion, renewal, retry or discard, which may be waiting at its leader. */
  public <T> T awaitHeldChange(CompletableFuture<T> change) {
    return awaitChange(change, router::heldCopiesEnded);
  }

  private <T> T awaitChange(
      CompletableFuture<T> change, Supplier<CompletableFuture<Boolean>> copiesEnded) {
    try {
      return Futures.await(change);
    } finally {
      if (change.isCancelled()) onLoop(copiesEnded).exceptionally(_ -> false).join();
    }
  }

  /** Fails the calls that have not ended, and closes the connections. The network stays. */
  @Override
  public void close() {
    closed = true;
    network.execute(() -> {
      router.close();
      links.close();
    });
    for (CompletableFuture<?> call : unfinished) {
      call.completeExceptionally(
          new Unknown(Reason.UNAVAILABLE, "the client was closed during the call"));
    }
  }
}
