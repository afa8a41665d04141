package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Completion;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.streams.Appender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program can keep tuples from clients, and a task can tell that it has been retried. */
class GuardedBagsTest {
  record Request(long id, long amount) {}

  record Payment(long id, long amount) {}

  record Till(long id) {}

  record Paid(long id, long amount, boolean retried) {}

  record Office(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var payments =
          rules
              .bag(Payment.class, ids, Payment::id)
              .refuseWrites(it -> it.amount > 100, "write a Request");
      var tills = rules.table(Till.class, ids, Till::id);
      var paid = rules.bag(Paid.class, ids, Paid::id);
      rules
          .rule("grant", rules.bag(Request.class, ids, Request::id))
          .fire((it, out) -> out.emit(payments, new Payment(it.id, it.amount)));
      rules
          .rule("pay", payments)
          .with(tills.slot())
          .fire(
              (it, till, out) -> out.emit(paid, new Paid(till.get().id, it.amount, out.retried())));
    }
  }

  /** It forbids nothing, so a client with this copy leaves all refusals to the leaders. */
  record Lenient() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Payment.class, rules.hashed(Long.class), Payment::id);
    }
  }

  record Strict() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Payment.class, ids, Payment::id).refuseWrites(it -> it.amount > 100, "too much");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aRefusedTupleFailsItsOwnWriteAndNoOther(int seed) {
    var script = new Script(3, 3, new Lenient());
    AsyncSpace older = script.space;
    AsyncSpace newer = script.deploy(new Strict());
    AsyncSpace space = seed % 2 == 0 ? older : newer;
    var random = new Random(seed);
    List<Payment> payments =
        IntStream.range(0, 60)
            .mapToObj(id -> new Payment(id, random.nextInt(8) == 0 ? 500 : 5))
            .toList();
    var writes = payments.stream().map(it -> space.write(it)).toList();
    script.runFor(5 * Timeline.SECONDS);

    for (int i = 0; i < payments.size(); i++) {
      assertThat(writes.get(i).state())
          .isEqualTo(payments.get(i).amount > 100 ? Future.State.FAILED : Future.State.SUCCESS);
    }
    assertThat(script.await(newer.readAll(Match.of(Payment.class))))
        .containsExactlyInAnyOrderElementsOf(
            payments.stream().filter(it -> it.amount == 5).toList());
  }

  @Test
  void aCallWithOneRefusedTupleSavesNothingOnAnyPartition() {
    var script = new Script(3, 4, new Strict());
    List<Payment> sound = IntStream.range(0, 12).mapToObj(id -> new Payment(id, 1)).toList();
    var all = new ArrayList<>(sound);
    all.add(new Payment(12, 500));
    assertThat(Depot.failureOf(script, script.space.write(all))).isInstanceOf(Refused.class);
    assertThat(Depot.failureOf(script, script.space.once("key").write(all)))
        .isInstanceOf(Refused.class);
    assertThat(script.readAll(Payment.class)).isEmpty();

    script.await(script.space.write(sound));
    var completions = new ArrayList<Completion>();
    for (Payment it : sound) {
      var job = Match.of(Payment.class).at(it.id);
      var leased = script.await(script.space.lease(job, 1, Duration.ofHours(1), Duration.ZERO));
      var output = new Payment(it.id, it.id == 5 ? 500 : 2);
      completions.add(new Completion(leased.getFirst().lease(), List.of(output)));
    }
    assertThat(Depot.failureOf(script, script.space.complete(completions)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("too much");
    assertThat(script.readAll(Payment.class)).containsExactlyInAnyOrderElementsOf(sound);

    Appender.Batch batch = script.await(Appender.open(script.space, "topic")).batch(0, 1);
    assertThatThrownBy(() -> batch.add(0, _ -> new Payment(0, 500))).isInstanceOf(Refused.class);
  }

  @Test
  void theRepeatOfAWriteThatHasBeenForbiddenSinceGetsItsFirstResult() {
    var script = new Script(3, 2, new Lenient());
    var large = new Payment(1, 500);
    Saved first = script.await(script.space.once("key").write(large));
    AsyncSpace newer = script.deploy(new Strict());

    assertThat(script.await(newer.once("key").write(large)).version()).isEqualTo(first.version());
    assertThat(Depot.failureOf(script, newer.once("other").write(large)))
        .isInstanceOf(Refused.class);
    assertThat(script.await(newer.readAll(Match.of(Payment.class)))).containsExactly(large);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyRulesMayMakeARefusedTuple(boolean inRuns) {
    var script = new Script(3, 2, new Office(inRuns));
    script.await(script.space.write(new Till(1)));
    script.finish();

    var both = script.space.write(List.of(new Payment(1, 7), new Payment(1, 500)));
    assertThat(Depot.failureOf(script, both))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("write a Request");
    script.await(script.space.write(List.of(new Payment(1, 8), new Request(1, 600))));
    script.finish();

    assertThat(script.readAll(Paid.class))
        .containsExactlyInAnyOrder(new Paid(1, 8, false), new Paid(1, 600, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARetriedTaskIsToldSo(boolean inRuns) {
    var script = new Script(3, 1, new Office(inRuns));
    script.await(script.space.write(new Payment(1, 1)));
    script.finish();
    script.await(script.space.write(List.of(new Till(1), new Till(2))));
    script.finish();

    var retry = script.space.unpark(Optional.empty(), false);
    script.await(script.space.write(new Payment(1, 2)));
    script.await(retry);
    script.await(script.space.write(List.of(new Payment(1, 3), new Payment(2, 4))));
    script.finish();

    assertThat(script.readAll(Paid.class))
        .containsExactlyInAnyOrder(
            new Paid(1, 1, true),
            new Paid(1, 2, false),
            new Paid(1, 3, false),
            new Paid(2, 4, false));
  }

  /** It waits, after its retry, for a row that comes only once its leader has gone. */
  record Patient() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var tills = rules.table(Till.class, ids, Till::id);
      var paid = rules.bag(Paid.class, ids, Paid::id);
      rules
          .rule("pay", rules.bag(Payment.class, ids, Payment::id))
          .with(tills.slot())
          .with(rules.bag(Request.class, ids, Request::id).take(Payment::id))
          .fire((it, till, _, out) ->
              out.emit(paid, new Paid(till.get().id, it.amount, out.retried())));
    }
  }

  @Test
  void aNewLeaderKnowsOfTheRetry() {
    var script = new Script(3, 1, new Patient());
    script.await(script.space.write(List.of(new Payment(1, 1), new Request(1, 0))));
    script.finish();
    script.await(script.space.take(Match.of(Request.class), 1, Duration.ZERO));
    assertThat(script.await(script.space.unpark(Optional.empty(), false))).isOne();

    var _ = script.isolate(script.leader(script.partition(0)));
    script.await(script.space.write(List.of(new Till(1), new Request(1, 0))));
    script.finish();

    assertThat(script.readAll(Paid.class)).containsExactly(new Paid(1, 1, true));
  }

  public static final class Guarded implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Till.class, rules.hashed(Long.class), Till::id).refuseWrites(_ -> true, "do not");
    }
  }
}
