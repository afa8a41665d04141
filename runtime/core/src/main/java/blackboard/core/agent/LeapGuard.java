package blackboard.core.agent;

import java.util.ArrayDeque;

/**
 * A wall clock that follows a leap forward only an hour later. Nothing tells a correction from a
 * mistake, but to delete late is safe after either. Any thread may use it.
 */
final class LeapGuard {
  private static final long HOLD_MILLIS = 3_600_000;

  /** A clock that is being slewed gains less in that time. */
  private static final long LEAST_LEAP_MILLIS = 2000;

  /** A wall clock less the steady one, and when it was last so low. */
  private record Reading(long offset, long steadyMillis) {}

  /** The lowest of the last hour, and each later one that all after it exceed. */
  private final ArrayDeque<Reading> lows = new ArrayDeque<>();

  /** Notes a reading of both clocks, and gives how far the wall clock has leapt, or 0. */
  synchronized long leapMillis(long epochMillis, long steadyMillis) {
    long offset = epochMillis - steadyMillis;
    while (!lows.isEmpty() && lows.getLast().offset >= offset) lows.removeLast();
    lows.add(new Reading(offset, steadyMillis));
    while (steadyMillis - lows.getFirst().steadyMillis >= HOLD_MILLIS) lows.removeFirst();
    long leap = offset - lows.getFirst().offset;
    return leap < LEAST_LEAP_MILLIS ? 0 : leap;
  }
}
