package meridian.index;

import java.util.Arrays;
import meridian.rules.Catalog;
import meridian.rules.Shape;
import meridian.rules.Times;

/**
 * The names that handmade rows have given to the far ends of added edges, and that are no vertex's.
 * No cell eliminates such a name, so they are all on the root's boundary. Lookups ignore them and
 * their edges.
 */
public final class Phantoms {
  private final long[] names;

  Phantoms(Tables tables) {
    Shape root = tables.shape(tables.require(Catalog.class, Catalog.KEY).root());
    names = Arrays.copyOfRange(root.vertices(), root.own(), root.real());
  }

  public boolean has(long name) {
    return names.length > 0 && Arrays.binarySearch(names, name) >= 0;
  }

  public boolean endAny(long tail, long head) {
    return has(tail) || has(head);
  }

  /** Takes from a cell's labels those of the phantoms on its boundary. */
  public void unreach(CellRows cell, long[] labels) {
    for (int vertex = cell.own; names.length > 0 && vertex < cell.real; vertex++) {
      if (has(cell.vertices[vertex])) {
        labels[vertex] = Times.NEVER;
      }
    }
  }
}
