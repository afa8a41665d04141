package meridian.rules;

import java.util.List;
import java.util.Optional;

/**
 * The maps that a space holds beside the one that it serves. Each map has a number that no other
 * has had, rising from 0 with gaps, and its own ranges of cells and keys.
 *
 * @param key always {@link Catalog#KEY}
 * @param lastMap the highest number that a load has been given
 * @param nextCell the number after that load's last cell; 0 before the first release
 * @param next the map that is being built
 * @param retired the maps that served until lately, oldest first. A repeated request needs their
 *     names for as long as its idempotency key lasts
 * @param originChanges rises with each {@link Define.Done}
 * @param turn the run at which the loader of the last map started
 */
public record Releases(
    long key,
    long lastMap,
    int nextCell,
    Optional<Next> next,
    List<Retired> retired,
    long originChanges,
    long turn) {
  public static final Releases NONE =
      new Releases(Catalog.KEY, 0, 0, Optional.empty(), List.of(), 0, 0);

  /**
   * A switch comes at least this many runs after its notice. So a service that has seen no notice
   * knows that a write for the next few runs counts, and need not wait for them to find out.
   */
  public static final int NOTICE_RUNS = 32;

  /**
   * A map that is being built.
   *
   * @param loader tells rival loads apart
   * @param beats rises for as long as the loader lives
   * @param earliestRun the first run that may switch to it, or 0 before notice is given
   */
  public record Next(long map, long loader, long beats, long earliestRun) {}

  /**
   * A map that has been replaced.
   *
   * @param lastRun writes in its names count up to this run, whose answers are the next map's
   */
  public record Retired(long map, long lastRun) {}

  public Optional<Next> building(long map) {
    return next.filter(one -> one.map() == map);
  }

  public Optional<Retired> retirement(long map) {
    return retired.stream().filter(one -> one.map() == map).findAny();
  }

  /** Writes for the served map count at least up to this run, if this is the state at another. */
  public long safeUntil(long run) {
    long earliest = next.map(Next::earliestRun).orElse(0L);
    return earliest == 0 ? run + NOTICE_RUNS : Math.max(earliest, run + 1);
  }

  /** Whether a switch may come in this run or the next few. */
  public boolean isSwitchDue(long run) {
    return safeUntil(run) - run < NOTICE_RUNS / 4;
  }

  /**
   * Whether a loader that started after this run has begun a map. A turn that lies ahead came with
   * a backup from another cluster.
   */
  public boolean hasOvertaken(long started, long now) {
    return turn > started && turn <= now;
  }

  Releases with(Optional<Next> building) {
    return new Releases(key, lastMap, nextCell, building, retired, originChanges, turn);
  }

  Releases with(List<Retired> kept) {
    return new Releases(key, lastMap, nextCell, next, kept, originChanges, turn);
  }

  Releases withOriginChanged() {
    return new Releases(key, lastMap, nextCell, next, retired, originChanges + 1, turn);
  }
}
