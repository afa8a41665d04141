package meridian.transit.store;

import blackboard.client.Blackboard;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.program.Layout;
import blackboard.wire.Digests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import meridian.graph.BadInputException;
import meridian.rules.transit.Report;
import meridian.rules.transit.Shelving;
import meridian.rules.transit.Transit;

/** The space that holds the timetables which go with a map's space. */
public final class TransitSpace {
  private TransitSpace() {}

  public static String beside(String mapSpace) {
    return mapSpace + "-transit";
  }

  static Space open(Blackboard cluster, SpaceInfo spec) {
    Layout layout = Layout.decode(spec.layout());
    if (!Stream.of(Shelving.class, Report.class)
        .allMatch(type -> layout.type(type.getSimpleName()).isPresent())) {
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
