package meridian.index.release;

import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.wire.space.PartitionTable;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.index.MeridianSpace;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Roster;

/**
 * What a release changes beside the map. The rules come first. The tiers and the replicas are
 * judged first and changed only after the switch, so a release that does not get there leaves them
 * alone.
 */
public final class Settings {
  private final Blackboard cluster;
  private final SpaceInfo spec;
  private final OptionalInt replicas;
  private final boolean addsTiers;

  /** Refuses what the space cannot be given. An empty wish leaves it as it is. */
  public Settings(
      Blackboard cluster, SpaceInfo spec, OptionalInt replicas, Optional<Boolean> tiers) {
    this.cluster = cluster;
    this.spec = spec;
    this.replicas = replicas;
    boolean has = MeridianSpace.hasTiers(spec);
    addsTiers = !has && tiers.orElse(false);
    if (has && !tiers.orElse(true)) {
      throw new BadInputException(
          "the space " + spec.name() + " has tiers, and keeps them; leave out --no-tiers");
    }
    if (addsTiers) {
      MeridianSpace.requireFinalized(cluster, "a move to tiers");
    }
    if (addsTiers && spec.partitions() > 1 << Names.PLACE_BITS) {
      throw new BadInputException(
          "a space of more than %d partitions cannot move to tiers"
              .formatted(1 << Names.PLACE_BITS));
    }
    if (replicas.isPresent()) {
      Optional<String> objection =
          cluster.client().currentMap().join().objectionToReplicas(replicas.getAsInt());
      if (objection.isPresent()) {
        throw new BadInputException(objection.get());
      }
    }
  }

  /** The tiers to deal the new map's cells to. No key moves when the space gains them. */
  public Blueprint blueprint() {
    if (!addsTiers) {
      return MeridianSpace.blueprint(spec);
    }
    return spec.partitions() >= MeridianSpace.LEAST_PARTITIONS_FOR_DOORS
        ? Blueprint.IN_PLACE_WITH_DOORS
        : Blueprint.IN_PLACE;
  }

  /**
   * Whether runs may overlap while a map is handed over. Where tiers were added in place, 0.4.0 may
   * have dealt a cell to a later one than its gate's.
   */
  boolean mayOverlap(Space space, Catalog served) {
    PartitionTable table = MeridianSpace.table(spec);
    return MeridianSpace.hasTiers(spec)
        && (!table.inPlace()
            || space
                .scan(Match.of(Roster.class).at(served.map()))
                .flatMapToLong(part -> Arrays.stream(part.cells()))
                .allMatch(cell -> MeridianSpace.isInTierOfGate(cell, table)));
  }

  /** The new map's number says whether its traffic goes through doors that the space has gained. */
  long leastMap() {
    return blueprint().inPlace() && blueprint().hasTierOfDoors()
        ? Catalog.FIRST_MAP_BEHIND_NEW_DOORS
        : 0;
  }

  ReleaseRoom headroom() {
    return new ReleaseRoom(cluster.client(), spec, replicas);
  }

  /** Until the upgrade is finalized, a space keeps the last release's rules. */
  void deployRules() {
    if (MeridianSpace.isFinalized(cluster) || !MeridianSpace.hasRecentRules(spec)) {
      MeridianSpace.deploy(cluster, spec, MeridianSpace::blueprint);
    }
  }

  /**
   * @param check throws if a later release has had its say. It comes after the look at the space,
   *     so whatever such a release deploys after it makes this one look again
   */
  void apply(Runnable check, Consumer<String> progress) {
    if (addsTiers) {
      progress.accept("dividing the partitions into tiers");
      MeridianSpace.deploy(
          cluster,
          spec,
          now -> {
            check.run();
            return MeridianSpace.hasTiers(now) ? MeridianSpace.blueprint(now) : blueprint();
          });
    }
    replicas.ifPresent(count -> MeridianSpace.replicate(cluster, spec, count, check));
  }
}
