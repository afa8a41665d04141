package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Spot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The tasks that could have fired, and have let the dozers at their key be tried first. While none
 * of such a task's keys changes, those dozers have seen just what it will see, so it may pass them.
 */
final class Yields {
  private final IdentityHashMap<Task, List<Need>> keysOf = new IdentityHashMap<>();
  private final Map<Spot, List<Task>> bySpot = new HashMap<>();
  private final Consumer<Need> abandoned;

  /** {@code abandoned} hears of each key that no such task has any longer. */
  Yields(Consumer<Need> abandoned) {
    this.abandoned = abandoned;
  }

  void begin(Task task, List<Need> keys) {
    keysOf.put(task, keys);
    keys.forEach(need -> bySpot.computeIfAbsent(need.spot(), _ -> new ArrayList<>(1)).add(task));
  }

  boolean has(Task task) {
    return keysOf.containsKey(task);
  }

  boolean watches(Spot spot) {
    return !bySpot.isEmpty() && bySpot.containsKey(spot);
  }

  void changed(Spot spot) {
    if (!bySpot.isEmpty()) {
      List.copyOf(bySpot.getOrDefault(spot, List.of())).forEach(this::end);
    }
  }

  void end(Task task) {
    List<Need> keys = keysOf.isEmpty() ? null : keysOf.remove(task);
    if (keys == null) {
      return;
    }
    for (Need need : keys) {
      bySpot.computeIfPresent(
          need.spot(), (_, tasks) -> tasks.remove(task) && tasks.isEmpty() ? null : tasks);
      if (!watches(need.spot())) {
        abandoned.accept(need);
      }
    }
  }
}
