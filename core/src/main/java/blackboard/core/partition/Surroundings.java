package blackboard.core.partition;

import blackboard.wire.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;

/** What a partition needs from its node. Any thread may call it. */
public interface Surroundings {
  /** A monotonic clock. */
  long nanos();

  /**
   * The newest revision of the space whose program this node has loaded, once there is one. The
   * node steps the space's partitions whenever this changes.
   */
  Optional<Loaded> program();

  /** Why the node has no room for more tuples, in words for a user, or empty if it has. */
  Optional<String> full();

  /** The bytes that one partition may keep queued, for each purpose, before it pushes back. */
  long queueBytes();

  /** The bound on old versions, which all of the node's partitions share. */
  Turnover turnover();

  /** A revision of a space, with its code. */
  record Loaded(SpaceSpec spec, Schema schema) {}
}
