package meridian.index.search;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.index.Phantoms;
import meridian.index.Tables;
import meridian.index.Zones;
import meridian.rules.Names;
import meridian.rules.Standing;
import org.jspecify.annotations.Nullable;

/**
 * The origins that one run's lookups have named, with as much of their climbs as those needed and
 * as fits. Any thread may use it. Two that race find the same, so neither waits.
 */
public final class KeptClimbs {
  /** A climb to the root of a country takes some 30 KB, and one through wide cells far more. */
  private static final long USUAL_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final int ORIGIN_BYTES = 512;
  private static final int STEP_BYTES = 64;

  /** An origin is busy after many lookups in one run, or after a few that came soon. */
  private static final int MANY_LOOKUPS = 64;

  private static final int FEW_LOOKUPS = 8;
  private static final long SOON_NANOS = 30_000_000;
  private static final int SLOTS = 251;

  private volatile @Nullable Phantoms phantoms;

  /** One origin and its steps, each settled as far as the origin's limit. */
  public final class Kept {
    private final Standing origin;
    private final AtomicReferenceArray<Climb.Step> steps =
        new AtomicReferenceArray<>(Names.MAX_LEVEL + 1);

    /** Each cell has one slot, and displaces whatever is there. */
    private Arrivals.@Nullable AtBoundary @Nullable [] arrivals;

    private final long madeNanos = System.nanoTime();
    private int lookups;
    private volatile Climb.@Nullable Step summit;
    private volatile long @Nullable [] separateMembers;

    private Kept(Standing origin) {
      this.origin = origin;
    }

    public Standing origin() {
      return origin;
    }

    Climb.@Nullable Step stepIn(long cell) {
      return steps.get(Names.level(cell));
    }

    /** To list these reads every member of a set, so it is done once. */
    public long[] separateMembers(Zones zones) {
      long[] known = separateMembers;
      if (known == null) {
        known = zones.separateMembers(origin);
        separateMembers = known;
      }
      return known;
    }

    /** The last step of its whole climb. */
    Climb.Step summit(Tables tables, long bound) {
      Climb.Step known = summit;
      if (known == null) {
        known = new Climb(tables, this, bound, null, Scratch.forward(tables)).finish(bound).top();
        summit = known;
      }
      return known;
    }

    /** Counts a lookup, roughly, and says whether enough will follow to repay {@link Arrivals}. */
    boolean isBusy() {
      if (lookups < MANY_LOOKUPS
          && ++lookups == FEW_LOOKUPS
          && System.nanoTime() - madeNanos < SOON_NANOS) {
        lookups = MANY_LOOKUPS;
      }
      return lookups >= MANY_LOOKUPS && freeBytes.get() >= 0;
    }

    Arrivals.@Nullable AtBoundary arrivalsAt(long cell) {
      var slots = arrivals;
      Arrivals.AtBoundary known = slots == null ? null : slots[slotOf(cell)];
      return known != null && known.cell() == cell ? known : null;
    }

    void offer(Arrivals.AtBoundary found) {
      var slots = arrivals;
      if (take(
          STEP_BYTES + (long) Long.BYTES * (found.times().length + (slots == null ? SLOTS : 0)))) {
        if (slots == null) {
          slots = new Arrivals.AtBoundary[SLOTS];
          arrivals = slots;
        }
        slots[slotOf(found.cell())] = found;
      }
    }

    private static int slotOf(long cell) {
      return Names.number(cell) % SLOTS;
    }

    void offer(Climb.Step step) {
      if (take(STEP_BYTES + (long) Long.BYTES * step.labels().length)) {
        steps.set(Names.level(step.rows().cell), step);
      }
    }
  }

  private final AtomicLong freeBytes;

  /**
   * Steps also hold rows that the cache has let go, and any number of old runs may be in use, so
   * the collector may take it all.
   */
  private volatile SoftReference<Map<String, Kept>> byName =
      new SoftReference<>(new ConcurrentHashMap<>());

  public KeptClimbs() {
    this(USUAL_BYTES);
  }

  public KeptClimbs(long mostBytes) {
    freeBytes = new AtomicLong(mostBytes);
  }

  public Kept of(String name, Function<String, Standing> read) {
    Map<String, Kept> all = byName.get();
    if (all == null) {
      all = new ConcurrentHashMap<>();
      byName = new SoftReference<>(all);
    }
    Kept kept = all.get(name);
    if (kept == null) {
      kept = new Kept(read.apply(name));
      if (take(ORIGIN_BYTES + 2L * Long.BYTES * kept.origin.members().length)) {
        all.put(name, kept);
      }
    }
    return kept;
  }

  /**
   * After one refusal it refuses all, since a step would hold the one that was refused below it.
   */
  private boolean take(long bytes) {
    return freeBytes.get() >= 0 && freeBytes.addAndGet(-bytes) >= 0;
  }

  /** Every climb needs them, so they are kept here too. Threads that race find the same. */
  public Phantoms phantoms(Supplier<Phantoms> finder) {
    Phantoms known = phantoms;
    if (known == null) {
      known = finder.get();
      phantoms = known;
    }
    return known;
  }
}
