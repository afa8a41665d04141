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
import meridian.rules.Successors;

/**
 * Which vertices of a new graph are those of the served map: the ones that keep their id and, if
 * both have coordinates, about their place. A file that numbers its vertices afresh thus gets no
 * other road's traffic.
 */
final class VertexMatching {
  /** Surveys move a node by metres; an id that turns up much further off names something else. */
  private static final double FARTHEST_MOVE_METRES = 500;

  private final GraphParts graph;

  /** For each vertex of the new graph, its name in the old map, and how many vertices it had. */
  private final Column oldNames;

  private final Column oldCounts;

  /** For each vertex of the new graph, its place. */
  private final Column longitudes;

  private final Column latitudes;

  /**
   * The vertices of the new graph at the ends of the edges that an old cell may hold.
   *
   * @param first where its own begin among the natives
   * @param far those in other cells
   */
  private record Ends(int first, int count, IntArrayList far) {}

  private final Map<Long, Ends> endsByCell = new HashMap<>();

  /** The vertices that are kept, by their old cells. */
  private final Column natives;

  private int nativeCount;

  VertexMatching(GraphParts graph, Stream<Places> oldCells, Columns columns, Pace pace) {
    this.graph = graph;
    int count = graph.vertexCount();
    oldNames = columns.longs(count);
    oldCounts = columns.ints(count);
    natives = columns.ints(count);
    longitudes = columns.ints(count);
    latitudes = columns.ints(count);
    blocks().forEach(this::notePlaces);
    oldCells.forEach(places -> {
      match(places);
      pace.advance(places.ids().length);
    });
    blocks().forEach(this::noteFarEnds);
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

  private void noteFarEnds(Block block) {
    for (int i = 0; i < block.size(); i++) {
      for (int edge = block.firstEdge()[i]; edge < block.firstEdge()[i + 1]; edge++) {
        noteFarEnd(block.first() + i, block.heads()[edge]);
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
        }
      } else if (vertex >= 0) {
        oldCounts.setInt(vertex, oldCounts.intAt(vertex) + 1);
      }
    }
    endsByCell.put(places.cell(), new Ends(first, nativeCount - first, new IntArrayList()));
  }

  private boolean hasMoved(int vertex, Places places, int index) {
    return graph.hasCoordinates()
        && places.longitudes().length > 0
        && Earth.metres(
                longitudes.intAt(vertex),
                latitudes.intAt(vertex),
                places.longitudes()[index],
                places.latitudes()[index])
            > FARTHEST_MOVE_METRES;
  }

  private void noteFarEnd(int tail, int head) {
    long from = oldNames.longAt(tail);
    long to = oldNames.longAt(head);
    if (isKept(tail) && isKept(head) && Names.home(from) != Names.home(to)) {
      long cell = Names.entry(from, to);
      IntArrayList ends = ends(cell).far();
      synchronized (ends) {
        ends.add(cell == Names.home(from) ? head : tail);
      }
    }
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

  boolean keepsVertex(long id) {
    return isKept(graph.vertexOf(id));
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
        sameGraph ? new int[0] : counts.toArray());
  }
}
