package meridian.index;

import com.carrotsearch.hppc.LongArrayDeque;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.graph.OldPhases;
import meridian.index.position.Snap;
import meridian.index.traffic.Segment;

/**
 * Refuses the lookups that a map from 0.4.0 would send through a destination-only zone although
 * open roads lead round it. That can happen off the main network, by added segments or among
 * one-way streets. The index lacks the copies that the right route needs, but its labels show which
 * segments are destination-only, so a path can be checked. One instance serves one lookup.
 */
final class OldZones {
  private final Nodes nodes;
  private final Tables tables;
  private final Adjacency forward;
  private final Adjacency backward;
  private final Map<Long, OpenRoadsFrom> searches = new HashMap<>();

  private OldZones(Nodes nodes) {
    this.nodes = nodes;
    tables = nodes.tables();
    forward = new Adjacency(tables, true);
    backward = new Adjacency(tables, false);
  }

  /** A map without zones has the same mark as one from 0.4.0. Its lookups pass every check. */
  static Optional<OldZones> of(Nodes nodes) {
    return nodes.isMap() && !nodes.countsCrossings()
        ? Optional.of(new OldZones(nodes))
        : Optional.empty();
  }

  /** Asks for the trip's path only if an end is in doubt. */
  void checkTrip(Snap from, Snap to, BiFunction<Snap, Snap, long[]> paths) {
    if (isNearZone(from) || isNearZone(to)) {
      checkPath(paths.apply(from, to), from.isNode(), to.isNode());
    }
  }

  /** Checks the trip from each place to each. */
  void checkTrips(List<Snap> from, List<Snap> to, BiFunction<Snap, Snap, long[]> paths) {
    List<Snap> doubtful = to.stream().filter(this::isNearZone).toList();
    for (Snap start : from) {
      for (Snap end : isNearZone(start) ? to : doubtful) {
        checkPath(paths.apply(start, end), start.isNode(), end.isNode());
      }
    }
  }

  /**
   * Checks a page of a reach set. A route to the main network can be wrong only before it gets
   * there, so the nodes around the origin stand for all those that are far from any zone.
   */
  void checkReach(long[] members, long[] reached, LongFunction<long[]> paths) {
    var seen = LongHashSet.from(members);
    var waiting = LongArrayDeque.from(members);
    while (!waiting.isEmpty()) {
      long node = waiting.removeFirst();
      long[] path = isNearZone(node) ? paths.apply(node) : new long[0];
      if (path.length > 0) {
        checkPath(path, true, true);
        neighbours(node).filter(seen::add).forEach(waiting::addLast);
      }
    }
    Arrays.stream(reached)
        .filter(node -> !seen.contains(node) && hasPhases(node))
        .forEach(node -> checkPath(paths.apply(node), true, true));
  }

  /**
   * Follows a path through the copies of its nodes. Wherever it enters a zone again or ends, open
   * roads must not lead there from those on which it drove before an earlier zone.
   */
  void checkPath(long[] path, boolean startsAtNode, boolean endsAtNode) {
    if (path.length < 3 || !mayPassZone(path)) {
      return;
    }
    var openStarts = new LongArrayList();
    int beforeZone = 0;
    long at = nodes.start(path[0]);
    for (int i = 1; i < path.length; i++) {
      Segment segment = segment(path[i - 1], path[i]);
      boolean inZone = isDestinationOnly(segment);
      boolean wasOpen = openStarts.size() > beforeZone;
      if ((inZone && wasOpen) || (i == path.length - 1 && !endsAtNode)) {
        refuseIfJoined(openStarts, beforeZone, segment.tails(), path);
      }
      long next = head(segment, at);
      if (inZone) {
        beforeZone = openStarts.size();
      } else if (!wasOpen) {
        openStarts.add(i == 1 && !startsAtNode ? next : at);
      }
      at = next;
    }
    if (endsAtNode) {
      refuseIfJoined(openStarts, beforeZone, new long[] {nodes.end(path[path.length - 1])}, path);
    }
  }

  /** The second node from each end counts too, since a trip may drive only part of a segment. */
  private boolean mayPassZone(long[] path) {
    return IntStream.of(0, 1, path.length - 2, path.length - 1).anyMatch(i -> isNearZone(path[i]));
  }

  private void refuseIfJoined(LongArrayList starts, int count, long[] ends, long[] path) {
    for (int i = 0; i < count; i++) {
      if (searches.computeIfAbsent(starts.get(i), OpenRoadsFrom::new).leadToAny(ends)) {
        throw new OldMapException(path[0], path[path.length - 1]);
      }
    }
  }

  private boolean isNearZone(Snap place) {
    return isNearZone(place.from()) || (!place.isNode() && isNearZone(place.to()));
  }

  /** A node from which a one-way street leads into a zone has copies, but may have no phases. */
  private boolean isNearZone(long node) {
    return nodes.start(node) != nodes.end(node)
        && (hasPhases(node) || neighbours(node).anyMatch(this::hasPhases));
  }

  /** Whether a car can be at a node without being through traffic of the main network. */
  private boolean hasPhases(long node) {
    return Arrays.stream(nodes.copies(nodes.end(node)))
        .anyMatch(copy -> Copy.has(tables.label(copy), Copy.PHASED));
  }

  private LongStream neighbours(long node) {
    LongStream.Builder vertices = LongStream.builder();
    forward.forEachStep(nodes.start(node), vertices);
    return vertices.build().map(tables::id);
  }

  private Segment segment(long from, long to) {
    return Objects.requireNonNull(nodes.segment(from, to));
  }

  private static long head(Segment segment, long tail) {
    long[] tails = segment.tails();
    return segment
        .heads()[
        IntStream.range(0, tails.length).filter(i -> tails[i] == tail).findFirst().orElse(0)];
  }

  /** Every node has a copy for through traffic, which becomes arriving only by such a segment. */
  private boolean isDestinationOnly(Segment segment) {
    return segment.loaded()
        && IntStream.range(0, segment.tails().length)
            .anyMatch(edge ->
                OldPhases.entersZone(
                    tables.label(segment.tails()[edge]), tables.label(segment.heads()[edge])));
  }

  private boolean isOpen(long tail, long head) {
    long from = tables.id(tail);
    long to = tables.id(head);
    return from == to || !isDestinationOnly(segment(from, to));
  }

  /**
   * Where open roads lead from one vertex. It searches from both ends in turn, so a question costs
   * no more than the smaller side, and it keeps what both have found for the next question.
   */
  private final class OpenRoadsFrom {
    private final LongHashSet reached = new LongHashSet();
    private final LongArrayDeque frontier = new LongArrayDeque();
    private final LongHashSet cutOff = new LongHashSet();

    OpenRoadsFrom(long start) {
      reach(start);
    }

    private void reach(long vertex) {
      if (reached.add(vertex)) {
        frontier.addLast(vertex);
      }
    }

    boolean leadToAny(long[] ends) {
      var seen = new LongHashSet();
      var waiting = new LongArrayDeque();
      LongConsumer visit =
          vertex -> {
            if (!cutOff.contains(vertex) && seen.add(vertex)) {
              waiting.addLast(vertex);
            }
          };
      Arrays.stream(ends).forEach(visit);
      while (!waiting.isEmpty()) {
        if (frontier.isEmpty()) {
          return Arrays.stream(ends).anyMatch(reached::contains);
        }
        long head = waiting.removeFirst();
        if (reached.contains(head)) {
          return true;
        }
        backward.forEachStep(
            head,
            tail -> {
              if (isOpen(tail, head)) {
                visit.accept(tail);
              }
            });
        long tail = frontier.removeFirst();
        forward.forEachStep(
            tail,
            next -> {
              if (isOpen(tail, next)) {
                reach(next);
              }
            });
      }
      cutOff.addAll(seen);
      return false;
    }
  }
}
