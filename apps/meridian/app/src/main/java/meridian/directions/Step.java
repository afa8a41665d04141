package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.graph.Street;
import meridian.index.street.StreetView;

/**
 * A manoeuvre, and the way from it to the next.
 *
 * @param street the one that it leads onto; for a roundabout, that of the exit
 * @param exit which of a roundabout's exits is taken, from 1; otherwise 0
 * @param turns the one at the start of each piece
 */
public record Step(
    Maneuver maneuver, Street street, int exit, List<Piece> pieces, List<Turn> turns) {
  /** The first is a departure. The arrival, which drives nothing, is left out. */
  public static List<Step> along(StreetView streets, List<Piece> pieces) {
    List<Turn> turns = Turn.along(streets, pieces);
    List<Step> steps = new ArrayList<>();
    var maneuver = new Maneuver(Maneuver.Type.DEPART, Maneuver.Side.STRAIGHT);
    int first = 0;
    for (int end = 1; end <= turns.size(); end++) {
      Street street = turns.get(first).out().street();
      boolean arrives = end == turns.size();
      Optional<Maneuver> next = arrives ? Optional.empty() : Maneuver.at(turns.get(end), street);
      if (next.isEmpty() && !arrives) {
        continue;
      }
      int exit = maneuver.type() == Maneuver.Type.EXIT_ROUNDABOUT ? steps.getLast().exit : 0;
      if (maneuver.type() == Maneuver.Type.ROUNDABOUT && !arrives) {
        street = turns.get(end).out().street();
        exit = 1 + (int) turns.subList(first + 1, end).stream().filter(Step::passesExit).count();
      }
      steps.add(
          new Step(maneuver, street, exit, pieces.subList(first, end), turns.subList(first, end)));
      maneuver = next.orElse(maneuver);
      first = end;
    }
    return steps;
  }

  private static boolean passesExit(Turn turn) {
    return turn.others().stream()
        .anyMatch(road -> road.allowed() && !road.street().is(Street.ROUNDABOUT));
  }
}
