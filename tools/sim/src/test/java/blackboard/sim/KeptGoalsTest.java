package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Progress;
import blackboard.client.transport.Futures;
import blackboard.sim.BurstsTest.Count;
import blackboard.sim.BurstsTest.Hopping;
import blackboard.sim.BurstsTest.Job;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
