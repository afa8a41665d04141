package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.TupleOverheads;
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
 * themselves, and other rules go on, which may be what makes room.
 */
public final class UntriedTasks {
  private static final Comparator<Task> ORDER =
      Comparator.<Task>comparingLong(task -> task.priority)
          .thenComparing(Task::compareTimes)
          .thenComparing(Agenda::compare);

  private final TaskMemory memory;
  private final Agenda agenda;
  private final List<PriorityQueue<Task>> byRule;
  private long count;

  public UntriedTasks(TaskMemory memory, Agenda agenda, int ruleCount) {
    this.memory = memory;
    this.agenda = agenda;
    byRule = Stream.generate(() -> new PriorityQueue<>(1, ORDER)).limit(ruleCount).toList();
  }

  /** Takes a task whose turn has come, if it must wait. One that has had a turn never must. */
  public boolean keeps(Task task) {
    int rule = task.rule.index();
    if (task.hadTurn || !(memory.isFullFor(rule) || (count > 0 && isBehind(task)))) {
      task.hadTurn = true;
      return false;
    }
    agenda.lanes.leave(task);
    task.wait = null;
    byRule.get(rule).add(task);
    count++;
    return true;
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
    return byRule.stream()
        .filter(tasks -> !tasks.isEmpty())
        .findFirst()
        .map(tasks -> tasks.element().rule)
        .map(rule ->
            "rule %s tries no more tasks while its waiting ones hold %d MiB"
                .formatted(rule.name(), memory.bytesOf(rule.index()) >> 20));
  }

  void forEach(Consumer<Task> visitor) {
    byRule.forEach(tasks -> tasks.forEach(visitor));
  }
}
