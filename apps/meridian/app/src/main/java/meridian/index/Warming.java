package meridian.index;

import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import com.carrotsearch.hppc.LongArrayDeque;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import meridian.graph.Copy;
import meridian.index.region.Directory;
import meridian.index.region.Far;
import meridian.rules.Catalog;
import meridian.rules.IdPage;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Streets;

/**
 * Fills a new mirror in bulk, which is far quicker than one miss at a time. It also reads each row,
 * so that no lookup has to decode it.
 *
 * <p>A map that is not served yet is fetched gently, since the service and the nodes are at work:
 * one small batch at a time, with rests that grow when either is slow.
 */
final class Warming {
  private static final int CELLS_AT_ONCE = 400;
  private static final int PAGES_AT_ONCE = 256;
  private static final int BATCHES_IN_FLIGHT = 8;

  /** A batch of pages takes 8 MiB, and those in flight must be a small part of the cache. */
  private static final long CACHE_BYTES_PER_BATCH = 512 << 20;

  /** So many leaves take about a megabyte, and each level's cells are at least twice as large. */
  private static final int LEAVES_GENTLY = 128;

  private static final int PAGES_GENTLY = 32;
  private static final int RESTS_PER_BATCH = 3;
  private static final long LONGEST_REST_NANOS = 500_000_000;

  private final Mirror mirror;
  private final Catalog catalog;
  private final long maxBytes;
  private final LongConsumer sleeper;
  private final BitSet pagesWanted = new BitSet();

  /**
   * @param sleeper rests for so many nanoseconds
   */
  Warming(Mirror mirror, Catalog catalog, long maxBytes, LongConsumer sleeper) {
    this.sleeper = sleeper;
    this.mirror = mirror;
    this.catalog = catalog;
    this.maxBytes = maxBytes;
  }

  void run() {
    // Every lookup asks this first, and so needs the rows that it reads.
    var _ = start(Tables::mayHaveLostData).join();
    Optional<Directory> directory =
        start(tables -> Optional.ofNullable(tables.directory(catalog))).join();
    int[] allPages = IntStream.range(0, catalog.firstIds().length).toArray();
    if (directory.isEmpty()) {
      readIds(allPages, () -> mirror.sizeBytes() < maxBytes / 2, Warming::readIds);
      readCells(false);
      return;
    }
    // A region needs all the ids to pass requests on, but its own cells and ids come first.
    Directory ids = directory.get();
    readCells(catalog.vertexCount() * Directory.BYTES_PER_VERTEX > maxBytes / 4);
    for (int[] pages : List.of(pagesWanted.stream().toArray(), allPages)) {
      readIds(
          Arrays.stream(pages).filter(page -> ids.page(page) == null).toArray(),
          () -> mirror.sizeBytes() + ids.sizeBytes() < maxBytes / 4 * 3,
          (view, keys) -> moveIds(view, keys, ids));
    }
  }

  private void readIds(
      int[] pages, BooleanSupplier hasRoom, BiFunction<MirrorView, long[], ?> reader) {
    Queue<CompletableFuture<?>> batches = new ArrayDeque<>();
    int first = 0;
    while (first < pages.length && hasRoom.getAsBoolean()) {
      boolean gently = isEarly();
      int end = Math.min(pages.length, first + (gently ? PAGES_GENTLY : PAGES_AT_ONCE));
      long[] keys =
          Arrays.stream(pages, first, end)
              .mapToLong(page -> Catalog.pageKey(catalog.map(), page))
              .toArray();
      batches.add(mirror.latest().compute(view -> reader.apply(view, keys)));
      first = end;
      if (gently) {
        var _ = restAfter(batches.remove());
      } else if (batches.size() > Math.min(BATCHES_IN_FLIGHT, maxBytes / CACHE_BYTES_PER_BATCH)) {
        batches.remove().join();
      }
    }
    batches.forEach(CompletableFuture::join);
  }

  private void readCells(boolean notingPages) {
    LongArrayDeque waiting = LongArrayDeque.from(catalog.root());
    Queue<CompletableFuture<long[]>> batches = new ArrayDeque<>();
    while (true) {
      boolean gently = isEarly();
      // Past the bound the mirror would evict the upper cells, which came first.
      while (!waiting.isEmpty()
          && batches.size() < (gently ? 1 : BATCHES_IN_FLIGHT)
          && mirror.sizeBytes() < maxBytes / 4 * 3) {
        int most = gently ? LEAVES_GENTLY >> Names.level(waiting.getFirst()) : CELLS_AT_ONCE;
        long[] cells = new long[Math.clamp(most, 1, waiting.size())];
        Arrays.setAll(cells, _ -> waiting.removeFirst());
        batches.add(start(tables -> read(tables, cells, notingPages)));
      }
      if (batches.isEmpty()) {
        return;
      }
      waiting.addLast(gently ? restAfter(batches.remove()) : batches.remove().join());
    }
  }

  private boolean isEarly() {
    return start(tables -> new RoadIndex(tables).catalog().map() < catalog.map()).join();
  }

  private <T> T restAfter(CompletableFuture<T> batch) {
    long startNanos = System.nanoTime();
    T result = batch.join();
    sleeper.accept(
        Math.min(LONGEST_REST_NANOS, RESTS_PER_BATCH * (System.nanoTime() - startNanos)));
    return result;
  }

  private <T> CompletableFuture<T> start(Function<Tables, T> reader) {
    return mirror.latest().compute(view -> reader.apply(new Tables.Mirrored(view)));
  }

  private static List<IdPage> readIds(MirrorView view, long[] keys) {
    var tables = new Tables.Mirrored(view);
    tables.prefetch(IdPage.class, keys);
    return Arrays.stream(keys).mapToObj(key -> tables.require(IdPage.class, key)).toList();
  }

  private static Directory moveIds(MirrorView view, long[] keys, Directory directory) {
    readIds(view, keys).forEach(page -> directory.add((int) page.page(), page));
    view.evict(IdPage.class, keys);
    return directory;
  }

  /** Reads some cells, and returns those of their children that this region holds. */
  private long[] read(Tables tables, long[] cells, boolean notingPages) {
    Far far = tables.far(catalog);
    tables.prefetchCells(cells);
    if (Nodes.hasStreets(catalog)) {
      long[] keys = Arrays.stream(cells).map(Names::key).toArray();
      tables.prefetch(Streets.class, keys);
      Arrays.stream(keys).forEach(key -> tables.require(Streets.class, key));
    }
    Arrays.stream(cells).forEach(cell -> readCell(tables, cell));
    for (int i = 0; notingPages && i < cells.length; i++) {
      notePages(tables.places(cells[i]).ids());
    }
    return Arrays.stream(cells)
        .flatMap(cell -> Arrays.stream(tables.shape(cell).children().cells()))
        .filter(child -> far == null || far.isHeld(child))
        .toArray();
  }

  private synchronized void notePages(long[] labels) {
    for (long label : labels) {
      if (!Copy.isCopy(label)) {
        pagesWanted.set(Nodes.pageOf(catalog, label));
      }
    }
  }

  private static void readCell(Tables tables, long cell) {
    Shape shape = tables.shape(cell);
    tables.weights(cell);
    // This makes the digest and the ascent, which the first lookups would otherwise all make at
    // once.
    CellRows rows = tables.cellAtHand(cell);
    long parent = shape.site().parent();
    CellRows above = parent == Names.NO_CELL ? null : tables.cellAtHand(parent);
    if (rows != null && above != null) {
      var _ = rows.ascent(above, tables);
    }
    tables.places(cell);
    if (shape.open()) {
      Arrays.stream(shape.children().cells()).forEach(child -> tables.clique(cell, child));
    }
  }
}
