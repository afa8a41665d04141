package blackboard.core.progress;

/**
 * What some partitions of one tier report of the other tiers.
 *
 * @param unsettled the part of their reported balance that chunks between tiers make up
 * @param wantsJoint whether the program wants all tiers to work through the next run together
 */
public record Crossing(Balance unsettled, boolean wantsJoint) {
  public static final Crossing NONE = new Crossing(Balance.ZERO, false);

  Crossing plus(Crossing other) {
    return other.equals(NONE)
        ? this
        : new Crossing(unsettled.plus(other.unsettled), wantsJoint || other.wantsJoint);
  }
}
