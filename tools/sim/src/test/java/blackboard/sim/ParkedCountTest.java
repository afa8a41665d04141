package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that lacks the effect of a failed task must say so, or it would be taken for exact. */
class ParkedCountTest {
  private static final int JOBS = 12;

  record Divisor(long key, long value) {}

  record Job(long key) {}

  record Dividing(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      var divisors = rules.table(Divisor.class, keys, Divisor::key);
      rules
          .rule("divide", rules.bag(Job.class, keys, Job::key))
          .with(divisors.existing(Job::key))
          .fire(
              (job, divisor, _) -> divisor.set(new Divisor(job.key(), 1 / divisor.get().value())));
    }
  }

  private final Map<Long, Long> announced = new TreeMap<>();
  private final Map<Long, Long> jobsLeft = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachVersionIsAnnouncedWithTheTasksThatAreParkedInIt(boolean inRuns) {
    Script script = new Script(3, 3, new Dividing(inRuns));
    for (long key = 0; key < JOBS; key++) {
      script.await(script.space.write(new Divisor(key, 0), new Job(key)));
    }
    script.finish();
    script.await(script.space.freshVersion());
    follow(script, 0);
    for (int step = 0; step < 50 * (JOBS + 2); step++) {
      if (step % 50 == 0) {
        script.await(script.space.write(new Divisor(step / 50, 1)));
      } else if (step % 50 == 25) {
        var _ = script.space.unpark(Optional.empty(), false);
      }
      var _ =
          script
              .space
              .page(Match.of(Job.class), JOBS, Optional.empty())
              .thenAccept(page -> jobsLeft.put(page.version(), (long) page.tuples().size()));
      script.runFor(2 * MILLIS);
    }

    jobsLeft.keySet().retainAll(announced.keySet());
    assertThat(jobsLeft.values()).contains(0L, JOBS / 2L, (long) JOBS);
    assertThat(announced).containsAllEntriesOf(jobsLeft);
  }

  @Test
  void allParkedTasksOfAPartitionCanBeListed() {
    Script script = new Script(1, 1, new Dividing(false));
    int count = 2500;
    script.await(
        script.space.write(
            LongStream.range(0, count).mapToObj(key -> new Divisor(key, 0)).toList()));
    script.await(script.space.write(LongStream.range(0, count).mapToObj(Job::new).toList()));
    script.finish();
    assertThat(script.await(script.space.parked(count + 1)).tasks())
        .hasSize(count)
        .doesNotHaveDuplicates();
    assertThat(script.await(script.space.parked(1500)).tasks()).hasSize(1500);
  }

  private void follow(Script script, long least) {
    var _ =
        script
            .space
            .latestVersion(least, Duration.ofSeconds(1))
            .thenAccept(newest -> {
              announced.put(newest.version(), newest.parked());
              follow(script, newest.version() + 1);
            });
  }
}
