package meridian.rules;

import blackboard.api.Rules;
import java.util.List;

/** Doors that fail on every request, as they may on a stalled node. */
public abstract class JammedDoors extends MeridianProgram {
  public static final class One extends JammedDoors {
    @Override
    public Blueprint blueprint() {
      return new Blueprint(List.of(2, 10, 3, 1), false, 2, 1);
    }
  }

  /** As in a space that 0.6.0 made. */
  public static final class Paired extends JammedDoors {
    @Override
    public Blueprint blueprint() {
      return Blueprint.paired(List.of(1, 10, 4, 1), false);
    }
  }

  public abstract Blueprint blueprint();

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
