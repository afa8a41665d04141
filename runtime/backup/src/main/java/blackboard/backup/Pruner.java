package blackboard.backup;

import blackboard.backup.Archive.Base;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the states that are too old, and the bases that a restore can do without. It deletes
 * nothing while the newest point cannot be restored. One job at a time may use it.
 */
final class Pruner {
  /**
   * What is known of a base.
   *
   * @param point without its jar and pages
   * @param gapMillis if the nodes had lost the state before it, the last time that it stands for
   */
  private record Known(Point point, boolean isWholeStep, Optional<Long> gapMillis) {}

  private final Archive archive;
  private final Chains chains;
  private final long keepMillis;
  private final Map<Base, Known> known = new HashMap<>();
  private long deletedBefore;

  Pruner(Archive archive, long keepMillis) {
    this.archive = archive;
    this.keepMillis = keepMillis;
    chains = new Chains(archive);
  }

  /**
   * Does what is due.
   *
   * @param earliestMillis a time that has surely come
   */
  void prune(Point newest, long earliestMillis, long nowMillis) throws IOException {
    List<Base> bases = basesUpTo(newest);
    known.keySet().retainAll(bases);
    try {
      Optional<Base> oldest = oldestWanted(bases, earliestMillis - keepMillis, nowMillis);
      if (oldest.isPresent() && oldest.get().number() > deletedBefore) {
        var _ = chains.baseOf(newest);
        archive.deleteBefore(oldest.get().number());
        deletedBefore = oldest.get().number();
        bases = basesUpTo(newest);
      }
      thin(bases, newest);
    } catch (DamageException _) {
      // The follower's own look at the target reports this, and has it mended.
    }
  }

  private List<Base> basesUpTo(Point newest) throws IOException {
    return archive.bases().stream().filter(it -> it.number() <= newest.number()).toList();
  }

  /**
   * The newest sound base that has all states from a time on. A base that a wrong clock has dated
   * takes no other with it, and holds none back.
   */
  private Optional<Base> oldestWanted(List<Base> bases, long fromMillis, long nowMillis)
      throws IOException {
    List<Base> old = new ArrayList<>();
    for (Base base : bases) {
      if (base.epochMillis() <= fromMillis || followsGapFrom(base, fromMillis)) old.add(base);
      else if (base.epochMillis() <= nowMillis) break;
    }
    for (Base base : old.reversed()) {
      if (base.number() <= deletedBefore || isSound(base)) return Optional.of(base);
    }
    return Optional.empty();
  }

  private boolean followsGapFrom(Base base, long millis) throws IOException {
    return knownOf(base).flatMap(Known::gapMillis).filter(it -> it < millis).isPresent();
  }

  private boolean isSound(Base base) throws IOException {
    try {
      return archive.partsOf(base.number()).containsAll(archive.base(base).rows().parts());
    } catch (DamageException _) {
      return false;
    }
  }

  /**
   * Many small steps bring a new base, so that the newest states restore quickly. Kept for good,
   * those would outweigh all that has changed.
   */
  private void thin(List<Base> bases, Point newest) throws IOException {
    Chains.@Nullable Listing files = null;
    int kept = 0;
    for (int i = 1; i + 1 < bases.size(); i++) {
      Known before = knownOf(bases.get(kept)).orElse(null);
      Known middle = knownOf(bases.get(i)).orElse(null);
      Known after = knownOf(bases.get(i + 1)).orElse(null);
      if (before != null && middle != null && after != null && isNeedless(before, middle, after)) {
        if (files == null) {
          var _ = chains.baseOf(newest);
          files = chains.listFrom(before.point.number());
        }
        if (leadsTo(bases.get(kept), after.point, files)) {
          archive.deleteBase(bases.get(i), middle.point.rows().parts());
          continue;
        }
      }
      kept = i;
    }
  }

  /** Old states go only up to a base, so some must stay however little changes. */
  private boolean isNeedless(Known before, Known middle, Known after) {
    long spanMillis = after.point.epochMillis() - before.point.epochMillis();
    return !middle.isWholeStep
        && before.point.epochMillis() < middle.point.epochMillis()
        && middle.point.epochMillis() < after.point.epochMillis()
        && spanMillis <= keepMillis / 2
        && after.point.bytesSince(before.point) <= 2 * middle.point.rows().bytes();
  }

  private boolean leadsTo(Base base, Point last, Chains.Listing files) throws IOException {
    try {
      chains.requireChain(archive.base(base), last, files);
      return true;
    } catch (DamageException _) {
      return false;
    }
  }

  /** Empty if it or its step cannot be read. */
  private Optional<Known> knownOf(Base base) throws IOException {
    if (!known.containsKey(base)) {
      try {
        Point step = archive.step(base.number());
        Optional<Point> before =
            step.isWhole() && step.number() > 0
                ? archive.stepIfSound(step.number() - 1)
                : Optional.empty();
        Point point = archive.base(base).outline();
        known.put(
            base,
            new Known(
                point, step.isWhole(), before.map(it -> it.standsUntil(step).toEpochMilli())));
      } catch (DamageException _) {
        return Optional.empty();
      }
    }
    return Optional.ofNullable(known.get(base));
  }
}
