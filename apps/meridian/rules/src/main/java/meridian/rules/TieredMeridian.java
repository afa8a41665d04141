package meridian.rules;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.api.Tiers;

/**
 * {@link Meridian} for many machines. The upper cells have partitions of their own, so the lower
 * cells take the next run's traffic while these still work on the last.
 */
public final class TieredMeridian implements Program {
  private static final int LAST_TIER = 2;

  /** The tier of the cells of a level. A loader must place them in its stretch of keys. */
  public static int tier(int level) {
    return Math.min(Names.stageOf(level), LAST_TIER);
  }

  @Override
  public void define(Rules rules) {
    // They add up to a power of two, so that no tier ends within a place.
    Tiers tiers = rules.inTiers(11, 3, 2);
    var numbers = rules.hashed(Long.class);
    var placing =
        new Meridian.Placing(
            tiers.across(Names.KEY_END),
            numbers,
            tiers.in(LAST_TIER, numbers),
            level -> Names.stageOf(level) - tier(level));
    tiers.joinWhile(Meridian.define(rules, placing));
  }
}
