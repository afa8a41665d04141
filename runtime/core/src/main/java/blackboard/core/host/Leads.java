package blackboard.core.host;

import static blackboard.core.limits.HostTimings.CHECKUP_MILLIS;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.Vitals;
import blackboard.core.raft.Raft;
import blackboard.wire.Group;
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

  /**
   * A new coordinator must hear from every partition before any run goes on. With so many children
   * that costs a run ten times what a bearable loss does (journal/leads-that-pile-up.md).
   */
  private static final int MANY_CHILDREN = 100;

  private static final int COORDINATORS_BEARABLE_PERCENT = 40;

  /** No run waits for the control group, and a new leader forgets what the nodes have reported. */
  private static final int CONTROLS_BEARABLE_PERCENT = 60;

  private static final int ROBBED_PERCENT = 20;
  private static final double LEAST_SPEEDUP_AMONG_ROBBED = 1.5;

  private record Handed(int node, long nanos) {}

  /** A node as it would be with so many busy leads. */
  record Prospect(Vitals vitals, double lastingStolenPercent, long busyLeads) {
    /** How many times as long a run takes it as a sound node that leads nothing. */
    double burden() {
      double crowding = vitals.cores() == 0 ? 1 : 1 + (double) busyLeads / vitals.cores();
      return crowding * 100 / Math.max(1, 100 - lastingStolenPercent);
    }
  }

  private final Links links;
  private final Owner owner;
  private final Loop loop;
  private final ArrayDeque<Handed> untold = new ArrayDeque<>();
  final Thefts thefts;
  private boolean limpsForTheft;

  Leads(Links links, Owner owner, Loop loop) {
    this.links = links;
    this.owner = owner;
    this.loop = loop;
    thefts = new Thefts(links);
  }

  /** A spell of a second or two is over before a busy lead's move has paid for itself. */
  void noteCheckup(boolean isForTheft) {
    limpsForTheft = isForTheft;
    thefts.noteCheckup();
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
      boolean bearsTheft = thefts.own().lately() < bearablePercent(replica);
      var staying = new Prospect(own, thefts.own().lately(), busyLeads);
      List<Integer> takers =
          replica.raft.peers().stream()
              .map(Raft.Peer::node)
              .filter(node -> toAnyone || wouldDoBetter(links.vitalsOf(node), own))
              .filter(node ->
                  toAnyone
                      || !(bearsTheft || isRobbedToo(node))
                      || !isOnlyRobbed(own, links.vitalsOf(node), limpsForTheft))
              .filter(
                  node -> toAnyone || !isBusy || pays(staying, withOneMore(node), limpsForTheft))
              .sorted(
                  Comparator.comparing((Integer node) -> !links.vitalsOf(node).takesLeads())
                      .thenComparing(node -> links.vitalsOf(node).limps())
                      .thenComparingDouble(node -> isBusy ? withOneMore(node).burden() : 0)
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

  /** One that has only just come must be weighed too, or a relapse would send all away. */
  private int workOf(Replica replica) {
    return owner.work(replica.group).orElse(limpsForTheft ? 1 : 0);
  }

  private static int bearablePercent(Replica replica) {
    if (replica.group.equals(Group.CONTROL)) {
      return CONTROLS_BEARABLE_PERCENT;
    }
    boolean coordinatesMany =
        replica.group.partition() == 0 && replica.children().size() >= MANY_CHILDREN;
    return coordinatesMany ? COORDINATORS_BEARABLE_PERCENT : 0;
  }

  /** Of robbed replicas, one or another is always far less slow for a moment. */
  private boolean isRobbedToo(int follower) {
    double theirs = thefts.of(follower).atMost();
    return theirs >= ROBBED_PERCENT
        && 100 - theirs < LEAST_SPEEDUP_AMONG_ROBBED * (100 - thefts.own().atLeast());
  }

  private Prospect withOneMore(int node) {
    Vitals vitals = links.vitalsOf(node);
    return new Prospect(
        vitals,
        thefts.of(node).lately(),
        vitals.busyLeads() + untold.stream().filter(it -> it.node == node).count() + 1);
  }

  /**
   * A run's work comes to all leaders at once, so each busy one slows the others. That is weighed
   * only against stolen time: any other ailment is worse than a queue.
   */
  static boolean pays(Prospect own, Prospect follower, boolean limpsForTheft) {
    return !isOnlyRobbed(own.vitals, follower.vitals, limpsForTheft)
        || follower.burden() < own.burden();
  }

  /**
   * Once a spell is over, one slow sync or round trip must not send away what stayed through it.
   */
  private static boolean isOnlyRobbed(Vitals own, Vitals follower, boolean limpsForTheft) {
    return Gauge.STOLEN.lag(own, follower) < LEAST_GAIN
        ? limpsForTheft
        : own.limps()
            && Math.max(Gauge.LINKS.lag(own, follower), Gauge.DISK.lag(own, follower)) < 1;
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
