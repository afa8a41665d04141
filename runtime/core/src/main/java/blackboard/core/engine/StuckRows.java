package blackboard.core.engine;

import blackboard.wire.space.Position;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The rows that an expiry has failed to move. Like parked tasks they are reported, and cost little
 * time. Nothing is stored, so a deploy, a resume or a new leader tries them all again.
 */
public final class StuckRows {
  /** What remembering one takes. */
  public static final int ROW_BYTES = 160;

  private static final long LEAST_PAUSE_MILLIS = 60_000;
  private static final long MOST_DOUBLED_MILLIS = 3_600_000;

  /** A row whose function loops must not take more than a part in so many of the time. */
  private static final long PAUSE_PER_TRY = 1000;

  private static final int MOST_ERRORS = 100;
  private static final String FORGOTTEN_ERROR = "an error that was not kept, as many rows fail";

  private static final class Stuck {
    int hash;
    long pauseMillis;
    long retryMillis;
    long lastWalk;
    String error = FORGOTTEN_ERROR;
  }

  private final Map<Position, Stuck> rows = new LinkedHashMap<>();
  private long walk;
  private long lastWalkWithoutRoom = -1;

  /** Beyond the most rows, a failed one is tried in every walk. */
  public void add(
      Position at, ExpiredRows.Fate.Failed failed, long nowMillis, long triedMillis, long most) {
    if (rows.size() >= most && !rows.containsKey(at)) {
      lastWalkWithoutRoom = walk;
      return;
    }
    Stuck stuck = rows.computeIfAbsent(at, _ -> new Stuck());
    stuck.hash = Arrays.hashCode(failed.row());
    stuck.pauseMillis =
        Math.max(
            Math.clamp(2 * stuck.pauseMillis, LEAST_PAUSE_MILLIS, MOST_DOUBLED_MILLIS),
            PAUSE_PER_TRY * triedMillis);
    stuck.retryMillis = nowMillis + stuck.pauseMillis;
    stuck.lastWalk = walk;
    if (rows.size() <= MOST_ERRORS) stuck.error = failed.error();
  }

  /** Notes that a walk has met a due row, and says whether it must be passed over. */
  public boolean rests(Position at, byte[] row, long nowMillis) {
    Stuck stuck = rows.isEmpty() ? null : rows.get(at);
    if (stuck == null || stuck.hash != Arrays.hashCode(row)) return false;
    stuck.lastWalk = walk;
    return nowMillis < stuck.retryMillis;
  }

  /** Forgets the rows that a whole walk has not met, since they were rewritten or removed. */
  public void endWalk() {
    rows.values().removeIf(stuck -> stuck.lastWalk < walk);
    walk++;
  }

  void forget(Position at) {
    if (!rows.isEmpty()) rows.remove(at);
  }

  public void forgetAll() {
    rows.clear();
  }

  int count() {
    return rows.size();
  }

  boolean hasForgotten() {
    return lastWalkWithoutRoom >= Math.max(0, walk - 1);
  }

  Optional<Position> first() {
    return rows.keySet().stream().findFirst();
  }

  Optional<String> errorOf(Position at, byte[] row) {
    return Optional.ofNullable(rows.get(at))
        .filter(stuck -> stuck.hash == Arrays.hashCode(row))
        .map(stuck -> stuck.error);
  }
}
