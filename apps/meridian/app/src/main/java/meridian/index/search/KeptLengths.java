package meridian.index.search;

import blackboard.client.GrowingDigest;
import com.carrotsearch.hppc.BitMixer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.heap.Sizes;
import meridian.rules.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * The lengths of some routes that lookups have measured. A mirror keeps it for as long as it serves
 * one map. Each route has one slot, and displaces whatever is there. Any thread may use it.
 */
public final class KeptLengths extends GrowingDigest {
  public static final Recipe<KeptLengths> RECIPE =
      new Recipe<>(List.of(Catalog.class), _ -> 0, _ -> new KeptLengths());

  /** The mean, with its cells. */
  private static final int ENTRY_BYTES = 160;

  private static final int PAGE_SIZE = 1024;
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 48;

  /** A route between two vertices. It keeps its time until one of its edges' cells changes. */
  static final class Entry {
    final long tail;
    final long head;
    final long time;
    final double metres;
    final long[] cells;

    /** A run at which it had that time. */
    volatile long run;

    Entry(long tail, long head, long time, double metres, long[] cells, long run) {
      this.tail = tail;
      this.head = head;
      this.time = time;
      this.metres = metres;
      this.cells = cells;
      this.run = run;
    }
  }

  private AtomicReferenceArray<@Nullable AtomicReferenceArray<@Nullable Entry>> pages =
      new AtomicReferenceArray<>(pagesIn(MOST_BYTES));

  private static int pagesIn(long bytes) {
    return Math.clamp(bytes / ENTRY_BYTES / PAGE_SIZE, 1, 2048);
  }

  /** Each profile's lengths keep to its share of the cache. */
  @Override
  protected void keptWithin(long mirrorBytes) {
    pages = new AtomicReferenceArray<>(pagesIn(Math.min(MOST_BYTES, mirrorBytes / 16)));
  }

  private int slot(long tail, long head) {
    long hash = BitMixer.mix64(BitMixer.mix64(tail) + head);
    return (int) Math.unsignedMultiplyHigh(hash, (long) pages.length() * PAGE_SIZE);
  }

  /** A route that had this time at some run. */
  @Nullable Entry find(long tail, long head, long time) {
    int slot = slot(tail, head);
    AtomicReferenceArray<@Nullable Entry> page = pages.get(slot / PAGE_SIZE);
    Entry entry = page == null ? null : page.get(slot % PAGE_SIZE);
    return entry != null && entry.tail == tail && entry.head == head && entry.time == time
        ? entry
        : null;
  }

  void keep(Entry entry) {
    int slot = slot(entry.tail, entry.head);
    AtomicReferenceArray<@Nullable Entry> page = pages.get(slot / PAGE_SIZE);
    if (page == null) {
      // A race loses the other thread's entries, which are only measured again.
      page = new AtomicReferenceArray<>(PAGE_SIZE);
      pages.set(slot / PAGE_SIZE, page);
      grow(Sizes.ofArray(PAGE_SIZE, Long.BYTES));
    }
    if (page.get(slot % PAGE_SIZE) == null) grow(ENTRY_BYTES - Long.BYTES);
    page.setRelease(slot % PAGE_SIZE, entry);
  }
}
