package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.api.Program;
import blackboard.core.health.Health;
import blackboard.core.machine.Machine;
import blackboard.program.Layout;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The nodes of one simulation, and what an observer of all of them at once can tell. */
final class SimCluster {
  private static final long LOOK_NANOS = 50 * MILLIS;

  private record Loading(int program, Layout layout) {}

  private final World world;
  private final Sizes sizes;
  private final Auditor auditor;
  private final LevelAudit levels;
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<Program> programs = new ArrayList<>();
  private final Map<Loading, Schema> schemas = new HashMap<>();
  private final Map<ByteBuffer, Schema> realPrograms = new HashMap<>();
  private final Set<Integer> drained = new TreeSet<>();
  private Optional<ClusterMap> newestMap = Optional.empty();
  private final Map<Integer, SimNode> byId = new HashMap<>();
  private boolean mayPickIds;
  private boolean picksIds;
  private boolean created;

  /** How many replicas each new space asks for. */
  int replicas = ClusterMap.USUAL_REPLICAS;

  SimCluster(World world, Sizes sizes, int nodeCount, UnaryOperator<Machine> tamper) {
    this.world = world;
    this.sizes = sizes;
    levels = new LevelAudit(world, sizes.firstLevel());
    auditor = new Auditor(world, levels, tamper);
    for (int i = 0; i < nodeCount; i++) {
      add();
    }
  }

  SimNode add() {
    SimNode node = new SimNode(nodes.size() + 1, this, world);
    if (!picksIds()) {
      // A lost machine's request to join may have come after its removal, and taken a new id.
      assign(byId.keySet().stream().reduce(nodes.size(), Math::max) + 1, node);
    }
    nodes.add(node);
    node.start();
    return node;
  }

  /** Has machines start without being told an id, once all that were told one have joined. */
  void letPickIds() {
    mayPickIds = true;
  }

  boolean picksIds() {
    picksIds = picksIds || (mayPickIds && nodes.stream().allMatch(SimNode::hasServed));
    return picksIds;
  }

  /** No id may ever stand for two machines. */
  void assign(int id, SimNode machine) {
    SimNode owner = byId.computeIfAbsent(id, _ -> machine);
    if (!owner.equals(machine)) {
      throw new SimulationFailure(
          machine.address() + " was given the id " + id + " of " + owner.address());
    }
    machine.noteId(id);
  }

  /** Every machine that there has been, oldest first. */
  List<SimNode> nodes() {
    return nodes;
  }

  SimNode node(int id) {
    return Objects.requireNonNull(byId.get(id));
  }

  /** The nodes that have not been asked to leave. */
  List<SimNode> staying() {
    return nodes.stream().filter(node -> !drained.contains(node.id())).toList();
  }

  Sizes sizes() {
    return sizes;
  }

  LevelAudit levels() {
    return levels;
  }

  Auditor auditor() {
    return auditor;
  }

  boolean isCreated() {
    return created;
  }

  void markCreated() {
    created = true;
  }

  void markDrained(int id) {
    drained.add(id);
  }

  boolean wasDrained(int id) {
    return drained.contains(id);
  }

  /** Stands in for a program's jar: nodes here share the program itself. */
  byte[] jarOf(Program program) {
    if (!programs.contains(program)) {
      programs.add(program);
    }
    return Integer.toString(programs.indexOf(program)).getBytes(UTF_8);
  }

  Schema load(byte[] jar, Layout layout) {
    if (!Character.isDigit(jar[0])) {
      // A data folder that a real node wrote has real jars.
      return realPrograms.computeIfAbsent(ByteBuffer.wrap(jar), _ -> Programs.load(jar, layout));
    }
    int number = Integer.parseInt(new String(jar, UTF_8));
    return schemas.computeIfAbsent(
        new Loading(number, layout), _ -> Schema.of(programs.get(number), layout));
  }

  /** The newest map that any node has been seen to hold. */
  Optional<ClusterMap> map() {
    List<ClusterMap> maps = new ArrayList<>(newestMap.stream().toList());
    nodes.forEach(node -> node.map().ifPresent(maps::add));
    newestMap = maps.stream().max(Comparator.comparingLong(ClusterMap::version));
    for (Member member : newestMap.map(ClusterMap::members).orElse(List.of())) {
      nodes.stream()
          .filter(node -> node.address().equals(member.address()))
          .forEach(node -> assign(member.id(), node));
    }
    return newestMap;
  }

  /** The newest map that a running node holds, which is all that a command can go by. */
  Optional<ClusterMap> liveMap() {
    return nodes.stream()
        .flatMap(node -> node.map().stream())
        .max(Comparator.comparingLong(ClusterMap::version));
  }

  Optional<SimNode> leader(Group group) {
    return nodes.stream()
        .filter(node -> node.replica(group).map(Auditor.Replica::leads).orElse(false))
        .findFirst();
  }

  /** Whether a node holds every replica that it should, and is sure of each. */
  boolean isSound(SimNode node) {
    Optional<ClusterMap> map = map();
    Optional<NodeStatus> status = node.status();
    if (map.isEmpty() || status.isEmpty() || status.get().mapVersion() < map.get().version()) {
      return node.hasLeft() && map.flatMap(it -> it.member(node.id())).isEmpty();
    }
    Set<Group> unsure = new TreeSet<>();
    map.get()
        .forEachGroup((group, placement) -> {
          if (placement.holds(node.id())) {
            unsure.add(group);
          }
        });
    status.get().replicas().stream()
        .filter(it -> it.sure())
        .forEach(it -> unsure.remove(it.group()));
    return unsure.isEmpty();
  }

  /** Whether each of a node's replicas has all that its group has committed. */
  boolean isCurrentEverywhere(SimNode node) {
    return node.status().stream()
        .flatMap(status -> status.replicas().stream())
        .allMatch(it -> node.replica(it.group()).map(Auditor.Replica::isCurrent).orElse(false));
  }

  /** Why the cluster is not yet at rest: all nodes in, all moves done, all replicas current. */
  Optional<String> unrest() {
    if (map().isEmpty()) {
      return Optional.of("no node has a map");
    }
    ClusterMap map = map().orElseThrow();
    for (SimNode node : nodes) {
      Optional<Member> member = map.member(node.id());
      if (wasDrained(node.id()) ? member.isPresent() : !map.isUp(node.id()) || !isSound(node)) {
        return Optional.of(node + " is not sound: " + member);
      }
    }
    List<String> reasons = new ArrayList<>();
    map.forEachGroup((group, placement) -> unrest(group, placement).ifPresent(reasons::add));
    return reasons.stream().findFirst();
  }

  private Optional<String> unrest(Group group, Placement placement) {
    boolean atRest =
        placement.settled()
            && placement.replicas().size() >= Math.min(3, staying().size())
            && leader(group).isPresent()
            && placement.replicas().stream()
                .allMatch(id -> node(id).replica(group).map(it -> it.isCurrent()).orElse(false));
    return atRest ? Optional.empty() : Optional.of(group + " is not at rest in " + placement);
  }

  /** Runs until there is no complaint, or fails with the last one. */
  void await(String goal, long limitNanos, Supplier<Optional<String>> complaint) {
    long end = world.timeline().nanos() + limitNanos;
    for (var last = complaint.get(); last.isPresent(); last = complaint.get()) {
      if (world.timeline().nanos() >= end) {
        throw new SimulationFailure("no progress towards " + goal + ": " + last.get() + describe());
      }
      world.timeline().runFor(LOOK_NANOS);
    }
  }

  /** What {@code cluster status} would find. */
  Health health() {
    return Health.diagnosed(
        map().orElseThrow(), nodes.stream().flatMap(node -> node.diagnosis().stream()).toList());
  }

  /** To be called at rest. */
  void checkReplicasAgree() {
    map()
        .orElseThrow()
        .forEachGroup((group, placement) -> {
          long states =
              placement.replicas().stream()
                  .map(id -> node(id).replica(group).orElseThrow().stateChecksum())
                  .distinct()
                  .count();
          if (states != 1) {
            throw new SimulationFailure(
                "the replicas of " + group + " differ after the same entries");
          }
        });
  }

  String describe() {
    StringBuilder text = new StringBuilder();
    map().ifPresent(map -> map.forEachGroup((g, at) -> text.append("\n  " + g + " " + at)));
    for (SimNode node : nodes) {
      text.append("\n  " + node + (node.isRunning() ? "" : " is stopped"));
      node.status()
          .ifPresent(status -> {
            text.append(" has map " + status.mapVersion() + " " + status.problems());
            status.replicas().forEach(replica -> text.append("\n    " + replica));
          });
    }
    return text.toString();
  }
}
