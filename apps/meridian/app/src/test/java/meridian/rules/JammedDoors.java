package meridian.rules;

import blackboard.api.Rules;
import java.util.List;

/** Doors that fail on every request, as they may on a stalled node. */
public final class JammedDoors extends MeridianProgram {
  public static Blueprint blueprint() {
    return new Blueprint(List.of(2, 10, 3, 1), false, 2, 1);
  }

  @Override
  public void define(Rules rules) {
    Meridian.Parts parts = Meridian.defineCells(rules, blueprint());
    var deliveries = DoorRules.deliveries(rules, blueprint());
    rules
        .rule("open door", deliveries)
        .fire((_, _) -> {
          throw new IllegalStateException("jammed");
        });
    parts.feeds().define(rules, FeedRules.throughDoors(deliveries, blueprint().doors()));
  }
}
