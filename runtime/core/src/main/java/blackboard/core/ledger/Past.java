package blackboard.core.ledger;

import blackboard.core.engine.Trees;
import blackboard.core.progress.Ending;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import java.util.List;

/**
 * The row in which a partition keeps what it must still say about versions that it has left.
 *
 * @param parkedBefore its failed tasks when it left the last one
 * @param endings the coordinator's; empty on other partitions
 */
record Past(long parkedBefore, List<Ending> endings) {
  private static final Codec<Past> CODEC = Codec.of(Past.class);
  private static final long ROW = 1;

  static Past of(Store store) {
    byte[] bytes = store.get(Trees.META, 0, 0, ROW);
    return bytes == null ? new Past(0, List.of()) : CODEC.decode(bytes);
  }

  void save(Store store) {
    store.put(Trees.META, 0, 0, ROW, CODEC.encode(this));
  }
}
