package blackboard.core.ledger;

import blackboard.core.engine.Trees;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Ending;
import blackboard.core.progress.Phase;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import java.util.List;

/**
 * A partition's second row about itself, with what changes too seldom for {@link Meta}.
 *
 * @param parkedBefore its failed tasks when it left the last version
 * @param joint whether the present run is a joint one
 * @param crossing the balance of its chunks to and from other tiers
 * @param sent for each tier, the sum of the chunks that it has sent there in this run
 * @param laterTiers the phases of the tiers after the first; empty but at the coordinator
 * @param endings likewise
 */
record Past(
    long parkedBefore,
    boolean joint,
    Balance crossing,
    List<Balance> sent,
    List<Phase> laterTiers,
    List<Ending> endings) {
  private static final Codec<Past> CODEC = Codec.of(Past.class);
  private static final long ROW = 1;

  static Past of(Store store) {
    byte[] bytes = store.get(Trees.META, 0, 0, ROW);
    return bytes == null
        ? new Past(0, false, Balance.ZERO, List.of(), List.of(), List.of())
        : CODEC.decode(bytes);
  }

  void save(Store store) {
    store.put(Trees.META, 0, 0, ROW, CODEC.encode(this));
  }
}
