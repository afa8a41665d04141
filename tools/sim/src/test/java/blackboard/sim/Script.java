package blackboard.sim;

import static blackboard.sim.SimClients.PROGRESS_NANOS;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.core.health.Health;
import blackboard.core.limits.Limits;
import blackboard.core.limits.Tuning;
import blackboard.core.log.Storage;
import blackboard.core.machine.Machine;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.Placement;
import blackboard.wire.space.Key;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A simulated cluster with one space, in which a test causes each fault itself. */
final class Script {
  private static final long LOG_BYTES = 512 << 10;

  final World world;
  final SimCluster cluster;
  final SimClients clients;
  final Operator operator;
  final SpaceSpec spec;
  final AsyncSpace space;

  Script(int nodes, int partitions, Program program) {
    this(nodes, partitions, program, Limits.forHeap(1L << 30));
  }

  Script(int nodes, int partitions, Program program, Tuning tuning) {
    this(1, nodes, partitions, program, tuning);
  }

  /** Each seed gives other speeds of links and disks, and another history. */
  Script(long seed, int nodes, int partitions, Program program, Tuning tuning) {
    this(seed, nodes, partitions, program, tuning, FormatLevel.NEWEST);
  }

  Script(long seed, int nodes, int partitions, Program program, Tuning tuning, FormatLevel level) {
    this(
        seed,
        nodes,
        partitions,
        program,
        Limits.forHeap(1L << 30),
        (_, it) -> it,
        1L << 30,
        tuning,
        level);
  }

  Script(int nodes, int partitions, Program program, FormatLevel firstLevel) {
    this(
        1,
        nodes,
        partitions,
        program,
        Limits.forHeap(1L << 30),
        (_, it) -> it,
        1L << 30,
        Tuning.DEFAULT,
        firstLevel);
  }

  Script(int nodes, int partitions, Program program, Limits limits) {
    this(nodes, partitions, program, limits, (_, machine) -> machine);
  }

  Script(int nodes, int partitions, Program program, long heapBytes) {
    this(nodes, partitions, program, heapBytes, (_, machine) -> machine);
  }

  Script(
      int nodes,
      int partitions,
      Program program,
      long heapBytes,
      BiFunction<World, Machine, Machine> tamper) {
    this(
        1,
        nodes,
        partitions,
        program,
        Limits.forHeap(heapBytes),
        tamper,
        heapBytes,
        Tuning.DEFAULT,
        FormatLevel.NEWEST);
  }

  Script(
      int nodes,
      int partitions,
      Program program,
      Limits limits,
      BiFunction<World, Machine, Machine> tamper) {
    this(
        1,
        nodes,
        partitions,
        program,
        limits,
        tamper,
        1L << 30,
        Tuning.DEFAULT,
        FormatLevel.NEWEST);
  }

  Script(Program program, FormatLevel firstLevel, BiFunction<World, Machine, Machine> tamper) {
    this(1, 3, 2, program, Limits.forHeap(1L << 30), tamper, 1L << 30, Tuning.DEFAULT, firstLevel);
  }

  Script(long seed, int nodes, int partitions, Program program, Limits limits) {
    this(
        seed,
        nodes,
        partitions,
        program,
        limits,
        (_, machine) -> machine,
        1L << 30,
        Tuning.DEFAULT,
        FormatLevel.NEWEST);
  }

  /** Three nodes and one partition, at the speeds that the seed draws. */
  static Script ofSeed(long seed, Program program, long heapBytes) {
    return new Script(
        seed,
        3,
        1,
        program,
        Limits.forHeap(heapBytes),
        (_, it) -> it,
        heapBytes,
        Tuning.DEFAULT,
        FormatLevel.NEWEST);
  }

  static Script atLevel(FormatLevel level, int partitions, Program program, long heapBytes) {
    return new Script(
        1,
        3,
        partitions,
        program,
        Limits.forHeap(heapBytes),
        (_, it) -> it,
        heapBytes,
        Tuning.DEFAULT,
        level);
  }

  /** Its nodes keep this much of their logs. */
  static Script withLog(int partitions, Program program, long heapBytes, long logBytes) {
    return new Script(
        1,
        3,
        partitions,
        program,
        Limits.forHeap(heapBytes),
        (_, it) -> it,
        heapBytes,
        Tuning.DEFAULT,
        FormatLevel.NEWEST,
        logBytes,
        Set.of());
  }

  /** Its control group lies on these nodes, not on those that happen to join first. One is 1. */
  static Script withVoters(Set<Integer> voters, int nodes, int partitions, Program program) {
    return new Script(
        1,
        nodes,
        partitions,
        program,
        Limits.forHeap(1L << 30),
        (_, it) -> it,
        1L << 30,
        Tuning.DEFAULT,
        FormatLevel.NEWEST,
        LOG_BYTES,
        voters);
  }

  /** It has a real node's timings, and a log small enough to be trimmed. */
  private Script(
      long seed,
      int nodes,
      int partitions,
      Program program,
      Limits limits,
      BiFunction<World, Machine, Machine> tamper,
      long heapBytes,
      Tuning tuning,
      FormatLevel firstLevel) {
    this(
        seed,
        nodes,
        partitions,
        program,
        limits,
        tamper,
        heapBytes,
        tuning,
        firstLevel,
        LOG_BYTES,
        Set.of());
  }

  private Script(
      long seed,
      int nodes,
      int partitions,
      Program program,
      Limits limits,
      BiFunction<World, Machine, Machine> tamper,
      long heapBytes,
      Tuning tuning,
      FormatLevel firstLevel,
      long logBytes,
      Set<Integer> voters) {
    world = World.of(seed, Boolean.getBoolean("sim.story") ? System.out::println : _ -> {});
    var storage = new Storage.Options(64 << 10, logBytes, 1 << 20, 64 << 20);
    Sizes sizes =
        new Sizes(
            storage,
            limits,
            tuning,
            Math.min(256 << 10, heapBytes / 256),
            128 << 20,
            heapBytes,
            firstLevel);
    world.weather().keepClocksTrue();
    cluster = new SimCluster(world, sizes, nodes, machine -> tamper.apply(world, machine));
    clients = new SimClients("clients", world, cluster);
    operator = new Operator(world, cluster, clients);
    if (!voters.isEmpty()) {
      letJoinFirst(voters);
    }
    rest();
    spec = await(clients.create("test", program, partitions, false));
    space = await(clients.operator().space("test")).within(Duration.ofSeconds(50));
    rest();
  }

  private void letJoinFirst(Set<Integer> first) {
    cluster.nodes().stream().filter(it -> !first.contains(it.id())).forEach(SimNode::kill);
    cluster.await(
        "a control group",
        PROGRESS_NANOS,
        () ->
            cluster.map().isPresent() && placement(Group.CONTROL).replicas().containsAll(first)
                ? Optional.empty()
                : Optional.of("it lacks some of " + first));
    cluster.nodes().forEach(SimNode::start);
  }

  <T> T await(CompletableFuture<T> call) {
    return clients.await(call);
  }

  void rest() {
    cluster.await("rest", PROGRESS_NANOS, cluster::unrest);
  }

  /** Raises the level, and returns once every node and the script's client have heard of it. */
  void finalizeUpgrade() {
    var _ = await(operator.finalizeUpgrade());
    rest();
    var _ = await(clients.operator().currentMap());
  }

  void runFor(long nanos) {
    world.timeline().runFor(nanos);
  }

  /** Returns at the instant at which the client hears "finished". */
  void finish() {
    if (!await(space.await(Duration.ofSeconds(50))).finished()) {
      throw new SimulationFailure("the space did not finish" + cluster.describe());
    }
  }

  <T extends Record> List<T> readAll(Class<T> type) {
    return await(clients.insist(() -> space.readAll(Match.of(type))));
  }

  /** Deploys a program, and gives the space as a new client has it. */
  AsyncSpace deploy(Program program) {
    var deployed = await(clients.upgradeJudged(spec.id(), program));
    var other = new SimClients("other", world, cluster).operator();
    await(other.awaitRevision(deployed));
    return await(other.space("test"));
  }

  /** What {@code cluster status} would find. */
  Health health() {
    return cluster.health();
  }

  long clusterId() {
    return cluster.map().orElseThrow().cluster();
  }

  Group partition(int number) {
    return new Group(spec.id(), number);
  }

  SimNode leader(Group group) {
    cluster.await(
        "a leader",
        PROGRESS_NANOS,
        () -> cluster.leader(group).isPresent() ? Optional.empty() : Optional.of("none"));
    return cluster.leader(group).orElseThrow();
  }

  Placement placement(Group group) {
    return cluster.map().orElseThrow().placement(group).orElseThrow();
  }

  /** The placements of the groups whose replicas are moving. */
  List<Placement> moves() {
    List<Placement> moving = new ArrayList<>();
    cluster.map().orElseThrow().forEachGroup((_, placement) -> moving.add(placement));
    moving.removeIf(Placement::settled);
    return moving;
  }

  /** Cuts a node off from the others, though not from clients, until the result is run. */
  Runnable isolate(SimNode node) {
    List<String> one = List.of(node.address());
    List<String> all = cluster.nodes().stream().map(SimNode::address).toList();
    Runnable out = world.network().cut(one, all);
    Runnable in = world.network().cut(all, one);
    return () -> {
      out.run();
      in.run();
    };
  }

  List<Note> onePerPartition() {
    var type = space.type("Note");
    int count = spec.partitions();
    return IntStream.range(0, count)
        .mapToObj(partition ->
            LongStream.iterate(0, key -> key + 1)
                .filter(key -> type.partitionOf(new Key(key, 0), count) == partition)
                .mapToObj(key -> new Note(key, new long[1]))
                .findFirst()
                .orElseThrow())
        .toList();
  }
}
