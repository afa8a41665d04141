package blackboard.core.agent;

import blackboard.core.log.FolderNote;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;

/**
 * What a node that has stopped cleanly leaves in its folder. It has made some replicas unsure, and
 * the one process that redeems the token at its keeper may make them sure again.
 *
 * @param address the keeper's, for use until the node has a map
 * @param sureBootIds those under which the replicas were sure
 */
@Since(5)
record CleanStopNote(int keeper, String address, long token, List<Long> sureBootIds) {
  static final FolderNote<CleanStopNote> NOTE = new FolderNote<>(-5, Codec.of(CleanStopNote.class));
}
