package blackboard.core.control;

import blackboard.core.control.Tally.Share;
import blackboard.wire.Group;
import blackboard.wire.control.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Moves replicas off machines whose hosts steal their time. A commit waits for a majority, so no
 * choice of leader helps a group once most of its replicas are robbed. Theft passes within minutes,
 * so only a partition that is at work and quickly copied moves, and only until its majority is
 * quiet (journal/replicas-that-flee.md).
 */
final class Refuge {
  /** A copy of this much takes about three seconds. */
  private static final long LARGEST_BYTES = 128 << 20;

  /** Each move stalls a run or two a little, and a repair may need the nodes at any time. */
  private static final int MOST_MOVES = 3;

  /** Among so many machines some majority is always robbed, and copies would never cease. */
  private static final int LARGE_CLUSTERS_BEARABLE_PERCENT = 35;

  private final int bearablePercent;
  private final Tally tally;
  private final Loads loads;
  private final Exiles exiles;
  private final Planner.Movable movable;

  Refuge(Tally tally, Loads loads, Exiles exiles, Planner.Movable movable, boolean isLargeCluster) {
    bearablePercent = isLargeCluster ? LARGE_CLUSTERS_BEARABLE_PERCENT : 0;
    this.tally = tally;
    this.loads = loads;
    this.exiles = exiles;
    this.movable = movable;
  }

  void plan() {
    if (tally.takers().stream().anyMatch(node -> node.repairs > 0)) {
      return;
    }
    long moving = tally.groups().stream().filter(it -> !tally.placement(it).settled()).count();
    for (Group group : worthMoving()) {
      moving += moving < MOST_MOVES && flee(group) ? 1 : 0;
    }
    if (moving == 0) {
      sendOneHome();
    }
  }

  /** The most work for each byte first. All runs wait for a coordinator, whatever its own work. */
  private List<Group> worthMoving() {
    Set<Integer> spacesAtWork = new HashSet<>();
    tally.groups().stream()
        .filter(group -> loads.latestWork(group) > 0)
        .forEach(group -> spacesAtWork.add(group.space()));
    return tally.groups().stream()
        .filter(group -> hasRobbedMajority(tally.placement(group)))
        .filter(group -> tally.sizeBytes(group) <= LARGEST_BYTES)
        .filter(group ->
            loads.latestWork(group) > 0
                || (group.partition() == 0 && spacesAtWork.contains(group.space())))
        .sorted(
            Comparator.comparing((Group group) -> group.partition() != 0)
                .thenComparingDouble(
                    group -> (1.0 + tally.sizeBytes(group)) / (1 + loads.latestWork(group))))
        .toList();
  }

  private boolean hasRobbedMajority(Placement placement) {
    List<Integer> replicas = placement.replicas();
    long robbed =
        replicas.stream()
            .filter(it -> loads.isRobbed(it) && loads.stolenPercent(it) >= bearablePercent)
            .count();
    return 2 * robbed > replicas.size();
  }

  private boolean flee(Group group) {
    Placement placement = tally.placement(group);
    // If the leader left, a follower that is robbed too might have to lead in between.
    Share from =
        placement.replicas().stream()
            .filter(loads::isRobbed)
            .max(
                Comparator.comparing((Integer node) -> !loads.leads(node, group))
                    .thenComparingInt(loads::stolenPercent))
            .map(tally::share)
            .orElseThrow();
    Optional<Share> refuge =
        quietNodes().stream()
            .filter(to -> movable.test(group, from, to))
            .min(
                Comparator.comparing((Share to) -> !exiles.isHome(group, to.id()))
                    // A node that holds none of the space has yet to compile all that it would do.
                    .thenComparing(to -> to.countIn(group.space()) == 0)
                    .thenComparingInt(to -> to.partitions.size())
                    .thenComparingInt(to -> loads.stolenPercent(to.id())));
    refuge.ifPresent(to -> {
      exiles.moved(group, from.id(), to.id());
      move(group, from, to);
    });
    return refuge.isPresent();
  }

  /** A node that has little to do may not know of its machine's loss, but its neighbours do. */
  private List<Share> quietNodes() {
    Map<String, Boolean> isQuietHost = new HashMap<>();
    for (Share node : tally.takers()) {
      isQuietHost.merge(host(node), loads.isQuiet(node.id()), Boolean::logicalAnd);
    }
    return tally.takers().stream().filter(it -> isQuietHost.getOrDefault(host(it), false)).toList();
  }

  private static String host(Share node) {
    return node.member.profile().host();
  }

  /** Each exile makes one more set of nodes whose loss would lose data. */
  private void sendOneHome() {
    for (Exiles.Exile exile : exiles.all()) {
      Share from = tally.share(exile.at());
      Share home = tally.share(exile.home());
      if (loads.hasLongBeenSpared(home.id())
          && ReplicaSpread.canTake(home.member)
          && movable.test(exile.group(), from, home)) {
        exiles.moved(exile.group(), from.id(), home.id());
        move(exile.group(), from, home);
        return;
      }
    }
  }

  /** The lead goes to a quiet replica that stays, which takes it once it has practised. */
  private void move(Group group, Share from, Share to) {
    Placement before = tally.placement(group);
    tally.replace(group, from.id(), to.id());
    if (loads.isRobbed(tally.placement(group).leader())) {
      before.replicas().stream()
          .filter(node -> node != from.id() && !loads.isRobbed(node))
          .min(Comparator.comparingInt(loads::stolenPercent))
          .ifPresent(node -> tally.lead(group, node));
    }
    loads.moved(group);
  }
}
