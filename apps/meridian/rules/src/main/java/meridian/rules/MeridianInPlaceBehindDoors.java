package meridian.rules;

import blackboard.api.Rules;

/**
 * {@link MeridianBehindDoors} with tiers again, on too few or too many partitions for a tier of
 * doors.
 */
public final class MeridianInPlaceBehindDoors extends MeridianProgram {
  @Override
  public void define(Rules rules) {
    MeridianWithDoors.refuseBareTraffic(MeridianInPlace.define(rules, TieredMeridian.shares()));
  }
}
