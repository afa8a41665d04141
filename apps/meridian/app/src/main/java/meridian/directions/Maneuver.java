package meridian.directions;

import java.util.Comparator;
import java.util.Optional;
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
    if (after.is(Street.ROUNDABOUT)) {
      return before.is(Street.ROUNDABOUT) ? Optional.empty() : of(Type.ROUNDABOUT, turn);
    } else if (before.is(Street.ROUNDABOUT)) {
      return of(Type.EXIT_ROUNDABOUT, turn);
    } else if (before.is(Street.FERRY) != after.is(Street.FERRY)) {
      return of(Type.NOTIFICATION, turn);
    } else if (Side.of(turn.angle()) == Side.UTURN) {
      return of(Type.CONTINUE, turn);
    }
    Optional<Maneuver> chosen = turn.others().isEmpty() ? Optional.empty() : atJunction(turn);
    boolean renamed = after.isNamed() && !after.isSameRoad(announced);
    return chosen.isEmpty() && renamed ? of(Type.NEW_NAME, turn) : chosen;
  }

  private static Optional<Maneuver> atJunction(Turn turn) {
    Street before = turn.in().street();
    Street after = turn.out().street();
    boolean ahead = Math.abs(turn.angle()) <= SLIGHT_DEGREES;
    Optional<Turn.Road> rival =
        turn.others().stream()
            .filter(road -> road.allowed() && !isMinor(road.street(), after))
            .min(Comparator.comparingInt(road -> Math.abs(turn.angleTo(road))));
    if (ahead && before.is(Street.LINK) && isHighway(after) && !after.is(Street.LINK)) {
      Optional<Turn.Road> joined = turn.others().stream().filter(Turn.Road::feeds).findFirst();
      if (joined.isPresent()) {
        return Optional.of(new Maneuver(Type.MERGE, Side.slightly(turn.angleTo(joined.get()))));
      }
    }
    if (rival.isPresent() && !before.is(Street.LINK) && isHighway(after) && after.is(Street.LINK)) {
      Type ramp = isHighway(before) ? Type.OFF_RAMP : Type.ON_RAMP;
      return ahead ? beside(rival.get(), ramp, turn) : of(ramp, turn);
    }
    if (!ahead) {
      return atCorner(turn, rival.isPresent());
    }
    return rival
        .filter(road -> competes(road, turn))
        .flatMap(road -> beside(road, Type.FORK, turn));
  }

  private static Optional<Maneuver> atCorner(Turn turn, boolean hasRival) {
    boolean roadEnds =
        turn.others().stream().allMatch(road -> Math.abs(turn.angleTo(road)) > SLIGHT_DEGREES);
    if (turn.in().street().isSameRoad(turn.out().street())) {
      return roadEnds && !hasRival ? Optional.empty() : of(Type.CONTINUE, turn);
    }
    boolean hasOtherSide =
        turn.others().stream().anyMatch(road -> turn.angleTo(road) * turn.angle() < 0);
    return of(roadEnds && hasOtherSide ? Type.END_OF_ROAD : Type.TURN, turn);
  }

  /** Whether a driver who is told nothing might take this road, in place of the one ahead. */
  private static boolean competes(Turn.Road rival, Turn turn) {
    Street before = turn.in().street();
    int own = Math.abs(turn.angle());
    int other = Math.abs(turn.angleTo(rival));
    boolean keepsRoad = before.isSameRoad(turn.out().street());
    if (keepsRoad == before.isSameRoad(rival.street())) {
      return other < own + PLAINLY_STRAIGHTER_DEGREES;
    }
    return keepsRoad ? other + PLAINLY_STRAIGHTER_DEGREES < own : other <= SLIGHT_DEGREES;
  }

  /** Nobody takes a driveway for the street, or a slip road for the motorway. */
  private static boolean isMinor(Street other, Street taken) {
    boolean isLane = other.kind().compareTo(Street.Kind.SERVICE) >= 0;
    return isLane
        ? taken.kind().compareTo(Street.Kind.SERVICE) < 0
        : other.is(Street.LINK) && isHighway(taken) && !taken.is(Street.LINK);
  }

  private static boolean isHighway(Street street) {
    return street.kind() == Street.Kind.MOTORWAY || street.kind() == Street.Kind.TRUNK;
  }

  private static Optional<Maneuver> of(Type type, Turn turn) {
    return Optional.of(new Maneuver(type, Side.of(turn.angle())));
  }

  /** Where two roads part, the side is that of the one against the other. */
  private static Optional<Maneuver> beside(Turn.Road other, Type type, Turn turn) {
    return Optional.of(new Maneuver(type, Side.slightly(turn.angle() - turn.angleTo(other))));
  }
}
