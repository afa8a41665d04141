package blackboard.core.admission;

import blackboard.wire.space.Reply;

/**
 * Lets clients' triggers into one leader as fast as it works them off. Nothing else waits here,
 * since takes, completions and chunks finish work that has been let in.
 *
 * <p>A leader sees only a piece of each write, so refusing pieces leaves no write whole. Instead it
 * saves the piece and says that it is <i>behind</i>. That client then asks for room before it
 * begins another write. Pieces are refused only far past the target, which takes clients that have
 * not asked. journal/admission-by-delay.md has the reasons.
 */
public final class Admission {
  /** Pieces are refused once there will be no room for so long. */
  private static final long REFUSING_MILLIS = 1000;

  /** A grant that has not been used by then is taken to be lost. */
  private static final long GRANT_MILLIS = 200;

  /** Clients go on asking until there has been room for so long. */
  private static final long CALM_MILLIS = 1000;

  private static final int LEAST_RETRY_MILLIS = 20;

  /** The parts of the most tasks that may wait however slow they are. */
  private static final int FREE_PART = 16;

  private static final int FREE_PART_IN_RUNS = 4;

  /** On a larger heap no more are free than on one that has room for so many. */
  private static final long USUAL_MOST_TASKS = 1 << 16;

  /**
   * What a leader has done, and has yet to do.
   *
   * @param fired the tasks so far; in a free-running space, also those that were tried in vain
   * @param ready those that wait only for a processor. Others may wait for a partition that is
   *     down.
   * @param kept all that wait, and as many as would fill the chunks that do
   * @param acceptedBytes the chunks so far
   * @param arrivalBytes the chunks that wait
   * @param spanMillis how long chunks wait on purpose, to share a batch
   */
  public record Figures(
      boolean inRuns,
      long fired,
      long ready,
      long kept,
      long acceptedBytes,
      long arrivalBytes,
      int spanMillis) {}

  private final long mostTasks;
  private final Throughput tasks;
  private final Trickle trickle;
  private final TaskQueue queue;
  private final RunSize runs;
  private Workload workload;

  private long nowMillis;
  private long spareTasks = Long.MAX_VALUE;
  private long granted;
  private long grantedMillis;
  private long calmMillis;
  private long behindSinceMillis;

  /** For a partition that has memory for so many tasks. */
  public Admission(long mostTasks, long nowMillis) {
    long usual = Math.min(mostTasks, USUAL_MOST_TASKS);
    this.mostTasks = mostTasks;
    tasks = new Throughput(nowMillis);
    trickle = new Trickle(tasks);
    queue = new TaskQueue(usual / FREE_PART + 1, tasks, nowMillis);
    runs = new RunSize(usual / FREE_PART_IN_RUNS + 1);
    workload = queue;
    this.nowMillis = nowMillis;
  }

  /** Must come before each batch and each question. */
  public void advanceTo(long millis) {
    nowMillis = millis;
    if (!isBehind()) {
      behindSinceMillis = millis;
    }
    queue.advanceTo(millis);
    runs.advanceTo(millis);
    if (millis - grantedMillis >= GRANT_MILLIS) {
      granted = 0;
    }
    if (workload.isFilling() || spareTasks < mostTasks / 4) {
      calmMillis = millis + CALM_MILLIS;
    }
  }

  /**
   * Hears what a batch has left undone. What one batch can finish is no queue, however it waits.
   */
  public void note(Figures figures) {
    tasks.note(figures.fired, nowMillis);
    trickle.note(figures.fired);
    spareTasks = figures.inRuns ? Long.MAX_VALUE : mostTasks - figures.kept;
    workload = figures.inRuns ? runs : queue;
    workload.note(figures);
    advanceTo(nowMillis);
  }

  public void runAdmitted() {
    runs.runAdmitted();
  }

  /** Counts a chunk from an earlier tier, which may have to wait for its run. */
  public void addFromEarlierTier(int bytes, boolean isForLaterRun) {
    runs.addFromEarlierTier(bytes, isForLaterRun);
  }

  /** A partition to which this one has chunks on their way will have no room for so long. */
  public void hear(int from, int excessMillis) {
    workload.hear(from, excessMillis);
  }

  /** What this partition's senders should {@link #hear}. */
  public int excessToTell() {
    return Math.clamp(workload.excessToTell(), 0, Integer.MAX_VALUE);
  }

  /** Whether a client should ask before it begins another write. */
  public boolean isBehind() {
    return nowMillis < calmMillis;
  }

  /** Answers a client at which so many triggers wait. */
  public Reply.Room grant(long wanted) {
    if (!isBehind()) {
      return Reply.Room.AMPLE;
    }
    long triggers = Math.min(Math.max(1, wanted), Math.max(room(), trickle.triggers()) - granted);
    if (triggers <= 0) {
      calmMillis = nowMillis + CALM_MILLIS;
      return new Reply.Room(0, retryMillis());
    }
    grantedMillis = granted == 0 ? nowMillis : grantedMillis;
    granted += triggers;
    return new Reply.Room(triggers, 0);
  }

  private long room() {
    return Math.min(workload.room(), spareTasks);
  }

  /**
   * Whether even a write that has begun must wait with its triggers. Without memory for them it may
   * not overdraw the trickle, or their own tries would pay for the next write.
   */
  public boolean refuses(int triggers) {
    return spareTasks < 0
        ? trickle.triggers() < triggers
        : workload.excessMillis() > REFUSING_MILLIS && trickle.triggers() == 0;
  }

  /**
   * When there may be room again. After a quiet spell the pace is next to nothing, and any queue
   * seems endless, so nobody is put off for longer than this leader has been behind.
   */
  public int retryMillis() {
    long foretold = Math.min(workload.excessMillis(), trickle.millisUntilNext());
    long millis = Math.min(foretold, nowMillis - behindSinceMillis);
    return Math.clamp(millis, LEAST_RETRY_MILLIS, Trickle.MOST_DEBT_MILLIS);
  }

  /** Counts the triggers of a piece that is saved. */
  public void add(int triggers) {
    granted = Math.max(0, granted - triggers);
    spareTasks -= triggers;
    trickle.spend(triggers);
    runs.add(workload.equals(runs) ? triggers : 0);
  }
}
