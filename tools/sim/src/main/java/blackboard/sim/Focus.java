package blackboard.sim;

import static blackboard.sim.Fault.CRASH_MID_STEP;
import static blackboard.sim.Fault.DAMAGED_DISK;
import static blackboard.sim.Fault.DRAIN;
import static blackboard.sim.Fault.EMPTY_DISK;
import static blackboard.sim.Fault.FULL_DISK;
import static blackboard.sim.Fault.JOIN;
import static blackboard.sim.Fault.LOSE_NODE;
import static blackboard.sim.Fault.OLD_DISK;
import static blackboard.sim.Fault.OTHER_FOLDER;
import static blackboard.sim.Fault.PASSING_SPACE;
import static blackboard.sim.Fault.POWER_CUT;
import static blackboard.sim.Fault.POWER_CUT_ALL;
import static blackboard.sim.Fault.REPLICATE;
import static blackboard.sim.Fault.RETURN;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

import blackboard.sim.Simulation.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * Leans a campaign's storms towards one corner that an even mix of faults seldom reaches. The load
 * is light there and the faults come thick, so that each seed is cheap and meets many.
 */
enum Focus {
  NONE,
  /** Groups change their members while replicas are unsure and nodes are lost for good. */
  MEMBERS,
  /** The cluster grows from its first voter, and its first space forms. */
  BIRTH,
  /** Disks go back in time, or fill, while replicas move. */
  DISKS,
  /**
   * Every space has five replicas, and two disks at a time are spoilt, or lost with their nodes.
   */
  LOSSES,
  /** Nodes stop cleanly while others are down, and copies of the stopped folders come back. */
  REBOOTS,
  /** Many nodes, and every storm ends in a partial cut that work must get round. */
  CUTS,
  /** Every storm is followed by two faults that last; see {@link Endurance}. */
  LASTING,
  /**
   * Every space works in runs, and gains tiers by a deploy. The faults and the load are as drawn.
   */
  TIERS,
  /** Every space has three to five tiers, which most revisions let work ahead. */
  AHEAD,
  /** Storms of twenty minutes, with waits and runs that outlast an idempotency key's window. */
  LONG,
  /** Clients move items and race merges under scans. The faults are as drawn. */
  SNAPSHOTS,
  /** As drawn, in a cluster that stays at the last release's level. */
  FLOOR;

  /** Whether it leaves the mix of storms as it is. */
  boolean isEven() {
    return this == NONE || this == FLOOR;
  }

  Plan apply(Plan drawn, Dice dice) {
    return switch (this) {
      case NONE, LONG, FLOOR -> drawn;
      case TIERS ->
          new Plan(
              drawn.nodes(),
              Math.max(drawn.partitions(), dice.nextInt(2, 8)),
              RandomWorkload.gainingTiers(dice),
              drawn.faults(),
              drawn.faultGapNanos(),
              drawn.stormNanos(),
              drawn.pauseMillis(),
              drawn.stormFromBirth());
      case AHEAD ->
          new Plan(
              drawn.nodes(),
              Math.max(drawn.partitions(), dice.nextInt(5, 12)),
              RandomWorkload.inManyTiers(dice),
              drawn.faults(),
              drawn.faultGapNanos(),
              drawn.stormNanos(),
              drawn.pauseMillis(),
              drawn.stormFromBirth());
      case SNAPSHOTS ->
          new Plan(
              drawn.nodes(),
              Math.max(drawn.partitions(), dice.nextInt(3, 8)),
              new Prefixes(dice.pick(List.of(Prefixes.Kind.values()))),
              drawn.faults(),
              drawn.faultGapNanos(),
              drawn.stormNanos(),
              drawn.pauseMillis(),
              drawn.stormFromBirth());
      case MEMBERS ->
          lean(
              drawn,
              dice,
              dice.nextInt(3, 7),
              false,
              List.of(
                  JOIN,
                  DRAIN,
                  LOSE_NODE,
                  RETURN,
                  REPLICATE,
                  POWER_CUT,
                  POWER_CUT_ALL,
                  PASSING_SPACE,
                  CRASH_MID_STEP));
      case LOSSES ->
          lean(
              drawn,
              dice,
              dice.nextInt(6, 9),
              false,
              List.of(
                  LOSE_NODE,
                  LOSE_NODE,
                  RETURN,
                  OLD_DISK,
                  OTHER_FOLDER,
                  EMPTY_DISK,
                  DAMAGED_DISK,
                  POWER_CUT_ALL,
                  CRASH_MID_STEP));
      case REBOOTS ->
          lean(
              drawn,
              dice,
              dice.nextInt(3, 6),
              false,
              List.of(
                  Fault.PLANNED_STOP,
                  Fault.PLANNED_STOP,
                  OLD_DISK,
                  OTHER_FOLDER,
                  POWER_CUT,
                  Fault.ISOLATE,
                  CRASH_MID_STEP));
      case CUTS ->
          lean(drawn, dice, dice.nextInt(5, 9), false, List.of(Fault.PARTIAL_CUT, POWER_CUT_ALL));
      case LASTING -> lean(drawn, dice, dice.nextInt(3, 8), false, List.of(POWER_CUT_ALL));
      case BIRTH ->
          lean(
              drawn,
              dice,
              dice.nextInt(1, 5),
              true,
              List.of(JOIN, DRAIN, LOSE_NODE, POWER_CUT, POWER_CUT_ALL, FULL_DISK, CRASH_MID_STEP));
      case DISKS ->
          lean(
              drawn,
              dice,
              dice.nextInt(3, 6),
              false,
              List.of(
                  JOIN,
                  DRAIN,
                  OLD_DISK,
                  OTHER_FOLDER,
                  EMPTY_DISK,
                  DAMAGED_DISK,
                  Fault.HUNG_DISK,
                  FULL_DISK,
                  POWER_CUT_ALL));
    };
  }

  private static Plan lean(
      Plan drawn, Dice dice, int nodes, boolean fromBirth, List<Fault> favoured) {
    List<Fault> faults = new ArrayList<>(favoured);
    favoured.stream().filter(_ -> dice.nextBoolean()).forEach(faults::add);
    drawn.faults().stream().filter(_ -> dice.chance(0.3)).forEach(faults::add);
    return new Plan(
        nodes,
        dice.nextInt(1, 6),
        drawn.workload(),
        faults,
        dice.spread(40 * MILLIS, 500 * MILLIS),
        dice.spread(SECONDS, (fromBirth ? 3 : 8) * SECONDS),
        dice.spread(400, 2000),
        fromBirth);
  }
}
