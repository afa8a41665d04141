package blackboard.core.partition;

import blackboard.core.engine.tuples.Ages;
import blackboard.core.ledger.Meta;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the oldest tuple of each bag at one leader. It reads only frozen states, so any thread may
 * use it, and the leader never waits for it.
 */
final class OldestTuples {
  private final Surroundings surroundings;
  private final UncommittedEntries log;

  /** The node's time at which the partition's clock would have read 0. */
  private final long zeroNanos;

  OldestTuples(Surroundings surroundings, UncommittedEntries log, long clockMillis) {
    this.surroundings = surroundings;
    this.log = log;
    zeroNanos = surroundings.nanos() - clockMillis * 1_000_000;
  }

  Map<String, Long> agesMillis() {
    var ages = new TreeMap<String, Long>();
    for (TupleType type : surroundings.program().map(it -> it.schema().types()).orElse(List.of())) {
      if (type.isBag()) {
        ages.put(type.name(), ageMillis(type));
      }
    }
    return ages;
  }

  private long ageMillis(TupleType bag) {
    long nowMillis = (surroundings.nanos() - zeroNanos) / 1_000_000;
    Store state = log.newest();
    long savedMillis = Meta.of(state, 0).clockMillis();
    return Math.max(0, nowMillis - Ages.firstArrival(state, bag, savedMillis).orElse(nowMillis));
  }
}
