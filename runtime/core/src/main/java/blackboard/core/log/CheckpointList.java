package blackboard.core.log;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.Collection;
import java.util.List;

/**
 * A second copy of the records that name checkpoints, for a node that no peer could repair. Until
 * the next segment begins, the log has only one, and a file that nothing names is of no use.
 */
@Since(6)
record CheckpointList(List<LogRecord.Replica> replicas) {
  static final String BLOB = "checkpoints";
  static final Codec<CheckpointList> CODEC = Codec.of(CheckpointList.class);

  static CheckpointList of(Collection<GroupLog> groups) {
    return new CheckpointList(
        groups.stream().filter(it -> it.checkpoint().isPresent()).map(GroupLog::record).toList());
  }
}
