package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * Places a new space. The nodes stand in a ring in which neighbours differ in zone and host, and
 * each partition takes the next three along. So every node gets an equal share of replicas and of
 * leaders, and there are at most as many distinct sets of replicas as nodes, however many
 * partitions and spaces there are: three failures at once rarely take all of one group (Cidon et
 * al., "Copysets").
 */
final class Ring {
  private static final int MIN_DEFAULT_PARTITIONS = 12;
  private static final int DEFAULT_PARTITIONS_PER_NODE = 4;

  /** Past this many partitions, room to grow costs more in channels than it is worth. */
  private static final int MANY_PARTITIONS = 256;

  private final ClusterMap map;
  private final List<Member> nodes;
  private final int replicas;

  Ring(ClusterMap map) {
    this.map = map;
    var zones = new TreeMap<String, TreeMap<String, List<Member>>>();
    for (Member member : map.members()) {
      if (Spread.canTake(member)) {
        zones
            .computeIfAbsent(member.profile().zone(), _ -> new TreeMap<>())
            .computeIfAbsent(member.profile().host(), _ -> new ArrayList<>())
            .add(member);
      }
    }
    nodes = interleave(zones.values().stream().map(hosts -> interleave(hosts.values())).toList());
    replicas = Math.min(nodes.size(), Spread.replicasWanted(map));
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

  /** Enough for the cluster to grow fourfold, and the same number for each node to lead. */
  int defaultPartitions() {
    int wanted =
        Math.clamp(
            (long) DEFAULT_PARTITIONS_PER_NODE * size(), MIN_DEFAULT_PARTITIONS, MANY_PARTITIONS);
    return Math.ceilDiv(wanted, size()) * size();
  }

  /** Goes on round the ring from where the spaces before this one left off. */
  List<Placement> place(int partitions) {
    int earlier = map.spaces().stream().mapToInt(space -> space.partitions().size()).sum();
    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < partitions; i++) {
      placements.add(i < size() ? placement((earlier + i) % size()) : placements.get(i - size()));
    }
    return placements;
  }

  private Placement placement(int turn) {
    List<Member> set = setFrom(turn * replicas % size());
    // Where the sets tile the ring exactly they come round again, each time with the next leader.
    if (size() % replicas == 0) {
      Collections.rotate(set, -(turn * replicas / size()));
    }
    return new Placement(
        1,
        set.stream().map(Member::id).toList(),
        List.of(),
        0,
        set.stream().map(m -> new Placement.Founder(m.id(), m.profile().boot())).toList());
  }

  private List<Member> setFrom(int position) {
    List<Member> set = new ArrayList<>(List.of(nodes.get(position)));
    while (set.size() < replicas) {
      Member best = set.getFirst();
      int least = Integer.MAX_VALUE;
      for (int i = 1; i < size(); i++) {
        Member candidate = nodes.get((position + i) % size());
        int overlap = Spread.overlap(set, candidate);
        if (overlap < least && !set.contains(candidate)) {
          least = overlap;
          best = candidate;
        }
      }
      set.add(best);
    }
    return set;
  }
}
