package blackboard.client.transport;

import blackboard.wire.space.RequestId.Moment;
import blackboard.wire.space.Timings;

/**
 * What this client knows of the clock of one group's leader: a reading, and when that was heard.
 * The leader took the reading before it was heard, so a slow answer or a pause of this process only
 * makes the leader's clock seem earlier than it is. On the loop thread.
 */
final class LeaderClock {
  /** Both clocks are read in whole milliseconds. */
  private static final long ROUNDING_MILLIS = 3;

  private Moment reading = Moment.UNKNOWN;
  private long heardMillis;
  private long roundTripMillis;

  LeaderClock(long nowMillis) {
    heardMillis = nowMillis;
  }

  void set(Moment now, long ownMillis) {
    reading = now;
    heardMillis = ownMillis;
  }

  Moment reading() {
    return reading;
  }

  /** What the leader's clock shows at a time of this client's, if both keep the same pace. */
  long likelyAt(long ownMillis) {
    return reading.millis() + ownMillis - heardMillis;
  }

  /** What it has passed by then, even if this client's clock gains as much as it may. */
  long passedAt(long ownMillis) {
    long driftMillis = (ownMillis - heardMillis) / Timings.MILLIS_PER_DRIFT_MILLI;
    return likelyAt(ownMillis) - driftMillis - ROUNDING_MILLIS;
  }

  /** The time of this client's by which it has passed a reading, even then. */
  long whenPassed(long leaderMillis) {
    long millis = leaderMillis + ROUNDING_MILLIS - reading.millis();
    return heardMillis + millis + millis / (Timings.MILLIS_PER_DRIFT_MILLI - 1);
  }

  void noteRoundTrip(long millis) {
    roundTripMillis = Math.max(millis, roundTripMillis / 2);
  }

  /** How long the leader has lately taken to answer a write. */
  long roundTripMillis() {
    return roundTripMillis;
  }
}
