package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Packed;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Events;
import blackboard.client.Match;
import blackboard.client.Parked;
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

    record Offer(long item, long price) {}

    record Bid(long item, long price) {}

    record Ask(long item, long price) {}

    record Tab(long id, long paid) {}

    record Note(long id, long views) {}

    record Job(long id) {}

    record Table(long id, @Packed int[] first, int[] second) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules.bag(Hits.class, ids, Hits::page);
      rules.bag(Offer.class, ids, Offer::item).merge((w, a) -> a.price < w.price ? a : w);
      rules.bag(Bid.class, ids, Bid::item).merge((w, a) -> a.price >= w.price ? a : w);
      rules.bag(Ask.class, ids, Ask::item).merge((w, a) -> w == null || a.price <= w.price ? a : w);
      rules.bag(Tab.class, ids, Tab::id).merge((w, a) -> new Tab(w.id, w.paid + a.paid));
      rules.bag(Note.class, ids, Note::id).merge((_, a) -> a);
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

    record Offer(long item, long price, String payTo) {}

    record Bid(long item, long price, String payTo) {}

    record Ask(long item, long price, String payTo) {}

    record Tab(long id, long paid, long owed) {}

    record Note(long id, long views, String title) {}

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
      rules.bag(Offer.class, ids, Offer::item).merge((w, a) -> a.price < w.price ? a : w);
      rules.bag(Bid.class, ids, Bid::item).merge((w, a) -> a.price >= w.price ? a : w);
      rules.bag(Ask.class, ids, Ask::item).merge((w, a) -> w == null || a.price <= w.price ? a : w);
      rules
          .bag(Tab.class, ids, Tab::id)
          .merge((w, a) -> new Tab(w.id, w.paid + a.paid, w.owed + a.owed - a.paid));
      rules.bag(Note.class, ids, Note::id).merge((_, a) -> a);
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

  private void assertHolds(AsyncSpace space, Record merged, Record... parked) {
    assertThat(script.await(space.parked(10)).tasks())
        .map(Parked.Task::trigger)
        .containsExactlyInAnyOrder(parked);
    List<Record> all = List.copyOf(script.readAll(merged.getClass()));
    assertThat(all).hasSize(1 + parked.length).contains(merged).containsAll(List.of(parked));
  }

  @Test
  void aMergeKeepsAFieldThatOneSideLeftOutWithoutCountingItTwice() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Hits(1, 1, "Home", 5)));
    script.await(space.write(new Partial(new After.Hits(1, 1, "Start", 0), 3)));
    assertHolds(space, new After.Hits(1, 2, "Start", 5));

    script.await(space.write(new After.Hits(1, 1, "", 0)));
    assertHolds(space, new After.Hits(1, 3, "", 5));
  }

  @Test
  void anArrivalIsParkedIfItsMergeWouldEraseAFieldThatItLeftOut() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Hits(1, 1, "Home", 5)));
    script.await(script.space.write(new Before.Hits(1, 1)));
    assertHolds(space, new After.Hits(1, 1, "Home", 5), new After.Hits(1, 1, "", 0));
  }

  @Test
  void theWinnerOfAMergeGetsNoFieldOfTheLoser() {
    script.await(script.space.write(new Before.Offer(1, 5)));
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Offer(1, 9, "Bob")));
    assertHolds(space, new After.Offer(1, 5, ""));

    script.await(space.write(new After.Offer(1, 4, "Cy")));
    script.await(script.space.write(new Before.Offer(1, 3)));
    assertHolds(space, new After.Offer(1, 4, "Cy"), new After.Offer(1, 3, ""));
  }

  @Test
  void norDoesAnArrivalThatWinsATie() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Bid(1, 5, "Bob"), new After.Ask(1, 5, "Bob")));
    script.await(script.space.write(new Before.Bid(1, 5), new Before.Ask(1, 5)));
    assertThat(script.await(space.parked(10)).tasks()).hasSize(2);
    assertThat(script.readAll(After.Bid.class))
        .containsExactlyInAnyOrder(new After.Bid(1, 5, "Bob"), new After.Bid(1, 5, ""));
    assertThat(script.readAll(After.Ask.class))
        .containsExactlyInAnyOrder(new After.Ask(1, 5, "Bob"), new After.Ask(1, 5, ""));
  }

  @Test
  void nothingOfTheLoserIsAddedByARolledBackMergeEither() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Offer(1, 9, "Bob")));
    script.await(script.space.write(new Before.Offer(2, 5)));
    script.await(
        script.clients.upgrade(
            script.await(script.clients.operator().currentMap()).space("test").orElseThrow().spec(),
            new Before()));
    script.runFor(Timeline.SECONDS);
    script.await(script.space.write(new Before.Offer(1, 5)));
    script.await(space.write(new After.Offer(2, 9, "Bob")));
    assertThat(script.await(space.parked(10)).tasks()).hasSize(2);
    assertThat(script.readAll(After.Offer.class))
        .containsExactlyInAnyOrder(
            new After.Offer(1, 9, "Bob"),
            new After.Offer(1, 5, ""),
            new After.Offer(2, 5, ""),
            new After.Offer(2, 9, "Bob"));
  }

  @Test
  void aComputedFieldIsNotOverwrittenWhenItEqualsTheDefault() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Tab(1, 0, 100)));
    script.await(script.space.write(new Before.Tab(1, 99)));
    assertHolds(space, new After.Tab(1, 99, 1));

    script.await(script.space.write(new Before.Tab(1, 1)));
    assertHolds(space, new After.Tab(1, 99, 1), new After.Tab(1, 1, 0));
  }

  @Test
  void aMergeThatAlwaysKeepsTheArrivalReplacesAsAWriteDoes() {
    AsyncSpace space = upgrade();
    script.await(space.write(new After.Note(1, 1, "Home")));
    script.await(script.space.write(new Before.Note(1, 2)));
    assertHolds(space, new After.Note(1, 2, "Home"));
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

  record Counting() implements Program {
    record Histogram(long id, int[] counts) {}

    record Sample(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var histograms = rules.table(Histogram.class, ids, Histogram::id);
      rules
          .rule("count", rules.bag(Sample.class, ids, Sample::id))
          .with(histograms.existing(Sample::id))
          .fire((_, histogram, _) -> histogram.inPlace().ints(Histogram::counts).set(0, 100));
    }
  }

  record Owning() implements Program {
    record Histogram(long id, @Packed int[] counts, String owner) {}

    @Override
    public void define(Rules rules) {
      rules.table(Histogram.class, rules.hashed(Long.class), Histogram::id);
    }
  }

  @Test
  void aRolledBackRuleThatUnpacksARowInPlaceKeepsItsAddedField() {
    var own = new Script(1, 1, new Counting());
    var upgraded = own.await(own.clients.upgrade(own.spec, new Owning()));
    own.runFor(Timeline.SECONDS);
    own.await(own.space.write(new Owning.Histogram(1, IntStream.range(0, 100).toArray(), "Ann")));
    var back = own.await(own.clients.upgrade(upgraded, new Counting()));
    own.runFor(Timeline.SECONDS);
    own.await(own.space.write(new Counting.Sample(1)));
    own.finish();
    own.await(own.clients.upgrade(back, new Owning()));
    own.runFor(Timeline.SECONDS);

    var row = own.await(own.space.read(Match.of(Owning.Histogram.class))).orElseThrow();
    assertThat(row.counts()).startsWith(100, 1, 2);
    assertThat(row.owner()).isEqualTo("Ann");
  }
}
