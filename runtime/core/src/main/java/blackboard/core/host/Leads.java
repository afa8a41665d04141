package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.raft.Raft;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the successors of a node that is slow, or about to stop. */
final class Leads {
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
              .filter(node ->
                  toAnyone
                      || links.vitalsOf(node).takesLeads()
                      || Comparison.limpsFarLess(links.vitalsOf(node), links.ownVitals()))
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
}
