package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Spot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tasks that cannot fire until some key changes. They cost nothing until it does. */
public final class Blocked {
  private record Trigger(int type, long high, long low, long row) {
    static Trigger of(Task task) {
      return new Trigger(task.type(), task.high, task.low, task.row);
    }
  }

  private final Map<Spot, Set<Task>> bySpot = new HashMap<>();
  private final Map<Trigger, List<Task>> byTrigger = new HashMap<>();
  private final SequencedSet<Task> withSeveralKeys = new LinkedHashSet<>();
  private final long[] countByRule;
  private final TaskMemory memory;
  private final Consumer<Need> abandoned;
  private final Consumer<Crowd> emptied;

  /**
   * {@code abandoned} hears of each key whose last task left for another reason than its change.
   */
  public Blocked(
      int ruleCount, TaskMemory memory, Consumer<Need> abandoned, Consumer<Crowd> emptied) {
    this.memory = memory;
    this.emptied = emptied;
    this.countByRule = new long[ruleCount];
    this.abandoned = abandoned;
  }

  public boolean isEmpty() {
    return byTrigger.isEmpty();
  }

  public boolean waitsOn(Spot spot) {
    return !isEmpty() && bySpot.containsKey(spot);
  }

  public long count(int rule) {
    return countByRule[rule];
  }

  public long count() {
    return Arrays.stream(countByRule).sum();
  }

  public List<Task> of(int type, long high, long low, long row) {
    return byTrigger.getOrDefault(new Trigger(type, high, low, row), List.of());
  }

  public boolean has(Task task) {
    return of(task.type(), task.high, task.low, task.row).contains(task);
  }

  /** Of those, the one that has been blocked longest. */
  Task firstWithSeveralKeys() {
    return withSeveralKeys.getFirst();
  }

  /** Blocks a task on its {@link Task#keys}, in place of any repeat of it that was blocked. */
  public void add(Task task) {
    for (Need need : task.keys) {
      bySpot.compute(need.spot(), (_, tasks) -> with(tasks, task));
    }
    for (Task other : List.copyOf(of(task.type(), task.high, task.low, task.row))) {
      if (other.rule == task.rule) {
        remove(other);
      }
    }
    byTrigger.computeIfAbsent(Trigger.of(task), _ -> new ArrayList<>(1)).add(task);
    countByRule[task.rule.index()]++;
    if (task.keys.size() > 1) {
      withSeveralKeys.add(task);
    }
    memory.blocked(task);
  }

  /** Most keys have one task, which an immutable set holds in an eighth of the memory. */
  private static Set<Task> with(@Nullable Set<Task> tasks, Task task) {
    if (tasks == null) {
      return Set.of(task);
    }
    Set<Task> more = tasks.size() == 1 ? new LinkedHashSet<>(tasks) : tasks;
    more.add(task);
    return more;
  }

  /** Frees the tasks that wait on a key, longest waiting first. */
  public void wake(Spot spot, Consumer<Task> woken) {
    Set<Task> tasks = bySpot.remove(spot);
    if (tasks != null) {
      for (Task task : tasks) {
        remove(task);
        woken.accept(task);
      }
    }
  }

  /** Forgets the tasks of a trigger that is gone or has changed; returns whether it had any. */
  public boolean drop(int type, long high, long low, long row) {
    if (isEmpty()) {
      return false;
    }
    List<Task> tasks = List.copyOf(of(type, high, low, row));
    tasks.forEach(this::remove);
    return !tasks.isEmpty();
  }

  public void remove(Task task) {
    Crowd crowd = task.waiting().crowd;
    if (crowd != null) {
      crowd.remove(task);
      if (crowd.isIdle()) {
        emptied.accept(crowd);
      }
    }
    byTrigger.computeIfPresent(
        Trigger.of(task), (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
    countByRule[task.rule.index()]--;
    if (task.keys.size() > 1) {
      withSeveralKeys.remove(task);
    }
    memory.release(task);
    for (Need need : task.keys) {
      Set<Task> tasks = bySpot.get(need.spot());
      if (tasks == null || !tasks.contains(task)) {
        continue;
      }
      if (tasks.size() > 1) {
        tasks.remove(task);
      } else {
        bySpot.remove(need.spot());
        abandoned.accept(need);
      }
    }
  }
}
