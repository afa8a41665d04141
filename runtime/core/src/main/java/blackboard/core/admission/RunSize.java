package blackboard.core.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * The workload of a leader in runs: the triggers that wait for the next run, which gets as many as
 * the last would have worked off in the target's time.
 *
 * <p>Only the time in which this partition or a later tier fires tasks counts. While a run waits
 * for something else, such as a new leader, holding writes back would not shorten it.
 */
final class RunSize implements Workload {
  static final long TARGET_MILLIS = 1000;
  private static final long MOST_TARGET_MILLIS = 64_000;

  /** A partition that has fired nothing for so long is waiting, and not working. */
  private static final long IDLE_MILLIS = 500;

  /** Until some run shows its pace. A new leader may find any load, and must not hold it back. */
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  /** A run with a smaller part of the free triggers says nothing about large ones. */
  private static final int TELLING_PART = 64;

  /** A later tier's time is only foretold, so it may be longer. */
  private static final long LATER_TIER_MILLIS = 2 * TARGET_MILLIS;

  private final long freeTriggers;
  private long targetMillis = TARGET_MILLIS;
  private long allowed = UNLIMITED;
  private long allowedByLaterTiers = UNLIMITED;
  private long waiting;

  private Run last = Run.NONE;
  private long running;
  private boolean wasLimited;
  private long workedMillis;
  private long fired;
  private long firedMillis = -IDLE_MILLIS;
  private long nowMillis;

  private final TierLoad load = new TierLoad();

  /** What each later partition has last foretold since this run began. */
  private final Map<Integer, Long> foretold = new HashMap<>();

  private long laterTierWorksUntilMillis;

  /** The free ones may wait however slow they are. */
  RunSize(long freeTriggers) {
    this.freeTriggers = freeTriggers;
  }

  @Override
  public void advanceTo(long millis) {
    nowMillis = millis;
  }

  @Override
  public void note(Admission.Figures figures) {
    if (figures.fired() != fired) {
      workedMillis += Math.min(nowMillis - firedMillis, IDLE_MILLIS);
      fired = figures.fired();
      firedMillis = nowMillis;
    }
    if (last.size() == 0 && isTelling()) {
      allowed = allowedAfter(new Run(running, workedMillis));
    }
  }

  /**
   * A partition's first words in a run may be about the run before, or about only some chunks. So
   * they may lower the limit, and only its last can raise that.
   */
  @Override
  public void hear(int from, long millis) {
    foretold.put(from, millis);
    // The run before may have to end there first.
    laterTierWorksUntilMillis = Math.max(laterTierWorksUntilMillis, nowMillis + 2 * millis);
    allowedByLaterTiers = Math.min(allowedByLaterTiers, allowedIfItTakes(millis));
  }

  private long allowedIfItTakes(long millis) {
    return isTelling() && millis > 0
        ? Math.max(freeTriggers, new Run(running, millis).doneIn(LATER_TIER_MILLIS))
        : UNLIMITED;
  }

  private long foretoldMillis() {
    long longest = 0;
    for (long millis : foretold.values()) longest = Math.max(longest, millis);
    return longest;
  }

  @Override
  public long excessToTell() {
    return load.newestRunMillis();
  }

  void addFromEarlierTier(int bytes, boolean isForLaterRun) {
    load.add(bytes, isForLaterRun);
  }

  private long allowedAfter(Run run) {
    return Math.max(freeTriggers, run.doneIn(targetMillis));
  }

  void add(long triggers) {
    waiting += triggers;
  }

  void runAdmitted() {
    boolean limited = waiting >= allowed;
    if (isTelling()) {
      learnFrom(new Run(running, workedMillis));
    }
    load.runAdmitted(Math.max(workedMillis, foretoldMillis()));
    allowedByLaterTiers = Math.min(2 * allowedByLaterTiers, allowedIfItTakes(foretoldMillis()));
    foretold.clear();
    running = waiting;
    wasLimited = limited;
    waiting = 0;
    workedMillis = 0;
    firedMillis = nowMillis;
  }

  /** Where runs fold their work, a smaller one takes nearly as long, and a limit only loses. */
  private void learnFrom(Run run) {
    if (run.millis() < TARGET_MILLIS / 2) {
      targetMillis = TARGET_MILLIS;
    } else if (wasLimited && run.lostByShrinkingFrom(last)) {
      targetMillis = Math.clamp(2 * run.millis(), targetMillis, MOST_TARGET_MILLIS);
    }
    last = run;
    allowed = allowedAfter(run);
  }

  private long mostWaiting() {
    return Math.min(allowed, allowedByLaterTiers);
  }

  private boolean isTelling() {
    return running > freeTriggers / TELLING_PART;
  }

  private boolean isWorking() {
    return nowMillis - firedMillis < IDLE_MILLIS || nowMillis < laterTierWorksUntilMillis;
  }

  @Override
  public long room() {
    return isWorking() ? Math.max(0, mostWaiting() - waiting) : mostWaiting();
  }

  @Override
  public boolean isFilling() {
    return isWorking() && waiting > mostWaiting() / 2;
  }

  /** The next run makes room at a stroke, and may begin at any moment. */
  @Override
  public long excessMillis() {
    return 0;
  }
}
