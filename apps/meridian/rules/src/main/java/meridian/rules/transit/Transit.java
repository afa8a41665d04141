package meridian.rules.transit;

import blackboard.api.OpenToWriters;
import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;

/**
 * Timetables and their live reports. They have a space to themselves, so they share no run with the
 * roads. Services search a mirror of its tables.
 */
@OpenToWriters({Message.class, Posting.class, Piece.class})
public final class Transit implements Program {
  @Override
  public void define(Rules rules) {
    rules.inRuns();
    rules.pace(Duration.ofMillis(100));
    var keys = rules.hashed(Long.class);
    ShelfRules.define(rules, keys);
    ReportRules.define(rules, keys);
  }
}
