package meridian.index.search;

import meridian.index.CellRows;
import meridian.rules.Names;

/**
 * Where routes begin or end: at any of a few vertices that one cell has, each at a further time and
 * distance. A point along a segment is one, since all of a segment's edges lie in one cell.
 */
public record Terminal(long cell, long[] vertices, long[] times, double[] metres) {
  /** No route begins or ends here. */
  public static final Terminal NONE =
      new Terminal(Names.NO_CELL, new long[0], new long[0], new double[0]);

  static final long[] NO_TIME = {0};
  private static final double[] NO_METRES = {0};

  public static Terminal of(long vertex) {
    return new Terminal(Names.home(vertex), new long[] {vertex}, NO_TIME, NO_METRES);
  }

  public boolean isEmpty() {
    return vertices.length == 0;
  }

  /** The further distance at one of its vertices, and else 0. */
  double metresAt(long vertex) {
    for (int i = 0; i < vertices.length; i++) {
      if (vertices[i] == vertex) {
        return metres[i];
      }
    }
    return 0;
  }

  /** Its vertices' numbers in its cell. */
  int[] locals(CellRows rows) {
    int[] locals = new int[vertices.length];
    for (int i = 0; i < locals.length; i++) {
      long vertex = vertices[i];
      locals[i] =
          Names.home(vertex) == cell ? rows.natives[Names.index(vertex)] : rows.shape.local(vertex);
    }
    return locals;
  }
}
