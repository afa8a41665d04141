package blackboard.core.control;

import blackboard.core.control.Tally.Share;
import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * One round of deciding which replicas should move. Safety comes first: replicas on dead or
 * draining nodes, missing ones, and ones that share a zone or a host needlessly. Then it relieves
 * nodes that are short of room, takes replicas off robbed machines, parts two nodes that share too
 * many partitions, evens out the number of replicas on each node, and last the leaders. A group
 * makes one move at a time and a node takes part in only a few, so a large change takes many
 * rounds. Repairs have turns of their own, so they never wait for other moves.
 *
 * <p>It only edits the map. Each group's own leader carries a move out, so a move outlives any
 * node.
 */
final class Planner {
  private static final int NOBODY = 0;

  /** Says whether one node may take over another's replica of a group now. */
  interface Movable {
    boolean test(Group group, Share from, Share to);
  }

  private final Tally tally;
  private final Room room;
  private final List<Group> homeless = new ArrayList<>();
  private final Loads loads;
  private final Arrivals arrivals;
  private final Exiles exiles;
  private final IntPredicate isDead;
  private final int movesPerNode;
  private final ClusterMap map;
  private final Map<Integer, Integer> replicasWanted = new TreeMap<>();
  private final boolean isLargeCluster;
  private final boolean awaitsReports;
  private final boolean oneFailureDomain;
  private final Map<String, Member> onePerZone = new TreeMap<>();

  Planner(
      MapDraft draft,
      Tuning tuning,
      IntPredicate isDead,
      Loads loads,
      Arrivals arrivals,
      Exiles exiles) {
    this.exiles = exiles;
    this.loads = loads;
    this.arrivals = arrivals;
    this.isDead = isDead;
    tally = new Tally(draft, loads, arrivals);
    room = new Room(tally, loads);
    movesPerNode = tuning.movesPerNode();
    map = draft.map();
    isLargeCluster = tuning.isLarge(map);
    awaitsReports = loads.awaitsReports(map);
    tally.takers().forEach(share -> onePerZone.put(share.member.profile().zone(), share.member));
    oneFailureDomain =
        tally.takers().stream()
                .map(share -> List.of(share.member.profile().zone(), share.member.profile().host()))
                .distinct()
                .count()
            <= 1;
  }

  /** Plans repairs, and with {@code balance} also the moves that only even things out. */
  void plan(boolean balance) {
    for (Group group : tally.groups()) {
      timeIfInherited(group);
      // First, since a repair that calls back a leaving node would rest on the late newcomer alone.
      turnLateRepair(group);
      repair(group);
    }
    if (balance) {
      for (Group group : tally.groups()) {
        separate(group);
      }
      room.relieve(this::mayRelieve);
      exiles.keepThoseOf(map);
      new Refuge(tally, loads, exiles, this::mayFlee, isLargeCluster).plan();
      for (Group group : tally.groups()) {
        widen(group);
      }
      evenOutReplicas();
      var leaders = new LeaderBalance(tally, loads);
      leaders.transferLeads();
      leaders.moveHottest(this::mayReplace);
    }
  }

  /** The groups that need another replica, for which no node has room. */
  List<Group> homeless() {
    return List.copyOf(homeless);
  }

  private void repair(Group group) {
    Placement placement = tally.placement(group);
    // Only founders can start a group, so they stay until it has formed or never can by itself.
    long givenUp = placement.replicas().stream().filter(this::isGivenUp).count();
    boolean held = placement.forming() && 2 * givenUp < placement.replicas().size();
    if (held || !(tally.canChange(placement) || mayHaveFewVoters(placement))) {
      return;
    }
    int wanted =
        replicasWanted.computeIfAbsent(
            group.space(), space -> ReplicaSpread.replicasWanted(map, space));
    int size = placement.replicas().size();
    // A move under way is turned only from a node that is not coming back.
    int unwanted = first(placement, this::isLost);
    int down = first(placement, node -> !tally.share(node).member.up());
    // A move to too few nodes cannot end while one of them is down, but one more node frees it.
    boolean mayGrow = placement.settled() || (size < wanted && down != NOBODY);
    if (unwanted == NOBODY && mayGrow) {
      unwanted = first(placement, node -> tally.share(node).member.draining());
    } else if (unwanted == NOBODY && size <= wanted) {
      turnFromFullNode(group);
      return;
    }
    boolean lacksOne = size < wanted || (unwanted != NOBODY && isLost(unwanted));
    ToIntFunction<Share> turnsTaken = lacksOne ? Planner::repairs : Planner::moves;
    boolean mayStart = !placement.settled() || hasTurns(placement, turnsTaken);
    if (!mayStart || (unwanted == NOBODY && (size == wanted || !mayGrow))) {
      return;
    }
    List<Integer> replicas = new ArrayList<>(placement.replicas());
    if (size > wanted) {
      int dropped = unwanted != NOBODY ? unwanted : down != NOBODY ? down : replicas.getLast();
      replicas.remove(Integer.valueOf(dropped));
      tally.move(group, replicas);
      return;
    }
    if (awaitsSizes(group)) {
      return;
    }
    List<Share> roomy = outsiders(placement).filter(share -> room.fits(group, share)).toList();
    if (roomy.isEmpty() && outsiders(placement).findAny().isPresent()) {
      homeless.add(group);
    }
    Optional<Share> newcomer = bestNewcomer(group, unwanted, roomy, turnsTaken);
    if (newcomer.isPresent() && unwanted != NOBODY) {
      tally.replace(group, unwanted, newcomer.get().id());
    } else if (newcomer.isPresent()) {
      replicas.add(newcomer.get().id());
      tally.move(group, replicas);
    }
  }

  /** Of a move that an earlier leader began, only the nodes' reports say who has the data. */
  private void timeIfInherited(Group group) {
    Placement placement = tally.placement(group);
    if (!placement.settled()
        && !placement.forming()
        && !arrivals.isTimed(group)
        && !awaitsReports) {
      List<Integer> origins =
          placement.holders().stream()
              .filter(node -> !map.isUp(node) || !tally.lacksCopy(group, tally.share(node)))
              .toList();
      arrivals.begin(group, origins, tally.sizeBytes(group));
    }
  }

  /** Gives a group that has lost a copy another newcomer, if the one that it has takes too long. */
  private void turnLateRepair(Group group) {
    if (!arrivals.isLate(group) || awaitsSizes(group)) {
      return;
    }
    Placement placement = tally.placement(group);
    List<Integer> origins = arrivals.origins(group).stream().filter(placement::holds).toList();
    // Without a majority of those, it is not the newcomer that the move waits for.
    boolean hasMajority = 2 * origins.stream().filter(map::isUp).count() > origins.size();
    if (placement.settled() || !hasMajority || origins.stream().noneMatch(this::isLost)) {
      return;
    }
    List<Share> roomy = outsiders(placement).filter(share -> room.fits(group, share)).toList();
    placement.replicas().stream()
        .filter(node -> !origins.contains(node))
        .min(Comparator.comparing(node -> !tally.lacksCopy(group, tally.share(node))))
        .ifPresent(late ->
            bestNewcomer(group, late, roomy, Planner::repairs)
                .ifPresent(to -> tally.replace(group, late, to.id())));
  }

  /** A node's own report leaves out the replicas that are on their way to it. */
  private boolean awaitsSizes(Group group) {
    return awaitsReports && !group.equals(Group.CONTROL);
  }

  /** Turns a move to a node that has room, or else back to one that still has its copy. */
  private void turnFromFullNode(Group group) {
    Placement placement = tally.placement(group);
    List<Share> hindering =
        placement.replicas().stream()
            .map(tally::share)
            .filter(share -> room.hinders(group, share))
            .sorted(Comparator.comparing(share -> !tally.lacksCopy(group, share)))
            .toList();
    if (hindering.isEmpty() || awaitsSizes(group)) {
      return;
    }
    Share from = hindering.getFirst();
    // Only a group that would otherwise lack a copy is worth a node's last room.
    boolean isRepair = tally.lacksCopy(group, from) && wayBack(group).isEmpty();
    List<Share> roomy =
        outsiders(placement)
            .filter(to ->
                room.fits(group, to)
                    && !room.isFullFor(group, to)
                    && (isRepair || room.staysWritable(group, to)))
            .toList();
    Optional<Share> instead = bestNewcomer(group, from.id(), roomy, Planner::moves);
    if (instead.isEmpty() && tally.lacksCopy(group, from)) {
      homeless.add(group);
      instead = wayBack(group);
    }
    instead.ifPresent(to -> tally.replace(group, from.id(), to.id()));
  }

  /** A node that a group is leaving, and that still has its copy. */
  private Optional<Share> wayBack(Group group) {
    return tally.placement(group).leaving().stream()
        .map(tally::share)
        .filter(share -> share.member.up() && !tally.lacksCopy(group, share))
        .findFirst();
  }

  /**
   * Whether a group on the move may have a majority although most of its holders are down. One that
   * is growing, or has gone on without some nodes, may have one voter, and newcomers have no vote.
   */
  private boolean mayHaveFewVoters(Placement placement) {
    List<Integer> holders = placement.holders();
    return !placement.settled()
        && !placement.forming()
        && holders.stream().anyMatch(map::isUp)
        && (holders.size() <= ClusterMap.USUAL_REPLICAS
            || holders.stream().anyMatch(this::isGivenUp));
  }

  private boolean isLost(int node) {
    return isGivenUp(node) || isDead.test(node);
  }

  private boolean isGivenUp(int node) {
    Member member = tally.share(node).member;
    return !member.up() && member.draining();
  }

  private static int first(Placement placement, IntPredicate test) {
    return placement.replicas().stream().filter(test::test).findFirst().orElse(NOBODY);
  }

  private static int moves(Share node) {
    return node.moves;
  }

  private static int repairs(Share node) {
    return node.repairs;
  }

  private boolean hasTurns(Placement placement, ToIntFunction<Share> turnsTaken) {
    return placement.replicas().stream()
        .map(tally::share)
        .allMatch(share -> !share.member.up() || turnsTaken.applyAsInt(share) < movesPerNode);
  }

  private Stream<Share> outsiders(Placement placement) {
    return tally.takers().stream().filter(share -> !placement.replicas().contains(share.id()));
  }

  /**
   * The node that should join a group in place of another: the furthest from the rest, then one
   * that keeps no move waiting, then the least crowded, then one that does not share too much with
   * them, then the one with fewest replicas, then one that already shares groups with them. Empty
   * if it must wait its turn.
   */
  private Optional<Share> bestNewcomer(
      Group group, int replaced, List<Share> candidates, ToIntFunction<Share> turnsTaken) {
    Placement placement = tally.placement(group);
    List<Member> others = tally.others(placement, replaced);
    Set<Integer> partners = partners(others);
    return candidates.stream()
        .min(
            Comparator.<Share>comparingInt(share -> ReplicaSpread.overlap(others, share.member))
                .thenComparing(share -> arrivals.isDistrusted(share.id()))
                .thenComparingDouble(share -> room.crowding(group, share))
                .thenComparing(
                    share -> !tally.pairs(group).allows(placement.replicas(), replaced, share.id()))
                .thenComparingInt(share -> share.partitions.size())
                .thenComparing(share -> turnsTaken.applyAsInt(share) >= movesPerNode)
                .thenComparing(share -> !partners.contains(share.id()))
                .thenComparingInt(share -> share.countIn(group.space())))
        .filter(share -> !placement.settled() || turnsTaken.applyAsInt(share) < movesPerNode);
  }

  /** The nodes that share some group with all of these: adding one makes no new set of replicas. */
  private Set<Integer> partners(List<Member> nodes) {
    Set<Integer> partners = new HashSet<>();
    if (!nodes.isEmpty()) {
      for (Group group : tally.share(nodes.getFirst().id()).partitions) {
        List<Integer> replicas = tally.placement(group).replicas();
        if (nodes.stream().allMatch(node -> replicas.contains(node.id()))) {
          partners.addAll(replicas);
        }
      }
    }
    return partners;
  }

  /** Moves a replica that shares a zone or a host with another, if some node shares less. */
  private void separate(Group group) {
    Placement placement = tally.placement(group);
    if (oneFailureDomain || !isFree(placement)) {
      return;
    }
    for (int node : placement.replicas().reversed()) {
      List<Member> others = tally.others(placement, node);
      int overlap = ReplicaSpread.overlap(others, tally.share(node).member);
      // Or every round would try every node for every replica.
      if (onePerZone.values().stream()
          .allMatch(any -> ReplicaSpread.zoneOverlap(others, any) >= overlap)) {
        continue;
      }
      List<Share> better =
          outsiders(placement)
              .filter(to ->
                  ReplicaSpread.overlap(others, to.member) < overlap && room.fitsWell(group, to))
              .toList();
      if (!better.isEmpty()) {
        bestNewcomer(group, node, better, Planner::moves)
            .ifPresent(to -> tally.replace(group, node, to.id()));
        return;
      }
    }
  }

  /** Whether a group is at full strength and may start a move that nothing forces on it. */
  private boolean isFree(Placement placement) {
    return placement.settled()
        && hasTurns(placement, Planner::moves)
        && placement.replicas().stream()
            .allMatch(n -> ReplicaSpread.canTake(tally.share(n).member));
  }

  private boolean mayReplace(Group group, Share from, Share to) {
    return keepsApart(group, from, to) && room.allows(group, from, to);
  }

  /** Whether a move may start now, and leaves the replicas no nearer to each other. */
  private boolean keepsApart(Group group, Share from, Share to) {
    Placement placement = tally.placement(group);
    if (to.moves >= movesPerNode || placement.replicas().contains(to.id()) || !isFree(placement)) {
      return false;
    }
    List<Member> others = tally.others(placement, from.id());
    return ReplicaSpread.overlap(others, to.member) <= ReplicaSpread.overlap(others, from.member);
  }

  private boolean mayRelieve(Group group, Share from, Share to) {
    return mayReplace(group, from, to)
        && (room.isTight(from) || !loads.isWorse(to.id(), from.id()));
  }

  /** Such replicas are small, so they need not go to a node that is emptier. */
  private boolean mayFlee(Group group, Share from, Share to) {
    return keepsApart(group, from, to)
        && room.fitsWell(group, to)
        && tally.pairs(group).allows(tally.placement(group).replicas(), from.id(), to.id());
  }

  private boolean mayBalance(Group group, Share from, Share to) {
    return mayReplace(group, from, to)
        && !loads.isWorse(to.id(), from.id())
        && tally.pairs(group).allows(tally.placement(group).replicas(), from.id(), to.id());
  }

  /** Moves a replica off a node that shares too many partitions with another of the group's. */
  private void widen(Group group) {
    Placement placement = tally.placement(group);
    List<Share> crowded =
        placement.replicas().reversed().stream()
            .filter(node -> tally.pairs(group).isOver(placement.replicas(), node))
            .filter(node -> node != placement.leader() || loads.work(group) == 0)
            .map(tally::share)
            .sorted(Comparator.comparingInt(share -> -share.partitions.size()))
            .toList();
    for (Share from : crowded) {
      Optional<Share> to =
          outsiders(placement)
              .filter(share -> mayBalance(group, from, share))
              .min(Comparator.comparingInt(share -> share.partitions.size()));
      if (to.isPresent()) {
        tally.replace(group, from.id(), to.get().id());
        return;
      }
    }
  }

  private void evenOutReplicas() {
    for (Exiles.Exile exile : exiles.all()) {
      tally.share(exile.home()).lent++;
      tally.share(exile.at()).lent--;
    }
    List<Share> bySize = new ArrayList<>(tally.takers());
    boolean moved = true;
    while (moved) {
      moved = false;
      bySize.sort(Comparator.comparingInt(Share::count));
      for (Share to : bySize) {
        moved |= to.moves < movesPerNode && takeOne(to, bySize.reversed());
      }
    }
  }

  private boolean takeOne(Share to, List<Share> fullestFirst) {
    for (Share from : fullestFirst) {
      if (from.count() - to.count() < 2) {
        return false;
      }
      // Where busy partitions are led is for the balance of leaders to say.
      Optional<Group> best =
          from.partitions.stream()
              .filter(group -> !leads(from, group) || loads.work(group) == 0)
              .filter(group -> mayBalance(group, from, to))
              .min(
                  Comparator.<Group, Boolean>comparing(group -> leads(from, group))
                      .thenComparingInt(g -> to.countIn(g.space()) - from.countIn(g.space()))
                      .thenComparing(group -> makesNewSet(group, from, to)));
      if (best.isPresent()) {
        tally.replace(best.get(), from.id(), to.id());
        return true;
      }
      // Taking from the next node while this one is busy would move replicas twice.
      if (from.moves > 0) {
        return false;
      }
    }
    return false;
  }

  private boolean leads(Share node, Group group) {
    return tally.placement(group).leader() == node.id();
  }

  private boolean makesNewSet(Group group, Share from, Share to) {
    return !partners(tally.others(tally.placement(group), from.id())).contains(to.id());
  }
}
