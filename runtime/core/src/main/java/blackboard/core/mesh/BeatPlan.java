package blackboard.core.mesh;

import static blackboard.core.limits.HostTimings.IDLE_BEAT_MILLIS;
import static blackboard.core.limits.HostTimings.LOOSE_BEAT_MILLIS;
import static blackboard.core.limits.HostTimings.UNHURRIED_BEAT_MILLIS;

import blackboard.core.limits.HostTimings;
import blackboard.wire.Network.Connection;
import org.jspecify.annotations.Nullable;

/**
 * When this node beats on one link. Each beat promises the next.
 *
 * <p>In a large cluster, a link that no group needs and that has lately carried nothing {@linkplain
 * PeerMessage#isUrgent urgent} is <i>quiet</i>. It beats only at its turn, seconds apart, and after
 * a frame. See journal/quiet-links.md.
 */
final class BeatPlan {
  private final int node;
  private final Links links;
  private final Rhythm rhythm;
  private int promiseMillis;
  private boolean isQuiet;
  private int sinceBeatMillis;
  private long beatNanos;
  private long sinceUrgedMillis;
  private boolean hasReadSinceBeat;

  /** What had arrived at the last beat or whole frame. */
  private long knownBytes;

  BeatPlan(int node, Links links, Rhythm rhythm) {
    this.node = node;
    this.links = links;
    this.rhythm = rhythm;
  }

  int promiseMillis() {
    return promiseMillis;
  }

  boolean isQuiet() {
    return isQuiet;
  }

  /** Keeps the link from being quiet for a while. */
  void urge() {
    sinceUrgedMillis = 0;
  }

  void frameRead(Connection from) {
    hasReadSinceBeat = true;
    knownBytes = from.receivedBytes();
  }

  /** Returns whether a beat is due, whose promise is then set. */
  boolean tick(int millis, @Nullable Connection inbound) {
    sinceBeatMillis += millis;
    sinceUrgedMillis += millis;
    // A tick that has just become longer must not break the last promise.
    long waitedMillis = (long) sinceBeatMillis + Math.max(0, rhythm.beatMillis() - millis);
    if (rhythm.beatsOnDemand()) {
      // Ticks are all a little late, which adds up over a long promise.
      long clockMillis = (links.nanos() - beatNanos) / 1_000_000;
      waitedMillis = Math.max(waitedMillis, clockMillis + rhythm.beatMillis() / 2);
    }
    if (waitedMillis < Math.min(promiseMillis, LOOSE_BEAT_MILLIS)) {
      return false;
    }
    // Nothing says whether the rest of a frame is urgent.
    boolean isMidFrame =
        inbound != null && (inbound.receivedBytes() != knownBytes || !inbound.isReading());
    if (isMidFrame) {
      urge();
    }
    boolean isDue =
        isQuiet
            ? isQuietBeatDue(millis, waitedMillis)
            : waitedMillis >= Math.min(promiseMillis, links.beatMillis(node))
                || ((hasReadSinceBeat || isMidFrame)
                    && promiseMillis <= IDLE_BEAT_MILLIS
                    && rhythm.beatsOnDemand());
    if (isDue) {
      planNext();
    }
    return isDue;
  }

  private boolean isQuietBeatDue(int millis, long waitedMillis) {
    return waitedMillis
            >= (hasReadSinceBeat ? Math.min(promiseMillis, UNHURRIED_BEAT_MILLIS) : promiseMillis)
        || wasUrged()
        || (sinceBeatMillis % LOOSE_BEAT_MILLIS < millis && !links.mayBeQuiet(node));
  }

  private boolean wasUrged() {
    return sinceUrgedMillis < HostTimings.URGED_MILLIS;
  }

  private void planNext() {
    isQuiet = !wasUrged() && links.mayBeQuiet(node);
    promiseMillis = isQuiet ? links.untilQuietBeatMillis(node) : links.beatMillis(node);
  }

  /** The first beat on a connection promises a prompt second. */
  void planFirst() {
    urge();
    isQuiet = false;
    promiseMillis = rhythm.beatMillis();
  }

  /** A beat that brings news repeats the last promise, but a quiet link keeps its turn. */
  void planOutOfTurn() {
    if (isQuiet) {
      planNext();
    }
  }

  void sent(@Nullable Connection inbound) {
    sinceBeatMillis = 0;
    beatNanos = links.nanos();
    hasReadSinceBeat = false;
    knownBytes = inbound == null ? 0 : inbound.receivedBytes();
  }
}
