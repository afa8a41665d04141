package blackboard.core.progress;

/**
 * What the coordinator stores in the entry that closes a version, since no later report says it. In
 * a space with tiers, each adds its part as it ends the run.
 *
 * @param parked the tasks that had failed in that version
 */
public record Ending(long version, long parked) {
  /** Stands for the time before any version can be read. */
  static final Ending NONE = new Ending(-1, 0);

  Ending plus(Report tier) {
    return new Ending(version, parked + tier.parked());
  }
}
