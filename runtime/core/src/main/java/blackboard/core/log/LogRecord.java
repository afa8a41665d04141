package blackboard.core.log;

import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import java.util.List;
import java.util.Optional;

/** What the log holds beside entries, which are {@link EntryHead}s and bodies. */
sealed interface LogRecord {
  /** The first byte of a frame that holds one of these. */
  byte TAG = 1;

  Codec<LogRecord> CODEC = Codec.of(LogRecord.class);

  /**
   * Opens every segment and restates everything but entries, so that older segments are needed for
   * their entries alone.
   *
   * @param previous where the segment before this one ended
   */
  record Opening(
      long segment, Mark previous, long bootId, Optional<Identity> identity, List<Replica> replicas)
      implements LogRecord {}

  /** All that is known of one group but its entries. Those after {@code lastIndex} are gone. */
  record Replica(
      Group group,
      long bootId,
      boolean sure,
      byte[] state,
      Optional<Checkpoint> checkpoint,
      long lastIndex)
      implements LogRecord {}

  record Removed(Group group) implements LogRecord {}

  record Identified(Identity identity) implements LogRecord {}
}
