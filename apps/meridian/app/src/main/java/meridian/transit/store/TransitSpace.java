package meridian.transit.store;

import blackboard.client.Blackboard;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import meridian.graph.BadInputException;
import meridian.index.BundledRules;
import meridian.index.MeridianSpace;
import meridian.rules.transit.Report;
import meridian.rules.transit.Shelving;
import meridian.rules.transit.Transit;

/** The space that holds the timetables which go with a map's space. */
public final class TransitSpace {
  private TransitSpace() {}

  public static String beside(String mapSpace) {
    return mapSpace + "-transit";
  }

  public static boolean isTransit(SpaceInfo spec) {
    return MeridianSpace.has(spec, Shelving.class) && MeridianSpace.has(spec, Report.class);
  }

  public static boolean hasCurrentRules(SpaceInfo spec) {
    return BundledRules.runs(spec, new Transit());
  }

  /** Replaces an earlier release's rules, unless the cluster may still go back to it. */
  public static void upgrade(Blackboard cluster, SpaceInfo spec) {
    if (isTransit(spec) && MeridianSpace.isFinalized(cluster) && !hasCurrentRules(spec)) {
      MeridianSpace.deployUnlessRunning(cluster, spec, new Transit());
    }
  }

  static Space open(Blackboard cluster, SpaceInfo spec) {
    if (!isTransit(spec)) {
      throw new BadInputException(
          "the space " + spec.name() + " runs another program; choose another with --space");
    }
    return cluster.space(spec.name(), new Transit());
  }

  /** The number by which the rules know a feed or an entity. */
  public static long hash(String name) {
    return ByteBuffer.wrap(Digests.sha256().digest(name.getBytes(StandardCharsets.UTF_8)))
        .getLong();
  }
}
