package blackboard.core.control;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The load that nodes have reported, damped for balancing. A partition's work counts only once it
 * has lasted from one review to the next, and a busy partition that has moved then rests, so
 * neither a burst nor noise moves anything back and forth.
 */
final class Loads {
  private static final int WINDOWS_PER_REVIEW = 3;
  private static final int REVIEWS_OF_REST = 8;

  private final long beatsPerReview;
  private final TreeMap<Integer, NodeLoad> nodes = new TreeMap<>();
  private final Map<Group, Integer> reported = new HashMap<>();
  private final Map<Group, Long> restsUntilBeat = new HashMap<>();
  private Map<Group, Integer> atLastReview = new HashMap<>();
  private Map<Group, Integer> lasting = new HashMap<>();
  private long beats;

  Loads(Tuning tuning) {
    beatsPerReview =
        Math.max(1, WINDOWS_PER_REVIEW * tuning.loadWindowMillis() / tuning.beatMillis());
  }

  void report(NodeLoad load) {
    nodes.put(load.node(), load);
    for (NodeLoad.GroupLoad each : load.leading()) {
      if (each.work() > 0) {
        reported.put(each.group(), each.work());
      } else {
        reported.remove(each.group());
      }
    }
  }

  /** Counts one beat, and says whether the balance is worth another look. */
  boolean beat(ClusterMap map) {
    if (++beats % beatsPerReview != 0) {
      return false;
    }
    reported.keySet().removeIf(group -> map.placement(group).isEmpty());
    boolean rested = restsUntilBeat.values().removeIf(beat -> beat <= beats);
    Map<Group, Integer> before = lasting;
    lasting = new HashMap<>();
    reported.forEach(
        (group, work) -> lasting.put(group, Math.min(work, atLastReview.getOrDefault(group, 0))));
    atLastReview = new HashMap<>(reported);
    return rested || !lasting.equals(before);
  }

  /** A partition's lasting work, in thousandths of a core. */
  int work(Group group) {
    return lasting.getOrDefault(group, 0);
  }

  boolean isResting(Group group) {
    return restsUntilBeat.containsKey(group);
  }

  void moved(Group group) {
    if (work(group) > 0) {
      restsUntilBeat.put(group, beats + REVIEWS_OF_REST * beatsPerReview);
    }
  }

  List<NodeLoad> ofNodesUp(ClusterMap map) {
    nodes.keySet().removeIf(node -> map.member(node).isEmpty());
    return nodes.values().stream().filter(load -> map.isUp(load.node())).toList();
  }
}
