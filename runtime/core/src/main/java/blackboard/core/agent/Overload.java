package blackboard.core.agent;

import blackboard.core.health.Capacities;
import blackboard.core.partition.Partition;
import blackboard.core.room.Quota;
import blackboard.core.room.Remedy;
import blackboard.wire.Group;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says what a node has no room for, and which of its spaces need their operator: in its status and,
 * as it begins and ends, in its log.
 */
final class Overload {
  /** More than any node has, and no sum of such overflows. */
  private static final long MOST_GROWTH_BYTES = 1L << 44;

  private record Replica(Partition partition, LocalSpace space) {}

  private final NodeParts parts;
  private final Predicate<Group> isOutgrown;
  private final TreeMap<Group, Replica> replicas = new TreeMap<>();
  private Map<String, String> logged = Map.of();
  private Map<String, String> loggedNeeds = Map.of();

  Overload(NodeParts parts, Predicate<Group> isOutgrown) {
    this.isOutgrown = isOutgrown;
    this.parts = parts;
  }

  void add(Group group, Partition partition, LocalSpace space) {
    replicas.put(group, new Replica(partition, space));
  }

  void remove(Group group) {
    replicas.remove(group);
  }

  /** Whether writes to some space are refused here. */
  boolean isFull() {
    return parts.full().isPresent()
        || replicas.values().stream().anyMatch(each -> each.space.quota().full().isPresent());
  }

  /** Whether they soon may be. A write is refused while a little of its space's quota is left. */
  boolean isNearlyFull() {
    double leastBytes = (1 - Capacities.MOST_FILL) * Quota.ofLoneSpace(parts.memory());
    return parts.full().isPresent()
        || replicas.values().stream().anyMatch(each -> each.space.quota().freeBytes() < leastBytes);
  }

  NodeLoad.Spare spare() {
    var fullSpaces = new TreeSet<Integer>();
    long bytes = new Quota(parts.memory()).freeBytes();
    long diskBytes = parts.storage().capacityBytes();
    for (var entry : replicas.entrySet()) {
      long freeBytes = entry.getValue().space.quota().freeBytes();
      diskBytes -= entry.getValue().partition.load().sizeBytes();
      if (freeBytes > 0) {
        bytes = Math.min(bytes, freeBytes);
      } else {
        fullSpaces.add(entry.getKey().space());
      }
    }
    return fullSpaces.isEmpty() || parts.full().isPresent()
        ? NodeLoad.Spare.NONE
        : new NodeLoad.Spare(Math.max(0, Math.min(bytes, diskBytes)), List.copyOf(fullSpaces));
  }

  /** It checks and charges in one step, so two deploys cannot count on the same room. */
  NodeReply reserve(NodeRequest.Reserve request, Consumer<Group> wake) {
    Account account = parts.memory();
    var growths = new LinkedHashMap<Group, Long>();
    long freeBytes = account.tuplesLimitBytes() - account.heldBytes(Use.TUPLES);
    for (int partition = 0; partition < request.growthBytes().size(); partition++) {
      var group = new Group(request.space(), partition);
      Replica replica = replicas.get(group);
      if (replica != null) {
        growths.put(group, Math.clamp(request.growthBytes().get(partition), 0, MOST_GROWTH_BYTES));
        freeBytes += replica.partition.reservedBytes();
      }
    }
    long wantedBytes = growths.values().stream().mapToLong(Long::longValue).sum();
    if (wantedBytes > Math.max(0, freeBytes)) {
      return new NodeReply.NoRoom(wantedBytes, Math.max(0, freeBytes));
    }
    growths.forEach((group, bytes) -> {
      Objects.requireNonNull(replicas.get(group)).partition.reserve(request.heldRevision(), bytes);
      wake.accept(group);
    });
    return new NodeReply.Noted();
  }

  List<String> problems() {
    return Stream.concat(bySubject().values().stream(), needs().values().stream()).toList();
  }

  NodeStatus.Memory memory() {
    Account account = parts.memory();
    return new NodeStatus.Memory(
        account.limitBytes(),
        Stream.of(Use.values())
            .map(use -> new NodeStatus.Held(use.label(), account.heldBytes(use)))
            .toList(),
        account.refusals(),
        List.copyOf(ofSpaces().values()));
  }

  void beat() {
    logged = log(logged.keySet(), bySubject(), " is no longer short of room");
    loggedNeeds = log(loggedNeeds.keySet(), needs(), " no longer needs its operator");
  }

  private Map<String, String> log(Set<String> before, Map<String, String> now, String end) {
    now.forEach((subject, problem) -> {
      if (!before.contains(subject)) {
        parts.events().log(problem);
      }
    });
    before.stream()
        .filter(subject -> !now.containsKey(subject))
        .forEach(subject -> parts.events().log(subject + end));
    return now;
  }

  private Map<String, String> needs() {
    var needs = new LinkedHashMap<String, String>();
    for (Replica replica : replicas.values()) {
      String name = replica.space.name();
      replica
          .partition
          .load()
          .needForOperator()
          .ifPresent(why -> needs.putIfAbsent("space " + name, NodeStatus.needOf(name, why)));
    }
    return needs;
  }

  private Map<String, String> bySubject() {
    var problems = new LinkedHashMap<String, String>();
    parts.storage().full().ifPresent(why -> problems.put("its disk", why));
    parts.heapFull().get().ifPresent(why -> problems.put("its heap", why));
    problems.putAll(ofSpaces());
    replicas.forEach((group, replica) -> {
      if (isOutgrown.test(group)) {
        String subject = "its copy of space " + replica.space.name();
        problems.put(subject, subject + " is behind, with no room to catch up; " + Remedy.USUAL);
      }
    });
    return problems;
  }

  private Map<String, String> ofSpaces() {
    var problems = new LinkedHashMap<String, String>();
    for (Replica replica : replicas.values()) {
      String space = "space " + replica.space.name();
      if (!problems.containsKey(space)) {
        replica
            .space
            .quota()
            .full()
            .map(why -> Remedy.fit(why, replica.space))
            .ifPresent(why -> problems.put(space, space + " takes no writes: " + why));
      }
      replica
          .partition
          .load()
          .stall()
          .ifPresent(why ->
              problems.putIfAbsent("a rule of " + space, space + " makes no progress: " + why));
    }
    return problems;
  }
}
