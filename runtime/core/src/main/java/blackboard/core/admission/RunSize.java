package blackboard.core.admission;

/**
 * The workload of a leader in runs: the triggers that wait for the next run, which gets as many as
 * the last would have worked off in the target's time.
 *
 * <p>Only the time in which this partition or a later tier fires tasks counts. While a run waits
 * for something else, such as a new leader, holding writes back would not shorten it.
 */
final class RunSize implements Workload {
  private static final long TARGET_MILLIS = 1000;
  private static final long MOST_TARGET_MILLIS = 64_000;

  /** A partition that has fired nothing for so long is waiting, and not working. */
  private static final long IDLE_MILLIS = 500;

  /** Until some run shows its pace. A new leader may find any load, and must not hold it back. */
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  /** A run with a smaller part of the free triggers says nothing about large ones. */
  private static final int TELLING_PART = 64;

  /** A later tier's time is only foretold, so it may be so many times the target. */
  private static final int LATER_TIER_SLACK = 2;

  private record Run(long triggers, long millis) {
    long doneIn(long otherMillis) {
      return triggers * otherMillis / Math.max(1, millis);
    }

    /** Whether it did much less in a second, and had much less to do. */
    boolean lostByShrinkingFrom(Run before) {
      return 4 * triggers < 3 * before.triggers && 5 * triggers < 4 * before.doneIn(millis);
    }
  }

  private final long freeTriggers;
  private long targetMillis = TARGET_MILLIS;
  private long allowed = UNLIMITED;
  private long waiting;

  private Run last = new Run(0, 0);
  private long running;
  private boolean wasLimited;
  private long workedMillis;
  private long fired;
  private long firedMillis = -IDLE_MILLIS;
  private long nowMillis;

  private final TierLoad load = new TierLoad();

  /** The longest that a later tier has foretold since this run began. */
  private long heardMillis;

  private long heardBeforeMillis;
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
    if (last.triggers == 0 && isTelling()) {
      allowed = allowedAfter(present());
    }
  }

  /** A later tier will work for so long on a run of this partition's. */
  @Override
  public void hear(long millis) {
    heardMillis = Math.max(heardMillis, millis);
    // The run before may have to end there first.
    laterTierWorksUntilMillis = Math.max(laterTierWorksUntilMillis, nowMillis + 2 * millis);
    if (isTelling()) {
      allowed = Math.min(allowed, allowedAfter(present()));
    }
  }

  /** A still later tier's word is a run behind, so it is passed on for two. */
  @Override
  public long excessToTell() {
    return Math.max(load.newestRunMillis(), Math.max(heardMillis, heardBeforeMillis));
  }

  void addFromEarlierTier(int bytes, boolean isForLaterRun) {
    load.add(bytes, isForLaterRun);
  }

  private Run present() {
    return new Run(running, Math.max(workedMillis, heardMillis / LATER_TIER_SLACK));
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
      learnFrom(present());
    }
    load.runAdmitted(workedMillis);
    heardBeforeMillis = heardMillis;
    heardMillis = 0;
    running = waiting;
    wasLimited = limited;
    waiting = 0;
    workedMillis = 0;
    firedMillis = nowMillis;
  }

  /** Where runs fold their work, a smaller one takes nearly as long, and a limit only loses. */
  private void learnFrom(Run run) {
    if (run.millis < TARGET_MILLIS / 2) {
      targetMillis = TARGET_MILLIS;
    } else if (wasLimited && run.lostByShrinkingFrom(last)) {
      targetMillis = Math.clamp(2 * run.millis, targetMillis, MOST_TARGET_MILLIS);
    }
    last = run;
    allowed = allowedAfter(run);
  }

  private boolean isTelling() {
    return running > freeTriggers / TELLING_PART;
  }

  private boolean isWorking() {
    return nowMillis - firedMillis < IDLE_MILLIS || nowMillis < laterTierWorksUntilMillis;
  }

  @Override
  public long room() {
    return isWorking() ? Math.max(0, allowed - waiting) : allowed;
  }

  @Override
  public boolean isFilling() {
    return isWorking() && waiting > allowed / 2;
  }

  /** The next run makes room at a stroke, and may begin at any moment. */
  @Override
  public long excessMillis() {
    return 0;
  }
}
