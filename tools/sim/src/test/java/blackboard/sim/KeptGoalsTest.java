package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Progress;
import blackboard.client.transport.Futures;
import blackboard.sim.BurstsTest.Count;
import blackboard.sim.BurstsTest.Hopping;
import blackboard.sim.BurstsTest.Job;
import blackboard.sim.HandoversTest.Mail;
import blackboard.sim.HandoversTest.Office;
import blackboard.sim.HandoversTest.Sum;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and awaits that are shorter than what they wait for. */
class KeptGoalsTest {
  private static final int HOPS = 300;
  private static final int MOST_TRIES = 200;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedReadEndsWithinTwoRunsAndHasTheWritesBeforeIt(boolean failsOver) {
    Script script = new Script(3, 4, new Hopping(true));
    var _ = script.await(script.space.write(new Job(1, HOPS)));
    script.runFor(100 * MILLIS);
    long run = script.await(script.space.write(new Job(2, HOPS))).version();
    AsyncSpace hasty = script.space.within(Duration.ofMillis(600));
    CompletableFuture<List<Count>> read = hasty.readAll(Match.of(Count.class));
    assertThat(script.await(Futures.ended(List.of(read)))).isFalse();
    if (failsOver) script.leader(script.partition(0)).kill();

    for (int tries = 0; read.isCompletedExceptionally() && tries < MOST_TRIES; tries++) {
      String goal = ((Refused) read.exceptionNow()).goal().orElseThrow();
      // So every later run is long too.
      var _ = script.space.write(new Job(3, HOPS));
      read = hasty.keeping(goal).readAll(Match.of(Count.class));
      script.await(Futures.ended(List.of(read)));
    }

    assertThat(read.join().stream().mapToLong(Count::value).sum()).isGreaterThanOrEqualTo(2 * HOPS);
    assertThat(script.await(script.space.latestVersion(0, Duration.ZERO)).version()).isEqualTo(run);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPolledAwaitSeesThatASlowSpaceHasFinished(boolean inRuns) {
    Script script = new Script(3, 4, new Hopping(inRuns));
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(300));
    Progress progress = script.await(script.space.await(Duration.ZERO));
    assertThat(progress.finished()).isFalse();
    for (int tries = 0; !progress.finished() && tries < 20; tries++) {
      script.runFor(500 * MILLIS);
      AsyncSpace keeping = script.space.keeping(progress.goal().orElseThrow());
      progress = script.await(keeping.await(Duration.ZERO));
    }
    assertThat(progress.finished()).isTrue();
  }

  /** The goal of a count that failed in an outage. Nobody asks for a version after it. */
  private static AsyncSpace atAGoal(Script script) {
    List<Runnable> mends = awayFromCoordinator(script).stream().map(script::isolate).toList();
    var count = script.space.within(Duration.ofSeconds(8)).count(Match.of(Sum.class));
    String goal = ((Refused) Depot.failureOf(script, count)).goal().orElseThrow();
    mends.forEach(Runnable::run);
    script.rest();
    script.runFor(5 * SECONDS);
    return script.space.keeping(goal);
  }

  private static List<SimNode> awayFromCoordinator(Script script) {
    var replicas = script.placement(script.partition(0)).replicas();
    return script.cluster.nodes().stream().filter(it -> !replicas.contains(it.id())).toList();
  }

  @Test
  void aWaitAtAGoalSeesAMatchThatComesLater() {
    Script script = new Script(5, 5, new Office(false));
    AsyncSpace keeping = atAGoal(script);
    var merged = keeping.read(Match.of(Sum.class), Duration.ofSeconds(15));
    var plain = keeping.firstPage(Match.of(Mail.class), 10, Duration.ofSeconds(15));
    script.runFor(SECONDS);
    script.await(script.space.write(new Mail(1, 1), new Mail(1, 2)));
    script.runFor(SECONDS);
    assertThat(plain.getNow(null).tuples()).hasSize(2);
    script.await(script.space.write(new Sum(1, 1)));
    script.runFor(SECONDS);
    assertThat(merged).isCompletedWithValue(Optional.of(new Sum(1, 1)));
  }

  @Test
  void aRepeatGetsANewerVersionIfRestartsHaveDroppedItsOwn() {
    Script script = new Script(5, 5, new Office(false));
    AsyncSpace keeping = atAGoal(script);
    for (long round = 0; round < 40; round++) {
      long value = round << 40;
      script.await(
          script.space.write(
              LongStream.range(0, 5000)
                  .mapToObj(it -> new HandoversTest.Count(it, it * value))
                  .toList()));
    }
    SimNode coordinator = script.leader(script.partition(0));
    for (SimNode node : script.cluster.nodes()) {
      if (node.id() != coordinator.id()) {
        node.kill();
        node.start();
        script.rest();
      }
    }
    assertThat(script.await(keeping.count(Match.of(Sum.class)))).isZero();
  }

  @Test
  void aBlockingCallsRefusalKeepsItsGoalAndItsPause() {
    var refused =
        new Refused(Reason.BUSY, "later").keeping("goal").retryingAfter(Duration.ofDays(1));
    assertThatThrownBy(() -> Futures.await(CompletableFuture.failedFuture(refused)))
        .isInstanceOfSatisfying(
            Refused.class,
            it -> {
              assertThat(it.goal()).contains("goal");
              assertThat(it.retryAfter()).hasDays(1);
            });
  }

  @Test
  void anAnswerThatWasKeptForOneAwaitDoesNotEndALaterOne() {
    Script script = new Script(3, 4, new Hopping(false));
    script.finish();
    var _ = script.await(script.space.write(new Job(1, HOPS)));
    Progress early = script.await(script.space.await(Duration.ZERO));
    assertThat(early.finished()).isFalse();
    AsyncSpace keeping = script.space.keeping(early.goal().orElseThrow());
    assertThat(script.await(keeping.await(Duration.ZERO)).finished()).isFalse();
    assertThatThrownBy(() -> script.space.keeping("nonsense")).hasMessageContaining("not a goal");
  }
}
