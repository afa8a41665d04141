import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;

/** Clients and a timer compete for each parcel. */
public class Parcels implements Program {
  record Parcel(long id, long lane) {}

  record Lapsed(long id) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var lapsed = rules.bag(Lapsed.class, ids, Lapsed::id);
    rules
        .rule("lapse", rules.bag(Parcel.class, ids, Parcel::lane))
        .after(Duration.ofSeconds(2))
        .fire((parcel, out) -> out.emit(lapsed, new Lapsed(parcel.id())));
  }
}
