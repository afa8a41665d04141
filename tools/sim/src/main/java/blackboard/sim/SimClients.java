package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Deployment;
import blackboard.client.context.ClientSettings;
import blackboard.client.deploy.Deployer;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A process with a few real clients, one of which also acts as the operator. */
final class SimClients {
  /** How long a healed cluster may take over any one goal. */
  static final long PROGRESS_NANOS = 60 * SECONDS;

  private static final int CLIENT_COUNT = 3;
  private static final long RETRY_MILLIS = 100;

  final SimProcess process;

  private final World world;
  private final SimCluster cluster;
  private final List<Client> clients = new ArrayList<>();
  private final Set<Integer> contested = new HashSet<>();

  SimClients(String name, World world, SimCluster cluster) {
    this(name, world, cluster, cluster::load);
  }

  SimClients(
      String name, World world, SimCluster cluster, BiFunction<byte[], Layout, Schema> loader) {
    this(name, world, cluster, loader, () -> world.dice().spread(500, 2000));
  }

  /** Each of its clients takes a node for dead after the silence that is supplied. */
  SimClients(
      String name,
      World world,
      SimCluster cluster,
      BiFunction<byte[], Layout, Schema> loader,
      LongSupplier silenceMillis) {
    this.world = world;
    this.cluster = cluster;
    process =
        new SimProcess(
            name,
            world,
            thrown -> {
              throw new SimulationFailure("a client crashed", thrown);
            });
    // Nodes that have yet to join are listed too, since all the first ones may go.
    List<String> seeds =
        IntStream.rangeClosed(1, Nemesis.MAX_NODES).mapToObj(SimNode::addressOf).toList();
    for (int i = 0; i < CLIENT_COUNT; i++) {
      var settings = new ClientSettings(5000, silenceMillis.getAsLong(), 1 << 20);
      clients.add(new Client(process, seeds, world.dice().fork(), process, loader, settings));
    }
  }

  Client operator() {
    return clients.getFirst();
  }

  Client any() {
    return world.dice().pick(clients);
  }

  /** Makes a change of the control group's, however long it takes. */
  CompletableFuture<ControlReply> change(ControlRequest.Change change) {
    return insist(() -> operator().control(change));
  }

  CompletableFuture<SpaceSpec> create(
      String name, Program program, int partitions, boolean traced) {
    byte[] layout = Schema.of(program, null).layout().encode();
    return deploy(
        new ControlRequest.CreateSpace(
            world.dice().nextLong(),
            name,
            partitions,
            traced,
            0,
            cluster.jarOf(program),
            layout,
            List.of(),
            cluster.replicas));
  }

  CompletableFuture<SpaceSpec> upgrade(SpaceSpec from, Program program) {
    byte[] layout = Schema.of(program, Layout.decode(from.layout())).layout().encode();
    return deploy(
        new ControlRequest.UpgradeSpace(
            world.dice().nextLong(), from.id(), from.revision(), cluster.jarOf(program), layout));
  }

  /** As the command does it, which may hold the space while it judges the stored tuples' keys. */
  CompletableFuture<SpaceSpec> upgradeJudged(int space, Program program) {
    return upgradeJudged(space, program, Deployment.DEFAULT.keepingFields().expiringRows());
  }

  CompletableFuture<SpaceSpec> upgradeJudged(int space, Program program, Deployment options) {
    return insist(() ->
            operator()
                .currentMap()
                .thenCompose(map -> {
                  SpaceSpec now = map.space(space).orElseThrow().spec();
                  Schema next = Schema.of(program, Layout.decode(now.layout()));
                  return Deployer.to(
                      operator(),
                      now,
                      cluster.jarOf(program),
                      next,
                      Deployer.Terms.ofDeploy(options.keepsFields(), options.expiresRows()));
                }))
        .exceptionallyCompose(failure ->
            contested.contains(space)
                    && failure.toString().contains("changed while the deploy checked it")
                ? upgradeJudged(space, program, options)
                : failedFuture(failure));
  }

  /** The same by a second operator, so that either one's deploy may be told to try again. */
  CompletableFuture<SpaceSpec> upgradeAsRival(int space, Program program) {
    contested.add(space);
    return upgradeJudged(space, program);
  }

  CompletableFuture<SpaceSpec> pause(SpaceSpec space, String rule, boolean paused) {
    return deploy(new ControlRequest.PauseRule(world.dice().nextLong(), space.id(), rule, paused));
  }

  private CompletableFuture<SpaceSpec> deploy(ControlRequest.Change change) {
    return change(change).thenApply(reply -> ((ControlReply.Deployed) reply).spec());
  }

  /** Opens a space in every client. */
  CompletableFuture<Session> open(String name) {
    List<CompletableFuture<AsyncSpace>> opened =
        clients.stream().map(client -> insist(() -> client.space(name))).toList();
    return CompletableFuture.allOf(opened.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            new Session(
                opened.stream().map(CompletableFuture::join).toList(),
                process,
                world.timeline()::nanos,
                world.dice().fork()));
  }

  CompletableFuture<Boolean> sleep(long millis) {
    var woken = new CompletableFuture<Boolean>();
    process.schedule(millis, () -> woken.complete(true));
    return woken;
  }

  <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(failure ->
            Session.isPassing(failure)
                ? sleep(RETRY_MILLIS).thenCompose(_ -> insist(call))
                : failedFuture(failure));
  }

  /** Runs the simulation until a call ends, which it must do soon. */
  <T> T await(CompletableFuture<T> call, Supplier<String> doing) {
    if (!world.timeline().runUntil(call::isDone, PROGRESS_NANOS)) {
      throw new SimulationFailure("no progress in " + doing.get() + cluster.describe());
    }
    if (call.isCompletedExceptionally()) {
      throw new SimulationFailure("a call failed in " + doing.get(), call.exceptionNow());
    }
    return call.resultNow();
  }

  <T> T await(CompletableFuture<T> call) {
    return await(call, () -> "a client's call");
  }
}
