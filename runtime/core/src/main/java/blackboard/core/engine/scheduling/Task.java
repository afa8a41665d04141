package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Context;
import blackboard.program.RuleDef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rule that a tuple may trigger. It is a reminder to look, not a promise: the tuple is read again
 * when the task runs, so a task that is out of date or repeated does no harm.
 */
public final class Task {
  public RuleDef rule;
  public long high;
  public long low;
  public long row;

  /** When it was made or, if later, when its time came, its stage opened or a change woke it. */
  public long enabledMillis;

  /** Lower for a trigger that arrived earlier: its row, unless its bag has a merge. */
  public long age;

  /** Only a task that has had to wait has one, which keeps the others near their weight. */
  @Nullable Wait wait;

  /** The rows of large keys on other partitions that it has looked for, and in how many rounds. */
  public Misses.Wish wish = Misses.Wish.NONE;

  public short missedRounds;

  /**
   * The array that the trigger lies in while it exists only here: from its arrival until it is
   * consumed or stored.
   */
  public byte @Nullable [] unstored;

  public int unstoredOffset;
  public int unstoredLength;

  public int stage;
  public long priority;

  /** When its timer is due, or 0 if it has none. */
  public long dueMillis;

  /** The instant that this time stands for, if its rule waits for one. */
  public long epochMillis;

  /** Whether it once tried for a key in vain, so that it now queues for all. */
  public boolean isPatient;

  /** Whether it once shared a round whose rows were too many to lend. */
  public boolean needsOwnRound;

  /** Whether it has got past the {@link UntriedTasks}. */
  public boolean hadTurn;

  /** Whether its next round is for the sake of those behind it, and so must take them all. */
  public boolean escorts;

  /** Whether it has been kept awake for that since it last slept. */
  public boolean hasEscorted;

  /** Whether it has been seen to emit very many tuples. */
  public boolean wide;

  /** Whether it was held back, and has been given its turn since. */
  public boolean resumed;

  /** While it is blocked, the keys that it waits on; in a round or a lane, those that it needs. */
  public List<Need> keys = List.of();

  /** Where a task waits, or last did. */
  public static final class Wait {
    /** The {@link #since} of the change that last woke it. */
    public long wokenAt;

    /** The crowd in which it is blocked, and the number that it wants there. */
    @Nullable Crowd crowd;

    public long wanted;

    /** The crowd that woke it, and that waits to hear how it fared. */
    public @Nullable Crowd wokenBy;

    /** What it wanted of that crowd. By the time it has settled it may be waiting in another. */
    public long wokenFor;

    /** While it is blocked, the input that is missing, or -1 if its guard said no. */
    public int missingInput;

    Lanes.@Nullable Lane lane;
    public Lanes.Place place = Lanes.Place.AWAY;

    /** Its age in its lane: its own or, for a timer, that of one there which came due before it. */
    long laneAge;

    /** Tells it from equally old tasks in its lane. */
    long ticket;

    /** Whether it has had to wait for an older task since it was last tried. */
    boolean wasBehind;

    /** What it adds to {@link Lanes#queuedBytes}. */
    int queuedBytes;

    /** What {@link TaskMemory} counts for it, and as what. */
    int bytes;

    TaskMemory.Kind kind = TaskMemory.Kind.BLOCKED;
  }

  public Task(RuleDef rule, long high, long low, long row, long enabledMillis) {
    this.rule = rule;
    this.high = high;
    this.low = low;
    this.row = row;
    this.enabledMillis = enabledMillis;
  }

  public void hold(byte[] array, int offset, int length) {
    unstored = array;
    unstoredOffset = offset;
    unstoredLength = length;
  }

  /** The {@link Context#newNumber} from which on it may have been able to fire. */
  public long since() {
    return wait == null ? age : Math.max(age, wait.wokenAt);
  }

  boolean wasWoken() {
    return wait != null && wait.wokenAt > 0;
  }

  public Wait waiting() {
    if (wait == null) {
      wait = new Wait();
    }
    return wait;
  }

  public Lanes.@Nullable Lane lane() {
    return wait == null ? null : wait.lane;
  }

  public @Nullable Crowd wokenBy() {
    return wait == null ? null : wait.wokenBy;
  }

  boolean isTimer() {
    return dueMillis != 0;
  }

  public int type() {
    return rule.trigger().id();
  }

  /** All instants that passed in an outage come due at its end, and keep their order. */
  static int compareTimes(Task a, Task b) {
    return a.dueMillis != b.dueMillis
        ? Long.compare(a.dueMillis, b.dueMillis)
        : Long.compare(a.epochMillis, b.epochMillis);
  }
}
