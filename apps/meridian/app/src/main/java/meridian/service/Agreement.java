package meridian.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The runs that a regional service holds, and the one that it answers at. That is the newest which
 * a service of each other region has too, so no question to them waits, and no answer is older than
 * the last. A run that they are slow to show is used without them, unless the cluster has stopped
 * meanwhile: then they may never get it. Any thread may call it.
 *
 * @param <V> the view of a run
 */
final class Agreement<V> {
  static final long PATIENCE_NANOS = 1_000_000_000;

  /** How long a run is held after the next is agreed, for services that are still at it. */
  static final long KEEP_NANOS = 500_000_000;

  private final class Held {
    final long run;
    final V view;
    final long sinceNanos = nanos.getAsLong();
    final CompletableFuture<Boolean> released = new CompletableFuture<>();

    /** When a later run was agreed. */
    long leftNanos;

    /** When a service was last known to be at it. */
    long usedNanos;

    Held(long run, V view) {
      this.run = run;
      this.view = view;
    }
  }

  private final LongSupplier nanos;
  private final TreeMap<Long, Held> held = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<V>> awaitingHeld = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<V>> awaitingAgreed = new TreeMap<>();
  private volatile @Nullable Held agreed;
  private long lonelyCount;

  /** The last moment at which the cluster is known to have worked. */
  private long workedNanos;

  Agreement(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Returns a future that ends when the view is no longer needed. */
  CompletableFuture<?> add(long run, V view) {
    List<CompletableFuture<V>> due;
    Held added;
    synchronized (this) {
      workedNanos = nanos.getAsLong();
      added = held.computeIfAbsent(run, _ -> new Held(run, view));
      if (agreed == null) {
        agreed = added;
      }
      due = take(awaitingHeld, run);
    }
    due.forEach(waiter -> waiter.complete(view));
    return added.released;
  }

  /**
   * Notes that a service has come only as far as a run. Nobody waits for it if another of its
   * region is ahead, so the runs that it may ask about are kept for as long as they would have
   * waited. That includes any time for which the cluster has stopped.
   */
  synchronized void keepFrom(long run) {
    long now = nanos.getAsLong();
    for (Held each : held.tailMap(run, true).values()) {
      if (each.run < current().run && workedNanos - each.leftNanos <= PATIENCE_NANOS) {
        each.usedNanos = now;
      }
    }
  }

  /** Moves on to the newest run that may be used, and lets go of old ones. */
  void review(LongPredicate othersHave) {
    List<CompletableFuture<V>> due;
    V view;
    synchronized (this) {
      long now = nanos.getAsLong();
      for (Held each : held.tailMap(current().run, false).reversed().values()) {
        boolean isAwaited = awaitingAgreed.floorKey(each.run) != null;
        boolean shared = othersHave.test(each.run);
        if (shared || (isAwaited ? now : workedNanos) - each.sinceNanos > PATIENCE_NANOS) {
          for (Held left : held.subMap(current().run, each.run).values()) {
            left.leftNanos = now;
            left.usedNanos = now;
          }
          agreed = each;
          lonelyCount += shared ? 0 : 1;
          break;
        }
      }
      view = agreed();
      while (held.firstKey() < current().run
          && now - held.firstEntry().getValue().usedNanos > KEEP_NANOS) {
        held.pollFirstEntry().getValue().released.complete(true);
      }
      due = take(awaitingAgreed, current().run);
    }
    due.forEach(waiter -> waiter.complete(view));
  }

  /** How many runs it has used without some of the others. */
  synchronized long lonelyCount() {
    return lonelyCount;
  }

  /** Whether it would move on without the others, if it knew that the cluster still works. */
  synchronized boolean isOverdue() {
    Map.Entry<Long, Held> next = held.higherEntry(current().run);
    return next != null && nanos.getAsLong() - next.getValue().sinceNanos > PATIENCE_NANOS;
  }

  synchronized void clusterWorked(long atNanos) {
    if (atNanos - workedNanos > 0) {
      workedNanos = atNanos;
    }
  }

  private List<CompletableFuture<V>> take(
      NavigableMap<Long, CompletableFuture<V>> waiters, long run) {
    Map<Long, CompletableFuture<V>> due = waiters.headMap(run, true);
    var taken = new ArrayList<>(due.values());
    due.clear();
    return taken;
  }

  private Held current() {
    return Objects.requireNonNull(agreed);
  }

  V agreed() {
    return current().view;
  }

  /** The run that is answered at, once it is this one or later. */
  CompletableFuture<V> agreed(long run) {
    if (current().run < run) {
      synchronized (this) {
        if (current().run < run) {
          return awaitingAgreed.computeIfAbsent(run, _ -> new CompletableFuture<>());
        }
      }
    }
    return CompletableFuture.completedFuture(agreed());
  }

  /** The first run from this one on that is held, once there is one. */
  synchronized CompletableFuture<V> held(long run) {
    Map.Entry<Long, Held> found = held.ceilingEntry(run);
    return found != null
        ? CompletableFuture.completedFuture(found.getValue().view)
        : awaitingHeld.computeIfAbsent(run, _ -> new CompletableFuture<>());
  }

  synchronized long oldestRun() {
    return held.firstKey();
  }

  synchronized long newestRun() {
    return held.lastKey();
  }

  void fail(RuntimeException why) {
    List<CompletableFuture<V>> all = new ArrayList<>();
    synchronized (this) {
      all.addAll(awaitingHeld.values());
      all.addAll(awaitingAgreed.values());
    }
    all.forEach(waiter -> waiter.completeExceptionally(why));
  }
}
