package meridian.index;

import blackboard.client.Mirror;
import com.carrotsearch.hppc.LongArrayDeque;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.rules.Catalog;
import meridian.rules.IdPage;
import meridian.rules.Shape;

/**
 * Fills a new mirror in bulk, which is far quicker than one miss at a time. It also reads each row,
 * so that no lookup has to decode it.
 */
final class Warming {
  private static final int CELLS_AT_ONCE = 400;
  private static final int PAGES_AT_ONCE = 256;
  private static final int BATCHES_IN_FLIGHT = 8;

  private final Mirror mirror;
  private final Catalog catalog;
  private final long maxBytes;

  Warming(Mirror mirror, Catalog catalog, long maxBytes) {
    this.mirror = mirror;
    this.catalog = catalog;
    this.maxBytes = maxBytes;
  }

  void run() {
    int pages = catalog.firstIds().length;
    for (int first = 0;
        first < pages && mirror.sizeBytes() < maxBytes / 2;
        first += PAGES_AT_ONCE) {
      long[] keys =
          IntStream.range(first, Math.min(pages, first + PAGES_AT_ONCE))
              .mapToLong(page -> Catalog.pageKey(catalog.map(), page))
              .toArray();
      start(tables -> readIds(tables, keys)).join();
    }
    LongArrayDeque waiting = LongArrayDeque.from(catalog.root());
    Queue<CompletableFuture<List<Shape>>> batches = new ArrayDeque<>();
    while (true) {
      // Past the bound the mirror would evict the upper cells, which came first.
      while (!waiting.isEmpty()
          && batches.size() < BATCHES_IN_FLIGHT
          && mirror.sizeBytes() < maxBytes / 4 * 3) {
        long[] cells = new long[Math.min(CELLS_AT_ONCE, waiting.size())];
        Arrays.setAll(cells, _ -> waiting.removeFirst());
        batches.add(start(tables -> read(tables, cells)));
      }
      if (batches.isEmpty()) {
        return;
      }
      batches.remove().join().forEach(shape -> waiting.addLast(shape.children().cells()));
    }
  }

  private <T> CompletableFuture<T> start(Function<Tables, T> reader) {
    return mirror.latest().compute(view -> reader.apply(new Tables.Mirrored(view)));
  }

  private static List<IdPage> readIds(Tables tables, long[] pages) {
    tables.prefetch(IdPage.class, pages);
    return Arrays.stream(pages).mapToObj(page -> tables.require(IdPage.class, page)).toList();
  }

  private static List<Shape> read(Tables tables, long[] cells) {
    tables.prefetchCells(cells);
    return Arrays.stream(cells).mapToObj(cell -> readCell(tables, cell)).toList();
  }

  private static Shape readCell(Tables tables, long cell) {
    Shape shape = tables.shape(cell);
    tables.weights(cell);
    tables.places(cell);
    if (shape.open()) {
      Arrays.stream(shape.children().cells()).forEach(child -> tables.clique(cell, child));
    }
    return shape;
  }
}
