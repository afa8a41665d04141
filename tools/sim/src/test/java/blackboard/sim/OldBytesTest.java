package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Packed;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Events;
import blackboard.client.Match;
import blackboard.client.Partial;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unreadable is never absent, and a field that was left out is never a written default. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OldBytesTest {
  record Before() implements Program {
    record Account(long id, long balance) {}

    record Hits(long page, long count) {}

    record Job(long id) {}

    record Table(long id, @Packed int[] first, int[] second) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules.bag(Hits.class, ids, Hits::page);
      rules.bag(Job.class, ids, Job::id);
      rules.table(Table.class, ids, Table::id);
    }
  }

  record After() implements Program {
    record Account(long id, long balance) {
      Account {
        if (balance < 0) throw new IllegalArgumentException("overdrawn");
      }
    }

    record Hits(long page, long count, String title, long bonus) {}

    record Job(long id, String tier) {
      Job {
        if (tier.isEmpty()) tier = "basic";
      }
    }

    record Table(long id, int[] first, int[] second) {}

    record Poke(long id, boolean readFirst) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules
          .bag(Hits.class, ids, Hits::page)
          .merge((w, a) -> new Hits(w.page, w.count + a.count, a.title, w.bonus + a.bonus));
      rules.bag(Job.class, ids, Job::id);
      var tables = rules.table(Table.class, ids, Table::id);
      rules
          .rule("poke", rules.bag(Poke.class, ids, Poke::id))
          .with(tables.existing(Poke::id))
          .fire((poke, table, _) -> {
            int value = poke.readFirst ? table.get().first().length : 100;
            table.inPlace().ints(Table::first).set(0, value);
            table.inPlace().ints(Table::second).set(1, value);
          });
    }
  }

  private final Script script = new Script(3, 2, new Before());

  private AsyncSpace upgrade() {
    script.await(script.clients.upgrade(script.spec, new After()));
    script.runFor(Timeline.SECONDS);
    return script.await(
        new SimClients("new", script.world, script.cluster).operator().space("test"));
  }

  @Test
  void aRowThatTheProgramRefusesIsNotSaidToBeAbsent() {
    script.await(script.space.write(new Before.Account(1, -5), new Before.Account(2, 10)));
    AsyncSpace space = upgrade();
    Match<Record> any = Match.of("Account");
    for (Match<Record> match : List.of(any.where("id", 1L), any.where("balance", -5L))) {
      assertThat(script.await(space.count(match))).isEqualTo(1);
      assertThat(Depot.failureOf(script, space.read(match))).hasMessageContaining("overdrawn");
      assertThat(Depot.failureOf(script, space.take(match))).hasMessageContaining("overdrawn");
    }
    assertThat(script.await(space.count(any.where("balance", 10L)))).isEqualTo(1);
    assertThat(script.await(space.read(any.where("balance", 7L)))).isEmpty();
  }

  @Test
  void aWatchGivesWhatItCanAndThenExpiresAtAnEventThatTheProgramRefuses() {
    String cursor = script.await(script.space.watch(Match.of("Account").at(1L)));
    script.await(script.space.write(new Before.Account(1, 3), new Before.Account(1, -5)));
    script.await(script.space.write(new Before.Account(1, 4)));
    AsyncSpace space = upgrade();

    Events<Record> events = script.await(space.poll(cursor, Record.class, Duration.ZERO));
    assertThat(events.tuples()).containsExactly(new After.Account(1, 3));
    assertThat(Depot.failureOf(script, space.poll(events.cursor(), Record.class, Duration.ZERO)))
        .hasMessageContaining("start a new one");
  }

  @Test
  void aMergeKeepsAFieldThatOneSideLeftOutWithoutCountingItTwice() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Hits(1, 1, "Home", 5)));
    script.await(space.write(new Partial(new After.Hits(1, 1, "", 0), 2)));
    assertThat(script.await(space.read(Match.of(After.Hits.class))))
        .contains(new After.Hits(1, 2, "Home", 5));

    script.await(space.write(new After.Hits(1, 1, "", 0)));
    assertThat(script.await(space.read(Match.of(After.Hits.class))))
        .contains(new After.Hits(1, 3, "", 5));
  }

  @Test
  void aDefaultThatAConstructorFillsInIsNoData() {
    script.await(script.space.write(new Before.Job(1)));
    script.await(upgrade().write(new After.Job(2, "gold")));

    assertThat(script.await(script.space.take(Match.of(Before.Job.class).at(1L)))).isPresent();
    assertThat(Depot.failureOf(script, script.space.take(Match.of(Before.Job.class))))
        .hasMessageContaining("tier");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatWasPackedCanBeChangedInPlace(boolean readFirst) {
    int[] first = IntStream.range(0, 100).toArray();
    script.await(script.space.write(new Before.Table(1, first, new int[] {1, 2})));
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Poke(1, readFirst)));
    script.finish();

    After.Table table = script.await(space.read(Match.of(After.Table.class))).orElseThrow();
    first[0] = 100;
    assertThat(table.first()).isEqualTo(first);
    assertThat(table.second()).containsExactly(1, 100);
  }
}
