package blackboard.node.cluster;

import blackboard.core.limits.Eras;
import blackboard.wire.control.ClusterMap;
import java.util.Collection;
import java.util.List;

/**
 * The nodes that a command means to be rid of. An id may be given out again while it waits, so each
 * stands for the member that had it when the command began.
 */
record Leavers(List<Integer> ids, ClusterMap before) {
  static Leavers of(Collection<Integer> ids, ClusterMap before) {
    return new Leavers(List.copyOf(ids), before);
  }

  /** Those that are still members. */
  List<Integer> stillIn(ClusterMap map) {
    return notSucceededIn(map).stream().filter(id -> map.member(id).isPresent()).toList();
  }

  /** Those whose ids no later member has. */
  List<Integer> notSucceededIn(ClusterMap map) {
    return ids.stream()
        .filter(id -> map.member(id).isEmpty() || map.roll().since(id) == before.roll().since(id))
        .toList();
  }

  /** Whether one may be missing from the map only because the entry that admitted it was lost. */
  boolean mayBeUnknown(int id) {
    return before.member(id).isEmpty() && Eras.of(before.term()) > 0;
  }

  /**
   * Whether an operator gave up on one, or may have: of one that had left, only the id is known.
   */
  boolean wasRemoved(int id, ClusterMap map) {
    return map.roll().removals().stream()
        .anyMatch(it -> it.node() == id && it.since() >= before.roll().since(id));
  }
}
