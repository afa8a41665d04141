package meridian.index;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import meridian.rules.Names;
import meridian.rules.Standing;

/**
 * The origins that one run's lookups have named, with as much of their climbs as those needed. Any
 * thread may use it. Two that race find the same, so neither waits.
 */
final class KeptClimbs {
  /** A climb to the root of a country takes some 30 KB. */
  private static final int MOST_ORIGINS = 2048;

  /**
   * @param steps by level, each settled as far as the origin's limit
   */
  record Kept(Standing origin, AtomicReferenceArray<Climb.Step> steps) {
    Kept(Standing origin) {
      this(origin, new AtomicReferenceArray<>(Names.MAX_LEVEL + 1));
    }
  }

  private final Map<String, Kept> byName = new ConcurrentHashMap<>();

  Kept of(String name, Function<String, Standing> read) {
    Kept kept = byName.get(name);
    if (kept == null) {
      kept = new Kept(read.apply(name));
      if (byName.size() < MOST_ORIGINS) {
        byName.put(name, kept);
      }
    }
    return kept;
  }
}
