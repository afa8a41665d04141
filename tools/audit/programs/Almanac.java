import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.time.Instant;

/** Entries move to a bag when they are three seconds old. */
public class Almanac implements Program {
  record Entry(long id, Instant at) {}

  record Expired(long id) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var expired = rules.bag(Expired.class, ids, Expired::id);
    rules
        .table(Entry.class, ids, Entry::id)
        .expireAfter(Duration.ofSeconds(3), Entry::at, expired, entry -> new Expired(entry.id()));
  }
}
