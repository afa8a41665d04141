package meridian.rules;

import blackboard.api.Rules;

/** {@link TallMeridian} behind a tier of {@linkplain MeridianWithDoors doors}. */
public final class TallMeridianWithDoors extends ProgramWithDoors {
  public static final int TIERS = 7;

  /**
   * A request waits for the slowest partition that saves it, so the doors keep to a quarter of
   * their tier. The tier cannot be smaller, since it also holds the pages of ids.
   */
  private static final long DOOR_KEYS_END = 4L * Delivery.KEY_END;

  @Override
  public void define(Rules rules) {
    MeridianWithDoors.define(rules, new int[] {4, 36, 10, 8, 4, 1, 1}, DOOR_KEYS_END);
  }
}
