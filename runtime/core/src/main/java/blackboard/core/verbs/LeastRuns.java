package blackboard.core.verbs;

import blackboard.wire.space.Key;
import blackboard.wire.space.RequestId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * For the writes that are judged as a run is admitted, the first run that each may join. A later
 * tier may be further behind than a copy lasts, so the next copy must not name a later run.
 */
final class LeastRuns {
  /** One that is forgotten only waits longer. */
  private static final int MOST = 1024;

  private record Id(Key session, long sequence) {
    Id(RequestId id) {
      this(id.session(), id.sequence());
    }
  }

  private final SequencedMap<Id, Long> runs = new LinkedHashMap<>();

  @Nullable Long of(RequestId id) {
    return runs.isEmpty() ? null : runs.get(new Id(id));
  }

  void note(RequestId id, long run) {
    runs.put(new Id(id), run);
    if (runs.size() > MOST) runs.pollFirstEntry();
  }

  void forget(RequestId id) {
    runs.remove(new Id(id));
  }
}
