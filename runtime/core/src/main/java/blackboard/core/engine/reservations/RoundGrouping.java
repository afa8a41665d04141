package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Lanes;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Post;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Decides which tasks share a round. A task takes along the followers in its lane that need no
 * other partitions. Taking turns costs a round for each change of partitions, so a busy lane goes
 * whole, to all that it needs, unless one of those is silent.
 */
final class RoundGrouping {
  private static final int TASKS_PER_PARTITION = 4096;
  private static final int MAX_TASKS = 1 << 15;

  /** Lanes as long as this tend to need the same partitions, and so share their rounds. */
  private static final int BUSY_TASKS_PER_PARTITION = 8;

  /** With so many followers in the average lane, all lanes count as busy. */
  private static final int DEEP_FOLLOWERS = 3;

  /** How a round gets its keys. */
  enum Manner {
    /** It tries for them if its tasks are spread over many, and else queues. */
    ANY,
    /**
     * It has a busy lane, which would end at the first key that it missed. So it queues as far as
     * its own partition, after which the lane's rivals are likely to be waiting behind it.
     */
    LANE,
    PATIENT
  }

  /** Tasks of one kind share their rounds. */
  record Kind(List<Integer> partitions, Manner manner) {}

  record Load(Kind kind, List<Task> tasks, Runnable endCharge) {}

  private record Convoy(Task head, List<Task> followers) {}

  private final int home;
  private final Lanes lanes;
  private final Post post;
  private final LoanBudget budget;
  final LoanSizes sizes;

  /** The tasks that were added in this batch. Their followers are known only as it ends. */
  private final List<Task> heads = new ArrayList<>();

  private final SequencedMap<Kind, ArrayDeque<Task>> gathering = new LinkedHashMap<>();
  private long count;
  private boolean waitsForRoom;
  private boolean waitsForAnswers;

  /** The followers of escorts, which would starve if their size parted them. */
  private final Set<Task> escorted = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Partitions that let a round wait too long, and have granted nothing since. */
  final Set<Integer> silent = new HashSet<>();

  RoundGrouping(int home, Lanes lanes, Post post) {
    this.home = home;
    this.lanes = lanes;
    this.post = post;
    budget = new LoanBudget(post.loanRoom());
    sizes = new LoanSizes(home, post.loanRoom());
  }

  void add(Task task) {
    heads.add(task);
    count++;
  }

  void forEachTask(Consumer<Task> visitor) {
    heads.forEach(visitor);
    gathering.values().forEach(tasks -> tasks.forEach(visitor));
  }

  long count() {
    return count;
  }

  boolean waitsForRoom() {
    return waitsForRoom;
  }

  boolean waitsForAnswers() {
    return waitsForAnswers;
  }

  /** Takes out the tasks of one round for each kind that has none under way, and has room. */
  List<Load> take(Set<Kind> underWay) {
    if (count == 0) {
      waitsForAnswers = false;
      return List.of();
    }
    gatherHeads();
    List<Kind> idle = worthStarting(underWay);
    var loads = new ArrayList<Load>();
    if (waitsForAnswers && idle.isEmpty() && underWay.isEmpty()) {
      loads.add(loneRound(gathering.firstEntry().getKey()));
    }
    int rounds = underWay.size() + idle.size();
    waitsForRoom =
        budget.refusesAny(() -> idle.forEach(it -> oneRound(it, rounds).ifPresent(loads::add)));
    if (waitsForRoom) {
      // Those that had no room come first next time.
      loads.forEach(load -> gathering.putLast(load.kind, waitingFor(load.kind)));
    }
    gathering.values().removeIf(ArrayDeque::isEmpty);
    return loads;
  }

  /**
   * Once room is short, none goes to rounds that would only wait for a lost partition. A widened
   * round starts even so, since its tasks part only when it is called off.
   */
  private List<Kind> worthStarting(Set<Kind> underWay) {
    List<Kind> idle = gathering.keySet().stream().filter(it -> !underWay.contains(it)).toList();
    if (!waitsForRoom && !waitsForAnswers) {
      return idle;
    }
    List<Kind> hopeful =
        idle.stream().filter(it -> it.manner != Manner.ANY || !isAnyUnreachable(it)).toList();
    waitsForAnswers = hopeful.size() < idle.size();
    return hopeful;
  }

  /**
   * A leader's only round tells what it waits for. It takes no room from those that can go on,
   * since an owner makes one task's grant wait if it must.
   */
  private Load loneRound(Kind kind) {
    Task task = waitingFor(kind).remove();
    escorted.remove(task);
    count--;
    return new Load(kind, List.of(task), () -> {});
  }

  private boolean isAnyUnreachable(Kind kind) {
    return kind.partitions.stream().anyMatch(it -> it != home && post.isUnreachable(it));
  }

  private ArrayDeque<Task> waitingFor(Kind kind) {
    return gathering.computeIfAbsent(kind, _ -> new ArrayDeque<>());
  }

  private Optional<Load> oneRound(Kind kind, int rounds) {
    ArrayDeque<Task> waiting = waitingFor(kind);
    long leastBytes = sizes.of(waiting.element());
    if (!budget.admits(leastBytes)) {
      return Optional.empty();
    }
    int usual = Math.min(MAX_TASKS, TASKS_PER_PARTITION * Math.max(2, kind.partitions.size()));
    LoanSizes.Portion portion =
        sizes.within(budget.usualBytes(rounds), budget::mostBytes, waiting, usual);
    int most = portion.count();
    var tasks = new ArrayList<Task>();
    do {
      tasks.add(waiting.remove());
      if (!escorted.isEmpty()) {
        escorted.remove(tasks.getLast());
      }
    } while (!waiting.isEmpty()
        && (tasks.size() < most || (tasks.size() < usual && escorted.contains(waiting.element())))
        && !tasks.getFirst().needsOwnRound
        && !waiting.element().needsOwnRound);
    count -= tasks.size();
    return Optional.of(new Load(kind, tasks, budget.charge(leastBytes, portion.bytes())));
  }

  private void gatherHeads() {
    boolean deep =
        lanes.count() > 1 && lanes.behindCount() >= DEEP_FOLLOWERS * (long) lanes.count();
    var pooled = new ArrayList<Convoy>();
    var pool = new TreeSet<Integer>();
    for (Task head : heads) {
      var convoy = new Convoy(head, lanes.followers(head, MAX_TASKS));
      SortedSet<Integer> own = partitionsOf(List.of(head));
      int length = convoy.followers.size();
      SortedSet<Integer> all = length == 0 ? own : partitionsOf(convoy.followers);
      boolean escorts = head.escorts;
      head.escorts = false;
      if (length == 0 || own.containsAll(all) || isAnySilent(own) || isAnySilent(all)) {
        queue(convoy, own, Manner.ANY);
        continue;
      }
      all.addAll(own);
      if (escorts) {
        queue(convoy, all, Manner.PATIENT);
        escorted.addAll(convoy.followers);
      } else if (length >= BUSY_TASKS_PER_PARTITION * all.size()
          || length > Math.max(1, lanes.count() / 2)) {
        queue(convoy, all, Manner.LANE);
      } else if (deep) {
        pooled.add(convoy);
        pool.addAll(all);
      } else {
        queue(convoy, own, Manner.ANY);
      }
    }
    pooled.forEach(convoy -> queue(convoy, pool, Manner.PATIENT));
    heads.clear();
  }

  private boolean isAnySilent(Set<Integer> partitions) {
    return !silent.isEmpty() && partitions.stream().anyMatch(silent::contains);
  }

  /** Whether a round goes to a partition that the first task of one of its lanes does not need. */
  boolean isWidened(Load load) {
    int width = load.kind.partitions.size();
    return load.kind.manner != Manner.ANY
        && load.tasks.stream()
            .anyMatch(
                task -> lanes.ahead(task) == null && partitionsOf(List.of(task)).size() < width);
  }

  private void queue(Convoy convoy, Set<Integer> partitions, Manner manner) {
    boolean queues = convoy.head.isPatient || (partitions.size() == 1 && partitions.contains(home));
    var kind = new Kind(List.copyOf(partitions), queues ? Manner.PATIENT : manner);
    ArrayDeque<Task> waiting = waitingFor(kind);
    waiting.add(convoy.head);
    for (Task task : convoy.followers) {
      if (!task.keys.stream().allMatch(need -> partitions.contains(need.partition()))) {
        return;
      }
      lanes.takeAlong(task);
      waiting.add(task);
      count++;
    }
  }

  private static SortedSet<Integer> partitionsOf(List<Task> tasks) {
    var partitions = new TreeSet<Integer>();
    for (Task task : tasks) {
      task.keys.forEach(need -> partitions.add(need.partition()));
    }
    return partitions;
  }
}
