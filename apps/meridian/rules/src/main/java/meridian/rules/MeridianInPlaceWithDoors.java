package meridian.rules;

import blackboard.api.Rules;

/** As {@link MeridianInPlace}, but with the tiers of {@link MeridianWithDoors}. */
public final class MeridianInPlaceWithDoors extends MeridianProgram {
  @Override
  public void define(Rules rules) {
    MeridianWithDoors.refuseBareTraffic(MeridianInPlace.define(rules, MeridianWithDoors.shares()));
  }
}
