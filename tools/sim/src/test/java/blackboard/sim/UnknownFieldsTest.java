package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Partial;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer that does not know a field leaves it as it is. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class UnknownFieldsTest {
  record Bump(long from, long id) {}

  record Reset(long id) {}

  record First(boolean inRuns) implements Program {
    record Account(long id, long count) {}

    record Sum(long id, long cents) {}

    record Latest(long id, long value) {}

    record Ticket(long desk, long copies) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      var accounts = rules.table(Account.class, keys, Account::id);
      rules.bag(Sum.class, keys, Sum::id).merge((a, b) -> new Sum(a.id(), a.cents() + b.cents()));
      rules.bag(Latest.class, keys, Latest::id).merge((_, arrived) -> arrived);
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, account, _) -> {
            account.set(new Account(bump.id(), -1_000_000 - account.get().count()));
            account.set(new Account(bump.id(), -1_000_000 - account.get().count() + 1));
          });
      var tickets = rules.bag(Ticket.class, keys, Ticket::desk);
      rules
          .rule("pass on", tickets)
          .when(ticket -> ticket.desk() < LAST_DESK)
          .fire((ticket, out) -> {
            for (int copy = 0; copy < ticket.copies(); copy++) {
              out.emit(tickets, new Ticket(ticket.desk() + 1, 1));
            }
          });
      rules
          .rule("reset", rules.bag(Reset.class, keys, Reset::id))
          .with(accounts.slot())
          .fire((reset, account, _) -> {
            account.remove();
            account.set(new Account(reset.id(), 0));
          });
    }
  }

  static final class Between {
    record Account(long id, long count, String owner) {}

    private Between() {}
  }

  record Account(long id, long count, String owner, List<String> tags) {}

  record Sum(long id, long cents, long items) {}

  record Latest(long id, long value, String note) {}

  record Ticket(long desk, long copies, String note) {}

  record Last(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.table(Account.class, keys, Account::id);
      rules.bag(Ticket.class, keys, Ticket::desk);
      rules
          .bag(Sum.class, keys, Sum::id)
          .merge((a, b) -> new Sum(a.id(), a.cents() + b.cents(), a.items() + b.items()));
      rules.bag(Latest.class, keys, Latest::id).merge((_, arrived) -> arrived);
    }
  }

  private static final long LAST_DESK = 9;
  private static final List<String> TAGS = List.of("gold");

  private Script script;
  private SpaceSpec spec;

  private void start(boolean inRuns) {
    script = new Script(3, 3, new First(inRuns));
    spec = script.spec;
    deploy(new Last(inRuns));
  }

  private void deploy(Program program) {
    spec = script.await(script.clients.upgrade(spec, program));
    script.await(script.clients.operator().awaitRevision(spec));
    script.await(script.clients.operator().space("test"));
  }

  private void write(Record... tuples) {
    script.await(script.space.write(tuples));
    script.finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRolledBackRuleKeepsThemHereAndOnOtherPartitions(boolean inRuns) {
    start(inRuns);
    write(new Account(1, 0, "Ann", TAGS), new Account(2, 7, "Bob", TAGS));
    deploy(new First(inRuns));
    write(LongStream.range(0, 200).mapToObj(from -> new Bump(from, 1)).toArray(Record[]::new));
    write(new Reset(2));
    assertThat(script.await(script.space.parked(10)).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.rule()).isEqualTo("reset"));
    deploy(new Last(inRuns));

    assertThat(script.readAll(Account.class))
        .containsExactlyInAnyOrder(
            new Account(1, 200, "Ann", TAGS), new Account(2, 7, "Bob", TAGS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderClientKeepsThemWhicheverProgramRuns(boolean inRuns) {
    start(inRuns);
    write(new Account(1, 0, "Ann", TAGS), new First.Account(1, 1000));
    assertThat(script.readAll(Account.class)).containsExactly(new Account(1, 1000, "Ann", TAGS));

    write(new Partial(new Account(1, 5, "", List.of()), 3));
    assertThat(script.readAll(Account.class)).containsExactly(new Account(1, 5, "", TAGS));

    deploy(new First(inRuns));
    write(new Between.Account(1, 6, "Annabel"), new First.Account(1, 7));
    assertThat(script.readAll(Account.class)).containsExactly(new Account(1, 7, "Annabel", TAGS));
  }

  @Test
  void aMergeKeepsThemOrParksWhatItCannotFold() {
    start(false);
    write(new Sum(1, 10, 1), new Latest(1, 1, "kept"), new First.Latest(1, 2));
    deploy(new First(false));
    write(new First.Sum(1, 5), new Sum(1, 100, 2), new First.Latest(1, 3));
    assertThat(script.readAll(Sum.class))
        .containsExactlyInAnyOrder(new Sum(1, 15, 1), new Sum(1, 100, 2));

    deploy(new Last(false));
    assertThat(script.await(script.space.unpark(Optional.empty(), false))).isEqualTo(1);
    assertThat(script.readAll(Sum.class)).containsExactly(new Sum(1, 115, 3));
    assertThat(script.readAll(Latest.class)).containsExactly(new Latest(1, 3, "kept"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRolledBackRuleThatPassesATupleOnKeepsThemOrIsParked(boolean inRuns) {
    start(inRuns);
    var plain = new Ticket(LAST_DESK, 1, "");
    write(
        new Ticket(0, 1, "passed on"),
        new Ticket(1, 2, "split"),
        new Ticket(2, 0, "finished"),
        new Ticket(3, 2, ""));
    deploy(new First(inRuns));
    script.finish();

    assertThat(script.readAll(Ticket.class))
        .containsExactlyInAnyOrder(
            new Ticket(LAST_DESK, 1, "passed on"), new Ticket(1, 2, "split"), plain, plain);
    assertThat(script.await(script.space.parked(10)).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.error()).contains("splits or joins Ticket"));
  }

  @Test
  void aClientThatHearsFromANodeWithAnOldMapStillLearnsOfThem() {
    for (int stale = 1; stale <= 3; stale++) {
      script = new Script(3, 3, new First(false));
      spec = script.spec;
      var other = new SimClients("other", script.world, script.cluster);
      AsyncSpace space = script.await(other.operator().space("test"));
      script.isolate(script.cluster.node(stale));
      deploy(new Last(false));

      script.await(space.write(new Account(1, 0, "Ann", TAGS)));
      assertThat(script.readAll(Account.class)).containsExactly(new Account(1, 0, "Ann", TAGS));
    }
  }
}
