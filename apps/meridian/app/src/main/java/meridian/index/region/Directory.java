package meridian.index.region;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.rules.Catalog;
import meridian.rules.IdPage;
import meridian.rules.Names;
import org.jspecify.annotations.Nullable;

/**
 * A regional service's copy of one map's pages of ids. It needs those of every region to pass
 * requests on, and as rows they would take nearly as much as its own cells. Neighbouring ids share
 * few cells, so here a name takes two bytes. Pages never change. Any thread may use it.
 */
public final class Directory {
  /** About what a vertex takes, unless the ids are shuffled or have gaps. */
  public static final int BYTES_PER_VERTEX = 2;

  private static final int LOW_BITS = 8;
  private static final int MOST_STEMS = 1 << (Character.SIZE - LOW_BITS);
  private static final int PAGE_OVERHEAD_BYTES = 96;
  private static final int SAMPLES_PER_PAGE = 16;

  /** The ids from {@code first} to {@code last}, most of which are of one region. */
  public record Span(long first, long last, int region) {}

  /**
   * One page of ids, with the names of their vertices.
   *
   * @param stems the names without their low bits; the whole names if there are no codes
   * @param codes for each vertex, its stem's number and then its low bits
   * @param region that of most of its vertices, or {@link RegionPlan#EVERYONE}
   */
  public record Page(long[] ids, long[] stems, char[] codes, int region) {
    public int size() {
      return codes.length == 0 ? stems.length : codes.length;
    }

    public long vertex(int index) {
      return codes.length == 0
          ? stems[index]
          : stems[codes[index] >>> LOW_BITS] << LOW_BITS | (codes[index] & ((1 << LOW_BITS) - 1));
    }
  }

  private final long[] firstIds;
  private final RegionPlan plan;
  private final AtomicReferenceArray<@Nullable Page> pages;
  private final AtomicLong bytes = new AtomicLong();

  Directory(Catalog catalog, RegionPlan plan) {
    this.plan = plan;
    firstIds = catalog.firstIds();
    pages = new AtomicReferenceArray<>(firstIds.length);
  }

  public @Nullable Page page(int number) {
    return pages.get(number);
  }

  public long sizeBytes() {
    return bytes.get();
  }

  public void add(int number, IdPage row) {
    Page page = pack(row);
    if (pages.compareAndSet(number, null, page)) {
      bytes.addAndGet(
          PAGE_OVERHEAD_BYTES
              + (long) Long.BYTES * (page.ids.length + page.stems.length)
              + (long) Character.BYTES * page.codes.length);
    }
  }

  private Page pack(IdPage row) {
    long[] vertices = row.vertices();
    var stems = new LongArrayList();
    var numbers = new LongIntHashMap(MOST_STEMS);
    char[] codes = new char[vertices.length];
    for (int i = 0; i < vertices.length; i++) {
      long stem = vertices[i] >>> LOW_BITS;
      int number = numbers.getOrDefault(stem, stems.size());
      if (number == MOST_STEMS) {
        return new Page(row.ids(), vertices, new char[0], regionOfMost(vertices));
      } else if (number == stems.size()) {
        numbers.put(stem, number);
        stems.add(stem);
      }
      codes[i] = (char) (number << LOW_BITS | (vertices[i] & ((1 << LOW_BITS) - 1)));
    }
    return new Page(row.ids(), stems.toArray(), codes, regionOfMost(vertices));
  }

  /** By a sample. Shuffled ids give no region two thirds of it, except now and then by chance. */
  private int regionOfMost(long[] vertices) {
    if (vertices.length == 0) {
      return RegionPlan.EVERYONE;
    }
    int[] owners = new int[SAMPLES_PER_PAGE];
    Arrays.setAll(
        owners, i -> plan.ownerOf(Names.home(vertices[i * vertices.length / SAMPLES_PER_PAGE])));
    Arrays.sort(owners);
    int middle = owners[SAMPLES_PER_PAGE / 2];
    long count = Arrays.stream(owners).filter(owner -> owner == middle).count();
    return 3 * count >= 2 * SAMPLES_PER_PAGE ? middle : RegionPlan.EVERYONE;
  }

  /** In the order of the ids. None if under half the ids are in one, as when they are shuffled. */
  public List<Span> spans() {
    List<Span> spans = new ArrayList<>();
    int placed = 0;
    int regionBefore = RegionPlan.EVERYONE;
    for (int number = 0; number < firstIds.length; number++) {
      Page page = pages.get(number);
      int region = page == null ? RegionPlan.EVERYONE : page.region;
      if (page != null && region != RegionPlan.EVERYONE) {
        long first = region == regionBefore ? spans.removeLast().first : firstIds[number];
        int last = page.size() - 1;
        spans.add(
            new Span(
                first, page.ids.length == 0 ? firstIds[number] + last : page.ids[last], region));
        placed++;
      }
      regionBefore = region;
    }
    return 2 * placed >= firstIds.length ? spans : List.of();
  }
}
