package blackboard.core.control;

import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The load that nodes have reported, damped for balancing. A partition's work counts only once it
 * has lasted from one review to the next, and a busy partition that has moved then rests, so
 * neither a burst nor noise moves anything back and forth.
 */
final class Loads {
  private static final int WINDOWS_PER_REVIEW = 3;
  private static final int REVIEWS_OF_REST = 8;

  /** Moves wait this long for a node's first report. */
  private static final int BEATS_TO_REPORT = 10;

  /** A node that has been full is given nothing that it need not take for this long. */
  private static final int REVIEWS_OF_CAUTION = 40;

  /** A node that gains this part of its capacity between two reports is filling fast. */
  private static final double SURGE = 0.25;

  /** A node that loses so much of its time is robbed, and one that loses under half is quiet. */
  private static final int ROBBED_PERCENT = 25;

  /** After ten minutes, a machine's loss says nothing of the next. */
  private static final int REVIEWS_TO_FORGET_THEFT = 40;

  private final long beatsPerReview;
  private final TreeMap<Integer, NodeLoad> nodes = new TreeMap<>();
  private final Map<Group, Integer> reported = new HashMap<>();
  private final Map<Group, Long> restsUntilBeat = new HashMap<>();
  private Map<Group, Integer> atLastReview = new HashMap<>();
  private Map<Group, Integer> lasting = new HashMap<>();
  private final Map<Integer, Long> awaitedSinceBeat = new HashMap<>();
  private final Map<Integer, Long> crampedUntilBeat = new HashMap<>();
  private final Map<Integer, Long> shedsAgainAtBeat = new HashMap<>();
  private final Map<Integer, Long> robbedUntilBeat = new HashMap<>();
  private boolean holdingsChanged;
  private long beats;

  /** After a surge at one node, the others' last reports may be from before theirs. */
  private long outdatedUntilBeat;

  Loads(Tuning tuning) {
    beatsPerReview =
        Math.max(1, WINDOWS_PER_REVIEW * tuning.loadWindowMillis() / tuning.beatMillis());
  }

  void report(NodeLoad load) {
    NodeLoad before = nodes.put(load.node(), load);
    holdingsChanged |= before == null || !before.holdings().equals(load.holdings());
    holdingsChanged |= isRobbed(load.node());
    if (before != null
        && sizeBytes(load) - sizeBytes(before) > SURGE * load.holdings().capacityBytes()) {
      outdatedUntilBeat = beats + 2 * beatsPerReview / WINDOWS_PER_REVIEW;
    }
    if (load.holdings().full() || (before != null && before.holdings().full())) {
      crampedUntilBeat.put(load.node(), beats + REVIEWS_OF_CAUTION * beatsPerReview);
    }
    for (NodeLoad.GroupLoad each : load.leading()) {
      if (each.work() > 0) {
        reported.put(each.group(), each.work());
      } else {
        reported.remove(each.group());
      }
    }
  }

  private static long sizeBytes(NodeLoad load) {
    return sizeBytes(load.holdings(), _ -> true);
  }

  private static long sizeBytes(NodeLoad.Holdings holdings, Predicate<Group> which) {
    return holdings.replicas().stream()
        .filter(each -> which.test(each.group()))
        .mapToLong(NodeLoad.GroupSize::sizeBytes)
        .sum();
  }

  /** Counts one beat, and says whether the balance is worth another look. */
  boolean beat(ClusterMap map) {
    beats++;
    nodes.keySet().removeIf(node -> map.member(node).isEmpty());
    awaitedSinceBeat.keySet().removeIf(node -> !map.isUp(node) || nodes.containsKey(node));
    for (Member member : map.members()) {
      if (member.up() && !nodes.containsKey(member.id())) {
        awaitedSinceBeat.putIfAbsent(member.id(), beats);
      }
    }
    nodes.keySet().stream()
        .filter(this::isRobbed)
        .forEach(it -> robbedUntilBeat.put(it, beats + REVIEWS_TO_FORGET_THEFT * beatsPerReview));
    boolean due = holdingsChanged || beats == outdatedUntilBeat;
    holdingsChanged = false;
    due |= crampedUntilBeat.values().removeIf(beat -> beat <= beats);
    due |= robbedUntilBeat.values().removeIf(beat -> beat <= beats);
    due |= shedsAgainAtBeat.values().removeIf(beat -> beat <= beats);
    return (beats % beatsPerReview == 0 && review(map)) || due;
  }

  private boolean review(ClusterMap map) {
    reported.keySet().removeIf(group -> map.placement(group).isEmpty());
    boolean rested = restsUntilBeat.values().removeIf(beat -> beat <= beats);
    Map<Group, Integer> before = lasting;
    lasting = new HashMap<>();
    reported.forEach(
        (group, work) -> lasting.put(group, Math.min(work, atLastReview.getOrDefault(group, 0))));
    atLastReview = new HashMap<>(reported);
    return rested || !lasting.equals(before);
  }

  /** Whether enough is known to balance: without sizes, it would undo the moves made for them. */
  boolean isInformed(ClusterMap map) {
    return beats >= outdatedUntilBeat && !awaitsReports(map);
  }

  /** Whether some node has yet to report, and may still be expected to. */
  boolean awaitsReports(ClusterMap map) {
    return map.members().stream()
        .filter(member -> member.up() && !hasReported(member.id()))
        .anyMatch(m -> beats - awaitedSinceBeat.getOrDefault(m.id(), beats) < BEATS_TO_REPORT);
  }

  boolean hasReported(int node) {
    return nodes.containsKey(node);
  }

  /** The size of some of a node's replicas, as it last reported them. */
  long sizeBytes(int node, Predicate<Group> which) {
    return sizeBytes(holdings(node), which);
  }

  /** Whether a node is full, other than with spaces that have been dropped since it said so. */
  boolean staysFull(int node, ClusterMap map) {
    NodeLoad.Holdings holdings = holdings(node);
    return holdings.full()
        && sizeBytes(holdings, group -> map.placement(group).isEmpty()) <= holdings.noiseBytes();
  }

  /** Each partition's size, as its largest replica has it: a new one starts from nothing. */
  Map<Group, Long> sizes(ClusterMap map) {
    Map<Group, Long> sizes = new HashMap<>();
    for (NodeLoad load : ofNodesUp(map)) {
      load.holdings().replicas().forEach(it -> sizes.merge(it.group(), it.sizeBytes(), Math::max));
    }
    return sizes;
  }

  /**
   * A node that has not reported is neither crowded nor full, but {@link Room} gives it nothing.
   */
  NodeLoad.Holdings holdings(int node) {
    NodeLoad load = nodes.get(node);
    return load == null
        ? new NodeLoad.Holdings(Long.MAX_VALUE, false, false, false, List.of(), NodeLoad.Spare.NONE)
        : load.holdings();
  }

  /** Whether a full node has had time to report what its last loss of a replica did for it. */
  boolean mayShed(int node) {
    return !shedsAgainAtBeat.containsKey(node);
  }

  void shed(int node) {
    shedsAgainAtBeat.put(node, beats + beatsPerReview);
  }

  boolean wasLatelyFull(int node) {
    return holdings(node).full() || crampedUntilBeat.containsKey(node);
  }

  /** A partition's lasting work, in thousandths of a core. */
  int work(Group group) {
    return lasting.getOrDefault(group, 0);
  }

  /** The same as last reported, which may be a burst's. */
  int latestWork(Group group) {
    return reported.getOrDefault(group, 0);
  }

  /** Whether a node last said that it leads a group. */
  boolean leads(int node, Group group) {
    NodeLoad load = nodes.get(node);
    return load != null && load.leading().stream().anyMatch(it -> it.group().equals(group));
  }

  int stolenPercent(int node) {
    NodeLoad load = nodes.get(node);
    return load == null ? 0 : load.stolenPercent();
  }

  boolean isRobbed(int node) {
    return stolenPercent(node) >= ROBBED_PERCENT;
  }

  boolean isQuiet(int node) {
    return 2 * stolenPercent(node) < ROBBED_PERCENT;
  }

  boolean hasLongBeenSpared(int node) {
    return isQuiet(node) && !robbedUntilBeat.containsKey(node);
  }

  /** Whether work that went from one node to another would go to a robbed one from a better. */
  boolean isWorse(int to, int from) {
    return isRobbed(to) && !isRobbed(from);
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
    return nodes.values().stream().filter(load -> map.isUp(load.node())).toList();
  }
}
