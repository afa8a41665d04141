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
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Match<Record> ANY = Match.of("Job");

  private final Script script = new Script(3, 3, new Plain());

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
        .isInstanceOf(Unknown.class);
    assertThat(script.await(script.space.once("k").take(Match.of(Plain.Job.class))))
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

  private void writeAmounts() {
    script.await(
        script.space.write(List.of(new Plain.Job(1, 1), new Plain.Job(1, 0), new Plain.Job(1, 2))));
  }

  /** Returns the space as another client opens it afterwards. */
  private AsyncSpace upgrade(Program program) {
    script.await(script.clients.upgrade(script.spec, program));
    script.runFor(SECONDS);
    var other = new SimClients("other", script.world, script.cluster);
    return script.await(other.operator().space("test"));
  }
}
