package meridian.rules;

import static meridian.rules.TileGrid.AREA;
import static meridian.rules.TileGrid.NEVER;
import static meridian.rules.TileGrid.SIDE;

import blackboard.api.InPlace;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the least times by an edge or through one child, a tile at a time, from the stored rows.
 */
final class DirectTimes {
  /** Vertices of one strip that also follow one another in a child's boundary. */
  private record Span(int position, int lane, int count) {}

  private static final Span[] NO_SPANS = {};

  private final Shape shape;
  private final TileGrid grid;
  private final InPlace.Ints edges;
  private final List<InPlace.Ints> children;

  /** By child and strip. */
  private final Span[][][] spans;

  private final int[] piece = new int[SIDE];
  private final int[] oneChild = new int[AREA];

  /** Each time that was read, plus one, is joined into this. */
  int bitsSeen;

  DirectTimes(Shape shape, TileGrid grid, InPlace.Ints edges, List<InPlace.Ints> children) {
    this.shape = shape;
    this.grid = grid;
    this.edges = edges;
    this.children = children;
    spans = new Span[children.size()][][];
    Arrays.setAll(spans, this::findSpans);
  }

  private Span[][] findSpans(int child) {
    Span[][] byStrip = new Span[grid.strips()][];
    Arrays.fill(byStrip, NO_SPANS);
    int[] vertices = shape.children().vertices();
    int start = shape.children().start()[child];
    int size = shape.children().size(child);
    for (int position = 0; position < size; ) {
      int first = vertices[start + position];
      int strip = grid.strip(first);
      int most = Math.min(size - position, grid.end(strip) - first);
      int count = 1;
      while (count < most && vertices[start + position + count] == first + count) {
        count++;
      }
      byStrip[strip] = Arrays.copyOf(byStrip[strip], byStrip[strip].length + 1);
      byStrip[strip][byStrip[strip].length - 1] = new Span(position, grid.lane(first), count);
      position += count;
    }
    return byStrip;
  }

  /** Fills a tile with the times from one strip to another. */
  void read(int from, int to, int[] tile) {
    Arrays.fill(tile, NEVER);
    readEdges(from, to, tile);
    for (int child = 0; child < spans.length; child++) {
      if (spans[child][from].length > 0 && spans[child][to].length > 0) {
        readChild(child, spans[child][from], spans[child][to]);
        bitsSeen |= lower(tile, oneChild);
      }
    }
  }

  private void readEdges(int from, int to, int[] tile) {
    Shape.Edges pairs = shape.edges();
    int lower = Math.min(from, to);
    for (int low = grid.first(lower), end = grid.end(lower); low < end; low++) {
      for (int p = pairs.start()[low]; p != pairs.start()[low + 1]; p++) {
        int high = pairs.heads()[p];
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
    int weight = edges.get(slot);
    bitsSeen |= weight + 1;
    return weight & NEVER;
  }

  private void readChild(int child, Span[] rows, Span[] columns) {
    Arrays.fill(oneChild, -1);
    int width = shape.children().real()[child];
    for (Span from : rows) {
      for (Span to : columns) {
        // A source has a row and no column.
        int count = Math.min(to.count(), width - to.position());
        if (count > 0) {
          readBlock(children.get(child), width, from, to, count);
        }
      }
    }
  }

  private void readBlock(InPlace.Ints clique, int width, Span from, Span to, int count) {
    for (int i = 0; i < from.count(); i++) {
      clique.copyTo((from.position() + i) * width + to.position(), piece, count);
      System.arraycopy(piece, 0, oneChild, (from.lane() + i) * SIDE + to.lane(), count);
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
