package blackboard.core.progress;

import blackboard.wire.codec.Since;

/**
 * How far a space, or one of its tiers, has come. Partition 0 moves it on, and only once every
 * partition has reported the present phase. Every message carries its sender's, and a receiver
 * enters a later one before it acts on the message.
 *
 * @param version the version, or run, that commits belong to
 * @param stage the highest open stage, or {@link #BETWEEN_RUNS}
 * @param closed the newest version of which nothing is in flight, so that it can be read
 * @param revision the revision of the program whose tasks may run, or 0 at first
 * @param paused whether no task may start, so that the space can drain and change its revision
 * @param joint whether all tiers work through this run together
 * @param callOffs how many pauses of this revision have been called off
 * @param ahead whether a later tier has entered the run before the tier before it has ended that.
 *     It is then in stage 0, which is <i>sealed</i> once all that it is owed can be named.
 */
public record Phase(
    long version,
    int stage,
    long closed,
    int revision,
    boolean paused,
    boolean joint,
    int callOffs,
    @Since(7) boolean ahead) {
  /** The run has not been admitted: writes still join it, and no task runs. */
  public static final int BETWEEN_RUNS = -1;

  public Phase(long version, int stage, long closed, int revision, boolean paused, boolean joint) {
    this(version, stage, closed, revision, paused, joint, 0);
  }

  public Phase(
      long version,
      int stage,
      long closed,
      int revision,
      boolean paused,
      boolean joint,
      int callOffs) {
    this(version, stage, closed, revision, paused, joint, callOffs, false);
  }

  public static Phase first(long version) {
    return new Phase(version, BETWEEN_RUNS, version - 1, 0, false, false);
  }

  public Phase orLater(Phase other) {
    if (equals(other)) {
      return this;
    }
    Phase run =
        other.version > version || (other.version == version && other.rank() > rank())
            ? other
            : this;
    Phase program = hasOlderProgram(other) ? other : this;
    return new Phase(
        run.version,
        run.stage,
        Math.max(closed, other.closed),
        program.revision,
        program.paused,
        run.joint,
        program.callOffs,
        run.ahead);
  }

  private int rank() {
    return 2 * stage - (ahead ? 1 : 0);
  }

  boolean isBehind(Phase other) {
    return !orLater(other).equals(this);
  }

  public boolean hasOlderProgram(Phase other) {
    if (revision != other.revision) {
      return revision < other.revision;
    }
    return callOffs != other.callOffs ? callOffs < other.callOffs : other.paused && !paused;
  }

  /** Whether another phase is in the run that this one is about to begin, in its turn. */
  public boolean isJustBefore(Phase other) {
    return !isAdmitted() && other.isSealed() && version == other.version && !other.joint;
  }

  public boolean isSameStage(Phase other) {
    return version == other.version && rank() == other.rank();
  }

  /** Whether it is in a run that every earlier tier has ended. */
  public boolean isSealed() {
    return isAdmitted() && !ahead;
  }

  /** Whether the step to another phase only seals this one's stage. */
  public boolean isSealedBy(Phase next) {
    return ahead && next.isSameStage(atStage(0));
  }

  /** The first run that has not been sealed. */
  public long nextSealedRun() {
    return isSealed() ? version + 1 : version;
  }

  public boolean isAdmitted() {
    return stage != BETWEEN_RUNS;
  }

  /**
   * Whether this is certainly a run under way, for one who lacks the program. A free-running space
   * leaves a version long before it closes it, and so never enters a phase like this.
   */
  public boolean isInRun() {
    return isAdmitted() && closed == version - 1;
  }

  /** The run that a write saved in this phase belongs to. */
  public long nextRun() {
    return isAdmitted() ? version + 1 : version;
  }

  /** A number that rises with each of a partition's {@link Cuts}, and with nothing else. */
  public long cut() {
    return nextRun();
  }

  public Phase atStage(int newStage) {
    return new Phase(version, newStage, closed, revision, paused, joint, callOffs);
  }

  /** The first stage of this run, before its seal. */
  public Phase enteredAhead() {
    return new Phase(version, 0, closed, revision, paused, joint, callOffs, true);
  }

  public Phase nextVersion(int newStage) {
    return new Phase(version + 1, newStage, closed, revision, paused, false, callOffs);
  }

  public Phase closing(long newClosed) {
    return new Phase(version, stage, newClosed, revision, paused, joint, callOffs, ahead);
  }

  public Phase withProgram(int newRevision, boolean newPaused) {
    int kept = newRevision == revision ? callOffs : 0;
    return new Phase(version, stage, closed, newRevision, newPaused, joint, kept, ahead);
  }

  /** Ends a pause in the revision that it began in. */
  Phase calledOff() {
    return withProgram(revision, false).withCallOffs(callOffs + 1);
  }

  public Phase withCallOffs(int count) {
    return new Phase(version, stage, closed, revision, paused, joint, count, ahead);
  }

  /** The phase after this run, which is closed. */
  Phase ended() {
    return closing(version).nextVersion(BETWEEN_RUNS);
  }

  /** The first stage of this run, as a joint one. */
  public Phase joined() {
    return new Phase(version, 0, closed, revision, paused, true, callOffs);
  }

  /**
   * Whether a partition must log the step to another phase. A later stage or a seal need not be:
   * whatever gives the partition work in it says again that it is open.
   */
  public boolean mustLog(Phase next) {
    return isAdmitted() != next.isAdmitted() || !atStage(0).equals(next.atStage(0));
  }
}
