package blackboard.core.snapshot;

import blackboard.core.store.Purpose;
import blackboard.core.verbs.Refusal;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Timings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions that readers have asked one replica to keep. */
final class Pins {
  private static final int PIN_BYTES = 128;

  private static final long REPEAT_NANOS = Timings.REPEATED_PIN_MILLIS * 1_000_000;

  record Pin(long version, long firstNanos, long endNanos, boolean renewed, boolean isLong) {}

  private static final class Kept {
    final Snapshot snapshot;
    int pinCount;
    int renewedCount;

    /** When a later version first closed, or when it was first pinned if that was later. */
    long outdatedNanos;

    Kept(Snapshot snapshot, long nowNanos) {
      this.snapshot = snapshot;
      outdatedNanos = nowNanos;
    }
  }

  private final Account memory;
  private final Consumer<Snapshot> changed;
  private final Charge charge;
  private final Map<Long, Pin> byHolder = new HashMap<>();
  private final TreeMap<Long, Kept> byVersion = new TreeMap<>();
  private boolean closed;

  /** {@code changed} hears of each version that gains or loses a pin. */
  Pins(Account memory, Consumer<Snapshot> changed) {
    this.memory = memory;
    this.changed = changed;
    charge = memory.open(Use.PINS);
  }

  boolean isEmpty() {
    return byHolder.isEmpty();
  }

  @Nullable Snapshot find(long version) {
    Kept kept = byVersion.get(version);
    return kept == null ? null : kept.snapshot;
  }

  @Nullable Pin of(long holder) {
    return byHolder.get(holder);
  }

  /** Notes that a version has just ceased to be the newest. */
  void outdate(long version, long nowNanos) {
    Kept kept = byVersion.get(version);
    if (kept != null) {
      kept.outdatedNanos = nowNanos;
    }
  }

  /** For how long a pin has stayed where it is, while it had a later version to move to. */
  long idleNanos(Pin pin, long nowNanos) {
    Kept kept = Objects.requireNonNull(byVersion.get(pin.version));
    return Math.min(nowNanos - pin.firstNanos, nowNanos - kept.outdatedNanos);
  }

  /** What its pins hold a snapshot for, if it has any. */
  @Nullable Purpose purposeOf(Snapshot snapshot) {
    Kept kept = byVersion.get(snapshot.version);
    if (kept == null || !kept.snapshot.equals(snapshot)) {
      return null;
    }
    return kept.renewedCount > 0 ? Purpose.RENEWED_PIN : Purpose.IDLE_PIN;
  }

  void pin(Snapshot snapshot, long holder, long millis, long nowNanos) {
    if (!byHolder.containsKey(holder)
        && memory.heldBytes(Use.PINS) > memory.readersRoomBytes() / 8 * 7) {
      throw new Refusal(Reply.Why.BUSY, "too many snapshots are being read; try again");
    }
    place(snapshot, holder, millis, nowNanos);
  }

  /** Keeps a version that was pinned before a restart, until its readers have pinned it again. */
  void inherit(Snapshot snapshot, long nowNanos) {
    long holder = Long.MIN_VALUE + snapshot.version;
    place(snapshot, holder, Timings.READER_PAUSE_MILLIS + Timings.REPIN_MILLIS, nowNanos);
  }

  /** The versions whose readers may pause for long enough to meet a restart. */
  Stream<Long> longPinned() {
    return byHolder.values().stream().filter(Pin::isLong).map(Pin::version);
  }

  private void place(Snapshot snapshot, long holder, long millis, long nowNanos) {
    Pin old = byHolder.get(holder);
    // An anchor counts as new each time. It moves too often to be saved, and has other replicas.
    boolean isAnchor = millis == Timings.ANCHOR_MILLIS;
    long firstNanos = old == null || isAnchor ? nowNanos : old.firstNanos;
    long endNanos = nowNanos + Math.min(millis, Timings.MAX_PIN_MILLIS) * 1_000_000;
    boolean renewed = nowNanos - firstNanos > REPEAT_NANOS;
    boolean isLong = millis >= Timings.READER_PAUSE_MILLIS && !isAnchor;
    var pin = new Pin(snapshot.version, firstNanos, endNanos, renewed, isLong);
    byHolder.put(holder, pin);
    byVersion.computeIfAbsent(snapshot.version, _ -> new Kept(snapshot, nowNanos));
    count(pin, 1);
    if (old != null) {
      count(old, -1);
    }
  }

  void release(long holder) {
    Pin pin = byHolder.remove(holder);
    if (pin != null) {
      count(pin, -1);
    }
  }

  void releaseAll() {
    releaseIf(_ -> true);
  }

  void releaseExpired(long nowNanos) {
    if (!byHolder.isEmpty()) {
      releaseIf(pin -> nowNanos - pin.endNanos > 0);
    }
  }

  /** Ends all pins of the oldest version that is held for a purpose, and says if there was one. */
  boolean releaseOldest(Purpose purpose) {
    var oldest =
        byVersion.values().stream()
            .map(kept -> kept.snapshot)
            .filter(snapshot -> snapshot.held().purpose() == purpose)
            .findFirst();
    oldest.ifPresent(snapshot -> releaseIf(pin -> pin.version == snapshot.version));
    return oldest.isPresent();
  }

  void close() {
    closed = true;
    charge.close();
  }

  private void releaseIf(Predicate<Pin> ends) {
    List<Long> holders =
        byHolder.entrySet().stream()
            .filter(each -> ends.test(each.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    holders.forEach(this::release);
  }

  private void count(Pin pin, int more) {
    Kept kept = Objects.requireNonNull(byVersion.get(pin.version));
    kept.pinCount += more;
    kept.renewedCount += pin.renewed ? more : 0;
    if (kept.pinCount == 0) {
      byVersion.remove(pin.version);
    }
    charge.set(closed ? 0 : (long) PIN_BYTES * byHolder.size());
    changed.accept(kept.snapshot);
  }
}
