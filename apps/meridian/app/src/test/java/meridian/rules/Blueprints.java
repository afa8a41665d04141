package meridian.rules;

import java.util.List;

/** The layouts that releases up to 0.6.0 gave to new spaces, and some of today's. */
public enum Blueprints {
  WITHOUT_TIERS(Blueprint.WITHOUT_TIERS),
  IN_PLACE(Blueprint.IN_PLACE),
  IN_PLACE_WITH_DOORS(Blueprint.IN_PLACE_WITH_DOORS),
  PAIRED(Blueprint.paired(List.of(11, 4, 1), false)),
  PAIRED_WITH_DOORS(Blueprint.paired(List.of(1, 10, 4, 1), false)),
  TALL_PAIRED(Blueprint.paired(List.of(42, 12, 4, 4, 1, 1), false)),
  TALL_PAIRED_WITH_DOORS(Blueprint.paired(List.of(4, 36, 10, 8, 4, 1, 1), false)),
  ONE_DOOR(new Blueprint(List.of(2, 10, 3, 1), false, 2, 1)),
  THREE_DOORS(new Blueprint(List.of(4, 8, 2, 1, 1), false, 1, 3)),
  TALL(new Blueprint(List.of(3, 358, 80, 40, 18, 9, 3, 1), false, 5, 1));

  @SuppressWarnings("ImmutableEnumChecker")
  public final Blueprint blueprint;

  Blueprints(Blueprint blueprint) {
    this.blueprint = blueprint;
  }
}
