package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.graph.Street;
import meridian.index.street.StreetView;

/**
 * A manoeuvre, and the way from it to the next.
 *
 * @param street the one that it leads onto; for a roundabout, that of the exit
 * @param exit which of a roundabout's exits is taken, from 1; otherwise 0
 * @param bearing the direction in which the car comes out of the manoeuvre
 * @param pieces empty on a roundabout that the car enters and leaves at one node
 * @param turns that of the manoeuvre, and the one at the start of each later piece
 */
public record Step(
    Maneuver maneuver, Street street, int exit, int bearing, List<Piece> pieces, List<Turn> turns) {
  /** The first is a departure. The arrival, which drives nothing, is left out. */
  public static List<Step> along(StreetView streets, List<Piece> pieces) {
    var lookout = new Lookout(streets);
    var roundabouts = new Roundabouts(lookout);
    List<Turn> turns = lookout.along(pieces);
    List<Step> steps = new ArrayList<>();
    var maneuver = new Maneuver(Maneuver.Type.DEPART, Maneuver.Side.STRAIGHT);
    int first = 0;
    int exit = 0;
    for (int end = 1; end <= turns.size(); end++) {
      Street street = turns.get(first).out().street();
      boolean arrives = end == turns.size();
      Optional<Maneuver> next = arrives ? Optional.empty() : Maneuver.at(turns.get(end), street);
      if (next.isEmpty() && !arrives) {
        continue;
      }
      var step =
          new Step(
              maneuver,
              street,
              exit,
              turns.get(first).out().bearing(),
              pieces.subList(first, end),
              turns.subList(first, end));
      steps.add(step);
      maneuver = next.orElse(maneuver);
      exit = 0;
      if (!arrives && maneuver.type() == Maneuver.Type.EXIT_ROUNDABOUT) {
        Turn last = turns.get(end);
        if (last.in().isRing()) {
          exit = roundabouts.exit(turns.subList(first, end + 1));
        } else {
          exit = roundabouts.exit(last);
          var entry = new Maneuver(Maneuver.Type.ROUNDABOUT, maneuver.side());
          steps.add(new Step(entry, street, 0, last.out().bearing(), List.of(), List.of(last)));
        }
        steps.add(steps.removeLast().leavingBy(exit, last.out().street()));
      }
      first = end;
    }
    return new CloseSteps(lookout).merged(steps);
  }

  public double metres() {
    double metres = 0;
    for (Piece piece : pieces.toArray(Piece[]::new)) metres += piece.metres();
    return metres;
  }

  /** The same manoeuvre, where that of the next step goes untold. */
  Step followedBy(Step next) {
    return new Step(
        maneuver,
        street,
        exit,
        bearing,
        Stream.concat(pieces.stream(), next.pieces.stream()).toList(),
        Stream.concat(turns.stream(), next.turns.stream()).toList());
  }

  Step facing(int degrees) {
    return new Step(maneuver, street, exit, degrees, pieces, turns);
  }

  /** A driver is told of the exit on entering. */
  private Step leavingBy(int number, Street road) {
    return maneuver.type() == Maneuver.Type.ROUNDABOUT
        ? new Step(maneuver, road, number, bearing, pieces, turns)
        : this;
  }
}
