package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A take consumes only what its caller's record can hold. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class TakesAcrossUpgradesTest {
  record Plain() implements Program {
    record Job(long queue, long amount) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::queue);
    }
  }

  record Wide() implements Program {
    record Job(long queue, long amount, String note) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::queue);
    }
  }

  record Paying() implements Program {
    enum Pay {
      CARD
    }

    record Order(long customer, Pay pay) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::customer);
    }
  }

  record Vouchers() implements Program {
    enum Pay {
      CARD,
      VOUCHER
    }

    record Order(long customer, Pay pay) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Order.class, rules.hashed(Long.class), Order::customer);
    }
  }

  record Strict() implements Program {
    record Job(long queue, long amount) {
      Job {
        if (amount == 0) throw new IllegalArgumentException("no amount");
      }
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.hashed(Long.class), Job::queue);
    }
  }

  record StrictWithRule() implements Program {
    @Override
    public void define(Rules rules) {
      var jobs = rules.bag(Strict.Job.class, rules.hashed(Long.class), Strict.Job::queue);
      rules.rule("work", jobs).fire((_, _) -> {});
    }
  }

  record Failing() implements Program {
    @Override
    public void define(Rules rules) {
      var jobs = rules.bag(Plain.Job.class, rules.hashed(Long.class), Plain.Job::queue);
      rules
          .rule("work", jobs)
          .fire((_, _) -> {
            throw new IllegalStateException("broken");
          });
    }
  }

  record Jobless() implements Program {
    record Other(long key) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Other.class, rules.hashed(Long.class), Other::key);
    }
  }

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Match<Record> ANY = Match.of("Job");

  private final Script script = new Script(3, 3, new Plain());
  private SpaceSpec spec = script.spec;

  @Test
  void callsThatWaitThroughAnUpgradeGetTheAddedField() {
    String cursor = script.await(script.space.watch(ANY));
    var take = script.space.take(ANY.at(1L), MINUTE);
    var lease = script.space.lease(ANY.at(2L), MINUTE, MINUTE);
    var read = script.space.read(ANY.at(2L), MINUTE);
    var poll = script.space.poll(cursor, Record.class, MINUTE);
    script.runFor(SECONDS);
    var first = new Wide.Job(1, 5, "the only copy");
    var second = new Wide.Job(2, 5, "another");
    script.await(upgrade(new Wide()).write(first, second));

    assertThat(script.await(take)).contains(first);
    assertThat(script.await(lease).map(Leased::tuple)).contains(second);
    assertThat(script.await(read)).contains(second);
    assertThat(script.await(poll).tuples()).isNotEmpty().isSubsetOf(first, second);
  }

  @Test
  void anOlderRecordTakesOnlyTuplesOfWhichItLosesNothing() {
    var full = new Wide.Job(1, 1, "the only copy");
    script.await(upgrade(new Wide()).write(full, new Wide.Job(1, 2, "")));
    Match<Plain.Job> old = Match.of(Plain.Job.class).at(1L);

    assertThat(script.await(script.space.take(old))).contains(new Plain.Job(1, 2));
    assertThat(Depot.failureOf(script, script.space.take(old)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("note");
    assertThat(script.readAll(Wide.Job.class)).containsExactly(full);
  }

  @Test
  void aKeyedCallWithAnOlderEnumPassesOverNewerConstants() {
    AsyncSpace older = upgrade(new Paying());
    AsyncSpace newer = upgrade(new Vouchers());
    var card = new Vouchers.Order(1, Vouchers.Pay.CARD);
    var voucher = new Vouchers.Order(1, Vouchers.Pay.VOUCHER);
    script.await(newer.write(Collections.nCopies(50, voucher)));
    script.await(newer.write(card, voucher, card, card));
    var orders = Match.of(Paying.Order.class);

    assertThat(script.await(older.once("lease").lease(orders, MINUTE, Duration.ZERO))).isPresent();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(script.await(older.once("take").take(orders, 100, Duration.ZERO))).hasSize(2);
    }
    assertThat(Depot.failureOf(script, older.once("more").take(orders)))
        .isInstanceOf(Refused.class);
    assertThat(script.await(newer.take(Match.of(Vouchers.Order.class), 100, Duration.ZERO)))
        .isEqualTo(Collections.nCopies(51, voucher));
  }

  /** Expected to fail: such takers first name the same few tuples, and most must try again. */
  @Test
  void knownIssueKeyedTakersWithAnOlderEnumSlowEachOther() {
    AsyncSpace older = upgrade(new Paying());
    AsyncSpace newer = upgrade(new Vouchers());
    long usualNanos = timeOfKeyedTakers(newer, new Vouchers.Order(1, Vouchers.Pay.CARD));
    assertThat(usualNanos).isLessThan(SECONDS);
    assertThat(timeOfKeyedTakers(older, new Paying.Order(1, Paying.Pay.CARD)))
        .isGreaterThan(usualNanos * 5 / 4);
  }

  private long timeOfKeyedTakers(AsyncSpace space, Record order) {
    script.await(space.write(Collections.nCopies(600, order)));
    long startNanos = script.world.timeline().nanos();
    var takes =
        IntStream.range(0, 600)
            .mapToObj(it -> space.once(startNanos + " " + it).take(Match.of(order.getClass())))
            .toList();
    takes.forEach(it -> assertThat(script.await(it).orElseThrow()).isEqualTo(order));
    return script.world.timeline().nanos() - startNanos;
  }

  @Test
  void aRepeatWithAnOlderRecordIsNotHandedPartOfATuple() {
    var full = new Wide.Job(1, 1, "the only copy");
    AsyncSpace newer = upgrade(new Wide());
    script.await(newer.write(full));
    script.await(newer.once("k").take(Match.of(Wide.Job.class)));

    assertThat(Depot.failureOf(script, script.space.once("k").take(Match.of(Plain.Job.class))))
        .isInstanceOf(Unknown.class);
    assertThat(script.await(newer.once("k").take(Match.of(Wide.Job.class)))).contains(full);
  }

  @Test
  void aTupleThatTheProgramNoLongerAcceptsStaysAndIsNamed() {
    writeAmounts();
    AsyncSpace space = upgrade(new Strict());

    assertThat(script.await(space.take(ANY, 100, Duration.ZERO))).hasSize(2);
    assertThat(Depot.failureOf(script, space.take(ANY))).hasMessageContaining("no amount");
    assertThat(Depot.failureOf(script, space.readAll(ANY))).hasMessageContaining("no amount");
    assertThat(script.await(space.count(ANY))).isEqualTo(1);
  }

  @Test
  void aTupleThatTheCallersOwnRecordRefusesStays() {
    writeAmounts();
    Match<Strict.Job> strict = Match.of(Strict.Job.class);

    assertThat(script.await(script.space.take(strict, 100, Duration.ZERO))).hasSize(2);
    assertThat(Depot.failureOf(script, script.space.take(strict))).isInstanceOf(Refused.class);
    assertThat(Depot.failureOf(script, script.space.lease(strict, MINUTE, Duration.ZERO)))
        .isInstanceOf(Refused.class);
    assertThat(Depot.failureOf(script, script.space.once("k").take(strict)))
        .isInstanceOf(Refused.class);
    writeAmounts();
    assertThat(script.await(script.space.once("batch").take(strict, 100, Duration.ZERO)))
        .hasSize(2);
    assertThat(script.await(script.space.take(Match.of(Plain.Job.class))))
        .contains(new Plain.Job(1, 0));
  }

  @Test
  void aParkedTriggerThatTheProgramNoLongerAcceptsIsListedAndCanBeDiscarded() {
    writeAmounts();
    AsyncSpace space = upgrade(new StrictWithRule());
    script.finish();

    Parked.Task task = script.await(space.parked(10)).tasks().getFirst();
    assertThat(task.trigger()).isInstanceOf(Parked.Unreadable.class);
    assertThat(script.await(space.unpark(Optional.of(task.id()), true))).isEqualTo(1);
    assertThat(script.await(space.count(ANY))).isZero();
  }

  @Test
  void parkedTuplesOfATypeThatIsLeftOutAreListedAndCanBeDiscarded() {
    writeAmounts();
    upgrade(new Failing());
    script.finish();
    AsyncSpace space = upgrade(new Jobless());

    List<Parked.Task> tasks = script.await(space.parked(10)).tasks();
    assertThat(tasks).extracting(Parked.Task::type).containsExactly("Job", "Job", "Job");
    Optional<String> first = Optional.of(tasks.getFirst().id());
    assertThat(Depot.failureOf(script, space.unpark(first, false)))
        .hasMessageContaining("left Job out");
    assertThat(script.await(space.unpark(Optional.empty(), false))).isZero();
    assertThat(script.await(space.unpark(first, true))).isEqualTo(1);
    assertThat(script.await(space.unpark(Optional.empty(), true))).isEqualTo(2);
    assertThat(script.await(space.parked(10)).total()).isZero();
  }

  @Test
  void aTupleThatGoesBackToAStricterProgramIsParked() {
    cancelTakeAcrossUpgradeTo(new Strict());

    assertThat(script.await(script.space.parked(10)).tasks())
        .extracting(Parked.Task::rule)
        .containsExactly("a cancelled take");
    AsyncSpace space = upgrade(new Plain());
    script.await(space.unpark(Optional.empty(), false));
    assertThat(script.await(space.take(ANY))).contains(new Plain.Job(1, 0));
  }

  @Test
  void aTupleThatGoesBackAfterItsTypeWasLeftOutIsKept() {
    cancelTakeAcrossUpgradeTo(new Jobless());

    assertThat(script.await(upgrade(new Plain()).take(ANY))).contains(new Plain.Job(1, 0));
  }

  /** The taker is cut off from when its take has been sent until the program has changed. */
  private void cancelTakeAcrossUpgradeTo(Program program) {
    var taker = new SimClients("taker", script.world, script.cluster);
    AsyncSpace space = script.await(taker.operator().space("test"));
    script.await(space.write(new Plain.Job(1, 0)));
    var nodes = List.of(SimNode.addressOf(1), SimNode.addressOf(2), SimNode.addressOf(3));
    Runnable mend = script.world.network().cut(nodes, List.of("taker"));
    var take = space.take(ANY.at(1L));
    script.runFor(SECONDS / 2);
    assertThat(script.await(script.space.count(ANY))).isZero();
    take.cancel(false);
    upgrade(program);
    mend.run();
    script.runFor(20 * SECONDS);
  }

  private void writeAmounts() {
    script.await(
        script.space.write(List.of(new Plain.Job(1, 1), new Plain.Job(1, 0), new Plain.Job(1, 2))));
  }

  /** Returns the space as another client opens it afterwards. */
  private AsyncSpace upgrade(Program program) {
    spec = script.await(script.clients.upgrade(spec, program));
    script.runFor(SECONDS);
    var other = new SimClients("other" + spec.revision(), script.world, script.cluster);
    return script.await(other.operator().space("test"));
  }
}
