package meridian.rules;

import blackboard.api.Rules;

/**
 * {@link Meridian} for a space that once gained doors, and whose tiers a restore has taken away.
 */
public final class MeridianBehindDoors extends MeridianProgram {
  @Override
  public void define(Rules rules) {
    MeridianWithDoors.refuseBareTraffic(Meridian.defineWithoutTiers(rules, 1));
  }
}
