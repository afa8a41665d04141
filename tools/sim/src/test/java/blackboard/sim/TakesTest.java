package blackboard.sim;

import static blackboard.sim.Depot.JOBS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.sim.Depot.Job;
import blackboard.sim.Depot.Payment;
import blackboard.sim.Depot.Rate;
import blackboard.sim.Depot.Request;
import blackboard.sim.Depot.Total;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Takes against runs, and against callers that leave. */
class TakesTest {
  private static final Duration LONG = Duration.ofHours(1);

  @Test
  void inRunsATakeSeesEveryWriteAcknowledgedBeforeItAndWhatRulesMadeOfThem() {
    Script script = new Script(3, 3, new Depot(true));
    Match<Rate> rate = Match.of(Rate.class).at(1L);
    for (long id = 0; id < 12; id++) {
      script.await(script.space.write(new Rate(1, 100), new Total(1, 100)));
      script.finish();
      AsyncSpace space = id % 2 == 0 ? script.space : script.space.once("total " + id);
      script.await(script.space.write(new Payment(id, 1, 5)));
      assertThat(script.await(space.take(Match.of(Total.class)))).contains(new Total(1, 105));
      script.await(script.space.write(new Rate(1, 200)));
      assertThat(script.await(script.space.take(rate))).contains(new Rate(1, 200));
      script.await(script.space.write(new Rate(1, 300)));
      script.finish();
      script.await(script.space.remove(rate, 0));
      assertThat(script.await(script.space.take(rate))).isEmpty();
    }
  }

  @Test
  void aTakeThatIsCancelledWhileItQueuesForARunTakesNothing() {
    Script script = new Script(3, 1, new Depot(true));
    // Under a key nothing is given back, so only the withdrawal can save the tuple.
    CompletableFuture<?> take = queueForALongRun(script, script.space.once("k"));
    take.cancel(false);
    script.runFor(100 * MILLIS);
    Depot.endLongRun(script);

    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 7));
  }

  @Test
  void aTakeWhoseClientClosesTakesNothing() {
    Script script = new Script(3, 1, new Depot(true));
    var other = new SimClients("other", script.world, script.cluster);
    var _ = queueForALongRun(script, script.await(other.operator().space("test")));
    other.operator().close();
    script.runFor(100 * MILLIS);
    Depot.endLongRun(script);

    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 7));
  }

  @Test
  void aTakeWhoseClientIsSilentForHalfASecondTakesNothing() {
    Script script = new Script(3, 1, new Depot(true));
    var other = new SimClients("other", script.world, script.cluster);
    var _ = queueForALongRun(script, script.await(other.operator().space("test")).within(LONG));
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    var _ = script.world.network().cut(List.of("other"), nodes);
    script.runFor(500 * MILLIS);
    Depot.endLongRun(script);

    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 7));
  }

  @Test
  void aTakeThatStaysGetsItsTupleAfterALongRun() {
    for (boolean keyed : List.of(false, true)) {
      Script script = new Script(3, 1, new Depot(true));
      var take = queueForALongRun(script, keyed ? script.space.once("k") : script.space);
      script.runFor(100 * SECONDS);
      Depot.endLongRun(script);

      assertThat(script.await(take)).containsExactly(new Job(1, 7));
      assertThat(script.readAll(Job.class)).isEmpty();
    }
  }

  @Test
  void aTakerThatWasOnlySilentGetsItsTuple() {
    Script script = new Script(3, 1, new Depot(true));
    var take = queueForALongRun(script, script.space);
    Runnable mend =
        script
            .world
            .network()
            .cut(
                List.of("clients"), script.cluster.nodes().stream().map(SimNode::address).toList());
    script.runFor(600 * MILLIS);
    mend.run();
    Depot.endLongRun(script);
    assertThat(script.await(take)).containsExactly(new Job(1, 7));
  }

  @Test
  void aTakeThatARunOutlastsIsRefusedAndTakesNothingLater() {
    Script script = new Script(3, 1, new Depot(true));
    var take = script.space.within(Duration.ofSeconds(8)).take(JOBS, Duration.ofSeconds(5));
    script.runFor(SECONDS);
    Depot.beginLongRun(script, new Request(7, 1));
    script.await(script.space.write(new Job(1, 8)));

    assertThat(Depot.failureOf(script, take)).isInstanceOf(Refused.class);
    Depot.endLongRun(script);
    assertThat(script.readAll(Job.class)).hasSize(2);
  }

  @Test
  void aTupleThatIsTakenJustAsItsCallerLeavesGoesBack() {
    Script script = new Script(3, 1, new Depot(false));
    String watch = script.await(script.space.watch(JOBS));
    script.await(script.space.write(new Job(1, 1), new Rate(1, 100), new Rate(2, 100)));
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    Runnable mend = script.world.network().cut(nodes, List.of("clients"));
    List<CompletableFuture<?>> takes =
        List.of(
            script.space.take(JOBS),
            script.space.take(Match.of(Rate.class).at(1L)),
            script.space.take(Match.of(Rate.class).at(2L)));
    script.runFor(100 * MILLIS);
    var newer = script.space.write(new Rate(2, 200));
    script.runFor(100 * MILLIS);
    takes.forEach(take -> take.cancel(false));
    mend.run();
    script.await(newer);
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 1));
    assertThat(script.readAll(Rate.class)).containsExactly(new Rate(1, 100), new Rate(2, 200));
    assertThat(script.await(script.space.poll(watch, Job.class, Duration.ZERO)).tuples())
        .hasSize(1);
  }

  record Reading(long sensor, long value) {}

  @Test
  void aTupleThatGoesBackIsMergedAsTheOlder() {
    Program latest =
        rules ->
            rules
                .bag(Reading.class, rules.hashed(Long.class), Reading::sensor)
                .merge((_, arrived) -> arrived);
    Script script = new Script(3, 1, latest);
    script.await(script.space.write(new Reading(1, 100)));
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    Runnable mend = script.world.network().cut(nodes, List.of("clients"));
    var take = script.space.take(Match.of(Reading.class).at(1L));
    script.runFor(100 * MILLIS);
    var newer = script.space.write(new Reading(1, 200));
    script.runFor(100 * MILLIS);
    take.cancel(false);
    mend.run();
    script.await(newer);
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Reading.class)).containsExactly(new Reading(1, 200));
  }

  /** The take waits, and its match appears in a run that goes on. */
  private static CompletableFuture<List<Job>> queueForALongRun(Script script, AsyncSpace space) {
    var take = space.take(JOBS, 1, LONG);
    script.runFor(SECONDS);
    Depot.beginLongRun(script, new Request(7, 1));
    assertThat(take).isNotDone();
    return take;
  }
}
