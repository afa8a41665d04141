package blackboard.core.progress;

import java.util.List;

/**
 * What the coordinator stores in the entry that closes a version, since no later report says it. In
 * a space with tiers, each adds its part as it ends the run.
 *
 * @param parked the tasks that had failed in that version
 * @param sent for each tier, the sum of the chunks that earlier ones sent it in that run
 */
public record Ending(long version, long parked, List<Balance> sent) {
  /** Stands for the time before any version can be read. */
  static final Ending NONE = new Ending(-1, 0);

  Ending(long version, long parked) {
    this(version, parked, List.of());
  }

  Ending plus(Report tier) {
    return new Ending(version, parked + tier.parked(), Crossing.add(sent, tier.crossing().sent()));
  }
}
