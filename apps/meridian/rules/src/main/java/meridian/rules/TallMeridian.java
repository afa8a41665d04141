package meridian.rules;

import blackboard.api.Rules;
import java.time.Duration;

/**
 * {@link TieredMeridian} for a graph of many levels. Runs can follow each other only as fast as the
 * slowest tier, so the top too has a tier for each two levels.
 */
public final class TallMeridian extends MeridianProgram {
  public static final int TIERS = 6;

  /** A graph whose root is lower would leave more than one tier idle. */
  public static final int LEAST_LEVEL = 9;

  /** A run through all these tiers takes half a second, which leaves less time to wait for one. */
  static final Duration PACE = Duration.ofMillis(125);

  @Override
  public void define(Rules rules) {
    TieredMeridian.defineWithoutDoors(rules, new int[] {42, 12, 4, 4, 1, 1});
  }
}
