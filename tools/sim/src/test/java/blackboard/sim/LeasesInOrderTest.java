package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeasesInOrderTest {
  private static final Duration TERM = Duration.ofSeconds(60);
  private static final Match<Status> ANY = Match.of(Status.class);
  private static final Status WAITING = new Status(1, "WAITING");
  private static final Status PAID = new Status(1, "PAID");
  private static final Status OTHER = new Status(2, "PAID");

  record Status(long order, String text) {}

  record Orders(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      rules.bag(Status.class, rules.hashed(Long.class), Status::order).leasedInOrder();
    }
  }

  interface Picky {
    record Status(long order, String text) {
      public Status {
        if (text.equals("WAITING")) throw new IllegalArgumentException("unknown status");
      }
    }
  }

  private static Script withThree(boolean inRuns) {
    Script script = new Script(3, 1, new Orders(inRuns));
    script.await(script.space.write(WAITING, PAID, OTHER));
    return script;
  }

  private static List<Leased<Status>> lease(Script script, int most) {
    return script.await(script.space.lease(ANY, most, TERM, ZERO));
  }

  private static List<String> complete(Script script, List<Leased<Status>> held) {
    return script.await(
        script.space.complete(
            held.stream().map(it -> new Completion(it.lease(), List.of())).toList()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadWorkersTupleComesBackBeforeTheYoungerOnes(boolean inRuns) {
    Script script = withThree(inRuns);
    assertThat(lease(script, 1)).extracting(Leased::tuple).containsExactly(WAITING);
    script.leader(script.partition(0)).kill();

    assertThat(script.await(script.space.take(ANY, 9, ZERO))).containsExactly(OTHER);
    assertThat(lease(script, 9)).isEmpty();
    script.runFor(70 * SECONDS);

    List<Leased<Status>> again = lease(script, 9);
    assertThat(again).extracting(Leased::tuple).containsExactly(WAITING, PAID);
    assertThat(complete(script, again.reversed())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCompletionPassesAnOlderTuple(boolean inRuns) {
    Script script = withThree(inRuns);
    List<Leased<Status>> first = lease(script, 3);
    script.await(script.space.renew(first.getFirst().lease(), ZERO));
    assertThat(lease(script, 3)).isEmpty();
    assertThat(complete(script, first.subList(1, 3))).containsExactly(first.get(1).lease());

    List<Leased<Status>> second = lease(script, 3);
    var early = script.space.complete(second.get(1).lease(), List.of());
    script.runFor(SECONDS);
    assertThat(early).isNotDone();
    assertThat(complete(script, second.subList(0, 1))).isEmpty();
    script.await(early);
    assertThat(script.readAll(Status.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLeasePassesATupleThatATakerMayGiveBack(boolean inRuns) {
    Script script = withThree(inRuns);
    var take = script.space.takeFor(ANY.at(1L), 1, Optional.empty(), ZERO);
    var lease = script.space.lease(ANY.at(1L), TERM, TERM);
    script.await(take).keep(0);
    assertThat(script.await(lease).orElseThrow().tuple()).isEqualTo(WAITING);
  }

  @Test
  void takersAtOneKeyDoNotNeedARunEach() {
    Script script = new Script(3, 1, new Orders(true));
    long first = script.await(script.space.write(Collections.nCopies(30, PAID))).version();
    var takes = Stream.generate(() -> script.space.take(ANY.at(1L))).limit(30).toList();
    takes.forEach(it -> assertThat(script.await(it)).isPresent());
    assertThat(script.await(script.space.freshVersion()).version()).isLessThan(first + 10);
  }

  record Unordered(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      rules.bag(Status.class, rules.hashed(Long.class), Status::order);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderThatIsDeployedLaterVoidsNoLease(boolean inRuns) {
    Script script = new Script(3, 1, new Unordered(inRuns));
    script.await(script.space.write(WAITING, PAID));
    var held = script.await(script.space.lease(ANY.where("text", "PAID"), 1, TERM, ZERO));
    var _ = script.deploy(new Orders(inRuns));
    assertThat(complete(script, held)).isEmpty();
    assertThat(script.readAll(Status.class)).containsExactly(WAITING);
  }

  record Abandoned(long order, String text) {}

  record Retried(boolean inRuns, int attempts) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var orders = rules.hashed(Long.class);
      var abandoned = rules.bag(Abandoned.class, orders, Abandoned::order);
      rules
          .bag(Status.class, orders, Status::order)
          .leasedInOrder()
          .retry(
              attempts, Duration.ofMillis(100), abandoned, it -> new Abandoned(it.order, it.text));
    }
  }

  enum Ending {
    RELEASED_TOGETHER,
    RELEASED_ONE_BY_ONE,
    RELEASED_BACKWARDS,
    EXPIRED
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheFailingTupleOfABatchUsesUpItsAttempts(Ending ending) {
    for (var program :
        List.of(new Retried(false, 1), new Retried(false, 3), new Retried(true, 2))) {
      Script script = new Script(3, 1, program);
      script.await(script.space.write(PAID, WAITING, PAID, PAID));
      for (int attempt = 0; attempt < program.attempts; attempt++) {
        var batch = script.await(script.space.lease(ANY, 9, Duration.ofSeconds(3), TERM));
        assertThat(complete(script, batch.subList(0, batch.size() - 3))).isEmpty();
        List<String> rest = batch.stream().skip(batch.size() - 3).map(Leased::lease).toList();
        Consumer<String> release =
            it -> {
              script.await(script.space.renew(it, ZERO));
              script.runFor(SECONDS / 4);
            };
        switch (ending) {
          case RELEASED_TOGETHER -> script.await(script.space.renew(rest, ZERO));
          case RELEASED_ONE_BY_ONE -> rest.forEach(release);
          case RELEASED_BACKWARDS -> rest.reversed().forEach(release);
          case EXPIRED -> script.runFor(4 * SECONDS);
        }
      }
      script.runFor(SECONDS);
      assertThat(script.readAll(Abandoned.class)).containsExactly(new Abandoned(1, "WAITING"));
      assertThat(lease(script, 9)).extracting(Leased::tuple).containsExactly(PAID, PAID);
    }
  }

  /** Leases three jobs at a key. The first's lease is renewed, and the others' run out. */
  private static Leased<Status> outlastTwoYoungerLeases(Script script) {
    script.await(script.space.write(PAID, WAITING, PAID));
    var batch = script.await(script.space.lease(ANY, 3, Duration.ofSeconds(3), TERM));
    script.await(script.space.renew(batch.getFirst().lease(), TERM));
    script.runFor(4 * SECONDS);
    assertThat(complete(script, batch.subList(1, 2))).hasSize(1);
    return batch.getFirst();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aLeaseThatEndsBeforeAnOlderOneIsCompletedIsAnAttempt(boolean inRuns, boolean failsOver) {
    Script script = new Script(3, 1, new Retried(inRuns, 1));
    Leased<Status> oldest = outlastTwoYoungerLeases(script);
    for (int i = 0; i < 2; i++) {
      script.runFor(40 * SECONDS);
      script.await(script.space.renew(oldest.lease(), TERM));
    }
    if (failsOver) script.leader(script.partition(0)).kill();
    assertThat(complete(script, List.of(oldest))).isEmpty();
    script.runFor(SECONDS);

    assertThat(script.readAll(Abandoned.class)).containsExactly(new Abandoned(1, "WAITING"));
    assertThat(lease(script, 3)).extracting(Leased::tuple).containsExactly(PAID);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aLeaseThatEndsBeforeAnOlderOneFailsIsNoAttempt(boolean inRuns, boolean isReleased) {
    Script script = new Script(3, 1, new Retried(inRuns, 1));
    Leased<Status> oldest = outlastTwoYoungerLeases(script);
    if (isReleased) script.await(script.space.renew(oldest.lease(), ZERO));
    script.runFor((isReleased ? 1 : 60) * SECONDS);

    assertThat(script.readAll(Abandoned.class)).containsExactly(new Abandoned(1, "PAID"));
    assertThat(lease(script, 3)).extracting(Leased::tuple).containsExactly(WAITING, PAID);
  }

  @Test
  void aCompletionWakesTheWorkerThatWaitsBehindIt() {
    Script script = withThree(false);
    List<Leased<Status>> held = lease(script, 1);
    var waiting = script.space.lease(ANY.at(1L), TERM, TERM);
    script.runFor(SECONDS);
    assertThat(waiting).isNotDone();

    assertThat(complete(script, held)).isEmpty();
    script.runFor(SECONDS);
    assertThat(waiting.resultNow().orElseThrow().tuple()).isEqualTo(PAID);
  }

  @Test
  void aTupleThatTheCallerDoesNotWantHoldsUpItsKey() {
    Script script = withThree(false);
    assertThat(script.await(script.space.take(ANY.where("text", "PAID"), 9, ZERO)))
        .containsExactly(OTHER);

    script.await(script.space.write(OTHER));
    assertThat(script.await(script.space.take(Match.of(Picky.Status.class), 9, ZERO)))
        .containsExactly(new Picky.Status(2, "PAID"));
    assertThat(script.readAll(Status.class)).containsExactly(WAITING, PAID);
  }
}
