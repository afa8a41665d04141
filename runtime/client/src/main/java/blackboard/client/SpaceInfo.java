package blackboard.client;

import blackboard.wire.control.SkippedVersions;
import blackboard.wire.space.SpaceSpec;
import java.util.List;

/**
 * A space at one revision. Every deploy, rollback or pause makes a new revision.
 *
 * @param id differs from that of any earlier space of this name
 * @param firstVersion 0, unless it goes on from a backup, or above a dropped space of its name
 * @param revision from 1
 * @param program the SHA-256 of the program's jar, in hex
 * @param layout its tuple types, in the form in which the cluster stores them
 */
public record SpaceInfo(
    int id,
    String name,
    int partitions,
    boolean traced,
    long firstVersion,
    int revision,
    String program,
    byte[] layout,
    List<String> pausedRules) {
  /**
   * Whether an operator has accepted a loss of this space's data between two versions. The earlier
   * may be from before its backup. Some 3 × 10^10 versions without a loss count as one too.
   */
  public boolean mayHaveLostData(long earlier, long later) {
    return SkippedVersions.anyBetween(earlier, later, firstVersion);
  }

  /** How many losses were accepted up to a version, since the space was created or restored. */
  public int lossesBefore(long version) {
    return SkippedVersions.countBefore(version, firstVersion);
  }

  @Internal
  public static SpaceInfo of(SpaceSpec spec) {
    return new SpaceInfo(
        spec.id(),
        spec.name(),
        spec.partitions(),
        spec.traced(),
        spec.firstVersion(),
        spec.revision(),
        spec.program(),
        spec.layout(),
        spec.pauses().rules());
  }
}
