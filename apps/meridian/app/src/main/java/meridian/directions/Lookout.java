package meridian.directions;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import meridian.directions.Turn.Road;
import meridian.graph.Earth;
import meridian.graph.Street;
import meridian.index.position.Located;
import meridian.index.position.Pose;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;
import org.jspecify.annotations.Nullable;

/**
 * Finds the roads that a driver sees. Nodes that are {@linkplain Located#isTwinOf twins} are one.
 */
record Lookout(StreetView streets) {
  /** Gives the turn at the start of each piece. At the first there is only the road ahead. */
  List<Turn> along(List<Piece> pieces) {
    List<Turn> turns = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      if (hasBearing(pieces.get(i)) || (turns.isEmpty() && i == pieces.size() - 1)) {
        Piece first = pieces.get(turns.size());
        Road out = roadOf(pieces.get(i));
        Road in = (turns.isEmpty() ? out : turns.getLast().out()).behind();
        boolean isJunction = !turns.isEmpty() && first.atNode();
        turns.add(new Turn(first.from(), in, out, isJunction ? others(in, first, out) : List.of()));
        goOn(turns, pieces, i + 1);
      }
    }
    goOn(turns, pieces, pieces.size());
    return turns;
  }

  /** Of several pieces that start at one spot, only the first has anything to see. */
  private static void goOn(List<Turn> turns, List<Piece> pieces, int end) {
    while (turns.size() < end) {
      Road road = turns.getLast().out();
      turns.add(new Turn(pieces.get(turns.size()).from(), road.behind(), road, List.of()));
    }
  }

  /** The shortest part of a longer segment still has that one's bearing. */
  private boolean hasBearing(Piece piece) {
    return !piece.from().isTwinOf(piece.to()) || !areTwins(piece.from().id(), piece.to().id());
  }

  private boolean areTwins(long node, long other) {
    return streets.spot(node).isTwinOf(streets.spot(other));
  }

  private Road roadOf(Piece piece) {
    long near = piece.from().id();
    long far = piece.to().id();
    Junction junction = streets.junctionAt(piece.vertex());
    int arm = junction.armAlong(far);
    int bearing =
        arm == Junction.NO_ARM
            ? bearing(streets.spot(near), streets.spot(far))
            : junction.bearing(arm);
    Street street = near == far ? piece.street(streets) : junction.street(arm);
    return new Road(street, near, far, bearing, true, false);
  }

  private static int bearing(Located from, Located to) {
    return (int) Earth.bearing(from.longitude(), from.latitude(), to.longitude(), to.latitude());
  }

  private List<Road> others(Road in, Piece next, Road out) {
    Junction junction = streets.junctionAt(next.vertex());
    if (out.near() == next.from().id() && junction.joinsOnly(in.far(), out.far())) {
      return List.of();
    }
    var sight = new Sight(streets, out);
    sight.look(next.vertex(), in.far(), next.from().id(), junction, true);
    return sight.roads;
  }

  boolean isOneWay(Road road) {
    Junction junction = streets.junction(road.near());
    return (junction.armTo(road.far()) == Junction.NO_ARM)
        != (junction.armFrom(road.far()) == Junction.NO_ARM);
  }

  /** The roads at the far end of one's first segment, but for the way back. */
  List<Road> beyond(Road road) {
    var sight = new Sight(streets, null);
    sight.look(Pose.ANY_COPY, road.near(), road.far(), streets.junction(road.far()), true);
    return sight.roads;
  }

  /** Gathers the roads at a node and its twins. */
  private static final class Sight {
    final List<Road> roads = new ArrayList<>(0);
    private final LongArrayList twins = new LongArrayList(2);
    private final StreetView streets;

    /** The route's own road, which is left out. It has a bearing, so it leads to no twin. */
    private final @Nullable Road taken;

    Sight(StreetView streets, @Nullable Road taken) {
      this.streets = streets;
      this.taken = taken;
    }

    void look(long copy, long from, long node, Junction junction, boolean mayCome) {
      twins.add(node);
      Located here = streets.spotAt(junction.vertex());
      for (int arm = 0; arm < junction.armCount(); arm++) {
        long to = junction.neighbour(arm);
        boolean isTaken = taken != null && taken.near() == node && taken.far() == to;
        if (to == from || isTaken || twins.contains(to)) {
          continue;
        }
        long beyond = streets.beyond(junction, arm);
        boolean isTwin = here.isTwinOf(streets.spotAt(beyond));
        boolean allowed =
            mayCome
                && junction.leadsOut(arm)
                && (!junction.mayRestrictTurns() || streets.mayTurn(copy, from, junction, arm));
        if (isTwin) {
          look(Pose.ANY_COPY, node, to, streets.junctionAt(beyond), allowed);
        } else {
          roads.add(
              new Road(
                  junction.street(arm),
                  node,
                  to,
                  junction.bearing(arm),
                  allowed,
                  junction.leadsIn(arm)));
        }
      }
    }
  }
}
