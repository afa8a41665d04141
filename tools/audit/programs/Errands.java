import blackboard.api.Program;
import blackboard.api.Rules;

/** A bag and a table to take from. A rule counts on in the rows, and starts a missing one anew. */
public class Errands implements Program {
  record Errand(long desk, long id) {}

  record Tally(long id, long count) {}

  record Tick(long id) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    rules.bag(Errand.class, ids, Errand::desk);
    var tallies = rules.table(Tally.class, ids, Tally::id);
    rules
        .rule("count", rules.bag(Tick.class, ids, Tick::id))
        .with(tallies.slot())
        .fire((tick, tally, _) ->
            tally.set(new Tally(tick.id(), tally.orElse(new Tally(0, 0)).count() + 1)));
  }
}
