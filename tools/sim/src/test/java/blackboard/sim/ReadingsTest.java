package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.agent.Readings;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What nodes measure for their metrics, against the simulator's clock. */
class ReadingsTest {
  record Job(long id) {}

  record Sum(long id, long amount) {}

  record Queues(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      rules.bag(Job.class, ids, Job::id);
      rules.bag(Sum.class, ids, Sum::id).merge((a, b) -> new Sum(a.id(), a.amount() + b.amount()));
    }
  }

  private static Readings.Space atLeader(Script script) {
    return script.leader(script.partition(0)).readings().spaces().getFirst();
  }

  private static long ageSeconds(Script script, String bag) {
    return Math.round(atLeader(script).bagAgesMillis().getOrDefault(bag, -1000L) / 1e3);
  }

  @Test
  void theOldestTupleCountsWhereverItLiesAndWhoeverLeads() {
    var script = new Script(3, 1, new Queues(false));
    assertThat(ageSeconds(script, "Job")).isZero();
    script.await(script.space.write(List.of(new Job(500), new Sum(1, 1))));
    script.runFor(5 * SECONDS);
    assertThat(ageSeconds(script, "Job")).isEqualTo(5);
    script.runFor(35 * SECONDS);
    script.await(script.space.write(LongStream.range(0, 200).mapToObj(Job::new).toList()));
    script.await(script.space.write(List.of(new Sum(1, 1), new Sum(2, 1))));
    script.runFor(21 * SECONDS);
    assertThat(ageSeconds(script, "Job")).isEqualTo(61);
    assertThat(ageSeconds(script, "Sum")).isEqualTo(61);

    SimNode deposed = script.leader(script.partition(0));
    var _ = script.isolate(deposed);
    script.runFor(10 * SECONDS);
    assertThat(deposed.readings().spaces().getFirst().bagAgesMillis()).isEmpty();
    assertThat(ageSeconds(script, "Job")).isBetween(60L, 71L);

    script.await(script.space.take(Match.of(Job.class).where("id", 500L), Duration.ZERO));
    script.runFor(SECONDS);
    assertThat(ageSeconds(script, "Job")).isBetween(21L, 32L);
  }

  @Test
  void aSlowLinkShowsInTheDelaysOfCommitsAndRuns() {
    var script = new Script(3, 2, new Queues(true));
    script.cluster.nodes().forEach(it -> script.world.network().delay(it.address(), 15 * MILLIS));
    script.runFor(15 * SECONDS);
    var delays = atLeader(script).delays();
    long commits = -LongStream.of(delays.commits.counts()).sum();
    double commitSeconds = -delays.commits.sumSeconds();
    long runs = -LongStream.of(delays.runs.counts()).sum();
    double runSeconds = -delays.runs.sumSeconds();

    for (long id = 0; id < 5; id++) {
      script.await(script.space.write(List.of(new Job(id))));
      script.runFor(2 * SECONDS);
    }

    commits += LongStream.of(delays.commits.counts()).sum();
    assertThat((commitSeconds + delays.commits.sumSeconds()) / commits).isBetween(0.03, 0.1);
    assertThat(runs + LongStream.of(delays.runs.counts()).sum()).isEqualTo(5);
    assertThat((runSeconds + delays.runs.sumSeconds()) / 5).isBetween(0.03, 1.0);
  }
}
