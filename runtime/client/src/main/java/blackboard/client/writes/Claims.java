package blackboard.client.writes;

import blackboard.wire.space.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What some unfinished changes touch, so that a later change can tell whether it may pass them. */
final class Claims {
  /**
   * What one change touches.
   *
   * @param call stands for its call, whose pieces must keep their order too
   * @param keys null if they are not known, and so may be any
   */
  record Scope(Object call, @Nullable List<Key> keys) {}

  private final Map<Object, Integer> counts = new HashMap<>();
  private int unknown;

  void add(Scope scope) {
    count(scope, 1);
  }

  void remove(Scope scope) {
    count(scope, -1);
  }

  boolean overlap(Scope scope) {
    if (counts.isEmpty()) return false;
    List<Key> keys = scope.keys();
    return unknown > 0
        || keys == null
        || counts.containsKey(scope.call())
        || keys.stream().anyMatch(counts::containsKey);
  }

  private void count(Scope scope, int change) {
    countOne(scope.call(), change);
    List<Key> keys = scope.keys();
    if (keys == null) {
      unknown += change;
    } else {
      keys.forEach(key -> countOne(key, change));
    }
  }

  private void countOne(Object claimed, int change) {
    if (counts.merge(claimed, change, Integer::sum) == 0) counts.remove(claimed);
  }
}
