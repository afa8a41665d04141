package meridian.index.release;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.index.Adjacency;
import meridian.index.Tables;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Turnarounds;

/**
 * Reads from one run where a stored map needs its {@link Turnarounds}. A map of 0.5.0 or before has
 * none, and in one of 0.6.0 those are shut whose roads were closed under the rules of 0.5.0.
 */
final class OldTurnarounds {
  /**
   * A copy of a node in the middle of a two-way road, from which a car can only drive on.
   *
   * @param way the earlier copy of that node from which it could drive back
   * @param isReserved whether the map has an edge to that copy, be it open or shut
   * @param isStranded whether that edge is shut or missing, although the road ahead is closed
   * @param isLoose whether that edge is open, although the road ahead is too
   */
  record Spot(long copy, long way, boolean isReserved, boolean isStranded, boolean isLoose) {}

  private final Tables tables;
  private final Adjacency outward;
  private final Adjacency inward;

  OldTurnarounds(Tables tables) {
    this.tables = tables;
    outward = new Adjacency(tables, true);
    inward = new Adjacency(tables, false);
  }

  /** Whether any node among a cell's labels has more than one copy. */
  static boolean mayBeAmong(long[] labels) {
    return LongStream.of(labels).anyMatch(label -> !Copy.isStart(label));
  }

  List<Spot> in(long cell) {
    long[] labels = tables.places(cell).ids();
    List<Spot> spots = new ArrayList<>();
    for (int own = 0; own < labels.length; own += 1 + Copy.countAfter(labels, own)) {
      long first = Names.vertex(cell, own + 1);
      long[] copies = LongStream.range(first, first + Copy.countAfter(labels, own)).toArray();
      if (copies.length > 1 && isMidRoad(copies)) {
        LongStream.of(copies).skip(1).forEach(it -> spotAt(it, first).ifPresent(spots::add));
      }
    }
    return spots;
  }

  private boolean isMidRoad(long[] copies) {
    Set<Long> ahead = nodesOf(roads(copies[0], true));
    return ahead.size() == 2
        && LongStream.of(copies).allMatch(it -> ahead.containsAll(nodesOf(roads(it, false))));
  }

  private Optional<Spot> spotAt(long copy, long first) {
    List<Long> ahead = roads(copy, true);
    if (ahead.size() != 1
        || Copy.has(tables.label(copy), Copy.BARRIER | Copy.BY_FERRY)
        || nodesOf(roads(copy, false)).containsAll(nodesOf(ahead))) {
      return Optional.empty();
    }
    Shape home = tables.shape(Names.home(copy));
    Optional<Long> reserved =
        LongStream.range(first, copy)
            .filter(way -> Turnarounds.isReserved(home, copy, way))
            .boxed()
            .findAny();
    boolean isOpen = reserved.filter(way -> isOpen(copy, way)).isPresent();
    boolean isClosedAhead = !isOpen(copy, ahead.getFirst());
    return Optional.of(
        new Spot(
            copy,
            reserved.orElseGet(() -> wayBack(copy, first)),
            reserved.isPresent(),
            isClosedAhead && !isOpen,
            isOpen && !isClosedAhead));
  }

  /** A car that has driven into a zone is still in it when it has turned. */
  private long wayBack(long copy, long first) {
    boolean isFromZone = Copy.has(tables.label(copy), Copy.FROM_ZONE);
    return LongStream.range(first, copy)
        .filter(way -> Copy.has(tables.label(way), Copy.FROM_ZONE) == isFromZone)
        .filter(way -> roads(way, true).size() == 2)
        .findFirst()
        .orElse(first);
  }

  private boolean isOpen(long tail, long head) {
    long cell = Names.entry(tail, head);
    return tables.weights(cell).edges()[tables.shape(cell).slot(tail, head)] >= 0;
  }

  /** The other ends of the loaded edges from or to a copy, but for those within its node. */
  private List<Long> roads(long copy, boolean forward) {
    List<Long> ends = new ArrayList<>();
    (forward ? outward : inward)
        .forEachStep(
            copy,
            end -> {
              Shape keeper = tables.shape(Names.entry(copy, end));
              int loaded = forward ? keeper.loaded(copy, end) : keeper.loaded(end, copy);
              if (loaded >= 0 && tables.id(end) != tables.id(copy) && !ends.contains(end)) {
                ends.add(end);
              }
            });
    return ends;
  }

  private Set<Long> nodesOf(List<Long> vertices) {
    var ids = new TreeSet<Long>();
    vertices.forEach(vertex -> ids.add(tables.id(vertex)));
    return ids;
  }
}
