package meridian.index;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.SpaceInfo;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.control.ClusterMap;
import java.util.List;

/** The spaces of a car's profiles and timetables, which share its tokens and its protection. */
public final class Family {
  private final Blackboard cluster;
  private final String car;

  public Family(Blackboard cluster, String carSpace) {
    this.cluster = cluster;
    this.car = carSpace;
  }

  /** Finds a member's space or creates it. One that a rival creates first is as good. */
  public SpaceInfo ensure(String member, Class<? extends Program> rules, Deployment deployment) {
    return cluster
        .find(member)
        .orElseGet(() -> {
          keepTokens(member);
          try {
            return cluster.deploy(member, rules, deployment);
          } catch (Refused refused) {
            return cluster.find(member).orElseThrow(() -> refused);
          }
        });
  }

  /**
   * Comes before this connection creates a member's space. A dropped space of that name was a
   * member too if it shared a token with the car's, and then its tokens hold for the new one.
   */
  public void keepTokens(String member) {
    if (map().tokens().stream()
        .anyMatch(it -> it.spaces().contains(car) && it.spaces().contains(Grant.dropped(member)))) {
      cluster.keepTokensOf(member);
    }
  }

  /** The names of the tokens that may write to the car's space and not to a member's. */
  public List<String> writersWithout(String member) {
    return map().tokens().stream()
        .map(Grant::unmarked)
        .filter(it -> it.allows(Need.WRITE, car) && !it.allows(Need.WRITE, member))
        .map(Grant::name)
        .toList();
  }

  /** Whether this connection's token has a role. */
  public static boolean allows(Blackboard cluster, Need need, String space) {
    try {
      cluster.requireRole(need, space);
      return true;
    } catch (Refused refused) {
      if (refused.reason() == Reason.FORBIDDEN) return false;
      throw refused;
    }
  }

  /** For a member that is served: a loader must be free to drop an unfinished one. */
  public void shareProtection(String member) {
    if (lacksProtection(map(), member)) cluster.protect(member, true);
  }

  public boolean lacksProtection(ClusterMap map, String member) {
    return isProtected(map) && map.space(member).filter(it -> !it.isProtected()).isPresent();
  }

  public boolean isProtected(ClusterMap map) {
    return map.space(car).filter(ClusterMap.Space::isProtected).isPresent();
  }

  private ClusterMap map() {
    return cluster.client().currentMap().join();
  }
}
