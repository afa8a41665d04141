package blackboard.core.control;

import blackboard.core.limits.Eras;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Roll;
import blackboard.wire.control.SpentVersions;
import blackboard.wire.space.SpaceSpec;
import java.util.List;

/**
 * Takes a map past every number that lost entries can have given out. A client, or a node that is
 * down, may still know those numbers, so none of them may get a second meaning.
 */
final class MapAfterLoss {
  private static final int NODES = 1000;
  private static final int SPACES = 1000;

  /** How often one name may have been dropped and used again. */
  private static final long DROPS = 10;

  private MapAfterLoss() {}

  /** The map with which a leader of this term goes on. Every node takes it whole. */
  static ClusterMap from(ClusterMap known, long term) {
    // The lost entries may hold the leaps of the eras between.
    int leaps = (int) Math.max(1, Eras.of(term) - Eras.of(known.term()));
    Roll roll = known.roll();
    return new ClusterMap(
        known.cluster(),
        (known.version() / ClusterMap.LEAP + leaps) * ClusterMap.LEAP,
        term,
        known.members(),
        known.control(),
        known.spaces().stream().map(it -> it.withSpec(revised(it.spec(), leaps))).toList(),
        known.lastSpace() + leaps * SPACES,
        new Roll(
            Math.max(roll.lastNode(), known.members().getLast().id()) + leaps * NODES,
            roll.admissions(),
            roll.removals(),
            roll.remains(),
            spent(known, leaps),
            roll.departures()),
        known.replications(),
        known.tokens());
  }

  /** How many revisions of each space the leaps between two maps have left unused. */
  static long skippedRevisions(ClusterMap older, ClusterMap newer) {
    return (newer.version() / ClusterMap.LEAP - older.version() / ClusterMap.LEAP) * SpaceSpec.LEAP;
  }

  private static SpaceSpec revised(SpaceSpec spec, int leaps) {
    return new SpaceSpec(
        spec.id(),
        spec.name(),
        spec.partitions(),
        spec.traced(),
        spec.firstVersion(),
        spec.revision() + leaps * SpaceSpec.LEAP,
        spec.program(),
        spec.layout(),
        spec.pausedRules(),
        spec.passesPausedTimers(),
        spec.restoredPauses());
  }

  /** A lost space may have had any name. */
  private static SpentVersions spent(ClusterMap known, int leaps) {
    SpentVersions spent = known.roll().spent();
    long highest =
        spent.names().stream()
            .mapToLong(SpentVersions.Name::end)
            .reduce(spent.forgotten(), Math::max);
    for (SpaceSpec spec : known.specs()) {
      highest = Math.max(highest, spec.firstVersion());
    }
    return new SpentVersions(List.of(), highest + leaps * DROPS * SpentVersions.PER_SPACE);
  }
}
