package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Vitals;
import blackboard.core.raft.Raft;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the successors of a node that is slow, or about to stop. */
final class Leads {
  /** A follower that is nearer than this to the leader's figures would be no relief. */
  private static final double LEAST_GAIN = 0.5;

  private static final int FAR_LESS_FACTOR = 2;

  private Leads() {}

  /**
   * Shares the leads out among the followers, so that none gets all.
   *
   * @param toAnyone whether a follower that is busy, slow or newly started will do as a last resort
   */
  static void shed(Links links, Iterable<Replica> led, boolean toAnyone) {
    Map<Integer, Integer> handed = new HashMap<>();
    for (Replica replica : led) {
      List<Integer> takers =
          replica.raft.peers().stream()
              .map(Raft.Peer::node)
              .filter(node -> toAnyone || wouldDoBetter(links.vitalsOf(node), links.ownVitals()))
              .sorted(
                  Comparator.comparing((Integer node) -> !links.vitalsOf(node).takesLeads())
                      .thenComparing(node -> links.vitalsOf(node).limps())
                      .thenComparing(node -> handed.getOrDefault(node, 0)))
              .toList();
      for (int node : takers) {
        if (replica.raft.transferLead(node)) {
          handed.merge(node, 1, Integer::sum);
          break;
        }
      }
      replica.flushSoon();
    }
  }

  /**
   * A follower that limps too, or has yet to serve its time for that, will do if it is far less
   * slow. That never holds both ways, so no lead goes back and forth.
   */
  private static boolean wouldDoBetter(Vitals follower, Vitals own) {
    double gain = Gauge.worstLag(own, follower);
    double loss = Gauge.worstLag(follower, own);
    return follower.takesLeads()
        ? !own.limps() || gain >= Math.max(LEAST_GAIN, loss)
        : follower.limps() && gain >= 1 && gain > FAR_LESS_FACTOR * loss;
  }
}
