package blackboard.core.engine;

import blackboard.program.RuleDef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rule that a tuple may trigger. It is a reminder to look, not a promise: the tuple is read again
 * when the task runs, so a task that is out of date or repeated does no harm.
 */
final class Task {
  RuleDef rule;
  long high;
  long low;
  long row;
  long createdMillis;

  /** Lower for a trigger that arrived earlier: its row, unless its bag has a merge. */
  long age;

  /** Only a task that has had to wait has one, which keeps the others near their weight. */
  @Nullable Wait wait;

  /** The rows of large keys on other partitions that it has looked for, and in how many rounds. */
  Misses.Wish wish = Misses.Wish.NONE;

  short missedRounds;

  /**
   * The array that the trigger lies in while it exists only here: from its arrival until it is
   * consumed or stored.
   */
  byte @Nullable [] unstored;

  int unstoredOffset;
  int unstoredLength;

  int stage;
  long priority;
  long dueMillis;

  /** Whether it once tried for a key in vain, so that it now queues for all. */
  boolean isPatient;

  /** Whether it once shared a round whose rows were too many to lend. */
  boolean needsOwnRound;

  /** Whether it has got past the {@link Overflow}. */
  boolean hadTurn;

  /** Whether its next round is for the sake of those behind it, and so must take them all. */
  boolean escorts;

  /** Whether it has been kept awake for that since it last slept. */
  boolean hasEscorted;

  /** Whether it has been seen to emit very many tuples. */
  boolean wide;

  /** Whether it was held back, and has been given its turn since. */
  boolean resumed;

  /** While it is blocked, the keys that it waits on; in a round or a lane, those that it needs. */
  List<Need> keys = List.of();

  /** Where a task waits, or last did. */
  static final class Wait {
    /** The {@link #since} of the change that last woke it. */
    long wokenAt;

    /** The crowd in which it is blocked, and the number that it wants there. */
    @Nullable Crowd crowd;

    long wanted;

    /** The crowd that woke it, and that waits to hear how it fared. */
    @Nullable Crowd wokenBy;

    /** What it wanted of that crowd. By the time it has settled it may be waiting in another. */
    long wokenFor;

    /** While it is blocked, the input that is missing, or -1 if its guard said no. */
    int missingInput;

    Lanes.@Nullable Lane lane;
    Lanes.Place place = Lanes.Place.AWAY;

    /** Tells it from equally old tasks in its lane. */
    long ticket;

    /** Whether it has had to wait for an older task since it was last tried. */
    boolean wasBehind;

    /** Whether it has let {@link Dozers} go first since it was last blocked. */
    boolean hasYielded;

    /** What {@link TaskMemory} counts for it, and as what. */
    int bytes;

    TaskMemory.Kind kind = TaskMemory.Kind.BLOCKED;
  }

  Task(RuleDef rule, long high, long low, long row, long createdMillis) {
    this.rule = rule;
    this.high = high;
    this.low = low;
    this.row = row;
    this.createdMillis = createdMillis;
  }

  void hold(byte[] array, int offset, int length) {
    unstored = array;
    unstoredOffset = offset;
    unstoredLength = length;
  }

  /** The {@link Context#newNumber} from which on it may have been able to fire. */
  long since() {
    return wait == null ? age : Math.max(age, wait.wokenAt);
  }

  Wait waiting() {
    if (wait == null) {
      wait = new Wait();
    }
    return wait;
  }

  Lanes.@Nullable Lane lane() {
    return wait == null ? null : wait.lane;
  }

  @Nullable Crowd wokenBy() {
    return wait == null ? null : wait.wokenBy;
  }

  int type() {
    return rule.trigger().id();
  }
}
