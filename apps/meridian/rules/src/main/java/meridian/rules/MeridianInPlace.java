package meridian.rules;

import blackboard.api.Rules;

/**
 * The tiers of {@link TieredMeridian}, for a space that was loaded without. Every key stays where
 * {@link Meridian} has it, and runs are joint until a release has dealt the cells to their tiers.
 */
public final class MeridianInPlace extends MeridianProgram {
  @Override
  public void define(Rules rules) {
    define(rules, TieredMeridian.shares());
  }

  static Meridian.Parts define(Rules rules, int[] shares) {
    Meridian.Parts parts = Meridian.defineWithoutTiers(rules, shares.length);
    rules.inTiersInPlace(parts.joiner(), shares);
    return parts;
  }
}
