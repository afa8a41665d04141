package blackboard.core.progress;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * All that a coordinator stores.
 *
 * @param phases one for each tier, which all name the same revision
 * @param endings of the newest version that can be read, and any later ones; oldest first. A
 *     version that is known to be {@link Cuts torn} has none.
 */
public record CoordinatorState(List<Phase> phases, List<Ending> endings) {
  public Phase first() {
    return phases.getFirst();
  }

  Phase last() {
    return phases.getLast();
  }

  public int tiers() {
    return phases.size();
  }

  /** Notes a phase that a partition of some tier is in. That of a joint run is every tier's. */
  public CoordinatorState hear(int tier, Phase theirs) {
    if (!phases.get(tier).isBehind(theirs)) {
      return this;
    }
    return theirs.joint()
        ? withEach(phase -> phase.orLater(theirs))
        : with(tier, phases.get(tier).orLater(theirs));
  }

  /**
   * Whether a later tier can be in a phase while this is the newest standing in the log. Any other
   * comes from a successor of this coordinator, and would not fit the other tiers' phases here.
   */
  public boolean mayHaveTold(int tier, Phase theirs) {
    Phase ours = phases.get(tier);
    boolean isInTurn = theirs.nextSealedRun() <= phases.get(tier - 1).nextSealedRun();
    return ours.mustLog(theirs) ? ours.isJustBefore(theirs) && isInTurn : !ours.ahead() || isInTurn;
  }

  /**
   * A tier that has yet to end a run which the next has sealed, or -1. A tier is told so before
   * that is logged, so this is what a coordinator's successor may find.
   */
  int overtakenTier() {
    for (int tier = 0; tier + 1 < tiers(); tier++) {
      Phase next = phases.get(tier + 1);
      if (next.isSealed() && !next.joint() && phases.get(tier).closed() < next.version()) {
        return tier;
      }
    }
    return -1;
  }

  /**
   * Whether a tier's partitions need not hear yet that it has ended its run. Nobody can read that
   * run soon, and under load they are first told of the next, which closes it in the same entry.
   */
  public boolean mayKeepEnd(int tier) {
    Phase phase = phases.get(tier);
    return !phase.isAdmitted() && !phase.paused() && last().nextSealedRun() <= phase.closed();
  }

  /** A tier ends its run, with this report. */
  CoordinatorState ending(int tier, Report report) {
    Phase phase = phases.get(tier);
    CoordinatorState ended = with(tier, phase.ended());
    boolean isTorn = tier > 0 && !hasEnding(phase.version());
    return isTorn ? ended : ended.with(ending(phase.version()).plus(report));
  }

  boolean hasEnding(long version) {
    return newestUpTo(version).version() == version;
  }

  CoordinatorState without(Set<Long> torn) {
    return new CoordinatorState(
        phases, endings.stream().filter(it -> !torn.contains(it.version())).toList());
  }

  CoordinatorState with(int tier, Phase phase) {
    var changed = new ArrayList<>(phases);
    changed.set(tier, phase);
    return new CoordinatorState(List.copyOf(changed), endings);
  }

  /** Takes the revision and the pause from another phase, and stays in its own runs. */
  public CoordinatorState withProgramOf(Phase other) {
    return withEach(phase ->
        phase.withProgram(other.revision(), other.paused()).withCallOffs(other.callOffs()));
  }

  CoordinatorState withEach(UnaryOperator<Phase> step) {
    return new CoordinatorState(phases.stream().map(step).toList(), endings);
  }

  /** What is known so far of how a version ended. */
  Ending ending(long version) {
    for (Ending ending : endings) {
      if (ending.version() == version) {
        return ending;
      }
    }
    return new Ending(version, 0);
  }

  /** The ending of the newest version up to one; a space of an earlier release may have none. */
  Ending newestUpTo(long version) {
    Ending newest = Ending.NONE;
    for (Ending ending : endings) {
      newest = ending.version() <= version ? ending : newest;
    }
    return newest;
  }

  CoordinatorState with(Ending ending) {
    var kept = new ArrayList<>(endings);
    long oldest = newestUpTo(last().closed() - 1).version();
    kept.removeIf(old -> old.version() < oldest || old.version() == ending.version());
    kept.add(ending);
    kept.sort((one, other) -> Long.compare(one.version(), other.version()));
    return new CoordinatorState(phases, List.copyOf(kept));
  }

  /** Whether the step to another standing must be logged before anybody hears of it. */
  public boolean mustLog(CoordinatorState next) {
    for (int tier = 0; tier < tiers(); tier++) {
      if (phases.get(tier).mustLog(next.phases.get(tier))) {
        return true;
      }
    }
    return false;
  }
}
