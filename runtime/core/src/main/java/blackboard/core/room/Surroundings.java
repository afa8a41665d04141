package blackboard.core.room;

import blackboard.core.limits.PartitionLimits;
import blackboard.program.Schema;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a partition needs from its node. Any thread may call it. */
public interface Surroundings {
  /** A monotonic clock. */
  long nanos();

  /**
   * The newest revision of the space whose program this node has loaded, once there is one. The
   * node steps the space's partitions whenever this changes.
   */
  Optional<Loaded> program();

  /** Why the node has no room for any tuples, whatever its account says, in words for a user. */
  Optional<String> full();

  /** Charges for a client's write, or says why there is no room. Only a leader's can charge. */
  default Optional<String> admit(long bytes) {
    return full();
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

  /** The bound on old versions, which all of the node's partitions share. */
  Turnover turnover();

  /**
   * A revision of a space, with its code.
   *
   * @param recent the code of the last few revisions that this node has loaded, this one included
   */
  record Loaded(SpaceSpec spec, Schema schema, Map<Integer, Schema> recent) {
    /** A deploy may take two revisions, and the space may still be draining in the one before. */
    private static final int RECENT_REVISIONS = 3;

    public Loaded(SpaceSpec spec, Schema schema) {
      this(spec, schema, Map.of(spec.revision(), schema));
    }

    public Loaded followedBy(SpaceSpec next, Schema code) {
      var kept = new TreeMap<>(recent);
      kept.put(next.revision(), code);
      return new Loaded(
          next, code, Map.copyOf(kept.tailMap(next.revision() - RECENT_REVISIONS, false)));
    }
  }
}
