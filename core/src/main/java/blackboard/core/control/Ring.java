package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Places a new space. The nodes stand in a ring in which neighbours differ in zone and host,
 * leaders go round it, and each leader's followers are the next nodes along. So every node gets an
 * equal share, and there are only as many distinct sets of replicas as nodes, however many
 * partitions and spaces there are: three failures at once rarely take all of one group (Cidon et
 * al., "Copysets").
 */
final class Ring {
  private static final int LEAST_DEFAULT_PARTITIONS = 12;
  private static final int DEFAULT_PARTITIONS_PER_NODE = 4;

  /** Past this many partitions, room to grow costs more in channels than it is worth. */
  private static final int MANY_PARTITIONS = 256;

  private final ClusterMap map;
  private final List<Member> nodes;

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
            (long) DEFAULT_PARTITIONS_PER_NODE * size(), LEAST_DEFAULT_PARTITIONS, MANY_PARTITIONS);
    return Math.ceilDiv(wanted, size()) * size();
  }

  List<Placement> place(int partitions) {
    List<Placement> byLeader = new ArrayList<>();
    int first = firstWithFewestLeaders();
    for (int i = 0; i < Math.min(partitions, size()); i++) {
      List<Member> set = setLedBy((first + i) % size());
      byLeader.add(
          new Placement(
              1,
              set.stream().map(Member::id).toList(),
              List.of(),
              0,
              set.stream().map(m -> new Placement.Founder(m.id(), m.profile().boot())).toList()));
    }
    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < partitions; i++) {
      placements.add(byLeader.get(i % size()));
    }
    return placements;
  }

  private int firstWithFewestLeaders() {
    Map<Integer, Integer> leads = new HashMap<>();
    for (ClusterMap.Space space : map.spaces()) {
      space.partitions().forEach(placement -> leads.merge(placement.leader(), 1, Integer::sum));
    }
    int[] counts = nodes.stream().mapToInt(node -> leads.getOrDefault(node.id(), 0)).toArray();
    // Go on where the last space left off: at the foot of the steepest step down.
    int best = 0;
    int steepest = 0;
    for (int i = 0; i < counts.length; i++) {
      int step = counts[Math.floorMod(i - 1, counts.length)] - counts[i];
      if (step > steepest) {
        steepest = step;
        best = i;
      }
    }
    return best;
  }

  private List<Member> setLedBy(int position) {
    List<Member> set = new ArrayList<>(List.of(nodes.get(position)));
    for (int wanted = Math.min(size(), Spread.replicasWanted(map)); set.size() < wanted; ) {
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
