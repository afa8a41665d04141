package meridian.index.search;

import blackboard.client.GrowingDigest;
import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.heap.Sizes;
import meridian.index.CellRows;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * The part of a cell that climbs from one of its children can reach, whatever the traffic. It is a
 * few groups of rows, and a third of the arcs or less. Finding them in the {@link Shape} would take
 * one wait for memory after another.
 */
public final class Ascent {
  /** A cell's ascent through its parent. The mirror keeps it while the cell's weights change. */
  public static final class Kept extends GrowingDigest {
    public static final Recipe<Kept> RECIPE =
        new Recipe<>(List.of(Shape.class), key -> Names.number(Names.cellAt(key)), _ -> new Kept());

    private @Nullable Ascent ascent;

    /** An ascent never changes, so threads may race here. */
    public Ascent through(CellRows parent, long cell) {
      Ascent known = ascent;
      if (known == null || !known.fits(parent)) {
        known = new Ascent(parent, Arrays.binarySearch(parent.childCells, cell));
        Ascent old = ascent;
        grow(known.sizeBytes() - (old == null ? 0 : old.sizeBytes()));
        ascent = known;
      }
      return known;
    }
  }

  /**
   * A group begins with its first vertex, its count of rows, and its first row's start and size.
   */
  static final int HEADER = 4;

  private static final int OWN_BYTES = 40;

  private final Shape shape;

  /** Which of the cell's children it comes from. */
  final int child;

  /** How many vertices that child's boundary has. */
  final int width;

  /** Those vertices, and then each group's header and its first row's heads. */
  final int[] plan;

  Ascent(CellRows cell, int child) {
    this.shape = cell.shape;
    this.child = child;
    width = cell.childStart[child + 1] - cell.childStart[child];
    var all = new IntArrayList(8 * width);
    all.add(cell.childVertices, cell.childStart[child], width);
    if (!cell.open) {
      addGroups(cell, all);
    }
    plan = all.toArray();
  }

  private static void addGroups(CellRows cell, IntArrayList plan) {
    boolean[] reached = new boolean[cell.size];
    for (int i = 0; i < plan.size(); i++) {
      reached[plan.get(i)] = true;
    }
    int vertex = 0;
    while (vertex < cell.own) {
      int count = cell.start[vertex + 1] - cell.start[vertex];
      int end = vertex + 1;
      if (reached[vertex] && count > 0) {
        end = cell.groupEnd(vertex, cell.own);
        plan.add(vertex, end - vertex, cell.start[vertex], count);
        plan.add(cell.heads, cell.headAt[vertex], count);
        for (int i = 0; i < count; i++) {
          reached[cell.heads[cell.headAt[vertex] + i]] = true;
        }
      }
      vertex = end;
    }
  }

  private long sizeBytes() {
    return OWN_BYTES + Sizes.of(plan);
  }

  /** How many arcs a group's first rows have, given the size of the very first. */
  static int arcsIn(int rows, int count) {
    return rows * count - rows * (rows - 1) / 2;
  }

  /** A new edge can give a cell another shape, and leave this child's as it was. */
  @SuppressWarnings("ReferenceEquality") // A shape's arrays have no equality of their own.
  public boolean fits(CellRows cell) {
    return shape == cell.shape;
  }
}
