package meridian.rules;

import blackboard.api.Program;
import blackboard.api.Rules;

/**
 * The tiers of {@link TieredMeridian}, for a space that was loaded without. Every key stays where
 * {@link Meridian} has it, and runs are joint until a release has dealt the cells to their tiers.
 */
public final class MeridianInPlace implements Program {
  @Override
  public void define(Rules rules) {
    var placing =
        Meridian.Placing.withoutTiers(rules, TieredMeridian.stage(TieredMeridian.shares().length));
    rules.inTiersInPlace(Meridian.define(rules, placing).joiner(), TieredMeridian.shares());
  }
}
