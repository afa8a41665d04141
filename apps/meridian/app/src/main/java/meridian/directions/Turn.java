package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import meridian.graph.Earth;
import meridian.graph.Street;
import meridian.index.position.Located;
import meridian.index.street.Junction;
import meridian.index.street.StreetView;

/**
 * What a driver meets between two pieces of a route.
 *
 * @param in the road behind, whose bearing looks back along it
 * @param others the roads that the route does not use
 */
public record Turn(Road in, Road out, List<Road> others) {
  /**
   * One of the roads at a turn.
   *
   * @param bearing in degrees clockwise from north, looking away from the turn
   * @param allowed whether the map lets the driver take it
   * @param feeds whether it brings traffic to the turn
   */
  public record Road(Street street, int bearing, boolean allowed, boolean feeds) {
    /** The same road as it is seen from its far end. */
    public Road behind() {
      return new Road(street, (bearing + 180) % 360, false, true);
    }
  }

  /** Gives the turn at the start of each piece. At the first there is only the road ahead. */
  static List<Turn> along(StreetView streets, List<Piece> pieces) {
    List<Turn> turns = new ArrayList<>(pieces.size());
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      Junction junction = streets.junctionAt(piece.vertex());
      Road out = roadOf(piece, junction, streets);
      turns.add(
          i == 0
              ? new Turn(out.behind(), out, List.of())
              : new Turn(
                  turns.getLast().out.behind(),
                  out,
                  others(pieces.get(i - 1).from().id(), piece, junction, streets)));
    }
    return turns;
  }

  private static Road roadOf(Piece piece, Junction junction, StreetView streets) {
    Located from = piece.from();
    Located to = piece.to();
    int arm = junction.armTo(to.id());
    if (arm != Junction.NO_ARM) {
      return new Road(junction.street(arm), junction.bearing(arm), true, false);
    }
    double bearing =
        Earth.bearing(from.longitude(), from.latitude(), to.longitude(), to.latitude());
    return new Road(piece.street(streets), (int) bearing, true, false);
  }

  private static List<Road> others(long from, Piece next, Junction junction, StreetView streets) {
    List<Road> others = new ArrayList<>(0);
    for (int arm = 0; next.atNode() && arm < junction.armCount(); arm++) {
      long to = junction.neighbour(arm);
      if (to != from && to != next.to().id()) {
        boolean allowed =
            junction.leadsOut(arm)
                && (!junction.mayRestrictTurns() || streets.mayTurn(from, next.from().id(), to));
        others.add(
            new Road(junction.street(arm), junction.bearing(arm), allowed, junction.leadsIn(arm)));
      }
    }
    return others;
  }

  /** The direction in which the car comes. */
  public int bearingBefore() {
    return (in.bearing + 180) % 360;
  }

  /** By how many degrees the car would turn to take a road. To the left is negative. */
  int angleTo(Road road) {
    return Math.floorMod(road.bearing - in.bearing, 360) - 180;
  }

  int angle() {
    return angleTo(out);
  }
}
