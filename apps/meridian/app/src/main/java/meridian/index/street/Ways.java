package meridian.index.street;

import java.util.Arrays;
import java.util.OptionalLong;
import meridian.index.Tables;
import meridian.rules.Catalog;
import meridian.rules.WayPage;

/** Finds a map's segments by the id of their way. */
public final class Ways {
  /** Sees a segment, by the ids of its nodes. */
  public interface SegmentVisitor {
    void segment(long from, long to);
  }

  private final Tables tables;
  private final long map;
  private final long[] firstIds;

  public Ways(Tables tables, Catalog catalog) {
    this.tables = tables;
    map = catalog.map();
    firstIds = page(0).ids();
  }

  /** Hints that these ways will be read soon. */
  public void prefetch(long[] ways) {
    tables.prefetch(
        WayPage.class,
        Arrays.stream(ways).map(way -> Catalog.pageKey(map, pageOf(way))).distinct().toArray());
  }

  /**
   * Shows the loaded segments of one direction of a way, in the order in which a car drives them.
   *
   * @return their count, which is 0 for an unknown way and for a direction that is not driven
   */
  public int segments(long way, boolean forward, SegmentVisitor visitor) {
    int number = pageOf(way);
    WayPage page = page(number);
    int index = number == 0 ? -1 : Arrays.binarySearch(page.ids(), way);
    if (index < 0
        || (page.directions()[index] & (forward ? WayPage.FORWARD : WayPage.BACKWARD)) == 0) {
      return 0;
    }
    int first = page.firstNode()[index];
    int last = page.firstNode()[index + 1] - 1;
    int count = 0;
    for (int i = 0; i < last - first; i++) {
      long from = page.nodes()[forward ? first + i : last - i];
      long to = page.nodes()[forward ? first + i + 1 : last - i - 1];
      if (from != WayPage.GAP && to != WayPage.GAP && from != to) {
        visitor.segment(from, to);
        count++;
      }
    }
    return count;
  }

  /** One of a way's nodes, unless the way is unknown. */
  public OptionalLong firstNode(long way) {
    int number = pageOf(way);
    WayPage page = page(number);
    int index = number == 0 ? -1 : Arrays.binarySearch(page.ids(), way);
    return index < 0
        ? OptionalLong.empty()
        : Arrays.stream(page.nodes(), page.firstNode()[index], page.firstNode()[index + 1])
            .filter(node -> node != WayPage.GAP)
            .findFirst();
  }

  /** Gives 0 for an id below them all. */
  private int pageOf(long way) {
    int found = Arrays.binarySearch(firstIds, way);
    return found >= 0 ? found + 1 : ~found;
  }

  private WayPage page(int number) {
    return tables.require(WayPage.class, Catalog.pageKey(map, number));
  }
}
