package blackboard.core.progress;

/**
 * What some partitions of one tier report of the other tiers.
 *
 * @param unsettled the part of their reported balance that chunks between tiers make up
 * @param wantsJoint whether the program wants all tiers to work through the next run together
 */
public record TierCrossing(Balance unsettled, boolean wantsJoint) {
  public static final TierCrossing NONE = new TierCrossing(Balance.ZERO, false);

  TierCrossing plus(TierCrossing other) {
    return other.equals(NONE)
        ? this
        : new TierCrossing(unsettled.plus(other.unsettled), wantsJoint || other.wantsJoint);
  }
}
