package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and expiries that go by a field which a writer lacks, or by wrong clocks. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class MisreadTimesTest {
  private static final Duration DAY = Duration.ofDays(1);

  record Undated() implements Program {
    record Session(long id) {}

    record Order(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Undated.Session.class, ids, Undated.Session::id);
      rules.bag(Undated.Order.class, ids, Undated.Order::id);
    }
  }

  record Session(long id, Instant seen) {}

  record Order(long id, Instant due) {}

  record Overdue(long id) {}

  record Dated() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .table(Session.class, ids, Session::id)
          .expireAfter(Duration.ofSeconds(10), Session::seen);
      var overdue = rules.bag(Overdue.class, ids, Overdue::id);
      rules
          .rule("cancel", rules.bag(Order.class, ids, Order::id))
          .at(Order::due)
          .fire((order, out) -> out.emit(overdue, new Overdue(order.id())));
    }
  }

  @Test
  void aTupleThatLeavesOutItsDeadlineIsRefused() {
    Script script = new Script(3, 1, new Undated());
    AsyncSpace newer = script.deploy(new Dated());
    script.await(newer.write(new Order(1, now(script).plus(DAY)), new Order(3, Instant.EPOCH)));
    for (AsyncSpace space : List.of(script.space, newer)) {
      assertThat(Depot.failureOf(script, space.write(new Undated.Order(2))))
          .isInstanceOf(Refused.class)
          .hasMessageContainingAll("leaves out due", "cancel");
    }
    script.runFor(5 * SECONDS);
    assertThat(script.await(newer.readAll(Match.of(Overdue.class))))
        .containsExactly(new Overdue(3));
  }

  @Test
  void itIsAcceptedIfTheRulePassesItOver() {
    Script script = new Script(3, 1, new Undated());
    AsyncSpace newer = script.deploy(new Careful(false));
    script.await(script.space.write(new Undated.Order(2)));
    script.runFor(5 * SECONDS);
    assertThat(script.await(newer.readAll(Match.of(Order.class)))).hasSize(1);
  }

  @Test
  void knownIssueInAMergedBagItFiresAtOnce() {
    Script script = new Script(3, 1, new Undated());
    AsyncSpace newer = script.deploy(new Careful(true));
    script.await(newer.write(new Undated.Order(2)));
    script.runFor(5 * SECONDS);
    assertThat(script.await(newer.readAll(Match.of(Order.class)))).isEmpty();
  }

  /** It has a test for unset deadlines, or else a merge. */
  record Careful(boolean merges) implements Program {
    @Override
    public void define(Rules rules) {
      var orders = rules.bag(Order.class, rules.hashed(Long.class), Order::id);
      rules
          .rule("cancel", merges ? orders.merge((_, later) -> later) : orders)
          .when(it -> merges || it.due.isAfter(Instant.EPOCH))
          .at(Order::due)
          .fire((_, _) -> {});
    }
  }

  @Test
  void knownIssueAnOlderClientsRowNeverExpires() {
    Script script = new Script(3, 1, new Undated());
    AsyncSpace newer = script.deploy(new Dated());
    script.await(newer.write(new Session(1, now(script))));
    script.await(script.space.write(new Undated.Session(2)));
    script.runFor(120 * SECONDS);
    assertThat(script.await(newer.readAll(Match.of(Session.class))))
        .containsExactly(new Session(2, Instant.EPOCH));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void knownIssueALeapOfMostClocksFiresATimerEarly(int nodes) {
    Script script = new Script(nodes, 1, new Dated());
    script.await(script.space.write(new Order(1, now(script).plus(DAY))));
    script.runFor(30 * SECONDS);
    assertThat(script.readAll(Overdue.class)).isEmpty();

    leapMostClocks(script);
    script.runFor(120 * SECONDS);
    assertThat(script.readAll(Overdue.class)).containsExactly(new Overdue(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void knownIssueALeapOfMostClocksDeletesARowEarlyAfterAnHour(int nodes) {
    Script script = new Script(nodes, 1, new Dated());
    script.await(script.space.write(new Session(1, now(script).plus(DAY))));
    leapMostClocks(script);
    script.runFor(120 * SECONDS);
    assertThat(script.readAll(Session.class)).hasSize(1);

    script.runFor(3700 * SECONDS);
    assertThat(script.readAll(Session.class)).isEmpty();
  }

  private static void leapMostClocks(Script script) {
    List<SimNode> nodes = script.cluster.nodes();
    for (SimNode node : nodes.subList(0, nodes.size() / 2 + 1)) {
      node.process().stepWallClock(2 * DAY.toNanos());
    }
  }

  private static Instant now(Script script) {
    return Instant.ofEpochMilli(script.clients.process.epochMillis());
  }
}
