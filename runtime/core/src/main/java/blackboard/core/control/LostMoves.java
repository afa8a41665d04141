package blackboard.core.control;

import blackboard.core.limits.Eras;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Placement;
import java.util.List;
import java.util.stream.Stream;

/**
 * Squares the map with moves that only lost entries ordered; see {@link MapAfterLoss}. An epoch
 * belongs to the era of the control group that gave it out, so none is used twice. A group that has
 * kept its majority says where it is. One that has lost it is where its survivors are.
 */
public final class LostMoves {
  private LostMoves() {}

  /** Whether the group has reached no placement since entries may have been lost. */
  public static boolean mayHaveMoved(Placement at, ClusterMap map) {
    return Eras.precedes(at.settledEpoch(), map.term());
  }

  /** A move to these replicas. The holders, and some others, keep theirs until it is done. */
  static Placement move(
      Placement old, List<Integer> replicas, List<Integer> others, ClusterMap map) {
    long epoch = Math.max(old.epoch() + 1, Eras.startOf(map.term()));
    List<Integer> leaving =
        Stream.concat(old.holders().stream(), others.stream())
            .filter(node -> !replicas.contains(node))
            .distinct()
            .toList();
    return new Placement(epoch, List.copyOf(replicas), leaving, old.settledEpoch(), List.of());
  }

  /** Takes a leader's word, though a move that was ordered since the loss keeps its target. */
  static void adopt(ControlRequest.Elsewhere word, MapDraft draft) {
    ClusterMap map = draft.map();
    Placement old = map.placement(word.group()).orElse(null);
    List<Integer> found = word.nodes().stream().filter(id -> map.member(id).isPresent()).toList();
    if (old == null || !mayHaveMoved(old, map) || found.isEmpty()) {
      return;
    }
    boolean isAhead = word.epoch() > old.epoch();
    if (isAhead || !old.holders().containsAll(found)) {
      Placement next = move(old, isAhead ? found : old.replicas(), found, map);
      draft.edit(new MapDelta.Place(word.group(), next));
    }
  }

  /**
   * Has each group whose majority was removed reach an epoch of this era among its survivors. That
   * fences the replicas which lost moves have made, before their nodes can be given the group anew.
   */
  static void keepToSurvivors(MapDraft draft) {
    ClusterMap map = draft.map();
    map.forEachGroup((group, at) -> {
      List<Integer> rest = at.holders().stream().filter(id -> !map.roll().isRemoved(id)).toList();
      long removed = at.replicas().stream().filter(map.roll()::isRemoved).count();
      if (mayHaveMoved(at, map) && 2 * removed >= at.replicas().size() && !rest.isEmpty()) {
        draft.edit(new MapDelta.Place(group, move(at, rest, List.of(), map)));
      }
    });
  }
}
