package blackboard.core.control;

import blackboard.core.control.Tally.Share;
import blackboard.wire.Group;
import blackboard.wire.control.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the work of leading, since only leaders run tasks. A partition weighs a little for
 * existing and the rest by its measured work, so an idle cluster balances by count and a busy one
 * by load, in proportion to each node's cores. Every step lowers a heavy node and leaves each other
 * node that it raises below that one by a margin, so with steady weights the steps come to an end.
 */
final class LeaderBalance {
  /** A step must gain this share of the heavy node's measured work, which is more than noise. */
  private static final int MARGIN_PERCENT = 20;

  /** Round a ring of a thousand nodes, evening out one could take hundreds of handovers. */
  private static final int LONGEST_CHAIN = 6;

  /** The last of a chain of handovers. */
  private record Step(Group group, Share to, @Nullable Step before) {
    int length() {
      return before == null ? 1 : before.length() + 1;
    }
  }

  private final Tally tally;
  private final Loads loads;

  LeaderBalance(Tally tally, Loads loads) {
    this.tally = tally;
    this.loads = loads;
  }

  /** Passes leadership among the replicas that groups already have, which copies no data. */
  void transferLeads() {
    List<Share> nodes = new ArrayList<>(tally.takers());
    long lightest = nodes.stream().mapToLong(Share::weight).min().orElse(0);
    boolean moved = true;
    while (moved) {
      moved = false;
      nodes.sort(Comparator.comparingLong(Share::weight).reversed());
      for (Share heavy : nodes) {
        if (heavy.moves == 0 && heavy.leads > 1 && lightest + Tally.IDLE_WEIGHT < limit(heavy)) {
          for (Step step = findChain(heavy); step != null; step = step.before()) {
            tally.lead(step.group(), step.to().id());
            loads.moved(step.group());
            moved = true;
          }
        }
      }
    }
  }

  /** What a node that takes work from this one must stay below. */
  private static long limit(Share heavy) {
    return heavy.weight() - burden(heavy) * MARGIN_PERCENT / 100;
  }

  private static long burden(Share node) {
    return node.burden(node.work);
  }

  private long weight(Group group) {
    return (long) Tally.IDLE_WEIGHT + loads.work(group);
  }

  /**
   * The shortest chain in which the heavy node hands one group on, and each node that cannot just
   * take what it is handed passes on another that is no lighter.
   */
  private @Nullable Step findChain(Share heavy) {
    Set<Integer> seen = new HashSet<>(List.of(heavy.id()));
    ArrayDeque<Step> queue = new ArrayDeque<>();
    // Shedding a sliver of a busy node's work is not worth a handover.
    long worthwhile = heavy.work * MARGIN_PERCENT / 100 / heavy.leads;
    queue.addAll(handovers(heavy, worthwhile, null));
    while (!queue.isEmpty()) {
      Step step = queue.removeFirst();
      Share node = step.to();
      if (passesThrough(step.before(), node) || node == heavy) {
        continue;
      }
      long work = loads.work(step.group());
      if (node.weightWith(work) < limit(heavy)) {
        return step;
      }
      if (step.length() < LONGEST_CHAIN && seen.add(node.id())) {
        queue.addAll(handovers(node, Tally.IDLE_WEIGHT + work, step));
      }
    }
    return null;
  }

  private static boolean passesThrough(@Nullable Step chain, Share node) {
    return chain != null && (chain.to() == node || passesThrough(chain.before(), node));
  }

  /** The ways in which a node can shed at least some weight, those that shed most first. */
  private List<Step> handovers(Share from, long leastWeight, @Nullable Step before) {
    List<Step> steps = new ArrayList<>();
    for (Group group : from.partitions) {
      Placement placement = tally.placement(group);
      if (placement.leader() == from.id()
          && placement.settled()
          && !loads.isResting(group)
          && weight(group) >= leastWeight) {
        for (int node : placement.replicas()) {
          Share to = tally.share(node);
          if (to != from
              && to.moves == 0
              && ReplicaSpread.canTake(to.member)
              && !loads.isWorse(node, from.id())) {
            steps.add(new Step(group, to, before));
          }
        }
      }
    }
    steps.sort(
        Comparator.<Step>comparingLong(step -> -weight(step.group()))
            .thenComparingLong(step -> step.to().weight()));
    return steps;
  }

  /**
   * Where busy partitions share all their replicas, handing over is not enough: moves one from each
   * node that is still far above the mean to a node below it.
   */
  void moveHottest(Planner.Movable movable) {
    List<Share> nodes = new ArrayList<>(tally.takers());
    nodes.sort(Comparator.comparingLong(Share::weight));
    double mean = nodes.stream().mapToLong(LeaderBalance::burden).average().orElse(0);
    for (Share heavy : nodes.reversed()) {
      if (heavy.moves == 0 && heavy.leads > 1 && burden(heavy) > 1.5 * mean) {
        moveOne(heavy, nodes.stream().filter(share -> burden(share) < mean).toList(), movable);
      }
    }
  }

  private void moveOne(Share heavy, List<Share> light, Planner.Movable movable) {
    long margin = heavy.weight() - limit(heavy);
    for (Share to : light) {
      for (Group group : heavy.partitions) {
        if (tally.placement(group).leader() == heavy.id()
            && !loads.isResting(group)
            && heavy.burden(loads.work(group)) >= margin
            && to.weightWith(loads.work(group)) < limit(heavy)
            && !loads.isWorse(to.id(), heavy.id())
            && movable.test(group, heavy, to)) {
          tally.replaceAndLead(group, heavy.id(), to.id());
          loads.moved(group);
          return;
        }
      }
    }
  }
}
