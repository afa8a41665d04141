package meridian.service;

import blackboard.client.MirrorView;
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
 * the other services have too, so no question to them waits, and no answer is older than the last.
 * A run that they are slow to show is used without them, unless the cluster has stopped meanwhile:
 * then they may never get it. Any thread may call it.
 */
final class Agreement {
  static final long PATIENCE_NANOS = 1_000_000_000;

  /** How long a run is held after the next is agreed, for services that are still at it. */
  static final long KEEP_NANOS = 1_000_000_000;

  private static final class Held {
    final MirrorView view;
    final long sinceNanos;
    final CompletableFuture<Boolean> released;

    /** When a later run was agreed. */
    long leftNanos;

    Held(MirrorView view, long sinceNanos) {
      this.view = view;
      this.sinceNanos = sinceNanos;
      released = view.hold(new CompletableFuture<>());
    }
  }

  private final LongSupplier nanos;
  private final TreeMap<Long, Held> held = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<MirrorView>> awaitingHeld = new TreeMap<>();
  private final TreeMap<Long, CompletableFuture<MirrorView>> awaitingAgreed = new TreeMap<>();
  private volatile @Nullable MirrorView agreed;

  /** The last moment at which the cluster is known to have worked. */
  private long workedNanos;

  Agreement(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void add(MirrorView view) {
    List<CompletableFuture<MirrorView>> due;
    synchronized (this) {
      workedNanos = nanos.getAsLong();
      held.computeIfAbsent(view.version(), _ -> new Held(view, workedNanos));
      if (agreed == null) {
        agreed = view;
      }
      due = take(awaitingHeld, view);
    }
    due.forEach(waiter -> waiter.complete(view));
  }

  /** Moves on to the newest run that may be used, and lets go of old ones. */
  void review(LongPredicate othersHave) {
    List<CompletableFuture<MirrorView>> due;
    MirrorView view;
    synchronized (this) {
      long now = nanos.getAsLong();
      for (Held each : held.tailMap(agreed().version(), false).reversed().values()) {
        long run = each.view.version();
        long waited = (awaitingAgreed.floorKey(run) == null ? workedNanos : now) - each.sinceNanos;
        if (waited > PATIENCE_NANOS || othersHave.test(run)) {
          held.subMap(agreed().version(), run).values().forEach(left -> left.leftNanos = now);
          agreed = each.view;
          break;
        }
      }
      view = agreed();
      while (held.firstKey() < view.version()
          && now - held.firstEntry().getValue().leftNanos > KEEP_NANOS) {
        held.pollFirstEntry().getValue().released.complete(true);
      }
      due = take(awaitingAgreed, view);
    }
    due.forEach(waiter -> waiter.complete(view));
  }

  /** Whether it would move on without the others, if it knew that the cluster still works. */
  synchronized boolean isOverdue() {
    Map.Entry<Long, Held> next = held.higherEntry(agreed().version());
    return next != null && nanos.getAsLong() - next.getValue().sinceNanos > PATIENCE_NANOS;
  }

  synchronized void clusterWorked(long atNanos) {
    if (atNanos - workedNanos > 0) {
      workedNanos = atNanos;
    }
  }

  private static List<CompletableFuture<MirrorView>> take(
      NavigableMap<Long, CompletableFuture<MirrorView>> waiters, MirrorView view) {
    Map<Long, CompletableFuture<MirrorView>> due = waiters.headMap(view.version(), true);
    var taken = new ArrayList<>(due.values());
    due.clear();
    return taken;
  }

  MirrorView agreed() {
    return Objects.requireNonNull(agreed);
  }

  /** The run that is answered at, once it is this one or later. */
  CompletableFuture<MirrorView> agreed(long run) {
    if (agreed().version() < run) {
      synchronized (this) {
        if (agreed().version() < run) {
          return awaitingAgreed.computeIfAbsent(run, _ -> new CompletableFuture<>());
        }
      }
    }
    return CompletableFuture.completedFuture(agreed());
  }

  /** The first run from this one on that is held, once there is one. */
  synchronized CompletableFuture<MirrorView> held(long run) {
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
    List<CompletableFuture<MirrorView>> all = new ArrayList<>();
    synchronized (this) {
      all.addAll(awaitingHeld.values());
      all.addAll(awaitingAgreed.values());
    }
    all.forEach(waiter -> waiter.completeExceptionally(why));
  }
}
