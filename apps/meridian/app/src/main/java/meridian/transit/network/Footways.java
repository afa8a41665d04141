package meridian.transit.network;

import java.util.List;

/** How far it is on foot. That must be the same both ways, and no less than in a straight line. */
public interface Footways {
  int TOO_FAR = Integer.MAX_VALUE;

  Footways STRAIGHT = (from, to, _) -> to.stream().mapToInt(from::metresTo).toArray();

  /** The metres to each position. Any that is beyond the limit may be {@link #TOO_FAR}. */
  int[] metres(Position from, List<Position> to, int limit);

  /** The points of a walk whose length is within the limit, or else of a straight line. */
  default List<Position> path(Position from, Position to, int limit) {
    return List.of(from, to);
  }

  /** Equal for footways that give the same distances. */
  default Object ground() {
    return this;
  }

  static int metresIn(int seconds) {
    return 6 * seconds / 5;
  }

  /** At 1.2 metres a second. */
  static int seconds(int metres) {
    return Math.ceilDiv(5 * metres, 6);
  }
}
