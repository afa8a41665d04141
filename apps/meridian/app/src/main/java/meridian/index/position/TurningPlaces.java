package meridian.index.position;

import java.util.OptionalInt;
import meridian.graph.SplitMap;
import meridian.graph.Street;
import meridian.index.Nodes;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * Where a car that faces the wrong way may turn round, and how long that takes. Directions need
 * streets, so every map that is asked has them. Walkers and cyclists turn anywhere. It is for one
 * thread.
 */
public final class TurningPlaces {
  private static final int WITH_ROOM_MILLIS = 20_000;

  /** It includes the wait for a gap. A car would rather drive round a small block. */
  private static final int IN_TRAFFIC_MILLIS = 60_000;

  private final Moves moves;
  private final StreetView streets;

  TurningPlaces(Nodes nodes, Moves moves) {
    this.moves = moves;
    streets = new StreetView(nodes);
  }

  /** For a car that has come to a node from another. It is empty where it may not turn round. */
  public OptionalInt millis(long previous, long node) {
    long copy = moves.firstHead(previous, node);
    Junction junction = streets.junctionAt(copy);
    if (junction.armCount() > 0 && !junction.street(0).isDriven()) {
      return OptionalInt.of(0);
    } else if (junction.isTurningCircle()) {
      return OptionalInt.of(WITH_ROOM_MILLIS);
    } else if (!hasWayOn(junction, copy, previous, node)) {
      return OptionalInt.of(isQuiet(junction) ? WITH_ROOM_MILLIS : IN_TRAFFIC_MILLIS);
    } else if (!junction.branches()) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(isQuiet(junction) ? IN_TRAFFIC_MILLIS : SplitMap.GUARDED_TURN_MILLIS);
  }

  /** A closed road is no way on, and nor is a banned turn or the entrance of a zone. */
  private boolean hasWayOn(Junction junction, long copy, long previous, long node) {
    for (int arm = 0; arm < junction.armCount(); arm++) {
      long next = junction.neighbour(arm);
      if (next != previous
          && junction.leadsOut(arm)
          && moves.next(copy, node, next).filter(head -> !moves.isInZone(head)).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isQuiet(Junction junction) {
    for (int arm = 0; arm < junction.armCount(); arm++) {
      Street street = junction.street(arm);
      if (street.isMain() || street.is(Street.ROUNDABOUT)) {
        return false;
      }
    }
    return true;
  }
}
