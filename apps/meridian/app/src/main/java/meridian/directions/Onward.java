package meridian.directions;

/** How a car goes on from a stop along its route. Each leaves it freer than the one before. */
public enum Onward {
  /** It turns round there only if it must. */
  STRAIGHT,

  /** It may turn round there. It still obeys the restrictions and barriers that it has come to. */
  EITHER_WAY,

  /** It begins a new trip, which does not depend on how it came. */
  AFRESH
}
