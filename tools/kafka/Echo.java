import blackboard.api.Program;
import blackboard.api.Rules;

/** Counts the events at each key, and passes each on with that count. */
public class Echo implements Program {
  record Event(String key, long number) {}

  record Count(String key, long count) {}

  record Counted(String key, long number, long count) {}

  /** No rule uses this, so that the connectors can be timed by themselves. */
  record Position(long vehicle, long at, int speed) {}

  @Override
  public void define(Rules rules) {
    var keys = rules.hashed(String.class);
    var counts = rules.table(Count.class, keys, Count::key);
    var counted = rules.bag(Counted.class, keys, Counted::key).leasedInOrder();
    rules.bag(Position.class, rules.hashed(Long.class), Position::vehicle);
    rules
        .rule("count", rules.bag(Event.class, keys, Event::key))
        .with(counts.slot())
        .fire((event, slot, out) -> {
          long count = slot.exists() ? slot.get().count() + 1 : 1;
          slot.set(new Count(event.key(), count));
          out.emit(counted, new Counted(event.key(), event.number(), count));
        });
  }
}
