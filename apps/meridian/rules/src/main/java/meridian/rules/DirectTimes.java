package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.InPlace;
import blackboard.api.ReadOnlyInts;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reads the least times by an edge or through one child, a tile at a time, from the stored rows.
 */
final class DirectTimes {
  private static final int SPAN = 3;

  /** The stored rows, and how they lie. */
  record Sources(
      TileGrid grid,
      ReadOnlyInts edgesAt,
      ReadOnlyInts heads,
      ReadOnlyInts edges,
      List<Child> children) {
    static Sources of(Shape shape, TileGrid grid, InPlace.Ints edges, List<InPlace.Ints> cliques) {
      return new Sources(
          grid,
          ReadOnlyInts.of(shape.edges().start()),
          ReadOnlyInts.of(shape.edges().heads()),
          ReadOnlyInts.of(edges),
          List.of(
              IntStream.range(0, cliques.size())
                  .mapToObj(c -> Child.of(shape.children(), c, grid, cliques.get(c)))
                  .toArray(Child[]::new)));
    }
  }

  /**
   * A child's clique. A <em>span</em> is some vertices of one strip that also follow one another in
   * the child's boundary: their first position there, their first lane, and their count.
   *
   * @param spansAt where each strip's spans start
   */
  record Child(ReadOnlyInts clique, int width, ReadOnlyInts spansAt, ReadOnlyInts spans) {
    static Child of(Shape.Children children, int child, TileGrid grid, InPlace.Ints clique) {
      int[] vertices = children.vertices();
      int start = children.start()[child];
      int[] ends = grid.spanEnds(vertices, start, children.size(child));
      int[] spansAt = new int[grid.strips() + 2];
      for (int position = 0; position < ends.length; position = ends[position]) {
        spansAt[grid.strip(vertices[start + position]) + 2] += SPAN;
      }
      for (int i = 1; i < spansAt.length; i++) {
        spansAt[i] += spansAt[i - 1];
      }
      int[] spans = new int[spansAt[spansAt.length - 1]];
      for (int position = 0; position < ends.length; position = ends[position]) {
        int vertex = vertices[start + position];
        int at = spansAt[grid.strip(vertex) + 1];
        spansAt[grid.strip(vertex) + 1] += SPAN;
        spans[at] = position;
        spans[at + 1] = grid.lane(vertex);
        spans[at + 2] = ends[position] - position;
      }
      return new Child(
          ReadOnlyInts.of(clique),
          children.real()[child],
          ReadOnlyInts.of(spansAt),
          ReadOnlyInts.of(spans));
    }

    boolean touches(int strip) {
      return spansAt.get(strip) < spansAt.get(strip + 1);
    }
  }

  private final Sources sources;
  private final TileGrid grid;
  private final int[] oneChild = new int[AREA];

  /** Each time that was read, plus one, is joined into this. */
  int bitsSeen;

  DirectTimes(Sources sources) {
    this.sources = sources;
    grid = sources.grid();
  }

  /** Fills a tile with the times from one strip to another. */
  void read(int from, int to, int[] tile) {
    Arrays.fill(tile, NEVER);
    readEdges(from, to, tile);
    for (int c = 0; c < sources.children().size(); c++) {
      Child child = sources.children().get(c);
      if (child.touches(from) && child.touches(to)) {
        readChild(child, from, to);
        bitsSeen |= lower(tile, oneChild);
      }
    }
  }

  private void readEdges(int from, int to, int[] tile) {
    ReadOnlyInts start = sources.edgesAt();
    int lower = Math.min(from, to);
    if (start.get(grid.first(lower)) == start.get(grid.end(lower))) {
      return;
    }
    for (int low = grid.first(lower), end = grid.end(lower); low < end; low++) {
      for (int p = start.get(low); p != start.get(low + 1); p++) {
        int high = sources.heads().get(p);
        if (lower == from && grid.strip(high) == to) {
          tile[grid.lane(low) * SIDE + grid.lane(high)] = edge(2 * p);
        }
        if (lower == to && grid.strip(high) == from) {
          tile[grid.lane(high) * SIDE + grid.lane(low)] = edge(2 * p + 1);
        }
      }
    }
  }

  private int edge(int slot) {
    int weight = sources.edges().get(slot);
    bitsSeen |= weight + 1;
    return weight & NEVER;
  }

  private void readChild(Child child, int from, int to) {
    Arrays.fill(oneChild, -1);
    ReadOnlyInts spans = child.spans();
    ReadOnlyInts spansAt = child.spansAt();
    for (int rows = spansAt.get(from); rows < spansAt.get(from + 1); rows += SPAN) {
      for (int columns = spansAt.get(to); columns < spansAt.get(to + 1); columns += SPAN) {
        // A source has a row and no column.
        int count = Math.min(spans.get(columns + 2), child.width() - spans.get(columns));
        int first = spans.get(rows) * child.width() + spans.get(columns);
        int at = spans.get(rows + 1) * SIDE + spans.get(columns + 1);
        for (int i = 0, height = count > 0 ? spans.get(rows + 2) : 0; i < height; i++) {
          child.clique().copyInto(first + i * child.width(), oneChild, at + i * SIDE, count);
        }
      }
    }
  }

  private static int lower(int[] tile, int[] entries) {
    int seen = 0;
    for (int at = 0; at < AREA; at++) {
      seen |= entries[at] + 1;
      tile[at] = Math.min(tile[at], entries[at] & NEVER);
    }
    return seen;
  }
}
