package meridian.index;

import java.util.Arrays;
import meridian.graph.Copy;
import meridian.index.build.Register;
import meridian.index.region.Directory;
import meridian.index.traffic.Segment;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/**
 * From the input file's ids to the names of vertices. A map's node may have copies, which follow it
 * among the natives of its cell.
 */
public record Nodes(Tables tables, Catalog catalog) implements Segment.Finder {
  /**
   * The flags of a map's {@link #mark}. One that 0.4.0 or an earlier release loaded has neither.
   */
  private static final int ZONES = 1;

  private static final int STREETS = 2;

  private static final long UNKNOWN = -1;

  /**
   * A map's catalog begins with an empty page for this negative id, which says what the map has
   * without another read.
   */
  public static long mark(boolean zones, boolean streets) {
    return ~((zones ? ZONES : 0) | (streets ? STREETS : 0));
  }

  public boolean isMap() {
    return isMap(catalog);
  }

  public static boolean isMap(Catalog catalog) {
    return catalog.firstIds().length > 0 && catalog.firstIds()[0] < 0;
  }

  public boolean countsCrossings() {
    return isMap() && (~catalog.firstIds()[0] & ZONES) != 0;
  }

  /** If not, the space's rules may lack the tables for streets and ways too. */
  public static boolean hasStreets(Catalog catalog) {
    return isMap(catalog) && (~catalog.firstIds()[0] & STREETS) != 0;
  }

  /** The vertex where trips to an id end. */
  public long end(long id) {
    long vertex = find(id);
    if (vertex == UNKNOWN) {
      throw NotFoundException.vertex(id);
    }
    return vertex;
  }

  /** The vertex where trips from an id begin. */
  public long start(long id) {
    return isMap() ? copies(end(id))[0] : end(id);
  }

  @Override
  public boolean knows(long id) {
    return find(id) != UNKNOWN;
  }

  @Override
  public @Nullable Segment segment(long from, long to) {
    long tail = find(from);
    long head = find(to);
    return tail == UNKNOWN || head == UNKNOWN ? null : segmentBetween(tail, head);
  }

  /** The same by the nodes' own vertices. */
  public Segment segmentBetween(long tail, long head) {
    if (!isMap()) {
      return Segment.single(tail, head);
    }
    Shape shape = tables.shape(Names.entry(tail, head));
    return Segment.between(
        copies(tail), copies(head), (one, other) -> shape.loaded(one, other) >= 0, tables::label);
  }

  /** A node's copies, or else its own vertex. */
  public long[] copies(long vertex) {
    int count = Copy.countAfter(tables.places(Names.home(vertex)).ids(), Names.index(vertex));
    long[] copies = new long[Math.max(1, count)];
    for (int i = 0; i < copies.length; i++) {
      copies[i] = vertex + Math.min(i + 1, count);
    }
    return copies;
  }

  /** The number of the page that would hold an id, or -1 if it is below them all. */
  static int pageOf(Catalog catalog, long id) {
    long[] firstIds = catalog.firstIds();
    // Most graphs number their vertices without gaps.
    long guess = firstIds.length == 0 ? -1 : (id - firstIds[0]) / Register.IDS_PER_PAGE;
    if (guess >= 0
        && guess < firstIds.length - 1
        && firstIds[(int) guess] <= id
        && id < firstIds[(int) guess + 1]) {
      return (int) guess;
    }
    int found = Arrays.binarySearch(firstIds, id);
    return found >= 0 ? found : -found - 2;
  }

  /** The name of the vertex with an id, or a negative number. */
  public long find(long id) {
    int number = pageOf(catalog, id);
    if (number < 0) {
      return UNKNOWN;
    }
    Directory directory = tables.directory(catalog);
    Directory.Page packed = directory == null ? null : directory.page(number);
    if (packed != null) {
      int index = indexIn(number, packed.ids(), packed.size(), id);
      return index < 0 ? UNKNOWN : packed.vertex(index);
    }
    Ids page = tables.ids(Catalog.pageKey(catalog.map(), number));
    int index = indexIn(number, page.ids, page.vertices.length, id);
    return index < 0 ? UNKNOWN : page.vertices[index];
  }

  /** Negative if that page lacks the id. */
  private int indexIn(int page, long[] ids, int size, long id) {
    long index = ids.length == 0 ? id - catalog.firstIds()[page] : Arrays.binarySearch(ids, id);
    return index < size ? (int) index : -1;
  }
}
