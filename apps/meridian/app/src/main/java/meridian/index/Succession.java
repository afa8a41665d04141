package meridian.index;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Copy;
import meridian.graph.Earth;
import meridian.graph.Graph;
import meridian.graph.SplitMap;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Successors;

/**
 * Which vertices of a new graph are those of the served map: the ones that keep their id and, if
 * both have coordinates, about their place. A file that numbers its vertices afresh thus gets no
 * other road's traffic.
 */
final class Succession {
  /** Surveys move a node by metres; an id that turns up much further off names something else. */
  private static final double FARTHEST_MOVE_METRES = 500;

  private static final long NONE = -1;

  private final Graph graph;

  /** For each vertex of the new graph, its name in the old map, and how many copies follow it. */
  private final long[] oldNames;

  private final int[] oldCopies;

  /** For each old cell, the vertices of the new graph at the ends of the edges that it may hold. */
  private final Map<Long, IntArrayList> endsByCell = new LinkedHashMap<>();

  Succession(Graph graph, Stream<Places> oldCells) {
    this.graph = graph;
    oldNames = new long[graph.vertexCount()];
    oldCopies = new int[graph.vertexCount()];
    Arrays.fill(oldNames, NONE);
    oldCells.forEach(this::match);
    for (int tail = 0; tail < oldNames.length; tail++) {
      for (int edge = graph.firstEdge()[tail]; edge < graph.firstEdge()[tail + 1]; edge++) {
        noteFarEnd(tail, graph.heads()[edge]);
      }
    }
  }

  private void match(Places places) {
    var natives = new IntArrayList();
    int vertex = -1;
    for (int i = 0; i < places.ids().length; i++) {
      if (!Copy.isCopy(places.ids()[i])) {
        vertex = graph.vertexOf(places.ids()[i]);
        if (vertex >= 0 && hasMoved(vertex, places, i)) {
          vertex = -1;
        } else if (vertex >= 0) {
          oldNames[vertex] = Names.vertex(places.cell(), i);
          natives.add(vertex);
        }
      } else if (vertex >= 0) {
        oldCopies[vertex]++;
      }
    }
    endsByCell.put(places.cell(), natives);
  }

  private boolean hasMoved(int vertex, Places places, int index) {
    Graph.Coordinates at = graph.coordinates();
    return at != null
        && places.longitudes().length > 0
        && Earth.metres(
                at.longitudes()[vertex],
                at.latitudes()[vertex],
                places.longitudes()[index],
                places.latitudes()[index])
            > FARTHEST_MOVE_METRES;
  }

  private void noteFarEnd(int tail, int head) {
    long from = oldNames[tail];
    long to = oldNames[head];
    if (from != NONE && to != NONE && Names.home(from) != Names.home(to)) {
      long cell = Names.entry(from, to);
      ends(cell).add(cell == Names.home(from) ? head : tail);
    }
  }

  private IntArrayList ends(long cell) {
    return Objects.requireNonNull(endsByCell.get(cell));
  }

  /** Ascending, so that a subtree's cells come together. */
  long[] oldCells() {
    return endsByCell.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  boolean keepsVertex(long id) {
    int vertex = graph.vertexOf(id);
    return vertex >= 0 && oldNames[vertex] != NONE;
  }

  boolean keepsEdge(long from, long to) {
    return keepsVertex(from)
        && keepsVertex(to)
        && graph.edge(graph.vertexOf(from), graph.vertexOf(to)) >= 0;
  }

  /** What an old cell needs to pass its traffic on to the map that a builder makes. */
  Successors of(long cell, Builder next) {
    var vertices = new LongArrayList();
    var firsts = new LongArrayList();
    var counts = new IntArrayList();
    SplitMap split = graph.split();
    IntStream.of(ends(cell).toArray())
        .distinct()
        .boxed()
        .sorted((one, other) -> Long.compare(oldNames[one], oldNames[other]))
        .forEach(node -> {
          for (int copy = 0; copy <= oldCopies[node]; copy++) {
            vertices.add(oldNames[node] + copy);
            firsts.add(next.nameOfId(graph.ids()[node]));
            counts.add(split == null ? 1 : split.firstVertex()[node + 1] - split.end(node));
          }
        });
    return new Successors(next.map(), vertices.toArray(), firsts.toArray(), counts.toArray());
  }
}
