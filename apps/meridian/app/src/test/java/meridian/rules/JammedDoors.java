package meridian.rules;

import blackboard.api.Rules;

/** {@link MeridianWithDoors}, whose doors fail on every request, as they may on a stalled node. */
public final class JammedDoors extends ProgramWithDoors {
  @Override
  public void define(Rules rules) {
    Meridian.Parts parts = TieredMeridian.define(rules, MeridianWithDoors.shares());
    var deliveries = rules.bag(Delivery.class, rules.ranged(Delivery.KEY_END), Delivery::door);
    rules
        .rule("open door", deliveries.inOrder())
        .fire((_, _) -> {
          throw new IllegalStateException("jammed");
        });
    parts.feeds().define(rules, FeedRules.throughDoors(deliveries));
  }
}
