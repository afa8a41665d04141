package meridian.index;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.program.Schema;
import blackboard.wire.FormatChange;
import blackboard.wire.space.PartitionTable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Delivery;
import meridian.rules.Names;
import meridian.rules.Releases;
import meridian.rules.Shape;
import meridian.rules.Unloading;

/** Opens a space of Meridian's, whichever version loaded it. */
public final class MeridianSpace {
  /** With fewer, the cells cannot spare a partition. */
  public static final int LEAST_PARTITIONS_FOR_DOORS = 12;

  private static final int MOST_DEPLOYS = 5;
  private static final int CHANGES_PER_DELIVERY = 100;

  private MeridianSpace() {}

  /**
   * First upgrades the rules if they are older than 0.6.0's. Later ones lack only whole types, so
   * this release can work on them.
   *
   * @throws BadInputException if the space runs another program
   */
  public static Space open(Blackboard cluster, SpaceInfo spec) {
    if (!isMeridian(spec)) {
      throw new BadInputException(
          "the space " + spec.name() + " runs another program; choose another with --space");
    }
    if (!hasRecentRules(spec)) {
      deploy(cluster, spec, MeridianSpace::blueprint);
    }
    return cluster.space(spec.name(), rules(spec));
  }

  /** The name of the space that holds a profile's map. */
  public static String ofProfile(String carSpace, String profile) {
    return carSpace + "-" + profile;
  }

  /** Tells a space from any other of its name, in this cluster or another. */
  public static String lastingName(Blackboard cluster, SpaceInfo spec) {
    return Long.toHexString(cluster.client().knownCluster().orElseThrow()) + "." + spec.id();
  }

  public static boolean isMeridian(SpaceInfo spec) {
    return Stream.of(Catalog.class, Shape.class, Change.class).allMatch(type -> has(spec, type));
  }

  /** Whether a space has Meridian's rules of 0.6.0 or later. */
  public static boolean hasRecentRules(SpaceInfo spec) {
    return isMeridian(spec) && has(spec, Unloading.class);
  }

  public static boolean has(SpaceInfo spec, Class<? extends Record> type) {
    return Layout.decode(spec.layout()).type(type.getSimpleName()).isPresent();
  }

  /** Whether the space's rules, which must be Meridian's, are this release's. */
  public static boolean hasCurrentRules(SpaceInfo spec) {
    // Those of a space that has gained doors name the maps that it kept at their deploy.
    return (blueprint(spec).inPlace() && blueprint(spec).hasTierOfDoors())
        ? !lacksTypes(spec)
        : BundledRules.runs(spec, rules(spec));
  }

  private static boolean lacksTypes(SpaceInfo spec) {
    Layout deployed = Layout.decode(spec.layout());
    return Schema.of(rules(spec), deployed).layout().types().size() > deployed.types().size();
  }

  /** Whether the space's rules have this type, as far as this client has heard. It never waits. */
  public static boolean has(Space space, Class<? extends Record> type) {
    return space.async().hasType(type);
  }

  /**
   * Refuses a request that needs a type which the space's rules lack.
   *
   * @param feature what was asked for, as the subject of a sentence
   */
  public static void require(Space space, Class<? extends Record> type, String feature) {
    if (!has(space, type)) {
      throw new BadInputException(
          feature
              + " needs this release's rules, and the space still runs those of the last; they are replaced soon after 'blackboard cluster finalize'");
    }
  }

  /**
   * Until then the cluster may go back to an earlier release, so it gets none of this one's rules.
   */
  public static boolean isFinalized(Blackboard cluster) {
    return cluster.client().currentMap().join().level().has(FormatChange.BUNDLED_RULES);
  }

  /** Refuses what needs this release's rules, which is given as the subject of a sentence. */
  public static void requireFinalized(Blackboard cluster, String action) {
    if (!isFinalized(cluster)) {
      throw new BadInputException(
          action
              + " needs this release's rules, and the cluster can still go back to an earlier release; run 'blackboard cluster finalize' first");
    }
  }

  public static PartitionTable table(SpaceInfo spec) {
    return Layout.decode(spec.layout()).table(spec.partitions());
  }

  /** Tiers that were added in place may end within a place, before its cells of high numbers. */
  public static boolean isInTierOfGate(long cell, PartitionTable table) {
    return tierOf(Names.key(cell), table) == tierOf(Names.gateKey(cell), table);
  }

  private static int tierOf(long cellKey, PartitionTable table) {
    return table.tierOf(table.ofRanged(cellKey, Names.KEY_END, PartitionTable.ACROSS_TIERS));
  }

  public static Blueprint blueprint(SpaceInfo spec) {
    return blueprint(Layout.decode(spec.layout()));
  }

  public static Blueprint blueprint(Layout layout) {
    PartitionTable table = layout.table(1);
    return layout
        .type(Blueprint.Mark.class.getSimpleName())
        .map(mark -> Blueprint.marked(table.shares(), mark.rangeEnd()))
        .orElseGet(() -> Blueprint.paired(table.shares(), table.inPlace()));
  }

  public static Program rules(SpaceInfo spec) {
    return ProgramMaker.of(blueprint(spec));
  }

  /** A map's changes of traffic as they must be written, and in the same order at each cell. */
  public static List<Record> throughDoors(SpaceInfo spec, long map, List<Record> changes) {
    Blueprint blueprint = blueprint(spec);
    return !blueprint.hasDoorsFor(map)
        ? changes
        : changes.stream()
            .map(Change.class::cast)
            .gather(Gatherers.windowFixed(CHANGES_PER_DELIVERY))
            .<Record>flatMap(some -> Delivery.of(some, blueprint.doors()).stream())
            .toList();
  }

  public static boolean hasTiers(SpaceInfo spec) {
    return table(spec).shares().size() > 1;
  }

  /**
   * Deploys the rules that suit the space as it is, unless they run already, since nodes compile
   * new ones afresh. It chooses again if another changes the space first: rules that were chosen
   * earlier could take its new tiers away.
   */
  public static void deploy(
      Blackboard cluster, SpaceInfo spec, Function<SpaceInfo, Blueprint> choice) {
    requireFinalized(cluster, "the space " + spec.name());
    change(
        cluster,
        () -> now(cluster, spec),
        seen -> {
          Blueprint chosen = choice.apply(seen);
          Program rules = rulesForKeptMaps(chosen, cluster, seen);
          // A restore on other partitions keeps these rules, but takes their tiers away.
          boolean addsTiers = chosen.tiers() > 1 && !hasTiers(seen);
          if (addsTiers || !BundledRules.runs(seen, rules)) {
            cluster.deployIfUnchanged(seen, ProgramJar.of(rules.getClass()));
          }
        });
  }

  /** For a program that does not depend on the space. It never creates one. */
  public static void deployUnlessRunning(Blackboard cluster, SpaceInfo spec, Program rules) {
    change(
        cluster,
        () -> now(cluster, spec),
        seen -> {
          if (!BundledRules.runs(seen, rules)) {
            cluster.deployIfUnchanged(seen, ProgramJar.of(rules.getClass()));
          }
        });
  }

  /** Replaces an earlier release's rules, unless the cluster may still go back to it. */
  public static void upgrade(Blackboard cluster, SpaceInfo spec) {
    if (isFinalized(cluster) && !hasCurrentRules(spec)) {
      deploy(cluster, spec, MeridianSpace::blueprint);
    }
  }

  /**
   * Once a space has begun a map behind new doors, only the maps before it take bare traffic. So
   * the same rules are right on both sides of the switch, even where a restore has taken the doors'
   * tier. A retired map still takes the repeats of its requests.
   */
  private static Program rulesForKeptMaps(Blueprint blueprint, Blackboard cluster, SpaceInfo spec) {
    if (blueprint.isMadeInTiers() || !has(spec, Delivery.class) || !has(spec, Releases.class)) {
      return ProgramMaker.of(blueprint);
    }
    Space space = cluster.space(spec.name(), rules(spec));
    long lastMap =
        space.read(Match.of(Releases.class).at(Catalog.KEY)).map(Releases::lastMap).orElse(0L);
    if (lastMap < Catalog.FIRST_MAP_BEHIND_NEW_DOORS) {
      return ProgramMaker.of(blueprint);
    }
    return ProgramMaker.of(
        blueprint,
        keptMaps(space, space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow()).stream()
            .filter(kept -> kept.map() < Catalog.FIRST_MAP_BEHIND_NEW_DOORS)
            .flatMap(kept -> Stream.of(kept.firstCell(), Names.number(kept.root())))
            .toList());
  }

  /**
   * The served map, and then the replaced ones. Those keep their catalogs until the last of their
   * cells is deleted.
   */
  public static List<Catalog> keptMaps(Space space, Catalog served) {
    return Stream.concat(
            Stream.of(served),
            space.scan(Match.of(Catalog.class)).filter(one -> one.map() < served.map()))
        .toList();
  }

  /**
   * Sets the replicas behind a fence, so that an earlier loader cannot set them afterwards.
   *
   * @param check throws if a later loader has had its say
   */
  public static void replicate(Blackboard cluster, SpaceInfo spec, int replicas, Runnable check) {
    change(
        cluster,
        () -> {
          check.run();
          return cluster.fence(spec);
        },
        seen -> {
          check.run();
          cluster.replicateIfUnchanged(seen, replicas);
        });
  }

  /** Looks again if the change is refused for a revision that came after the look. */
  private static void change(
      Blackboard cluster, Supplier<SpaceInfo> look, Consumer<SpaceInfo> change) {
    for (int attempt = 1; ; attempt++) {
      SpaceInfo seen = look.get();
      try {
        change.accept(seen);
        return;
      } catch (Refused refused) {
        if (attempt == MOST_DEPLOYS
            || (refused.reason() != Reason.UNAVAILABLE && refused.reason() != Reason.BUSY)
            || now(cluster, seen).revision() == seen.revision()) {
          throw refused;
        }
      }
    }
  }

  private static SpaceInfo now(Blackboard cluster, SpaceInfo earlier) {
    return cluster
        .find(earlier.name())
        .filter(spec -> spec.id() == earlier.id())
        .orElseThrow(
            () -> new Refused(Reason.NOT_FOUND, "the space " + earlier.name() + " was dropped"));
  }
}
