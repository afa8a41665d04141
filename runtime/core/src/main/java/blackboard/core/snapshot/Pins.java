package blackboard.core.snapshot;

import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Timings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions that readers have asked one replica to keep. A pin is free at first, and costs what
 * later writes replace. So it is charged as each version closes, and ends early when the node's
 * pins hold too much: first those that were never renewed, which nobody may be reading at all.
 */
final class Pins {
  private static final int PIN_BYTES = 128;

  private static final long REPEAT_NANOS = Timings.REPEATED_PIN_MILLIS * 1_000_000;

  /** Pins that hold less are not worth ending. */
  private static final int LITTLE_BYTES = 16 << 10;

  private record Pin(long version, long firstNanos, long endNanos, boolean renewed) {}

  private static final class Kept {
    final Snapshot snapshot;
    int pinCount;

    /** What it holds beyond the next kept version, or beyond the newest if it is the last. */
    long bytes;

    Kept(Snapshot snapshot) {
      this.snapshot = snapshot;
    }
  }

  private final Account memory;
  private final Charge charge;
  private final Map<Long, Pin> byHolder = new HashMap<>();
  private final TreeMap<Long, Kept> byVersion = new TreeMap<>();
  private @Nullable Snapshot newest;
  private long keptBytes;
  private @Nullable Kept weighed;
  private long weighedBytes;
  private boolean closed;

  Pins(Account memory) {
    this.memory = memory;
    charge = memory.open(Use.PINS);
  }

  boolean isEmpty() {
    return byHolder.isEmpty();
  }

  @Nullable Snapshot find(long version) {
    Kept kept = byVersion.get(version);
    return kept == null ? null : kept.snapshot;
  }

  void pin(Snapshot snapshot, long holder, long millis, long nowNanos) {
    if (!byHolder.containsKey(holder) && isOverShare(7, 8)) {
      throw new Refusal(Reply.Why.BUSY, "too many snapshots are being read; try again");
    }
    Kept kept = byVersion.computeIfAbsent(snapshot.version, _ -> new Kept(snapshot));
    if (kept.pinCount++ == 0) {
      estimate(byVersion.lowerEntry(snapshot.version));
      estimate(byVersion.floorEntry(snapshot.version));
    }
    Pin old = byHolder.get(holder);
    long firstNanos = old == null ? nowNanos : old.firstNanos;
    release(holder);
    long endNanos = nowNanos + Math.min(millis, Timings.MAX_PIN_MILLIS) * 1_000_000;
    byHolder.put(
        holder,
        new Pin(snapshot.version, firstNanos, endNanos, nowNanos - firstNanos > REPEAT_NANOS));
    settle();
  }

  void release(long holder) {
    Pin pin = byHolder.remove(holder);
    if (pin == null) return;
    Kept kept = Objects.requireNonNull(byVersion.get(pin.version));
    if (--kept.pinCount == 0) {
      byVersion.remove(pin.version);
      keptBytes -= kept.bytes;
      estimate(byVersion.lowerEntry(pin.version));
    }
    settle();
  }

  void releaseAll() {
    List.copyOf(byHolder.keySet()).forEach(this::release);
    forgetNewest();
  }

  /** Notes a newly closed version, which has replaced about so many bytes of the one before. */
  void passed(Snapshot snapshot, long replacedBytes) {
    newest = snapshot;
    if (!byVersion.isEmpty()) {
      Kept last = byVersion.lastEntry().getValue();
      // With the patches that lead back to its rows, it can hold more than its size.
      long mostBytes = Math.max(last.snapshot.sizeBytes(), last.snapshot.bytesNotIn(snapshot));
      set(last, Math.min(last.bytes + replacedBytes, mostBytes));
    }
  }

  /** For when no version is kept: the newest holds on to all that was taken since it closed. */
  void forgetNewest() {
    newest = null;
    weighed = null;
  }

  /** For when only pinned versions are kept: the last is charged against the live state. */
  void standAloneBeside(Store live) {
    forgetNewest();
    if (!byVersion.isEmpty()) {
      Kept last = byVersion.lastEntry().getValue();
      set(last, last.snapshot.bytesNotIn(live));
      settle();
    }
  }

  /** Ends the pins whose time is up, and those for which there is no room. */
  void trim(long nowNanos) {
    if (byHolder.isEmpty()) {
      return;
    }
    byHolder.entrySet().stream()
        .filter(each -> nowNanos - each.getValue().endNanos > 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::release);
    settle();
    if (isOverShare(1, 2)) {
      weighLast();
    }
    while (keptBytes > LITTLE_BYTES && isOverShare(1, 2) && endOne(isOverShare(3, 4))) {
      settle();
    }
  }

  void close() {
    closed = true;
    charge.close();
  }

  private boolean endOne(boolean evenRenewed) {
    long newestVersion = newest == null ? Long.MAX_VALUE : newest.version;
    var doomed =
        byHolder.entrySet().stream()
            .filter(each -> each.getValue().version < newestVersion)
            .filter(each -> evenRenewed || !each.getValue().renewed)
            .min(
                Comparator.comparing((Map.Entry<Long, Pin> each) -> each.getValue().renewed)
                    .thenComparingLong(each -> each.getValue().version)
                    .thenComparingLong(Map.Entry::getKey));
    doomed.ifPresent(each -> release(each.getKey()));
    return doomed.isPresent();
  }

  /**
   * The estimate counts a hot row each time that it is rewritten, and would end a long backup of a
   * busy space that holds little.
   */
  private void weighLast() {
    if (newest != null && !byVersion.isEmpty()) {
      Kept last = byVersion.lastEntry().getValue();
      if (last.bytes > weighedBytes + weighedBytes / 4 + LITTLE_BYTES || !last.equals(weighed)) {
        set(last, Math.min(last.bytes, last.snapshot.weighAgainst(newest)));
        weighed = last;
        weighedBytes = last.bytes;
        settle();
      }
    }
  }

  private void estimate(Map.@Nullable Entry<Long, Kept> entry) {
    if (entry == null) return;
    Map.Entry<Long, Kept> higher = byVersion.higherEntry(entry.getKey());
    Snapshot next = higher == null ? newest : higher.getValue().snapshot;
    Snapshot own = entry.getValue().snapshot;
    if (next == null) {
      set(entry.getValue(), own.sizeBytes());
    } else {
      set(entry.getValue(), next.version <= own.version ? 0 : own.bytesNotIn(next));
    }
  }

  private void set(Kept kept, long bytes) {
    keptBytes += bytes - kept.bytes;
    kept.bytes = bytes;
  }

  private void settle() {
    charge.set(closed ? 0 : keptBytes + (long) PIN_BYTES * byHolder.size());
  }

  private boolean isOverShare(int parts, int of) {
    return memory.heldBytes(Use.PINS) > memory.readersRoomBytes() / of * parts;
  }
}
