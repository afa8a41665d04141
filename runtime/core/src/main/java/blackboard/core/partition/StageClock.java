package blackboard.core.partition;

import blackboard.core.progress.CoordinatorState;
import blackboard.core.progress.Phase;
import blackboard.core.room.Surroundings;
import java.util.HashMap;
import java.util.Map;

/**
 * Times each tier's stages at the coordinator, from the decision to open or seal one to the next.
 */
final class StageClock {
  private record Begun(Phase phase, long nanos, boolean wasSeen) {}

  private final Surroundings surroundings;
  private final Map<Integer, Begun> byTier = new HashMap<>();

  StageClock(Surroundings surroundings) {
    this.surroundings = surroundings;
  }

  void note(CoordinatorState decided) {
    for (int tier = 0; tier < decided.tiers(); tier++) {
      Phase phase = decided.phases().get(tier);
      Begun last = byTier.get(tier);
      if (last != null && last.phase.orLater(phase).isSameStage(last.phase)) {
        continue;
      }
      long nowNanos = surroundings.nanos();
      // A new coordinator cannot tell when the stage that it finds began.
      byTier.put(tier, new Begun(phase, nowNanos, last != null));
      if (last != null && last.wasSeen && last.phase.isSealed()) {
        surroundings
            .delays()
            .noteStage(tier, last.phase.version(), last.phase.stage(), nowNanos - last.nanos);
      }
    }
  }
}
