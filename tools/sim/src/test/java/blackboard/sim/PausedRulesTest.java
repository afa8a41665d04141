package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rule;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A paused rule holds only the tuples that it would fire for, and their timers go on. */
class PausedRulesTest {
  enum Kind {
    WANTED,
    UNWANTED,
    FAILING,
    LATER
  }

  record Job(long key, Kind kind) {}

  record Working(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      jobs(rules)
          .when(job -> job.kind != Kind.UNWANTED)
          .after(job -> Duration.ofSeconds(job.kind == Kind.LATER ? 40 : 0))
          .fire((job, _) -> {
            if (job.kind == Kind.FAILING) {
              throw new IllegalStateException("it fails");
            }
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tuplesThatAreParkedLeasedUnwantedOrNotDueHoldNothingUp(boolean inRuns) {
    Script script = new Script(3, 1, new Working(inRuns));
    script.await(script.space.write(Collections.nCopies(1000, new Job(1, Kind.UNWANTED))));
    script.await(script.space.write(new Job(2, Kind.FAILING), new Job(3, Kind.LATER)));
    script.finish();
    script.await(
        script.space.lease(Match.of(Job.class).at(3L), Duration.ofHours(1), Duration.ZERO));
    pause(script, true);
    assertThat(finishes(script)).isTrue();
    assertThat(script.await(script.space.unpark(Optional.empty(), true))).isOne();
    script.runFor(60 * SECONDS);
    script.await(script.space.write(new Job(4, Kind.UNWANTED), new Job(5, Kind.LATER)));
    assertThat(finishes(script)).isTrue();

    script.runFor(60 * SECONDS);
    script.await(script.space.write(new Job(4, Kind.UNWANTED)));
    assertThat(finishes(script)).as("with a timer that is due").isFalse();
    pause(script, false);
    assertThat(finishes(script)).isTrue();
  }

  @Test
  void theSpaceIsUnfinishedJustAsLongAsOneIsHeld() {
    Script script = new Script(3, 1, new Working(false));
    pause(script, true);
    script.await(script.space.write(Collections.nCopies(1000, new Job(1, Kind.UNWANTED))));
    script.await(script.space.write(new Job(2, Kind.WANTED), new Job(3, Kind.WANTED)));
    script.await(script.space.take(Match.of(Job.class).at(2L)));
    assertThat(finishes(script)).isFalse();
    script.await(
        script.space.lease(Match.of(Job.class).at(3L), Duration.ofSeconds(20), Duration.ZERO));
    assertThat(finishes(script)).isTrue();
    script.runFor(30 * SECONDS);
    assertThat(finishes(script)).isFalse();
  }

  @Test
  void aFailoverDuringAPauseDoesNotSetATimerBack() {
    Script script = new Script(3, 1, new Working(false));
    script.await(script.space.write(new Job(1, Kind.LATER)));
    pause(script, true);
    script.runFor(30 * SECONDS);
    script.leader(script.partition(0)).kill();
    script.runFor(5 * SECONDS);
    pause(script, false);
    script.runFor(12 * SECONDS);
    assertThat(script.readAll(Job.class)).isEmpty();
  }

  @Test
  void aTimerThatARuleGainsWhilePausedRuns() {
    Script script = new Script(3, 1, rules -> jobs(rules).when(_ -> false).fire((_, _) -> {}));
    script.await(script.space.write(new Job(1, Kind.LATER)));
    pause(script, true);
    script.await(script.clients.upgradeJudged(script.spec.id(), new Working(false)));
    script.runFor(45 * SECONDS);
    assertThat(finishes(script)).isFalse();
  }

  private static Rule<Job> jobs(Rules rules) {
    return rules.rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::key));
  }

  private static void pause(Script script, boolean paused) {
    script.await(script.clients.pause(script.spec, "work", paused));
    script.runFor(SECONDS);
  }

  private static boolean finishes(Script script) {
    return script.await(script.space.await(Duration.ofSeconds(3))).finished();
  }
}
