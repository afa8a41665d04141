package blackboard.wire;

/**
 * What a cluster gains when its upgrade is finalized. Code asks {@link FormatLevel#has}, and never
 * compares levels. Once the floor has reached a change's level, its constant and the code for the
 * time before it are deleted.
 */
public enum FormatChange {
  /** A refusal carries a code beside its text. */
  REFUSAL_CODES(7),
  /** A node's beats tell of its stolen time, and leads move by that. */
  STOLEN_TIME(7),
  /** A source's mark lists the records that it stands for. */
  LISTED_MARKS(7),
  /** A service accepts named tokens only under a lease, which a node has saved. */
  TOKEN_LEASES(7),
  /** A node tells a leader that it calls for the role write, so the leader's program judges. */
  CALLS_FOR_WRITERS(7),
  /** Every drop marks a space's tokens, and a backup names its cluster. */
  TOKENS_OF_DROPS(7),
  /** A layout says whether tasks that could mix newer fields up are parked or keep them. */
  UNASKED_ROLLBACKS(7),
  /** A keyed rollback is noted in its space before it is made. */
  ROLLBACK_INTENTS(7),
  /** A program may refuse clients' writes of some tuples. */
  REFUSED_WRITES(7),
  /** A retried tuple has a mark, of which its task can learn. */
  RETRY_MARKS(7),
  /** Regional services greet each other in a way that a shut-out one refuses. */
  NEW_GREETING_OF_SERVICES(7),
  /** A task may ask whether a tuple's tier is open to it. */
  ASKING_BEFORE_EMITS(7),
  /** A completion announces its outputs to their partitions before it is saved. */
  ANNOUNCED_OUTPUTS(7),
  /** A reservation says whether its owner may withhold keys for lack of room. */
  DIVISIBLE_LOANS(7),
  /**
   * The applications that ship with this release deploy their rules, which the last may not load.
   */
  BUNDLED_RULES(7),
  /** A later tier asks when its run began, and files a release under its run. */
  RUN_TIMES(7),
  /** Outputs that were on their way at an accepted loss wait behind the first run's writes. */
  OUTPUTS_AFTER_LOSS(7),
  /** The map remembers which data folder each member was admitted with. */
  ADMITTED_FOLDER(7),
  /** A taken tuple is kept until its delivery is confirmed. */
  TUPLES_IN_DOUBT(7),
  /** A Meridian map marks its turning circles, and charges for turning round on main roads. */
  TURNING_PLACES(7),
  /** In runs, a write that would spoil the row which it meets is parked. */
  PARKED_WRITES(7),
  /** A merged bag's tuple has a number beside its date, which gives the order of arrival. */
  ARRIVAL_NUMBERS(7),
  /** Nodes guard every program's constants, so no jar asks for that. */
  UNASKED_GUARDS(7),

  /** A patch that a task makes in place is in columns, and counts its repeats. */
  COLUMN_PATCHES(7),
  /** A leader that is behind says so, and grants room for whole writes. */
  ADMISSION_BY_DELAY(7),
  /** An entry may mark a sample of tasks, on which followers practise. */
  PRACTICE_CUES(7),
  /** A later tier enters a run ahead of its turn, and senders say when they are done. */
  TIERS_AHEAD(7),
  /** A write to the home of its idempotency key takes that key itself. */
  WRITES_WITH_KEYS(7),

  /** A task may eliminate in a whole matrix with one call. */
  ELIMINATION_KERNEL(7),
  /** A task may run in parts, which share arrays that they only read. */
  TASKS_IN_PARTS(7),
  /** The last tier logs that a run's cut has passed, so the run is announced as it ends. */
  LOGGED_PASSES(7),
  /** A patch of many stretches names those that repeat earlier ones. */
  REPEAT_PATCHES(7),
  /** A wait whose time is up is told its goal, and a repeat may keep that. */
  KEPT_GOALS(7),
  /** A mirror that asks for a fresh run accepts the last, if nothing waits for another. */
  FRESH_WITHOUT_A_RUN(7),

  /** The map says which spaces may not be dropped. */
  PROTECTED_SPACES(7),
  /** A restored space's runs may end without the timers that it has paused. */
  RUNS_PAST_PAUSED_TIMERS(7),

  /** A table's rows may expire, and in runs those that are due wait in the inbox. */
  ROW_EXPIRY(7),
  /** A replica gives the rows in which two versions differ, and a standby can be kept with them. */
  DIFFERENCES(7),
  ;

  private final int level;

  FormatChange(int level) {
    this.level = level;
  }

  public int level() {
    return level;
  }
}
