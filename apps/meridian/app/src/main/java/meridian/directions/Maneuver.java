package meridian.directions;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.directions.Turn.Road;
import meridian.graph.Street;

/** What a driver is told to do at a turn. */
public record Maneuver(Type type, Side side) {
  /** What kind of thing it is. */
  public enum Type {
    DEPART,
    TURN,
    CONTINUE,
    NEW_NAME,
    END_OF_ROAD,
    FORK,
    MERGE,
    ON_RAMP,
    OFF_RAMP,
    ROUNDABOUT,
    EXIT_ROUNDABOUT,

    /** The car boards or leaves a ferry. */
    NOTIFICATION
  }

  /** Which way it goes. */
  public enum Side {
    UTURN,
    SHARP_LEFT,
    LEFT,
    SLIGHT_LEFT,
    STRAIGHT,
    SLIGHT_RIGHT,
    RIGHT,
    SHARP_RIGHT;

    static Side of(int angle) {
      int size = Math.abs(angle);
      if (size <= STRAIGHT_DEGREES || size == 180) {
        return size == 180 ? UTURN : STRAIGHT;
      } else if (size <= SLIGHT_DEGREES) {
        return slightly(angle);
      } else if (size <= SHARP_DEGREES) {
        return angle < 0 ? LEFT : RIGHT;
      }
      return angle < 0 ? SHARP_LEFT : SHARP_RIGHT;
    }

    /** It is -1 for the left, 1 for the right, and otherwise 0. */
    int hand() {
      return this == UTURN ? 0 : Integer.signum(compareTo(STRAIGHT));
    }

    boolean isBeyondSlight() {
      return compareTo(SLIGHT_LEFT) < 0 || compareTo(SLIGHT_RIGHT) > 0;
    }

    static Side slightly(int angle) {
      return angle < 0 ? SLIGHT_LEFT : SLIGHT_RIGHT;
    }
  }

  private static final int STRAIGHT_DEGREES = 20;
  private static final int SLIGHT_DEGREES = 50;
  private static final int SHARP_DEGREES = 125;

  /** Of two roads ahead, one that is this much straighter is plainly the way on. */
  private static final int PLAINLY_STRAIGHTER_DEGREES = 20;

  /**
   * It is empty where a driver would go on unprompted.
   *
   * @param announced the street that the driver was last told of
   */
  static Optional<Maneuver> at(Turn turn, Street announced) {
    Street before = turn.in().street();
    Street after = turn.out().street();
    if (turn.out().isRing() && !turn.goesBack()) {
      return turn.in().isRing() ? Optional.empty() : of(Type.ROUNDABOUT, turn);
    } else if ((turn.in().isRing() && !turn.out().isRing()) || Roundabouts.isTouched(turn)) {
      return of(Type.EXIT_ROUNDABOUT, turn);
    } else if (before.is(Street.FERRY) != after.is(Street.FERRY)) {
      return of(Type.NOTIFICATION, turn);
    } else if (turn.goesBack()) {
      return of(Type.CONTINUE, turn);
    }
    Optional<Maneuver> chosen = turn.others().isEmpty() ? Optional.empty() : atJunction(turn);
    boolean renamed = after.isNamed() && !after.isSameRoad(announced);
    return chosen.isEmpty() && renamed ? of(Type.NEW_NAME, turn) : chosen;
  }

  private static Optional<Maneuver> atJunction(Turn turn) {
    Street before = turn.in().street();
    Street after = turn.out().street();
    boolean ahead = isAhead(turn.out(), turn);
    List<Road> rivals = new ArrayList<>(turn.others().size());
    for (Road road : turn.others()) {
      if (road.allowed() && (!isDriveway(road.street(), before) || isLane(after))) rivals.add(road);
    }
    if (ahead && before.is(Street.LINK) && isHighway(after) && !after.is(Street.LINK)) {
      Optional<Road> joined =
          turn.others().stream().filter(Road::feeds).max(turn.straightestFirst());
      if (joined.isPresent()) {
        return Optional.of(new Maneuver(Type.MERGE, Side.slightly(turn.angleTo(joined.get()))));
      }
    }
    if (!rivals.isEmpty() && !before.is(Street.LINK) && isHighway(after) && after.is(Street.LINK)) {
      Type ramp = isHighway(before) ? Type.OFF_RAMP : Type.ON_RAMP;
      rivals.sort(turn.straightestFirst());
      Road main =
          rivals.stream()
              .filter(road -> !road.street().is(Street.LINK))
              .findFirst()
              .orElse(rivals.getFirst());
      return ahead ? among(List.of(main), ramp, turn) : of(ramp, turn);
    }
    return ahead ? goingOn(turn, rivals) : atCorner(turn, !rivals.isEmpty());
  }

  /** Nothing is said only if the route's road is plainly the way on, against every rival. */
  private static Optional<Maneuver> goingOn(Turn turn, List<Road> rivals) {
    boolean isPlain = true;
    for (Road rival : rivals) isPlain &= !misleads(rival, turn);
    if (isPlain) {
      return Optional.empty();
    }
    List<Road> branches =
        rivals.stream().filter(road -> isAhead(road, turn) || isAsStraight(road, turn)).toList();
    return branches.stream().anyMatch(road -> misleads(road, turn))
        ? among(branches, Type.FORK, turn)
        : of(Type.TURN, turn);
  }

  private static Optional<Maneuver> atCorner(Turn turn, boolean hasRival) {
    boolean roadEnds = turn.others().stream().noneMatch(road -> isAhead(road, turn));
    if (turn.in().street().isSameRoad(turn.out().street())) {
      return roadEnds && !hasRival ? Optional.empty() : of(Type.CONTINUE, turn);
    }
    boolean hasOtherSide =
        turn.others().stream().anyMatch(road -> turn.angleTo(road) * turn.angle() < 0);
    return of(roadEnds && hasOtherSide ? Type.END_OF_ROAD : Type.TURN, turn);
  }

  /** Whether a driver who is told nothing might take this road, in place of the one ahead. */
  private static boolean misleads(Road rival, Turn turn) {
    Street before = turn.in().street();
    Street taken = turn.out().street();
    Street other = rival.street();
    boolean keepsName = before.isSameRoad(taken);
    boolean leavesRoad =
        keepsName == before.isSameRoad(other)
            ? isLesser(taken, before) && isLesser(taken, other)
            : !keepsName;
    if (leavesRoad) {
      // Where a road's two carriageways join, the other one leads back, and not on.
      return rival.feeds() || turn.bendTo(rival) <= SHARP_DEGREES;
    }
    boolean isMarkedOff =
        (keepsName && !before.isSameRoad(other)) || (isHighway(taken) && other.is(Street.LINK));
    return (isMarkedOff && isLesser(other, before) && isLesser(other, taken))
        ? turn.bendTo(rival) <= turn.bendTo(turn.out())
        : isAsStraight(rival, turn);
  }

  private static boolean isAhead(Road road, Turn turn) {
    return turn.bendTo(road) <= SLIGHT_DEGREES;
  }

  private static boolean isAsStraight(Road rival, Turn turn) {
    return turn.bendTo(rival) < turn.bendTo(turn.out()) + PLAINLY_STRAIGHTER_DEGREES;
  }

  /** A slip road counts for less than any street, and for more than a lane. */
  private static boolean isLesser(Street one, Street other) {
    if (isLane(one) != isLane(other)) return isLane(one);
    if (one.is(Street.LINK) != other.is(Street.LINK)) return one.is(Street.LINK);
    return one.kind().compareTo(other.kind()) > 0;
  }

  /** Nobody on a street takes a driveway for the way on. */
  private static boolean isDriveway(Street other, Street before) {
    return isLane(other) && !isLane(before) && !before.isSameRoad(other);
  }

  private static boolean isLane(Street street) {
    return street.kind().compareTo(Street.Kind.SERVICE) >= 0;
  }

  private static boolean isHighway(Street street) {
    return street.kind() == Street.Kind.MOTORWAY || street.kind() == Street.Kind.TRUNK;
  }

  private static Optional<Maneuver> of(Type type, Turn turn) {
    return Optional.of(new Maneuver(type, Side.of(turn.angle())));
  }

  /** Where roads part, the side is that of the one against the others. The middle is straight. */
  private static Optional<Maneuver> among(List<Road> others, Type type, Turn turn) {
    boolean hasLeft = others.stream().anyMatch(road -> turn.angleTo(road) <= turn.angle());
    boolean hasRight = others.stream().anyMatch(road -> turn.angleTo(road) > turn.angle());
    Side side = !hasLeft ? Side.SLIGHT_LEFT : hasRight ? Side.STRAIGHT : Side.SLIGHT_RIGHT;
    return Optional.of(new Maneuver(type, side));
  }
}
