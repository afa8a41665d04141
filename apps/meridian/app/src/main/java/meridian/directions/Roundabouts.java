package meridian.directions;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.directions.Turn.Road;
import meridian.graph.Street;

/** Counts a roundabout's exits as a driver does: road by road, however they share its nodes. */
record Roundabouts(Lookout lookout) {
  /** Whether the car enters and leaves one at the same node. A road across the ring does not. */
  static boolean isTouched(Turn turn) {
    if (turn.in().isRing() || turn.out().isRing()) {
      return false;
    }
    return wayRound(turn.others())
        .filter(round ->
            turn.others().stream()
                .filter(Road::isRing)
                .allMatch(ring -> isLeftOfRoute(ring, turn) == isLeftOfRoute(round, turn)))
        .isPresent();
  }

  private static boolean isLeftOfRoute(Road road, Turn turn) {
    return turn.angleTo(road) < turn.angle();
  }

  private static Optional<Road> wayRound(List<Road> roads) {
    return roads.stream().filter(road -> road.allowed() && road.isRing()).findFirst();
  }

  /** Which exit, from 1, a car takes at the last of some turns on a roundabout. */
  int exit(List<Turn> turns) {
    Road ring = turns.getFirst().out();
    return 1 + turns.stream().mapToInt(turn -> exitsPassed(turn, ring)).sum();
  }

  /** The same at one that it touches. A road just behind the entry is among the last exits. */
  int exit(Turn touch) {
    Road ring = wayRound(touch.others()).orElseThrow();
    if (!touch.goesBack() && comesBefore(touch.out(), ring, touch, ring)) {
      return 1 + exitsPassed(touch, ring);
    }
    List<Turn> lap =
        new ArrayList<>(List.of(new Turn(touch.at(), touch.in(), ring, touch.others())));
    Set<Long> passed = new HashSet<>();
    while (ring.isRing() && passed.add(ring.far())) {
      List<Road> roads = lookout.beyond(ring);
      Road next =
          roads.stream().anyMatch(touch.out()::isAlong)
              ? touch.out()
              : wayRound(roads).orElse(touch.out());
      lap.add(new Turn(touch.at(), ring.behind(), next, roads));
      ring = next;
    }
    return exit(lap);
  }

  private static int exitsPassed(Turn turn, Road ring) {
    return (int)
        turn.choices()
            .filter(road -> !road.isRing() && comesBefore(road, turn.out(), turn, ring))
            .count();
  }

  /** Where cars keep right, the sharpest turn to the right comes first. */
  private static boolean comesBefore(Road one, Road other, Turn turn, Road ring) {
    int toTheRight = turn.angleTo(one) - turn.angleTo(other);
    return ring.street().is(Street.KEEP_LEFT) ? toTheRight < 0 : toTheRight > 0;
  }
}
