package blackboard.core.control;

import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import java.util.List;
import java.util.function.Function;

/** How many replicas a group should have, and how well a set of nodes keeps them apart. */
public final class ReplicaSpread {

  private static final int LARGE_CLUSTER = 7;

  private ReplicaSpread() {}

  static boolean canTake(Member member) {
    return member.up() && !member.draining();
  }

  /** A node that is down counts, so that a failure never lowers the number. */
  public static int replicasWanted(ClusterMap map, int space) {
    int staying = map.staying();
    int asked =
        space == Group.CONTROL.space() ? controlReplicas(map, staying) : map.replicasOf(space);
    // Four replicas outlive no more failures than three.
    return staying >= asked ? asked : Math.min(ClusterMap.USUAL_REPLICAS, staying);
  }

  /** It outlives as many failures as any space does. */
  private static int controlReplicas(ClusterMap map, int staying) {
    boolean most = staying >= LARGE_CLUSTER || map.hasSpaceWithMostReplicas();
    return most ? ClusterMap.MOST_REPLICAS : ClusterMap.USUAL_REPLICAS;
  }

  /** How much of a candidate's fate some nodes already share: 0 is none, and zones weigh most. */
  static int overlap(List<Member> others, Member candidate) {
    return zoneOverlap(others, candidate) + sharing(others, candidate, Member.Profile::host);
  }

  /** The least overlap that any node in the candidate's zone can have. */
  static int zoneOverlap(List<Member> others, Member candidate) {
    return (ClusterMap.MOST_REPLICAS + 1) * sharing(others, candidate, Member.Profile::zone);
  }

  private static int sharing(
      List<Member> others, Member candidate, Function<Member.Profile, String> label) {
    String own = label.apply(candidate.profile());
    int count = 0;
    for (Member other : others) {
      count += label.apply(other.profile()).equals(own) ? 1 : 0;
    }
    return count;
  }
}
