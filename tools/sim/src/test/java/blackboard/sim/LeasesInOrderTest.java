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
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
