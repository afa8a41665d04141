package meridian.directions;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import meridian.directions.Turn.Road;

/** Counts a roundabout's exits as a driver does: road by road, however they share its nodes. */
record Roundabouts(Lookout lookout) {
  /** Whether the car enters and leaves one at the same node. A road across the ring does not. */
  static boolean isTouched(Turn turn) {
    if (turn.others().isEmpty() || turn.in().isRing() || turn.out().isRing()) {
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
    for (Road road : roads) {
      if (road.allowed() && road.isRing()) return Optional.of(road);
    }
    return Optional.empty();
  }

  /** Which exit, from 1, a car takes at the last of some turns on a roundabout. */
  int exit(List<Turn> turns) {
    long between = turns.subList(1, turns.size() - 1).stream().flatMap(Roundabouts::exits).count();
    return 1 + exitsBeside(turns.getFirst()) + (int) between + exitsBeside(turns.getLast());
  }

  /** The same at one that it touches. A road just behind the entry is among the last exits. */
  int exit(Turn touch) {
    Road ring = wayRound(touch.others()).orElseThrow();
    if (!touch.goesBack() && isNextToRoute(ring, touch)) {
      return 1 + exitsBeside(touch);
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

  private static Stream<Road> exits(Turn turn) {
    return turn.choices().filter(road -> !road.isRing() && !road.isAlong(turn.out()));
  }

  /**
   * Where a car enters or leaves, it passes the exits on the side away from the rest of the ring.
   */
  private static int exitsBeside(Turn turn) {
    return turn.others().stream()
        .filter(road -> road.isRing() && !road.isAlong(turn.out()))
        .findFirst()
        .map(rest ->
            (int)
                exits(turn)
                    .filter(road -> isLeftOfRoute(road, turn) != isLeftOfRoute(rest, turn))
                    .count())
        .orElse(0);
  }

  private static boolean isNextToRoute(Road ring, Turn turn) {
    int gap = Math.abs(turn.angleTo(ring) - turn.angle());
    return turn.others().stream()
        .filter(Road::isRing)
        .allMatch(other -> Math.abs(turn.angleTo(other) - turn.angle()) >= gap);
  }
}
