package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.data.TupleJson;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON may leave out an added field and give a later one, and then keeps the stored value. */
class SkippedFieldsTest {
  @AutoClose private static final Embedded embedded = Embedded.start();

  public static class Old implements Program {
    record User(long id) {}

    record Latest(long id) {}

    record Sum(long id) {}

    record Bid(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Old.User.class, ids, Old.User::id);
      rules.bag(Old.Latest.class, ids, Old.Latest::id).merge((_, next) -> next);
      rules.bag(Old.Sum.class, ids, Old.Sum::id).merge((_, next) -> next);
      rules.bag(Old.Bid.class, ids, Old.Bid::id).merge((_, next) -> next);
    }
  }

  public static class Grown implements Program {
    record User(
        long id,
        Optional<String> phone,
        long limit,
        String name,
        Map<String, Long> tags,
        Optional<String> mail) {}

    record Latest(long id, Optional<String> note, long count) {}

    record Sum(long id, Optional<String> note, long count) {}

    record Bid(long id, long limit, String name, long price) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Grown.User.class, ids, Grown.User::id);
      rules.bag(Grown.Latest.class, ids, Grown.Latest::id).merge((_, next) -> next);
      rules
          .bag(Grown.Sum.class, ids, Grown.Sum::id)
          .merge((a, b) -> new Grown.Sum(a.id, b.note, a.count + b.count));
      rules.bag(Grown.Bid.class, ids, Grown.Bid::id).merge((a, b) -> b.price > a.price ? b : a);
    }
  }

  public static class OldInRuns extends Old {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  public static class GrownInRuns extends Grown {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      super.define(rules);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoredRowKeepsItsValuesAndANewOneHasDefaults(boolean inRuns) {
    Space space = grown(embedded, inRuns);
    space.write(
        new Grown.User(1, Optional.of("555"), 900, "Ann", Map.of("a", 1L), Optional.empty()));
    write(space, "User", "[{'id': 1, 'mail': 'a@b'}, {'id': 2, 'mail': 'c@d'}]");

    assertThat(space.readAll(Match.of(Grown.User.class).at(1L)))
        .containsExactly(
            new Grown.User(1, Optional.of("555"), 900, "Ann", Map.of("a", 1L), Optional.of("a@b")));
    assertThat(space.readAll(Match.of(Grown.User.class).where("limit", 0L)))
        .containsExactly(new Grown.User(2, Optional.empty(), 0, "", Map.of(), Optional.of("c@d")));
  }

  @Test
  void aMergeKeepsTheWaitingValueOrParksTheArrival() {
    Space space = grown(embedded, false);
    space.write(
        new Grown.Latest(1, Optional.of("keep"), 1), new Grown.Sum(1, Optional.of("keep"), 1));
    for (String type : List.of("Latest", "Sum")) {
      write(space, type, "[{'id': 1, 'count': 2}, {'id': 2, 'count': 3}, {'id': 2, 'count': 4}]");
    }

    assertThat(space.readAll(Match.of(Grown.Latest.class)))
        .containsExactlyInAnyOrder(
            new Grown.Latest(1, Optional.of("keep"), 2), new Grown.Latest(2, Optional.empty(), 4));
    assertThat(space.readAll(Match.of(Grown.Sum.class)))
        .contains(new Grown.Sum(1, Optional.of("keep"), 1), new Grown.Sum(2, Optional.empty(), 7));
    assertThat(space.parked(1).total()).isOne();
  }

  @Test
  void aParkedArrivalMatchesTheDefaultsOfItsSkippedFields() {
    Space space = grown(embedded, false);
    space.write(new Grown.Bid(1, 5, "Ann", 1));
    write(space, "Bid", "[{'id': 1, 'price': 2}]");

    assertThat(space.parked(1).total()).isOne();
    assertThat(space.readAll(Match.of(Grown.Bid.class).where("limit", 0L).where("name", "")))
        .containsExactly(new Grown.Bid(1, 0, "", 2));
    assertThat(space.readAll(Match.of(Grown.Bid.class).where("limit", 128L))).isEmpty();
  }

  public static class Bids implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Grown.Bid.class, rules.hashed(Long.class), Grown.Bid::id);
    }
  }

  public static class OldBids implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Old.Bid.class, rules.hashed(Long.class), Old.Bid::id);
    }
  }

  @Test
  void aSkippedFieldIsNoDataThatAnOlderTakerWouldLose() {
    Space space = grown(embedded, false);
    space.write(new Grown.Bid(1, 5, "Ann", -1));
    write(space, "Bid", "[{'id': 1, 'price': 0}]");
    assertThat(space.parked(1).total()).isOne();
    embedded.deploy(space.spec().name(), new Bids(), Deployment.DEFAULT);
    space.retryAll();

    Space old = embedded.deploy(space.spec().name(), new OldBids(), Deployment.DEFAULT);
    assertThat(old.take(Match.of(Old.Bid.class))).contains(new Old.Bid(1));
  }

  private static Space grown(Embedded node, boolean inRuns) {
    String name = node.deploy(inRuns ? new OldInRuns() : new Old()).spec().name();
    return node.deploy(name, inRuns ? new GrownInRuns() : new Grown(), Deployment.DEFAULT);
  }

  private static void write(Space space, String type, String json) {
    space.write(new TupleJson(space.async()).tuples(type, json.replace('\'', '"').getBytes(UTF_8)));
    assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
  }
}
