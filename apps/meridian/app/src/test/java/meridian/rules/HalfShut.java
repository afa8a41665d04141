package meridian.rules;

import blackboard.api.Rules;

/** {@link Meridian} that saves only a part of a request, as a service that dies may have done. */
public final class HalfShut extends MeridianProgram {
  public static final int REFUSED_WEIGHT = 77;

  @Override
  public void define(Rules rules) {
    Meridian.Parts parts = Meridian.defineCells(rules, Blueprint.WITHOUT_TIERS);
    var deliveries = DoorRules.deliveries(rules, Blueprint.WITHOUT_TIERS);
    DoorRules.define(rules, deliveries, parts.mail());
    parts.feeds().define(rules, FeedRules.direct(parts.changes()));
    parts
        .changes()
        .refuseWrites(
            it -> it.edit() instanceof Edit.Traffic rows && rows.weights()[0] == REFUSED_WEIGHT,
            "this half is shut");
  }
}
