package blackboard.core.control;

import blackboard.core.machine.Caller;
import blackboard.wire.space.Timings;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps an operator's change from applying late at level 4, where it can carry no date. Its client
 * first asks for the change's receipt, and the change counts only if it follows soon, on the same
 * connection. The client sends it once it has the answer, and so knows when that time is over.
 */
final class AnnouncedChanges {
  private static final int MOST = 4096;

  private record Announcement(Object connection, long token) {}

  private final SequencedMap<Announcement, Long> heardMillis = new LinkedHashMap<>();

  void announce(Caller caller, long token, long nowMillis) {
    heardMillis.putLast(new Announcement(caller.connection(), token), nowMillis);
    if (heardMillis.size() > MOST) heardMillis.pollFirstEntry();
  }

  /** Only clients announce their changes. */
  boolean comesLate(Caller caller, long token, int bytes, long nowMillis) {
    Long heard = heardMillis.remove(new Announcement(caller.connection(), token));
    return caller.isClient()
        && (heard == null || nowMillis - heard > Timings.announcedChangeMillis(bytes));
  }
}
