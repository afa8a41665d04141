package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.program.Schema;
import blackboard.sim.RetriedJobs.Ended;
import blackboard.sim.RetriedJobs.Job;
import blackboard.sim.RetriedJobs.Jobs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetriesTest {
  private static final Duration TERM = Duration.ofSeconds(1);
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final Match<Job> JOBS = Match.of(Job.class).at(1L);
  private static final Job FIRST = new Job(1, 10);
  private static final Job SECOND = new Job(1, 11);

  private static List<Leased<Job>> lease(Script script, Duration wait) {
    return script.await(script.space.lease(JOBS, 1, TERM, wait));
  }

  private static void failAllAttempts(Script script) {
    for (int attempt = 1; attempt <= RetriedJobs.ATTEMPTS; attempt++) {
      Leased<Job> held = lease(script, WAIT).getFirst();
      assertThat(held.tuple()).isEqualTo(FIRST);
      assertThat(held.deliveries()).isEqualTo(attempt);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausesDoubleAndOutlastALeaderAndThenTheJobIsGivenUp(boolean inRuns) {
    Script script = new Script(3, 1, new Jobs(inRuns, false, 10_000));
    script.await(script.space.write(FIRST));
    script.await(script.space.renew(lease(script, ZERO).getFirst().lease(), ZERO));
    assertThat(lease(script, Duration.ofSeconds(9))).isEmpty();
    Leased<Job> second = lease(script, Duration.ofSeconds(3)).getFirst();

    script.runFor(2 * SECONDS);
    script.leader(script.partition(0)).kill();
    var late = new Completion(second.lease(), List.of(new Ended(10, true)));
    assertThat(script.await(script.space.complete(List.of(late)))).containsExactly(second.lease());
    assertThat(lease(script, Duration.ofSeconds(15))).isEmpty();
    assertThat(lease(script, Duration.ofSeconds(8)))
        .extracting(Leased::deliveries)
        .containsExactly(3);
    assertThat(script.readAll(Ended.class)).isEmpty();

    assertThat(lease(script, Duration.ofSeconds(3))).isEmpty();
    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(10, false));
    assertThat(script.readAll(Job.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inOrderTheNextJobWaitsUntilTheFirstIsGivenUp(boolean inRuns) {
    Script script = new Script(3, 3, new Jobs(inRuns, true, 1000));
    script.await(script.space.write(FIRST, SECOND));
    failAllAttempts(script);
    assertThat(lease(script, Duration.ofSeconds(3)))
        .extracting(Leased::tuple)
        .containsExactly(SECOND);
    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(10, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueAJobFailsThoughItsLastWorkerSucceedsJustTooLate(boolean inRuns) {
    Script script = new Script(3, 1, new Jobs(inRuns, false, 0));
    script.await(script.space.write(FIRST));
    for (int attempt = 1; attempt < RetriedJobs.ATTEMPTS; attempt++) {
      assertThat(lease(script, WAIT)).hasSize(1);
    }
    Leased<Job> last = lease(script, WAIT).getFirst();
    script.runFor(2 * TERM.toNanos());

    var success = new Completion(last.lease(), List.of(new Ended(10, true)));
    assertThat(script.await(script.space.complete(List.of(success)))).containsExactly(last.lease());
    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(10, false));
  }

  @Test
  void whileItsRuleIsPausedASpentJobIsNotLeasedAgain() {
    Script script = new Script(1, 1, new Jobs(false, false, 0));
    var paused = script.await(script.clients.pause(script.spec, "give up Job", true));
    script.await(script.clients.operator().awaitRevision(paused));
    script.await(script.space.write(FIRST));
    assertThat(script.await(script.space.await(TERM)).finished()).isTrue();
    failAllAttempts(script);
    assertThat(lease(script, Duration.ofSeconds(5))).isEmpty();
    assertThat(script.await(script.space.await(TERM)).finished()).isFalse();

    script.await(script.clients.pause(script.spec, "give up Job", false));
    script.finish();
    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(10, false));
  }

  @Test
  void aNegativePauseIsRefused() {
    assertThatThrownBy(() -> Schema.of(new Jobs(false, false, -1), null))
        .hasMessageContaining("from 0 to an hour");
  }
}
