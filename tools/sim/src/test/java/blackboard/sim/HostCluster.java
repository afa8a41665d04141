package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

import blackboard.core.host.Founder;
import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.core.host.Outcome;
import blackboard.core.host.Owner;
import blackboard.core.host.Threads;
import blackboard.core.limits.Limits;
import blackboard.core.log.Storage;
import blackboard.core.machine.Caller;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.Incarnation;
import blackboard.wire.memory.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Bare hosts with {@link ListMachine}s, placed by a map that every node can see. */
final class HostCluster {
  /** Where a group should be, and who holds a replica until it is there. */
  static final class Placement {
    long epoch;
    long reachedEpoch;
    List<Integer> voters;
    List<Founder> founders;
    final TreeSet<Integer> holders = new TreeSet<>();
  }

  FormatLevel level = FormatLevel.NEWEST;
  final World world;
  final List<Member> nodes = new ArrayList<>();
  final Map<Group, Placement> map = new TreeMap<>();

  /** The node that an operator has declared gone for good, or 0. */
  int gone;

  /** The nodes through which detours are sought. */
  List<Integer> bridges = List.of();

  private final Map<Group, List<Long>> histories = new TreeMap<>();

  HostCluster(long seed, int nodeCount, Consumer<String> log) {
    world = World.of(seed, log);
    IntStream.rangeClosed(1, nodeCount).forEach(id -> nodes.add(new Member(id)));
    nodes.forEach(Member::start);
    world.timeline().runFor(200 * MILLIS);
  }

  Member node(int id) {
    return nodes.get(id - 1);
  }

  Group found(List<Integer> voters) {
    Group group = new Group(1, map.size());
    Placement placement = new Placement();
    placement.voters = voters;
    placement.founders =
        voters.stream().map(id -> new Founder(id, node(id).storage.bootId())).toList();
    placement.holders.addAll(voters);
    map.put(group, placement);
    return group;
  }

  void move(Group group, List<Integer> voters) {
    Placement placement = map.get(group);
    placement.epoch++;
    placement.voters = voters;
    placement.founders = List.of();
    placement.holders.addAll(voters);
  }

  List<Long> history(Group group) {
    return histories.computeIfAbsent(group, _ -> new ArrayList<>());
  }

  /** The numbers that the next group's leader has been told of. */
  List<Long> posted(Group from) {
    return history(new Group(0, from.partition()));
  }

  List<GroupStatus> statuses(Group group) {
    return nodes.stream().flatMap(node -> node.status(group).stream()).toList();
  }

  int leader(Group group) {
    return statuses(group).stream()
        .filter(GroupStatus::serving)
        .mapToInt(GroupStatus::leader)
        .findFirst()
        .orElse(0);
  }

  /** Whether the group is where the map says, with every replica sure and up to date. */
  boolean isWhole(Group group) {
    Placement placement = map.get(group);
    return leader(group) != 0
        && placement.holders.size() == placement.voters.size()
        && placement.voters.stream()
            .map(this::node)
            .allMatch(node ->
                node.status(group).filter(GroupStatus::sure).isPresent()
                    && node.machines.get(group).committedCount() == history(group).size());
  }

  boolean await(BooleanSupplier goal, long limitMillis) {
    for (long waited = 0; waited < limitMillis && !goal.getAsBoolean(); waited += 10) {
      world.timeline().runFor(10 * MILLIS);
    }
    return goal.getAsBoolean();
  }

  /** Calls a group's leader by way of a node, and waits for the outcome. */
  Outcome call(int via, Group group, long number, long timeoutMillis) {
    List<Outcome> outcome = new ArrayList<>();
    node(via).call(group, number, timeoutMillis, outcome::add);
    world.timeline().runUntil(() -> !outcome.isEmpty(), 60 * SECONDS);
    return outcome.getFirst();
  }

  final class Member implements Owner {
    final int id;
    final SimDisk disk = new SimDisk(world.dice().fork(), world.coverage());
    final Map<Group, ListMachine> machines = new TreeMap<>();
    SimProcess process;
    Storage storage;
    Host host;
    long backgroundDelayNanos;

    Member(int id) {
      this.id = id;
    }

    String address() {
      return "node" + id + ":1";
    }

    void start() {
      SimProcess life =
          new SimProcess(
              address(),
              world,
              failure -> {
                throw failure;
              });
      process = life;
      Weather weather = world.weather();
      Dice random = world.dice().fork();
      var background = life.thread(() -> weather.workNanos() + backgroundDelayNanos);
      var pool = life.pool(weather::workNanos);
      storage =
          Storage.open(
              disk.mount(() -> {}, () -> {}),
              life,
              life.thread(weather::syncNanos),
              background,
              random,
              new Storage.Options(16 << 10, 48 << 10, 0, 8 << 20));
      Limits limits = new Limits(200, 200, 5, 8 << 10, 64 << 10, 16 << 10);
      Threads threads = new Threads(pool, pool, background);
      host =
          new Host(
              7,
              id,
              address(),
              life,
              storage,
              threads,
              random,
              limits,
              Account.forHeap(1L << 30),
              this);
      world.network().listen(life, host);
      life.execute(this::followMap);
    }

    void kill() {
      process.die(false);
    }

    void losePower() {
      process.die(true);
      disk.loseUnsynced();
      disk.loseWitness();
    }

    Optional<GroupStatus> status(Group group) {
      return process.alive() ? host.status(group) : Optional.empty();
    }

    void call(Group group, long number, long timeoutMillis, Consumer<Outcome> done) {
      Host caller = host;
      process.execute(
          () -> caller.callLeader(group, ListMachine.encode(number), timeoutMillis, done));
    }

    private void followMap() {
      process.schedule(100, this::followMap);
      map.forEach(this::follow);
    }

    private void follow(Group group, Placement placement) {
      if (!placement.holders.contains(id)) {
        if (host.stored().contains(group)) {
          host.drop(group);
        }
        return;
      }
      if (!host.isOpen(group)) {
        Group next = new Group(1, (group.partition() + 1) % map.size());
        machines.put(group, new ListMachine(group, next, HostCluster.this::history));
        host.open(group, machines.get(group), placement.founders);
      }
      host.fence(group, placement.reachedEpoch);
      host.place(group, placement.epoch, placement.voters);
      GroupStatus status = host.status(group).orElseThrow();
      if (status.waitingFor().contains(gone)) {
        nodes.stream()
            .filter(survivor -> survivor.process.alive())
            .forEach(survivor ->
                survivor.host.losses(group).ifPresent(it -> it.declareGone(gone, 0, 0)));
      }
      if (status.serving() && status.placementEpoch() == placement.epoch) {
        placement.reachedEpoch = placement.epoch;
        placement.holders.retainAll(placement.voters);
      }
    }

    @Override
    public FormatLevel level() {
      return level;
    }

    @Override
    public Incarnation incarnation() {
      return new Incarnation(id, 0, address(), List.of(), 0);
    }

    @Override
    public Optional<String> address(int node) {
      return Optional.of(node(node).address());
    }

    @Override
    public List<Integer> nodes() {
      return bridges;
    }

    @Override
    public List<Integer> replicas(Group group) {
      return List.copyOf(map.get(group).holders);
    }

    @Override
    public void call(Caller caller, byte[] body) {
      caller.answer(body);
    }

    @Override
    public void changed(Group group) {
      world.note("node " + id + ": " + host.status(group).orElse(null));
    }

    @Override
    public void note(String event) {
      world.note("node " + id + ": " + event);
    }
  }
}
