package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pause between a job's attempts keeps workers from it, and no rule. */
class RetryPausesTest {
  private static final Duration PAUSE = Duration.ofSeconds(40);
  private static final Duration TERM = Duration.ofSeconds(8);
  private static final int KEYS = 2;

  record Job(long key, long id, Instant deadline) {}

  record Cancel(long key, long jobsKey) {}

  record Ended(long key, String how) {}

  record Jobs(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.ranged(KEYS);
      var ended = rules.bag(Ended.class, keys, Ended::key);
      var jobs = rules.bag(Job.class, keys, Job::key).leasedInOrder();
      jobs.retry(5, PAUSE, ended, job -> new Ended(job.key, "given up"));
      rules
          .rule("deadline", jobs)
          .at(Job::deadline)
          .fire((job, out) -> out.emit(ended, new Ended(job.key, "late")));
      rules
          .rule("cancel", rules.bag(Cancel.class, keys, Cancel::key))
          .with(jobs.take(Cancel::jobsKey))
          .fire((_, job, out) -> out.emit(ended, new Ended(job.key, "cancelled")));
    }
  }

  private Script script;

  private void write(long id, long dueSeconds) {
    var now = Instant.ofEpochMilli(script.clients.process.epochMillis());
    script.await(script.space.write(new Job(0, id, now.plusSeconds(dueSeconds))));
  }

  private List<Leased<Job>> lease() {
    return script.await(script.space.lease(Match.of(Job.class), 1, TERM, Duration.ZERO));
  }

  private void leaseAndGiveBack() {
    script.await(script.space.renew(lease().getFirst().lease(), Duration.ZERO));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aDeadlineFiresInThePauseAndFreesTheNextJob(boolean inRuns, boolean leaderChanges) {
    script = new Script(3, KEYS, new Jobs(inRuns));
    write(1, 5);
    write(2, 1000);
    leaseAndGiveBack();
    assertThat(lease()).isEmpty();
    if (leaderChanges) {
      SimNode leader = script.leader(script.partition(0));
      leader.kill();
      leader.start();
    }
    script.runFor(8 * SECONDS);

    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(0, "late"));
    assertThat(lease()).map(it -> it.tuple().id).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadlineThatPassedInTheLeaseFiresAsThePauseBegins(boolean inRuns) {
    script = new Script(3, KEYS, new Jobs(inRuns));
    write(1, 4);
    assertThat(lease()).hasSize(1);
    script.runFor(7 * SECONDS);
    assertThat(script.readAll(Ended.class)).isEmpty();
    script.runFor(2 * SECONDS);

    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(0, "late"));
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,1", "true,0", "true,1"})
  void aRuleThatWaitedForTheLeaseTakesTheJobInThePause(boolean inRuns, long cancelsKey) {
    script = new Script(3, KEYS, new Jobs(inRuns));
    write(1, 1000);
    String lease = lease().getFirst().lease();
    script.await(script.space.write(new Cancel(cancelsKey, 0)));
    script.finish();
    assertThat(script.readAll(Ended.class)).isEmpty();
    script.await(script.space.renew(lease, Duration.ZERO));
    script.finish();
    assertThat(script.readAll(Ended.class)).containsExactly(new Ended(0, "cancelled"));

    script.runFor(PAUSE.toNanos() + SECONDS);
    assertThat(lease()).isEmpty();
  }
}
