package blackboard.core.control;

import blackboard.wire.Group;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The placement seen from each node, kept in step with the edits of one round of planning. */
final class Tally {
  /** What leading an idle partition weighs, in the unit of measured work. */
  static final int IDLE_WEIGHT = 20;

  /** What one node has, or will have once the moves under way are done. */
  static final class Share {
    final Member member;
    final TreeSet<Group> partitions = new TreeSet<>();

    /** The moves that it takes part in, in any role. */
    int moves;

    /** Those of its moves that give a group a copy which it lacks. */
    int repairs;

    /** The measured work of the partitions that it leads. */
    long work;

    int leads;

    /** How many more of its replicas are {@link Exiles} elsewhere than others' are here. */
    int lent;

    /** The tuples in its partitions. */
    long sizeBytes;

    private final long capacityBytes;

    /** How much harder the same work is for the node with the fewest cores. */
    private final double strength;

    Share(Member member, long capacityBytes, int fewestCores) {
      this.member = member;
      this.capacityBytes = Math.max(1, capacityBytes);
      strength = Math.max(1, (double) member.profile().cores() / fewestCores);
    }

    int id() {
      return member.id();
    }

    /** Measured work, as the burden that it would be to this node. */
    long burden(long someWork) {
      return (long) (someWork / strength);
    }

    long weight() {
      return burden(work) + (long) IDLE_WEIGHT * leads;
    }

    /** Its weight if it led one more partition, which has this much work. */
    long weightWith(long moreWork) {
      return burden(work + moreWork) + IDLE_WEIGHT * (leads + 1L);
    }

    /** The share of its capacity that it would use with this many more bytes. */
    double fill(long moreBytes) {
      return (double) (sizeBytes + moreBytes) / capacityBytes;
    }

    /** The number of its replicas, for evening those out. */
    int count() {
      return partitions.size() + lent;
    }

    int countIn(int space) {
      return partitions.subSet(new Group(space, 0), new Group(space + 1, 0)).size();
    }
  }

  private final MapDraft draft;
  private final Loads loads;
  private final Arrivals arrivals;
  private final Map<Group, Long> sizes;
  private final Map<Integer, Share> shares = new HashMap<>();
  private final List<Share> takers = new ArrayList<>();
  private final Map<Integer, SharedPartitions> pairsBySpace = new HashMap<>();
  private final TreeMap<Group, Placement> placements = new TreeMap<>();

  Tally(MapDraft draft, Loads loads, Arrivals arrivals) {
    this.arrivals = arrivals;
    this.draft = draft;
    this.loads = loads;
    sizes = loads.sizes(draft.map());
    int fewestCores =
        draft.map().members().stream().mapToInt(m -> m.profile().cores()).min().orElse(1);
    for (Member member : draft.map().members()) {
      long capacityBytes = loads.holdings(member.id()).capacityBytes();
      Share share = new Share(member, capacityBytes, Math.max(1, fewestCores));
      shares.put(member.id(), share);
      if (ReplicaSpread.canTake(member)) {
        takers.add(share);
      }
    }
    pairsBySpace.put(Group.CONTROL.space(), new SharedPartitions(1, takers.size()));
    draft
        .map()
        .spaces()
        .forEach(space ->
            pairsBySpace.put(
                space.spec().id(), new SharedPartitions(space.partitions().size(), takers.size())));
    draft.map().forEachGroup(placements::put);
    placements.forEach((group, placement) -> count(group, placement, 1));
  }

  private void count(Group group, Placement placement, int sign) {
    // A move that cannot go on must not use up its nodes' turns.
    if (!placement.settled() && !placement.forming() && canGoOn(group, placement)) {
      boolean isRepair =
          placement.leaving().isEmpty()
              || placement.leaving().stream().anyMatch(node -> !share(node).member.up());
      for (int node : placement.holders()) {
        share(node).moves += sign;
        share(node).repairs += isRepair ? sign : 0;
      }
    }
    if (group.equals(Group.CONTROL)) {
      return;
    }
    for (int node : placement.replicas()) {
      share(node).sizeBytes += sign * sizeBytes(group);
      if (sign > 0) {
        share(node).partitions.add(group);
      } else {
        share(node).partitions.remove(group);
      }
    }
    pairs(group).count(placement.replicas(), sign);
    share(placement.leader()).leads += sign;
    share(placement.leader()).work += (long) sign * loads.work(group);
  }

  private boolean canGoOn(Group group, Placement placement) {
    // What is left of a lost partition is empty. So is a group whose move costs nothing.
    boolean mayBeLost =
        sizeBytes(group) == 0
            && placement.holders().stream().anyMatch(draft.map().roll()::isRemoved);
    return canChange(placement)
        && !mayBeLost
        && placement.replicas().stream()
            .noneMatch(node ->
                loads.holdings(node).isFullFor(group.space()) && lacksCopy(group, share(node)));
  }

  /** Whether a node has reported far less of a group than another holds. */
  boolean lacksCopy(Group group, Share node) {
    return 2 * loads.sizeBytes(node.id(), group::equals) < sizeBytes(group);
  }

  /** Whether a group seems to have the majority that it needs to change its members. */
  boolean canChange(Placement placement) {
    long up = placement.holders().stream().filter(node -> share(node).member.up()).count();
    long counted =
        placement.replicas().stream()
            .map(node -> share(node).member)
            .filter(member -> member.up() || !member.draining())
            .count();
    return 2 * up > counted;
  }

  long sizeBytes(Group group) {
    return sizes.getOrDefault(group, 0L);
  }

  /** Those of the group's space. */
  SharedPartitions pairs(Group group) {
    return Objects.requireNonNull(pairsBySpace.get(group.space()));
  }

  Share share(int node) {
    return Objects.requireNonNull(shares.get(node), "a holder that is not a member");
  }

  /** The nodes that can be given replicas, in the order of their ids. */
  List<Share> takers() {
    return takers;
  }

  List<Group> groups() {
    return List.copyOf(placements.keySet());
  }

  Placement placement(Group group) {
    return Objects.requireNonNull(placements.get(group));
  }

  /** A group's replicas but one. */
  List<Member> others(Placement placement, int without) {
    return placement.replicas().stream()
        .filter(node -> node != without)
        .map(node -> share(node).member)
        .toList();
  }

  /** Starts a move to these replicas, or turns the one under way towards them. */
  void move(Group group, List<Integer> replicas) {
    Placement old = placement(group);
    if (old.settled()) {
      arrivals.begin(group, old.replicas(), sizeBytes(group));
    } else {
      arrivals.turn(group, sizeBytes(group));
    }
    put(group, LostMoves.move(old, replicas, List.of(), draft.map()));
  }

  /**
   * Starts a move in which one node takes over another's replica. Any lead passes to a replica that
   * stays, because a node that is taking in copies pauses too often to lead.
   */
  void replace(Group group, int from, int to) {
    Placement old = placement(group);
    replaceAndLead(group, from, to);
    if (old.leader() == from) {
      old.replicas().stream()
          .filter(node -> node != from && ReplicaSpread.canTake(share(node).member))
          .min(Comparator.comparingLong(node -> share(node).weightWith(loads.work(group))))
          .ifPresent(node -> lead(group, node));
    }
  }

  /** Starts a move in which one node takes over another's replica, and with it any lead. */
  void replaceAndLead(Group group, int from, int to) {
    move(group, placement(group).replicas().stream().map(n -> n == from ? to : n).toList());
  }

  void lead(Group group, int node) {
    Placement old = placement(group);
    List<Integer> replicas = new ArrayList<>(old.replicas());
    replicas.remove(Integer.valueOf(node));
    replicas.addFirst(node);
    put(
        group,
        new Placement(old.epoch(), replicas, old.leaving(), old.settledEpoch(), old.founders()));
  }

  private void put(Group group, Placement placement) {
    count(group, placement(group), -1);
    placements.put(group, placement);
    count(group, placement, 1);
    draft.edit(new MapDelta.Place(group, placement));
  }
}
