package meridian.index.release;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Block;
import meridian.graph.Column;
import meridian.graph.Columns;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.index.build.Register;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.RoadPlace;
import meridian.rules.Successors;

/**
 * Which vertices of a new graph are those of the served map: the ones that keep their id and, if
 * both have coordinates, about their place. A file that numbers its vertices afresh thus gets no
 * other road's traffic.
 */
final class VertexMatching {
  private final GraphParts graph;
  private final boolean hasSamePlaces;

  /** For each vertex of the new graph, its name in the old map, and how many vertices it had. */
  private final Column oldNames;

  private final Column oldCounts;

  /** For each vertex of the new graph, its place. */
  private final Column longitudes;

  private final Column latitudes;

  /** The same in the old map, for those that are kept. Without coordinates it has not moved. */
  private final Column oldLongitudes;

  private final Column oldLatitudes;

  /**
   * The vertices of the new graph at the ends of the edges that an old cell may hold.
   *
   * @param first where its own begin among the natives
   * @param far those in other cells
   * @param resized the two old names of each of those edges that has another length now
   */
  private record Ends(int first, int count, IntArrayList far, LongArrayList resized) {}

  private final Map<Long, Ends> endsByCell = new HashMap<>();

  /** The vertices that are kept, by their old cells. */
  private final Column natives;

  private int nativeCount;

  /**
   * @param hasSamePlaces whether both maps are known to have the same ids in the same places
   */
  VertexMatching(
      GraphParts graph,
      Stream<Places> oldCells,
      boolean hasSamePlaces,
      Columns columns,
      Pace pace) {
    this.hasSamePlaces = hasSamePlaces;
    this.graph = graph;
    int count = graph.vertexCount();
    oldNames = columns.longs(count);
    oldCounts = columns.ints(count);
    natives = columns.ints(count);
    longitudes = columns.ints(count);
    latitudes = columns.ints(count);
    oldLongitudes = columns.ints(count);
    oldLatitudes = columns.ints(count);
    blocks().forEach(this::notePlaces);
    oldCells.forEach(places -> {
      match(places);
      pace.advance(places.ids().length);
    });
    blocks().forEach(this::noteEdges);
  }

  private Stream<Block> blocks() {
    return IntStream.range(0, graph.blockCount()).parallel().mapToObj(graph::block);
  }

  private void notePlaces(Block block) {
    for (int i = 0; i < block.size(); i++) {
      int vertex = block.first() + i;
      longitudes.setInt(vertex, block.x()[i]);
      latitudes.setInt(vertex, block.y()[i]);
    }
  }

  private void noteEdges(Block block) {
    for (int i = 0; i < block.size(); i++) {
      for (int edge = block.firstEdge()[i]; edge < block.firstEdge()[i + 1]; edge++) {
        int tail = block.first() + i;
        int head = block.heads()[edge];
        if (isKept(tail) && isKept(head)) {
          noteFarEnd(tail, head);
          noteLength(tail, head);
        }
      }
    }
  }

  private void match(Places places) {
    int first = nativeCount;
    int vertex = -1;
    for (int i = 0; i < places.ids().length; i++) {
      if (!Copy.isCopy(places.ids()[i])) {
        vertex = graph.vertexOf(places.ids()[i]);
        if (vertex >= 0 && hasMoved(vertex, places, i)) {
          vertex = -1;
        } else if (vertex >= 0) {
          oldNames.setLong(vertex, Names.vertex(places.cell(), i));
          oldCounts.setInt(vertex, 1);
          natives.putInt(nativeCount++, vertex);
          boolean located = areLocated(places);
          oldLongitudes.setInt(vertex, located ? places.longitudes()[i] : longitudes.intAt(vertex));
          oldLatitudes.setInt(vertex, located ? places.latitudes()[i] : latitudes.intAt(vertex));
        }
      } else if (vertex >= 0) {
        oldCounts.setInt(vertex, oldCounts.intAt(vertex) + 1);
      }
    }
    endsByCell.put(
        places.cell(),
        new Ends(first, nativeCount - first, new IntArrayList(), new LongArrayList(0)));
  }

  private boolean areLocated(Places old) {
    return graph.hasCoordinates() && old.longitudes().length > 0;
  }

  private boolean hasMoved(int vertex, Places places, int index) {
    return areLocated(places)
        && RoadPlace.areApart(
            longitudes.intAt(vertex),
            latitudes.intAt(vertex),
            places.longitudes()[index],
            places.latitudes()[index]);
  }

  private void noteFarEnd(int tail, int head) {
    long from = oldNames.longAt(tail);
    long to = oldNames.longAt(head);
    if (Names.home(from) != Names.home(to)) {
      long cell = Names.entry(from, to);
      IntArrayList ends = ends(cell).far();
      synchronized (ends) {
        ends.add(cell == Names.home(from) ? head : tail);
      }
    }
  }

  private void noteLength(int tail, int head) {
    if (isInPlace(tail) && isInPlace(head)) {
      return;
    }
    double before = metres(oldLongitudes, oldLatitudes, tail, head);
    if (!Earth.isSameLength(before, metres(longitudes, latitudes, tail, head))) {
      long from = oldNames.longAt(tail);
      long to = oldNames.longAt(head);
      LongArrayList resized = ends(Names.entry(from, to)).resized();
      synchronized (resized) {
        resized.add(from, to);
      }
    }
  }

  private boolean isInPlace(int vertex) {
    return longitudes.intAt(vertex) == oldLongitudes.intAt(vertex)
        && latitudes.intAt(vertex) == oldLatitudes.intAt(vertex);
  }

  private static double metres(Column east, Column north, int tail, int head) {
    return Earth.metres(east.intAt(tail), north.intAt(tail), east.intAt(head), north.intAt(head));
  }

  private boolean isKept(int vertex) {
    return vertex >= 0 && oldCounts.intAt(vertex) > 0;
  }

  private Ends ends(long cell) {
    return Objects.requireNonNull(endsByCell.get(cell));
  }

  /** Ascending, so that a subtree's cells come together. */
  long[] oldCells() {
    return endsByCell.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  /** For an id of the served map, whose place a loss of data may have taken. */
  boolean keepsVertex(long id) {
    int vertex = graph.vertexOf(id);
    return isKept(vertex) || (vertex >= 0 && (hasSamePlaces || !graph.hasCoordinates()));
  }

  /** What an old cell needs to pass its traffic on to the next map. */
  Successors of(long cell, Register next, boolean sameGraph) {
    var vertices = new LongArrayList();
    var firsts = new LongArrayList();
    var counts = new IntArrayList();
    Ends ends = ends(cell);
    Stream.of(natives.ints(ends.first(), ends.count()), ends.far().toArray())
        .flatMapToInt(IntStream::of)
        .distinct()
        .boxed()
        .sorted((one, other) -> Long.compare(oldNames.longAt(one), oldNames.longAt(other)))
        .forEach(node -> {
          for (int copy = 0; copy < oldCounts.intAt(node); copy++) {
            vertices.add(oldNames.longAt(node) + copy);
            firsts.add(next.nameOf(node));
            counts.add(next.countOf(node));
          }
        });
    return new Successors(
            next.map(),
            vertices.toArray(),
            firsts.toArray(),
            sameGraph ? new int[0] : counts.toArray())
        .withResized(ends.resized().toArray());
  }
}
