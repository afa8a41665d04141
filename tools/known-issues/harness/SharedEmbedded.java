import blackboard.api.*;
import blackboard.client.*;
import blackboard.node.Embedded;
import java.time.*;

public class SharedEmbedded {
  public static class Tickets implements Program {
    public record Hold(long id, Instant until) {}

    public record Lapsed(long id) {}

    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var lapsed = rules.bag(Lapsed.class, ids, Lapsed::id);
      rules
          .rule("lapse", rules.bag(Hold.class, ids, Hold::id))
          .at(Hold::until)
          .fire((hold, out) -> out.emit(lapsed, new Lapsed(hold.id())));
    }
  }

  static Space holdForHalfAnHour(Embedded node) {
    Space space = node.deploy(new Tickets());
    space.write(new Tickets.Hold(1, Instant.now().plus(Duration.ofMinutes(30))));
    return space;
  }

  public static void main(String[] args) {
    Lab.judge(
        120,
        () -> {
          try (var node = Embedded.start()) {
            Space first = holdForHalfAnHour(node);
            if (!Lab.CONTROL) node.advance(Duration.ofHours(1));
            Lab.say("first test: " + first.readAll(Match.of(Tickets.Lapsed.class)));
            Space second = holdForHalfAnHour(node);
            if (!second.await(Lab.seconds(30)).finished())
              throw new IllegalStateException("not finished");
            Lab.say(
                "second test, which skips no time: "
                    + second.readAll(Match.of(Tickets.Lapsed.class)));
            return second.count(Match.of(Tickets.Lapsed.class)) > 0;
          }
        });
  }
}
