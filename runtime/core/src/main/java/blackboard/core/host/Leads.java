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
import java.util.OptionalInt;

/** Chooses the successors of a node that is slow, robbed or about to stop. */
final class Leads {
  /** A follower that is nearer than this to the leader's figures would be no relief. */
  private static final double LEAST_GAIN = 0.5;

  private static final int FAR_LESS_FACTOR = 2;

  /** For so long a follower's beats may not count a lead that it was handed. */
  private static final long UNTOLD_NANOS = 3L * CHECKUP_MILLIS * 1_000_000;

  /**
   * A new coordinator must hear from every partition before any run goes on. Among many that costs
   * a run ten times what a bearable loss does (journal/leads-that-pile-up.md).
   */
  private static final int COORDINATORS_BEARABLE_PERCENT = 40;

  /** No run waits for the control group, and a new leader forgets what the nodes have reported. */
  private static final int CONTROLS_BEARABLE_PERCENT = 60;

  private static final int ROBBED_PERCENT = 20;
  private static final double LEAST_SPEEDUP_AMONG_ROBBED = 1.5;

  static final int MANY_PARTITIONS = 48;

  /** Without a difference in theft, where leads lie is for the planner to say. */
  private static final int LEAST_THEFT_POINTS = 10;

  /** A lead that has left for theft comes back sooner only if that pays. */
  private static final long REST_NANOS = 600_000_000_000L;

  private enum Move {
    NONE,
    FOR_NOW,
    FOR_A_REST
  }

  private interface Judge {
    Move of(Replica replica, Prospect staying, int follower);
  }

  /** For so long a node counts a new lead as busy, whatever its work. */
  private static final long UNMEASURED_NANOS = 12_000_000_000L;

  private record Rest(long sinceNanos, boolean wasBusy) {}

  private record Handed(int node, long nanos) {}

  /** A node as it would be with so many busy leads. */
  record Prospect(Vitals vitals, double stolenPercent, long busyLeads) {
    /** How many times as long a run takes it as a sound node that leads nothing. */
    double burden() {
      double crowding = vitals.cores() == 0 ? 1 : 1 + (double) busyLeads / vitals.cores();
      return crowding * theftFactor();
    }

    double theftFactor() {
      return 100 / Math.max(1, 100 - stolenPercent);
    }
  }

  private final Links links;
  private final Owner owner;
  private final Loop loop;
  private final ArrayDeque<Handed> untold = new ArrayDeque<>();
  private final Map<Group, Rest> rests = new HashMap<>();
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
    rests.values().removeIf(it -> loop.nanos() - it.sinceNanos >= REST_NANOS);
  }

  /** Hands over what others would lead better. */
  void review(List<Replica> replicas, boolean isFit) {
    if (!isFit || thefts.own().lately() >= LEAST_THEFT_POINTS) {
      shed(replicas, (replica, staying, node) -> judge(replica, staying, node, isFit));
    }
  }

  /** A follower that is busy, slow or newly started will do as a last resort. */
  void shedToAnyone(List<Replica> replicas) {
    shed(replicas, (_, _, _) -> Move.FOR_NOW);
  }

  /** Whether this node should ask for a lead that the map gives it. */
  boolean wouldTake(Group group, int leader) {
    Vitals own = links.ownVitals();
    if (!isAmongMany(group) || (own.limps() && !limpsForTheft)) {
      return !own.limps();
    }
    var taking = new Prospect(own, thefts.own().atMost(), own.busyLeads() + 1L);
    Vitals theirs = links.vitalsOf(leader);
    var keeping = new Prospect(theirs, thefts.of(leader).lately(), theirs.busyLeads());
    boolean pays = !isCoordinator(group) && taking.burden() * leastSpeedup() < keeping.burden();
    Rest rest = rests.get(group);
    boolean needsRelief = !theirs.takesLeads() && !theirs.limps();
    return (rest == null || needsRelief)
        ? pays || taking.stolenPercent < keeping.stolenPercent + LEAST_THEFT_POINTS
        : pays && rest.wasBusy && loop.nanos() - rest.sinceNanos >= UNMEASURED_NANOS;
  }

  /** Shares the leads out among the followers, the busiest first, so that none gets all. */
  private void shed(List<Replica> replicas, Judge judge) {
    untold.removeIf(it -> loop.nanos() - it.nanos > UNTOLD_NANOS);
    List<Replica> led =
        replicas.stream()
            .filter(it -> it.leads() && !it.raft.isHandingOver())
            .sorted(Comparator.comparingInt(it -> -workOf(it)))
            .toList();
    long busyLeads = led.stream().filter(it -> workOf(it) > 0).count();
    Map<Integer, Integer> handed = new HashMap<>();
    for (Replica replica : led) {
      boolean isBusy = workOf(replica) > 0;
      var staying = new Prospect(links.ownVitals(), thefts.own().lately(), busyLeads);
      List<Integer> followers =
          replica.raft.peers().stream()
              .map(Raft.Peer::node)
              .sorted(
                  Comparator.comparing((Integer node) -> !links.vitalsOf(node).takesLeads())
                      .thenComparing(node -> links.vitalsOf(node).limps())
                      .thenComparingDouble(node -> rank(replica, node))
                      .thenComparing(node -> handed.getOrDefault(node, 0)))
              .toList();
      for (int node : followers) {
        if (begin(replica, node, judge.of(replica, staying, node))) {
          handed.merge(node, 1, Integer::sum);
          if (isBusy) {
            busyLeads--;
            untold.add(new Handed(node, loop.nanos()));
          }
          replica.flushSoon();
          break;
        }
      }
    }
  }

  private double rank(Replica replica, int follower) {
    if (workOf(replica) > 0) {
      return withOneMore(follower, thefts.of(follower).lately()).burden();
    }
    return isAmongMany(replica.group) ? (int) thefts.of(follower).atMost() / LEAST_THEFT_POINTS : 0;
  }

  private boolean begin(Replica replica, int node, Move move) {
    boolean begins = move != Move.NONE && replica.raft.transferLead(node);
    if (begins && move == Move.FOR_A_REST) {
      rests.put(replica.group, new Rest(loop.nanos(), workOf(replica) > 0));
    }
    return begins;
  }

  private Move judge(Replica replica, Prospect staying, int node, boolean isFit) {
    Vitals theirs = links.vitalsOf(node);
    if (!isFit && !isOnlyRobbed(staying.vitals, theirs, limpsForTheft)) {
      return wouldDoBetter(theirs, staying.vitals) ? Move.FOR_NOW : Move.NONE;
    }
    if (staying.stolenPercent < bearablePercent(replica.group)) {
      return Move.NONE;
    }
    if (isAmongMany(replica.group)) {
      return isWorthAHandover(replica, staying, node) ? Move.FOR_A_REST : Move.NONE;
    }
    boolean goes =
        !isFit
            && wouldDoBetter(theirs, staying.vitals)
            && !isRobbedToo(node)
            && (workOf(replica) == 0
                || pays(staying, withOneMore(node, thefts.of(node).lately()), limpsForTheft));
    return goes ? Move.FOR_NOW : Move.NONE;
  }

  /**
   * Among many leaders some are always robbed, and each handover may hold up a run. So there a lead
   * moves for what it would gain, whatever the verdicts (journal/leads-by-expected-time.md).
   */
  private boolean isAmongMany(Group group) {
    return owner.isLargeCluster() || owner.partitionCount(group.space()) >= MANY_PARTITIONS;
  }

  /** In a large cluster a new leader starts without direct links, and has mostly never led. */
  private double leastSpeedup() {
    return owner.isLargeCluster() ? 1.4 : 1.25;
  }

  private boolean isWorthAHandover(Replica replica, Prospect staying, int node) {
    Vitals theirs = links.vitalsOf(node);
    Prospect going = withOneMore(node, thefts.of(node).atMost());
    double ifBusy = staying.burden() / going.burden();
    double ifLight = staying.theftFactor() / going.theftFactor();
    OptionalInt work = owner.work(replica.group);
    double speedup =
        work.isEmpty() ? Math.min(ifBusy, ifLight) : work.getAsInt() > 0 ? ifBusy : ifLight;
    boolean isFit =
        theirs.takesLeads()
            || (theirs.limps() && Gauge.worstLag(theirs, staying.vitals) < LEAST_GAIN);
    return isFit
        && speedup >= leastSpeedup()
        && staying.stolenPercent - going.stolenPercent >= LEAST_THEFT_POINTS
        && !isRobbedToo(node)
        && !replica.newcomers.include(node);
  }

  /** One that has only just come must be weighed too, or a relapse would send all away. */
  private int workOf(Replica replica) {
    boolean isWeighed = limpsForTheft || isAmongMany(replica.group);
    return owner.work(replica.group).orElse(isWeighed ? 1 : 0);
  }

  private int bearablePercent(Group group) {
    if (group.equals(Group.CONTROL)) {
      return CONTROLS_BEARABLE_PERCENT;
    }
    return isCoordinator(group) && isAmongMany(group) ? COORDINATORS_BEARABLE_PERCENT : 0;
  }

  private static boolean isCoordinator(Group group) {
    return group.partition() == 0;
  }

  /** Of robbed replicas, one or another is always far less slow for a moment. */
  private boolean isRobbedToo(int follower) {
    double theirs = thefts.of(follower).atMost();
    return theirs >= ROBBED_PERCENT
        && 100 - theirs < LEAST_SPEEDUP_AMONG_ROBBED * (100 - thefts.own().atLeast());
  }

  private Prospect withOneMore(int node, double stolenPercent) {
    Vitals vitals = links.vitalsOf(node);
    return new Prospect(
        vitals,
        stolenPercent,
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
