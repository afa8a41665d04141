package meridian.index;

import blackboard.client.Mirror;
import com.carrotsearch.hppc.LongArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import meridian.rules.Catalog;
import meridian.rules.IdPage;
import meridian.rules.Shape;

/** Fills a new mirror in bulk, which is far quicker than one miss at a time. */
final class Warming {
  private static final int CELLS_AT_ONCE = 1000;
  private static final int PAGES_AT_ONCE = 256;

  private final Mirror mirror;
  private final Catalog catalog;
  private long bytesLeft;

  Warming(Mirror mirror, Catalog catalog, long maxBytes) {
    this.mirror = mirror;
    this.catalog = catalog;
    this.bytesLeft = maxBytes;
  }

  void run() {
    int pages = catalog.firstIds().length;
    long idsEnd = bytesLeft / 2;
    for (int first = 0; first < pages && bytesLeft > idsEnd; first += PAGES_AT_ONCE) {
      long[] keys = LongStream.range(first, Math.min(pages, first + PAGES_AT_ONCE)).toArray();
      bytesLeft -= mirror.latest().compute(view -> readIds(new Tables.Mirrored(view), keys)).join();
    }
    LongArrayDeque waiting = LongArrayDeque.from(catalog.root());
    while (!waiting.isEmpty() && bytesLeft > 0) {
      long[] cells = new long[Math.min(CELLS_AT_ONCE, waiting.size())];
      Arrays.setAll(cells, _ -> waiting.removeFirst());
      for (Shape shape :
          mirror.latest().compute(view -> read(new Tables.Mirrored(view), cells)).join()) {
        waiting.addLast(shape.children().cells());
        bytesLeft -= roughBytes(shape);
      }
    }
  }

  private static long readIds(Tables tables, long[] pages) {
    tables.prefetch(IdPage.class, pages);
    return Arrays.stream(pages)
        .mapToObj(page -> tables.require(IdPage.class, page))
        .mapToLong(page -> 8L * (page.ids().length + page.vertices().length))
        .sum();
  }

  private static List<Shape> read(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    return Arrays.stream(cells).mapToObj(tables::shape).toList();
  }

  private static long roughBytes(Shape shape) {
    long arcs = shape.open() ? 0 : shape.arcs().start()[shape.own()];
    return 48L * shape.vertices().length
        + 8L * (arcs + shape.arcs().heads().length)
        + 20L * shape.edges().heads().length;
  }
}
