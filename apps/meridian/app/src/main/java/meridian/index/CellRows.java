package meridian.index;

import blackboard.client.Digest;
import java.util.List;
import meridian.index.search.Ascent;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * A cell's two rows, with direct references to the parts that a climb reads. Each step from a
 * record to its part would be a wait for memory, and from here the processor can wait for all at
 * once.
 */
public final class CellRows extends Digest {
  static final Recipe<CellRows> RECIPE =
      new Recipe<>(
          List.of(Shape.class, Weights.class),
          key -> Names.number(Names.cellAt(key)),
          rows -> new CellRows((Shape) rows.get(0), (Weights) rows.get(1)));

  public final Shape shape;
  public final Weights weights;
  public final long cell;
  public final long parent;
  public final boolean open;
  public final int own;
  public final int real;
  public final int size;
  public final int arcCount;
  public final long[] vertices;
  public final int[] natives;
  public final long[] childCells;
  public final int[] childStart;
  public final int[] childVertices;
  public final int[] start;
  public final int[] headAt;
  public final int[] heads;
  public final boolean[] joined;

  /** Empty if the times are wide. */
  private final int[] up;

  private final int[] down;

  /** An ascent never changes, so threads may race for this. */
  private @Nullable Ascent ascent;

  CellRows(Shape shape, Weights weights) {
    this.shape = shape;
    this.weights = weights;
    cell = shape.cell();
    parent = shape.site().parent();
    open = shape.open();
    own = shape.own();
    real = shape.real();
    vertices = shape.vertices();
    size = vertices.length;
    natives = shape.natives();
    childCells = shape.children().cells();
    childStart = shape.children().start();
    childVertices = shape.children().vertices();
    start = shape.arcs().start();
    headAt = shape.arcs().headAt();
    heads = shape.arcs().heads();
    joined = shape.arcs().joined();
    arcCount = weights.up().size();
    up = weights.up().narrow();
    down = weights.down().narrow();
  }

  /** The way from its boundary through its parent. */
  public Ascent ascent(CellRows parent, Tables tables) {
    Ascent known = ascent;
    if (known == null || !known.fits(parent)) {
      known = tables.ascent(cell).through(parent, cell);
      ascent = known;
    }
    return known;
  }

  /** What {@link #ascent} last gave, and so is likely to give next. */
  public @Nullable Ascent lastAscent() {
    return ascent;
  }

  /** Where the vertices of a group that are lower than {@code limit} end. */
  public int groupEnd(int group, int limit) {
    int end = group + 1;
    while (end < limit && joined[end]) {
      end++;
    }
    return end;
  }

  public Times times(boolean forward) {
    return forward ? weights.up() : weights.down();
  }

  public int[] narrowTimes(boolean forward) {
    return forward ? up : down;
  }
}
