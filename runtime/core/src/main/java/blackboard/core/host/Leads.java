package blackboard.core.host;

import static blackboard.core.limits.HostTimings.CHECKUP_MILLIS;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.Vitals;
import blackboard.core.raft.Raft;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the successors of a node that is slow, or about to stop. */
final class Leads {
  /** A follower that is nearer than this to the leader's figures would be no relief. */
  private static final double LEAST_GAIN = 0.5;

  private static final int FAR_LESS_FACTOR = 2;

  /** For so long a follower's beats may not count a lead that it was handed. */
  private static final long UNTOLD_NANOS = 3L * CHECKUP_MILLIS * 1_000_000;

  private record Handed(int node, long nanos) {}

  private final Links links;
  private final Owner owner;
  private final Loop loop;
  private final ArrayDeque<Handed> untold = new ArrayDeque<>();

  Leads(Links links, Owner owner, Loop loop) {
    this.links = links;
    this.owner = owner;
    this.loop = loop;
  }

  /**
   * Shares the leads out among the followers, the busiest first, so that none gets all.
   *
   * @param toAnyone whether a follower that is busy, slow or newly started will do as a last resort
   */
  void shed(List<Replica> replicas, boolean toAnyone) {
    untold.removeIf(it -> loop.nanos() - it.nanos > UNTOLD_NANOS);
    List<Replica> led =
        replicas.stream()
            .filter(it -> it.leads() && !it.raft.isHandingOver())
            .sorted(Comparator.comparingInt(it -> -workOf(it)))
            .toList();
    long busyLeads = led.stream().filter(it -> workOf(it) > 0).count();
    Vitals own = links.ownVitals();
    Map<Integer, Integer> handed = new HashMap<>();
    for (Replica replica : led) {
      boolean isBusy = workOf(replica) > 0;
      long kept = busyLeads;
      List<Integer> takers =
          replica.raft.peers().stream()
              .map(Raft.Peer::node)
              .filter(node -> toAnyone || wouldDoBetter(links.vitalsOf(node), own))
              .filter(node ->
                  toAnyone || !isBusy || pays(own, kept, links.vitalsOf(node), withOneMore(node)))
              .sorted(
                  Comparator.comparing((Integer node) -> !links.vitalsOf(node).takesLeads())
                      .thenComparing(node -> links.vitalsOf(node).limps())
                      .thenComparingDouble(
                          node -> isBusy ? burden(links.vitalsOf(node), withOneMore(node)) : 0)
                      .thenComparing(node -> handed.getOrDefault(node, 0)))
              .toList();
      for (int node : takers) {
        if (replica.raft.transferLead(node)) {
          handed.merge(node, 1, Integer::sum);
          if (isBusy) {
            busyLeads--;
            untold.add(new Handed(node, loop.nanos()));
          }
          break;
        }
      }
      replica.flushSoon();
    }
  }

  private int workOf(Replica replica) {
    return owner.work(replica.group).orElse(0);
  }

  private long withOneMore(int node) {
    return links.vitalsOf(node).busyLeads()
        + untold.stream().filter(it -> it.node == node).count()
        + 1;
  }

  /**
   * A run's work comes to all leaders at once, so a node with more busy ones than cores is slow
   * too. That is weighed only against stolen time: any other ailment is worse than a queue.
   */
  static boolean pays(Vitals own, long ownLeads, Vitals follower, long followersLeads) {
    return !own.limps()
        || Gauge.STOLEN.lag(own, follower) < LEAST_GAIN
        || Math.max(Gauge.LINKS.lag(own, follower), Gauge.DISK.lag(own, follower)) >= 1
        || burden(follower, followersLeads) < burden(own, ownLeads);
  }

  /** How many times as long a run takes a node with so many busy leads as on cores to spare. */
  private static double burden(Vitals node, long busyLeads) {
    double crowding = node.cores() == 0 ? 1 : Math.max(1, (double) busyLeads / node.cores());
    return crowding * 100 / Math.max(1, 100 - node.stolenPercent());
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
