package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.TupleOverheads;
import blackboard.program.RuleDef;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tasks that are not tried, since their rule has as many blocked or held ones as there is room
 * for. Here they cost nothing beyond their {@link TupleOverheads}. They keep their order among
 * themselves, and other rules go on, which may be what makes room. Only a task in strict order
 * waits with another rule's, if one of those is ahead of it at its key.
 */
public final class UntriedTasks {
  private static final Comparator<Task> ORDER =
      Comparator.<Task>comparingLong(task -> task.priority)
          .thenComparing(Task::compareTimes)
          .thenComparing(Agenda::compare);

  private static final int NO_QUEUE = -1;

  private final Context context;
  private final TaskMemory memory;
  private final Agenda agenda;
  private final List<PriorityQueue<Task>> byRule;
  private final List<RuleDef> rules;
  private final List<RuleDef> strictRules;
  private final int[] strictBags;
  private final Runnable storeArrivals;
  private long count;

  public UntriedTasks(
      Context context,
      TaskMemory memory,
      Agenda agenda,
      List<RuleDef> rules,
      Runnable storeArrivals) {
    this.context = context;
    this.memory = memory;
    this.agenda = agenda;
    this.storeArrivals = storeArrivals;
    byRule = Stream.generate(() -> new PriorityQueue<>(1, ORDER)).limit(rules.size()).toList();
    this.rules = rules;
    strictRules = rules.stream().filter(RuleDef::keepsStrictOrder).toList();
    strictBags = strictRules.stream().mapToInt(it -> it.trigger().id()).distinct().toArray();
  }

  /** Takes a task whose turn has come, if it must wait. One that has had a turn never must. */
  public boolean keeps(Task task) {
    int queue = task.hadTurn || task.wasWoken() ? NO_QUEUE : queueFor(task);
    if (queue == NO_QUEUE) {
      task.hadTurn = true;
      return false;
    }
    agenda.lanes.leave(task);
    task.wait = null;
    byRule.get(queue).add(task);
    count++;
    return true;
  }

  private int queueFor(Task task) {
    int own = task.rule.index();
    if (count > 0 && task.rule.keepsStrictOrder()) {
      for (RuleDef rule : strictRules) {
        if (rule.index() != own && mayHaveOlderAtKey(rule.index(), task)) {
          return rule.index();
        }
      }
    }
    return memory.isFullFor(own) || (count > 0 && isBehind(task)) ? own : NO_QUEUE;
  }

  /**
   * Asks the store, since an index of these tasks would take memory. Tasks at other keys must go
   * on, as they may be what makes room.
   */
  private boolean mayHaveOlderAtKey(int queue, Task task) {
    Task first = byRule.get(queue).peek();
    if (first == null || first.age >= task.age) {
      return false;
    }
    storeArrivals.run();
    return Arrays.stream(strictBags)
        .mapToObj(bag -> context.store.firstAt(Trees.tuples(bag), task.high, task.low, first.age))
        .anyMatch(row -> row != null && row.row() < task.age);
  }

  private boolean isBehind(Task task) {
    Task first = byRule.get(task.rule.index()).peek();
    return first != null && ORDER.compare(first, task) < 0;
  }

  /** Readies the first task of each rule that has room again. */
  public void release() {
    for (int rule = 0; count > 0 && rule < byRule.size(); rule++) {
      if (mayRelease(rule)) {
        count--;
        agenda.add(byRule.get(rule).remove());
      }
    }
  }

  public boolean hasWork() {
    return count > 0 && IntStream.range(0, byRule.size()).anyMatch(this::mayRelease);
  }

  private boolean mayRelease(int rule) {
    return !byRule.get(rule).isEmpty() && !memory.isFullFor(rule);
  }

  public long count() {
    return count;
  }

  /** Which rule has overflowed, in words for a user. */
  public Optional<String> shortage() {
    return rules.stream()
        .filter(rule -> !byRule.get(rule.index()).isEmpty())
        .findFirst()
        .map(rule ->
            "rule %s tries no more tasks while its waiting ones hold %d MiB"
                .formatted(rule.name(), memory.bytesOf(rule.index()) >> 20));
  }

  void forEach(Consumer<Task> visitor) {
    byRule.forEach(tasks -> tasks.forEach(visitor));
  }
}
