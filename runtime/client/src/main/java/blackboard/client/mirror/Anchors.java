package blackboard.client.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.context.OpenSpace;
import blackboard.client.transport.Futures;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps a version that a mirror showed a moment ago pinned at the replicas, for minutes. After a
 * gap the mirror then asks only for what has changed since. An anchor that is neither moved nor
 * renewed also tells a leader to stop pushing. journal/catching-up.md has the reasons.
 */
public final class Anchors {
  private static final long PATIENCE_MILLIS = 3000;

  /** An anchor that has no later version to move to is renewed this often. */
  private static final long RENEW_MILLIS = 60_000;

  /** An anchor that a long step holds back is renewed well before its mirror counts as absent. */
  private static final long HELD_BACK_MILLIS = Timings.ABSENT_MIRROR_MILLIS * 3 / 5;

  /** No leader stops pushing while an anchor is only so many versions behind. */
  private static final int HARMLESS_VERSIONS = 8;

  private static final int MOST_UNCONFIRMED = 4;
  private static final long NONE = -1;

  private final OpenSpace open;
  private final long subscriber;
  private final List<Anchor> byPartition;

  private long version;
  private long movedMillis;
  private long dueVersion = NONE;

  /** On the loop thread. */
  private boolean closed;

  public Anchors(OpenSpace open, long subscriber, long shown) {
    this.open = open;
    this.subscriber = subscriber;
    byPartition = IntStream.range(0, open.partitions.count).mapToObj(Anchor::new).toList();
    version = shown;
    movedMillis = open.partitions.millis();
  }

  /** Moves them to the version that is shown, if that is due. Any thread may call it. */
  public void review(long shown, IntPredicate holdsKeys) {
    if (!isDue(shown)) return;
    open.client.network.execute(() -> {
      for (Anchor anchor : closed ? List.<Anchor>of() : byPartition) {
        // After a gap it moves in any case, since its leader may be waiting for that.
        if (anchor.target != NONE || holdsKeys.test(anchor.partition)) {
          anchor.moveTo(shown);
        } else {
          anchor.lift();
        }
      }
    });
  }

  /** Round versions are the same for all of a space's mirrors, so the replicas keep few. */
  private synchronized boolean isDue(long shown) {
    long ageMillis = open.partitions.millis() - movedMillis;
    if (ageMillis < Timings.SOONEST_ANCHOR_MILLIS || shown < version) return false;
    if (dueVersion == NONE) {
      long stride = Math.max(1, Long.highestOneBit(Math.max(0, shown - version - 1)) * 2);
      dueVersion = Math.ceilDiv(shown, stride) * stride;
    }
    if (shown < dueVersion && ageMillis < Timings.LATEST_ANCHOR_MILLIS) return false;
    version = shown;
    movedMillis += ageMillis;
    dueVersion = NONE;
    return true;
  }

  /**
   * Keeps a partition's pushes coming while the mirror takes them in but cannot show them yet.
   * Otherwise every long step would be followed by a gap. On the loop thread.
   */
  public void renewIfHeldBack(int partition, Inflow inflow, long announced) {
    if (!closed) byPartition.get(partition).renewIfHeldBack(inflow, announced);
  }

  /** Whether all that was sent for a partition's anchor has been answered. On the loop thread. */
  public boolean isSettled(int partition) {
    return byPartition.get(partition).placing.isDone();
  }

  /** The versions at which a partition's anchor may lie, newest first. On the loop thread. */
  public List<Long> of(int partition) {
    return List.copyOf(byPartition.get(partition).versions.reversed());
  }

  /**
   * Keeps both ends of a gap until the anchor has passed it. Without the older one, rows would come
   * whole. On the loop thread.
   *
   * @return false if the replicas have dropped the target already
   */
  public CompletableFuture<Boolean> keepGap(int partition, long base, long target) {
    if (closed) return completedFuture(true);
    Anchor anchor = byPartition.get(partition);
    anchor.target = target;
    var _ = anchor.pin(Request.Pin.BASE, base, Timings.ANCHOR_MILLIS);
    return anchor
        .pin(Request.Pin.TARGET, target, Timings.ANCHOR_MILLIS)
        .handle((_, failure) -> failure == null || !Futures.isRefusal(failure, Reason.EXPIRED));
  }

  /** On the loop thread. */
  public void close() {
    closed = true;
    for (Anchor anchor : byPartition) {
      anchor.lift();
      anchor.endGap();
    }
  }

  private final class Anchor {
    final int partition;

    /** The last that was confirmed, and later ones whose answers have not come. */
    final List<Long> versions = new ArrayList<>();

    CompletableFuture<?> placing = completedFuture(true);
    long target = NONE;
    private long confirmed = NONE;
    private long confirmedMillis;

    // When the replicas were last told of it, and the newest version that was known of then.
    private long toldMillis;
    private long knownWhenTold;

    Anchor(int partition) {
      this.partition = partition;
      toldMillis = open.partitions.millis();
    }

    void moveTo(long shown) {
      long now = open.partitions.millis();
      if (confirmed == shown && now - confirmedMillis < RENEW_MILLIS) return;
      knownWhenTold = shown;
      placeAt(shown);
    }

    /** A mirror whose pushes fall ever further behind does better to read a gap. */
    void renewIfHeldBack(Inflow inflow, long announced) {
      long held = versions.isEmpty() ? target : versions.getLast();
      long now = open.partitions.millis();
      if (held == NONE
          || now - toldMillis < HELD_BACK_MILLIS
          || inflow.heard() <= Math.max(knownWhenTold, held + HARMLESS_VERSIONS)
          || !inflow.hasRoom()) {
        return;
      }
      toldMillis = now;
      knownWhenTold = announced;
      if (!versions.isEmpty()) placeAt(held);
      // It stands in for an anchor that has lapsed.
      if (target != NONE) {
        var _ = pin(Request.Pin.TARGET, target, Timings.ANCHOR_MILLIS);
      }
    }

    private void placeAt(long shown) {
      long now = open.partitions.millis();
      toldMillis = now;
      if (!versions.contains(shown)) versions.add(shown);
      if (versions.size() > 1 + MOST_UNCONFIRMED) versions.remove(1);
      placing = pin(Request.Pin.ANCHOR, shown, Timings.ANCHOR_MILLIS);
      Futures.when(
          placing,
          _ -> {
            if (!versions.contains(shown)) return;
            versions.removeIf(earlier -> earlier < shown);
            confirmed = shown;
            confirmedMillis = now;
            if (target <= shown) endGap();
          },
          failure -> {
            if (!Futures.isRefusal(failure, Reason.EXPIRED)) return;
            versions.removeIf(it -> it == shown);
            // As after a pause. The earlier one stays, and is no fresher for the attempt.
            toldMillis = confirmedMillis;
          });
    }

    void lift() {
      if (versions.isEmpty()) return;
      versions.clear();
      confirmed = NONE;
      release(Request.Pin.ANCHOR);
      release(Request.Pin.GAP);
    }

    void endGap() {
      if (target == NONE) return;
      target = NONE;
      releaseGap();
      // A pin that had to be sent again may arrive after that.
      open.client.network.schedule(PATIENCE_MILLIS, this::releaseGap);
    }

    private void releaseGap() {
      if (target != NONE || open.client.isClosed()) return;
      release(Request.Pin.TARGET);
      release(Request.Pin.BASE);
      release(Request.Pin.GAP);
    }

    private void release(int role) {
      var _ = pin(role, version(), 0);
    }

    /** At every replica, so that none is left with an old pin when the lead moves. */
    CompletableFuture<?> pin(int role, long pinned, long millis) {
      var pin = new Request.Pin(pinned, subscriber + role, millis);
      return open.partitions.tellReplicas(partition, pin, PATIENCE_MILLIS);
    }
  }

  private synchronized long version() {
    return version;
  }
}
