package blackboard.core.engine.scheduling;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait for a time or for one stage. A tuple does not know its tasks, so they stay here
 * when it is consumed or merged. Whenever they have doubled, each new task therefore pays for a
 * look at a few old ones, and those that are of no use go.
 */
final class Postponed {
  private static final int FEWEST_SWEPT = 2048;
  private static final int LOOKS_PER_TASK = 4;

  /** Two tasks with these would do the same. */
  private record Subject(
      int rule, long high, long low, long row, long dueMillis, int stage, long priority) {}

  static final Comparator<Task> BY_TIME =
      ((Comparator<Task>) Task::compareTimes).thenComparing(Agenda::compare);

  private final boolean areTimers;
  private final Predicate<Task> isCurrent;
  private Queue<Task> kept;
  private Queue<Task> unswept;
  private int sweepAt = FEWEST_SWEPT;
  private Set<Subject> seen = new HashSet<>();
  private long seenDueMillis;

  Postponed(boolean areTimers, Predicate<Task> isCurrent) {
    this.areTimers = areTimers;
    this.isCurrent = isCurrent;
    kept = newQueue();
    unswept = newQueue();
  }

  private Queue<Task> newQueue() {
    return areTimers ? new PriorityQueue<>(BY_TIME) : new ArrayDeque<>();
  }

  void add(Task task) {
    // The new task is not judged yet, since its trigger may still be on its way to the store.
    if (!unswept.isEmpty() || kept.size() >= sweepAt) {
      sweepSome();
    }
    kept.add(task);
  }

  private void sweepSome() {
    if (unswept.isEmpty()) {
      unswept = kept;
      kept = newQueue();
      seen = new HashSet<>();
    }
    for (int i = 0; i < LOOKS_PER_TASK && !unswept.isEmpty(); i++) {
      Task task = unswept.remove();
      if (areTimers && task.dueMillis != seenDueMillis) {
        // Twins are due together, so those of earlier times need not be remembered.
        seenDueMillis = task.dueMillis;
        seen = new HashSet<>();
      }
      // A crowd must hear how the task that it woke has fared.
      if (task.wokenBy() != null || (isCurrent.test(task) && isFirstOfItsKind(task))) {
        kept.add(task);
      }
    }
    if (unswept.isEmpty()) {
      sweepAt = Math.max(FEWEST_SWEPT, 2 * kept.size());
      unswept = newQueue();
      seen = new HashSet<>();
    }
  }

  private boolean isFirstOfItsKind(Task task) {
    return seen.add(
        new Subject(
            task.rule.index(),
            task.high,
            task.low,
            task.row,
            task.dueMillis,
            task.stage,
            task.priority));
  }

  /** Lets a visitor change each timer's time. */
  void reschedule(Consumer<Task> change) {
    Queue<Task> all = newQueue();
    forEach(change.andThen(all::add));
    kept = all;
    unswept = newQueue();
  }

  /** For timers alone. */
  long firstDueMillis() {
    return Math.min(dueMillis(kept.peek()), dueMillis(unswept.peek()));
  }

  Task removeFirstDue() {
    return (!unswept.isEmpty()
                && (kept.isEmpty() || Task.compareTimes(unswept.element(), kept.element()) <= 0)
            ? unswept
            : kept)
        .remove();
  }

  private static long dueMillis(@Nullable Task task) {
    return task == null ? Long.MAX_VALUE : task.dueMillis;
  }

  void forEach(Consumer<Task> visitor) {
    unswept.forEach(visitor);
    kept.forEach(visitor);
  }

  int size() {
    return kept.size() + unswept.size();
  }
}
