package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The reads that wait for a match. They consume nothing, so a dead client's costs no tuple. */
final class Peeks {
  /** A waiter's call, its search, and its places here and at its replica. */
  private static final int WAITER_BYTES = 600;

  private record Waiter(Call call, Search search, long number) {}

  /** By key; those without one under their type's {@link #anyKey}. */
  private final Map<Spot, Set<Waiter>> bySpot = new HashMap<>();

  private final TreeSet<Waiter> byDeadline =
      new TreeSet<>(
          Comparator.comparingLong((Waiter waiter) -> waiter.call.deadlineMillis)
              .thenComparingLong(Waiter::number));
  private final List<Call> stirred = new ArrayList<>();
  private long nextNumber;
  private long sizeBytes;

  void add(Call call, Search search) {
    var waiter = new Waiter(call, search, nextNumber++);
    bySpot.computeIfAbsent(spot(search), _ -> new LinkedHashSet<>()).add(waiter);
    byDeadline.add(waiter);
    sizeBytes += call.sizeBytes;
  }

  boolean isEmpty() {
    return bySpot.isEmpty();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** A match is held as it came, and decoded. */
  long heapBytes() {
    return 3 * sizeBytes + (long) WAITER_BYTES * byDeadline.size();
  }

  void arrived(Parcel parcel) {
    if (!bySpot.isEmpty()) {
      stir(parcel.spot(), parcel);
      stir(anyKey(parcel.type()), parcel);
    }
  }

  /** Has all who might match at a key look again. */
  void freed(Spot spot) {
    for (Spot named : List.of(spot, anyKey(spot.type()))) {
      List.copyOf(bySpot.getOrDefault(named, Set.of())).forEach(this::stir);
    }
  }

  /** Removes the reads that may have a match now, or whose wait is over. */
  List<Call> takeStirred(long nowMillis) {
    while (nextDeadlineMillis() <= nowMillis) {
      stir(byDeadline.first());
    }
    List<Call> calls = List.copyOf(stirred);
    stirred.clear();
    return calls;
  }

  long nextDeadlineMillis() {
    return byDeadline.isEmpty() ? Long.MAX_VALUE : byDeadline.first().call.deadlineMillis;
  }

  private void stir(Spot spot, Parcel parcel) {
    Set<Waiter> waiters = bySpot.get(spot);
    if (waiters != null) {
      waiters.stream().filter(waiter -> waiter.search.matches(parcel)).toList().forEach(this::stir);
    }
  }

  private void stir(Waiter waiter) {
    byDeadline.remove(waiter);
    sizeBytes -= waiter.call.sizeBytes;
    bySpot.computeIfPresent(
        spot(waiter.search),
        (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
    stirred.add(waiter.call);
  }

  private static Spot spot(Search search) {
    int type = search.type.id();
    return search.key.map(key -> new Spot(type, key.high(), key.low())).orElse(anyKey(type));
  }

  private static Spot anyKey(int type) {
    return new Spot(~type, 0, 0);
  }
}
