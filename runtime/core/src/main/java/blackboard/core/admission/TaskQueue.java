package blackboard.core.admission;

/**
 * The workload of a free-running leader: its tasks, the chunks that it has yet to accept, and what
 * its receivers say of theirs. Only queues are timed, so a slow disk or a long link is no overload.
 */
final class TaskQueue implements Workload {
  /** A task's wait at each hop. A few batches' worth keeps every core busy. */
  private static final long TARGET_MILLIS = 60;

  /** What a receiver has said counts no longer than this, so a dead one holds nobody back. */
  private static final long HEARSAY_MILLIS = 300;

  /** About the least that a trigger takes in a chunk. */
  private static final int PARCEL_BYTES = 16;

  private final long freeTasks;
  private final Throughput tasks;
  private final Throughput intake;

  private long nowMillis;
  private long backlog;
  private long delayMillis;
  private long targetMillis = TARGET_MILLIS;

  private int heardFrom;
  private long heardExcessMillis;
  private long heardUntilMillis;

  /** The free ones may wait however slow they are. */
  TaskQueue(long freeTasks, Throughput tasks, long nowMillis) {
    this.freeTasks = freeTasks;
    this.tasks = tasks;
    intake = new Throughput(nowMillis);
  }

  @Override
  public void advanceTo(long millis) {
    nowMillis = millis;
  }

  @Override
  public void note(Admission.Figures figures) {
    intake.note(figures.acceptedBytes(), nowMillis);
    backlog = figures.ready();
    delayMillis =
        tasks.millisFor(backlog - freeTasks)
            + intake.millisFor(figures.arrivalBytes() - freeTasks * PARCEL_BYTES);
    targetMillis = TARGET_MILLIS + 2L * figures.spanMillis();
  }

  /** A later word replaces its speaker's last, or a jam's echoes would outlast it by far. */
  @Override
  public void hear(int from, long excessMillis) {
    if (from == heardFrom || excessMillis >= heardExcess()) {
      heardFrom = from;
      heardExcessMillis = excessMillis;
      heardUntilMillis = nowMillis + Math.min(excessMillis, HEARSAY_MILLIS);
    }
  }

  /** What it has only heard is halved, so that it dies out in a cycle of partitions. */
  @Override
  public long excessToTell() {
    return Math.max(delayMillis - targetMillis, heardExcess() / 2);
  }

  private long heardExcess() {
    return nowMillis < heardUntilMillis ? heardExcessMillis : 0;
  }

  @Override
  public long room() {
    return excessMillis() > 0
        ? 0
        : Math.max(0, freeTasks - backlog) + tasks.doneIn(targetMillis - delayMillis);
  }

  @Override
  public boolean isFilling() {
    return delayMillis > targetMillis / 2 || heardExcess() > 0;
  }

  @Override
  public long excessMillis() {
    return Math.max(delayMillis - targetMillis, heardExcess());
  }
}
