package blackboard.core.room;

import blackboard.core.limits.PartitionLimits;
import blackboard.program.Schema;
import blackboard.program.budget.Budget;
import blackboard.wire.FormatLevel;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a partition needs from its node. Any thread may call it. */
public interface Surroundings {
  /** A monotonic clock. */
  long nanos();

  /** The processor time that the calling thread has used, from any start. */
  default long threadNanos() {
    return nanos();
  }

  /** The wall clock. Only rules that wait for an instant depend on it. */
  long epochMillis();

  /** The same, but late after a leap, since an expired row cannot be brought back. */
  default long expiryMillis() {
    return epochMillis();
  }

  /** Changes every few dozen milliseconds, and costs far less to read than the clock. */
  default int pulse() {
    return Budget.pulse();
  }

  /**
   * The newest revision of the space whose program this node has loaded, once there is one. The
   * node steps the space's partitions whenever this changes.
   */
  Optional<Loaded> program();

  /**
   * Asks for a revision that a partition still runs to be among the recent ones of {@link
   * #program}. Returns false if it cannot be had.
   */
  default boolean load(SpaceSpec running) {
    return false;
  }

  /** What earlier programs say to the discard of a left-out bag's tasks. */
  sealed interface Verdict {
    record Known(Optional<String> objection) implements Verdict {}

    record NotYet(String why) implements Verdict {}
  }

  /** Starts to ask them, unless the answer is known for this revision. */
  default Verdict verdictOnDiscard(int revision, int type) {
    return new Verdict.Known(Optional.of("the program has left that type out"));
  }

  /** Why the node has no room for any tuples, whatever its account says, in words for a user. */
  Optional<String> full();

  /** Whether what is left of the node's disk must be kept for calls that free some. */
  default boolean diskIsShort() {
    return false;
  }

  /** Whether a partition of the space has a replica on a node where another has none. */
  default boolean liesApart(int partition, int other) {
    return false;
  }

  /** The cluster's level, as far as this node has heard. */
  default FormatLevel level() {
    return FormatLevel.NEWEST;
  }

  /** How many times as long as usual to wait before asking again, since the nodes are starved. */
  default int slowdown() {
    return 1;
  }

  /** The space's part of the node's memory. */
  Quota quota();

  /** The account of the node's memory. */
  default Account memory() {
    return quota().account;
  }

  /** The bytes that one partition may keep queued, for each purpose, before it pushes back. */
  long queueBytes();

  default PartitionLimits limits() {
    return new PartitionLimits(queueBytes());
  }

  /** The room for old states, which all of the node's partitions share. */
  OldStateBudget oldStates();

  SpaceDelays delays();

  /** All of the node's partitions share it. */
  PracticeTurn practiceTurn();

  /** Counts tuples that a taker has given back after its take had become final. */
  default void returnedLate(int tuples) {}

  /** A revision of a space, with its code. */
  record Code(SpaceSpec spec, Schema schema) {}

  /**
   * The newest revision that a node has loaded.
   *
   * @param recent the last few, this one included, and any earlier that a partition has asked for
   */
  record Loaded(SpaceSpec spec, Schema schema, Map<Integer, Code> recent) {
    /** A deploy may take two revisions, and the space may still be draining in the one before. */
    private static final int RECENT_REVISIONS = 3;

    public Loaded(SpaceSpec spec, Schema schema) {
      this(spec, schema, Map.of(spec.revision(), new Code(spec, schema)));
    }

    public Optional<Schema> schemaOf(int revision) {
      return Optional.ofNullable(recent.get(revision)).map(Code::schema);
    }

    public Loaded with(SpaceSpec other, Schema code) {
      var kept = new TreeMap<>(recent);
      kept.put(other.revision(), new Code(other, code));
      return other.revision() < spec.revision()
          ? new Loaded(spec, schema, Map.copyOf(kept))
          : new Loaded(
              other, code, Map.copyOf(kept.tailMap(other.revision() - RECENT_REVISIONS, false)));
    }
  }
}
