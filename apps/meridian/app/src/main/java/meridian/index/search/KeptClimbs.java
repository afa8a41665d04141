package meridian.index.search;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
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

  /** One origin and its steps, each settled as far as the origin's limit. */
  public final class Kept {
    private final Standing origin;
    private final AtomicReferenceArray<Climb.Step> steps =
        new AtomicReferenceArray<>(Names.MAX_LEVEL + 1);

    private Kept(Standing origin) {
      this.origin = origin;
    }

    public Standing origin() {
      return origin;
    }

    Climb.@Nullable Step stepIn(long cell) {
      return steps.get(Names.level(cell));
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
}
