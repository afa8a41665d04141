package meridian.index;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.program.Layout;
import blackboard.program.ProgramJar;
import blackboard.wire.Digests;
import blackboard.wire.space.PartitionTable;
import java.util.HexFormat;
import java.util.OptionalInt;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Meridian;
import meridian.rules.MeridianInPlace;
import meridian.rules.MeridianWithDoors;
import meridian.rules.Releasing;
import meridian.rules.Shape;
import meridian.rules.Steer;
import meridian.rules.TallMeridian;
import meridian.rules.TieredMeridian;
import meridian.rules.Unreported;

/** Opens a space of Meridian's, whichever version loaded it. */
public final class MeridianSpace {
  private MeridianSpace() {}

  /**
   * First upgrades the rules if they are from 0.3.0 or before. Their tuples stay as they are.
   *
   * @throws BadInputException if the space runs another program
   */
  public static Space open(Blackboard cluster, SpaceInfo spec) {
    Layout layout = Layout.decode(spec.layout());
    if (Stream.of(Catalog.class, Shape.class, Change.class)
        .anyMatch(type -> layout.type(type.getSimpleName()).isEmpty())) {
      throw new BadInputException(
          "the space " + spec.name() + " runs another program; choose another with --space");
    }
    if (layout.type(Unreported.class.getSimpleName()).isEmpty()) {
      cluster.deploy(spec.name(), rules(spec).getClass(), Deployment.DEFAULT);
    }
    return cluster.space(spec.name(), rules(spec));
  }

  /** Whether its traffic must be written as deliveries. That never changes for a space. */
  public static boolean hasDoors(SpaceInfo spec) {
    return table(spec).shares().size() == MeridianWithDoors.TIERS;
  }

  static PartitionTable table(SpaceInfo spec) {
    return Layout.decode(spec.layout()).table(spec.partitions());
  }

  private static Program rules(SpaceInfo spec) {
    PartitionTable table = table(spec);
    return switch (table.shares().size()) {
      case 1 -> new Meridian();
      case MeridianWithDoors.TIERS -> new MeridianWithDoors();
      case TallMeridian.TIERS -> new TallMeridian();
      default -> table.inPlace() ? new MeridianInPlace() : new TieredMeridian();
    };
  }

  /** Gives a space tiers, which work as one until a release has dealt its cells to them. */
  static SpaceInfo addTiers(Blackboard cluster, Space space) {
    space.write(new Steer(new Steer.Dealt(false)));
    space.freshVersion();
    if (space.read(Match.of(Releasing.Building.class).at(Catalog.KEY)).isEmpty()) {
      throw new BadInputException(
          "the space cannot move to tiers while tasks of its last release are parked");
    }
    return cluster.deploy(space.spec().name(), MeridianInPlace.class, Deployment.DEFAULT);
  }

  /**
   * Deploys this build's rules unless they run already, since nodes compile new ones afresh.
   *
   * @param replicas empty to leave them as they are
   */
  static void deployRules(Blackboard cluster, SpaceInfo spec, OptionalInt replicas) {
    byte[] jar = ProgramJar.of(rules(spec).getClass());
    if (replicas.isPresent()
        || !HexFormat.of().formatHex(Digests.sha256().digest(jar)).equals(spec.program())) {
      cluster.deploy(spec.name(), jar, new Deployment(OptionalInt.empty(), false, replicas));
    }
  }
}
