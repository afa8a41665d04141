package meridian.rules;

import blackboard.api.Rules;
import blackboard.api.Tiers;
import java.util.function.IntUnaryOperator;

/**
 * {@link Meridian} for many machines. The upper cells have partitions of their own, so the lower
 * cells take the next run's traffic while these still work on the last.
 */
public final class TieredMeridian extends MeridianProgram {
  /** With two, each tier takes about as long over a run. */
  private static final int MIDDLE_STAGES = 2;

  /** The tier of the cells of a level. A loader must place them in its stretch of keys. */
  public static int tier(int level, int tiers) {
    return Math.min(leafTier(tiers) + Math.ceilDiv(Names.stageOf(level), MIDDLE_STAGES), tiers - 1);
  }

  private static int leafTier(int tiers) {
    return tiers == MeridianWithDoors.TIERS || tiers == TallMeridianWithDoors.TIERS ? 1 : 0;
  }

  /** Each tier counts its stages from 0. */
  static IntUnaryOperator stage(int tiers) {
    return level -> {
      int tier = tier(level, tiers) - leafTier(tiers);
      return tier == 0 ? 0 : Names.stageOf(level) - 1 - (tier - 1) * MIDDLE_STAGES;
    };
  }

  /** They add up to a power of two, so that no tier ends within a place. */
  public static int[] shares() {
    return new int[] {11, 4, 1};
  }

  @Override
  public void define(Rules rules) {
    defineWithoutDoors(rules, shares());
  }

  static void defineWithoutDoors(Rules rules, int[] shares) {
    Meridian.Parts parts = define(rules, shares);
    parts.feeds().define(rules, FeedRules.direct(parts.changes()));
  }

  static Meridian.Parts define(Rules rules, int[] shares) {
    Tiers tiers = rules.inTiers(shares);
    rules.pace(shares.length < TallMeridian.TIERS ? Meridian.PACE : TallMeridian.PACE);
    var numbers = rules.hashed(Long.class);
    var placing =
        new Meridian.Placing(
            tiers.across(Names.KEY_END),
            numbers,
            numbers,
            tiers.in(shares.length - 1, numbers),
            true,
            shares.length);
    Meridian.Parts parts = Meridian.define(rules, placing);
    tiers.joinWhile(parts.joiner());
    return parts;
  }
}
