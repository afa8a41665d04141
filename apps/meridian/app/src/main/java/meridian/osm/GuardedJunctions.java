package meridian.osm;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.graph.SpatialGraph;
import meridian.graph.SplitMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the junctions of main roads at which a car would turn round to get past a ban. Turning
 * there is made slow, which takes copies of the nodes around. So they are guarded only as far out
 * as turning would pay, at the map's own speeds (journal/turning-round.md).
 */
final class GuardedJunctions {
  /** A drive on from a ban, with its time there and back. */
  private record Detour(long segment, long millis, @Nullable Detour before) {}

  private final Network network;
  private final SpatialGraph graph;
  private final Runs runs;
  private final BitSet guarded = new BitSet();

  private GuardedJunctions(Network network, Runs runs) {
    this.network = network;
    this.graph = network.graph;
    this.runs = runs;
  }

  static BitSet of(Network network, Runs runs) {
    var junctions = new GuardedJunctions(network, runs);
    runs.beginnings().forEach(junctions::guardAfter);
    return junctions.guarded;
  }

  private void guardAfter(List<Long> approach) {
    network
        .waysOn(approach.getLast())
        .filter(exit -> mayDrive(approach, List.of(exit)))
        .forEach(exit -> guardAlong(approach, exit));
  }

  private void guardAlong(List<Long> approach, long exit) {
    var queue = new PriorityQueue<>(Comparator.comparingLong(Detour::millis));
    Set<Long> driven = new HashSet<>();
    long enough = Long.MAX_VALUE;
    offer(queue, exit, null);
    while (!queue.isEmpty() && queue.element().millis <= enough) {
      Detour detour = queue.remove();
      int node = graph.head(detour.segment);
      if (!driven.add(detour.segment)) {
        continue;
      }
      if (needsGuard(detour.segment)) {
        guarded.set(node);
        enough = Math.min(enough, detour.millis + SplitMap.GUARDED_TURN_MILLIS);
      } else if (network.isTurningPlace(node) || network.isBarrier(node)) {
        enough = isUsable(approach, detour) ? detour.millis : enough;
        continue;
      }
      network.waysOn(detour.segment).forEach(next -> offer(queue, next, detour));
    }
  }

  /** No car comes back by a one-way road. */
  private void offer(PriorityQueue<Detour> queue, long segment, @Nullable Detour before) {
    long back = reverse(segment);
    if (back >= 0) {
      long millis = (long) graph.weight(segment) + graph.weight(back);
      queue.add(new Detour(segment, millis + (before == null ? 0 : before.millis), before));
    }
  }

  private boolean needsGuard(long arrival) {
    int node = graph.head(arrival);
    return network.isTurningPlace(node)
        && network.isBusy(node)
        && !network.isTurningCircle(node)
        && !network.isBarrier(node)
        && network.waysOn(arrival).anyMatch(next -> !network.isLocal(next));
  }

  /** Whether any car may drive out to its end and back. */
  private boolean isUsable(List<Long> approach, Detour detour) {
    List<Long> drive = new ArrayList<>();
    for (Detour at = detour; at != null; at = at.before) {
      drive.add(reverse(at.segment));
    }
    drive.addAll(0, drive.reversed().stream().map(this::reverse).toList());
    return drive.stream().noneMatch(network::isLocal) && mayDrive(approach, drive);
  }

  private boolean mayDrive(List<Long> approach, List<Long> onward) {
    List<Long> all = new ArrayList<>(approach);
    all.addAll(onward);
    return IntStream.range(0, all.size())
        .noneMatch(i -> runs.beginsWithBan(all.subList(i, all.size())));
  }

  private long reverse(long segment) {
    return graph.edge(graph.head(segment), graph.tail(segment));
  }
}
