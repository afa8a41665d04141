package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.DefaultPartitions;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Places a new space. The nodes stand in a ring in which neighbours differ in zone and host, and
 * each partition takes a few that are close together. So every node gets an equal share of replicas
 * and of leaders, and has few partners: groups on the same nodes share frames, and several failures
 * at once rarely meet in one group (Cidon et al., "Copysets"). Only where two nodes would then
 * share a quarter of the partitions does it choose a wider {@link Shape}.
 */
final class Ring {
  /** Where a partition's followers stand, the fewest partners first. */
  private enum Shape {
    /**
     * Next along, in sets that do not overlap if the ring divides evenly. A node has two partners.
     */
    TILES,
    /** The leader's next two: four partners. */
    NEIGHBOURS,
    /** Its first and third, so that no two nodes meet in two sets: six partners. */
    APART,
    /** Those two in turn, for a ring so short that the third along is also close behind. */
    MIXED
  }

  private final ClusterMap map;
  private final List<Member> nodes;
  private final List<Member> leftOut;
  private final int replicas;

  /**
   * Leaves out the nodes that are full, if the others are enough. A partition still takes one where
   * that keeps its replicas further apart.
   */
  Ring(ClusterMap map, int replicasWanted, IntPredicate isFull) {
    this.map = map;
    List<Member> takers = map.members().stream().filter(ReplicaSpread::canTake).toList();
    List<Member> roomy = takers.stream().filter(member -> !isFull.test(member.id())).toList();
    boolean enough = roomy.size() >= replicasWanted;
    leftOut = takers.stream().filter(member -> enough && isFull.test(member.id())).toList();
    var zones = new TreeMap<String, TreeMap<String, List<Member>>>();
    for (Member member : enough ? roomy : takers) {
      zones
          .computeIfAbsent(member.profile().zone(), _ -> new TreeMap<>())
          .computeIfAbsent(member.profile().host(), _ -> new ArrayList<>())
          .add(member);
    }
    nodes = interleave(zones.values().stream().map(hosts -> interleave(hosts.values())).toList());
    replicas = Math.min(nodes.size(), replicasWanted);
  }

  /** Merges lists so that each one's members are spaced evenly, whatever its length. */
  private static List<Member> interleave(Collection<List<Member>> lists) {
    record Spaced(double position, Member member) {}
    List<Spaced> all = new ArrayList<>();
    double offset = 0;
    for (List<Member> list : lists) {
      for (int i = 0; i < list.size(); i++) {
        all.add(new Spaced((i + offset) / list.size(), list.get(i)));
      }
      offset += 1.0 / lists.size();
    }
    all.sort(Comparator.comparingDouble(Spaced::position));
    return all.stream().map(Spaced::member).toList();
  }

  int size() {
    return nodes.size();
  }

  /** Goes on round the ring from where the spaces before this one left off. */
  List<Placement> place(int partitions) {
    // A small space starts from the shape of a usual one, so that the two share their sets.
    Shape usual = narrowest(DefaultPartitions.PER_NODE * size(), Shape.TILES);
    return place(partitions, narrowest(partitions, usual));
  }

  private Shape narrowest(int partitions, Shape least) {
    Shape best = least;
    int leastExcess = Integer.MAX_VALUE;
    for (Shape shape : EnumSet.range(least, Shape.MIXED)) {
      var pairs = new SharedPartitions(partitions, size());
      place(partitions, shape).forEach(each -> pairs.count(each.replicas(), 1));
      if (pairs.excess() == 0) {
        return shape;
      } else if (pairs.excess() < leastExcess) {
        leastExcess = pairs.excess();
        best = shape;
      }
    }
    return best;
  }

  private List<Placement> place(int partitions, Shape shape) {
    int earlier = map.spaces().stream().mapToInt(space -> space.partitions().size()).sum();
    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < partitions; i++) {
      placements.add(
          i < 2 * size()
              ? placement((earlier + i) % size(), i >= size(), shape)
              : placements.get(i - 2 * size()));
    }
    return placements;
  }

  private Placement placement(int turn, boolean secondLap, Shape shape) {
    int start = turn * replicas % size();
    // Where the sets tile the ring exactly they come round again, each time with the next leader.
    int lead = size() % replicas == 0 ? turn * replicas / size() : 0;
    List<Member> set;
    if (shape == Shape.TILES) {
      set = setFrom(start, false);
      Collections.rotate(set, -lead);
    } else {
      set = setFrom(start + lead, shape == Shape.APART || (shape == Shape.MIXED && secondLap));
    }
    // Followers stand for election in this order, so no one of them inherits all that a node led.
    if (secondLap) {
      Collections.reverse(set.subList(1, set.size()));
    }
    return new Placement(
        1,
        set.stream().map(Member::id).toList(),
        List.of(),
        0,
        set.stream().map(m -> new Placement.Founder(m.id(), m.profile().boot())).toList());
  }

  private List<Member> setFrom(int position, boolean skipsSecond) {
    List<Member> set = new ArrayList<>(List.of(nodes.get(position)));
    while (set.size() < replicas) {
      Member best = set.getFirst();
      int least = Integer.MAX_VALUE;
      for (int i = 1; i < size(); i++) {
        Member candidate = nodes.get((position + i) % size());
        int overlap = 2 * ReplicaSpread.overlap(set, candidate) + (skipsSecond && i == 2 ? 1 : 0);
        if (overlap < least && !set.contains(candidate)) {
          least = overlap;
          best = candidate;
        }
      }
      for (int i = 0; i < leftOut.size(); i++) {
        Member candidate = leftOut.get((position + i) % leftOut.size());
        if (ReplicaSpread.overlap(set, candidate) < ReplicaSpread.overlap(set, best)
            && !set.contains(candidate)) {
          best = candidate;
        }
      }
      set.add(best);
    }
    return set;
  }
}
