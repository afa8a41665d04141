package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.wire.space.Key;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A run may begin just as a partition gets a leader that has not loaded the program. */
class RunWithoutProgramTest {
  record Job(long queue, long number) {}

  record Worker(long queue) {}

  record Done(long queue) {}

  record Shop() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, keys, Job::queue);
      var done = rules.bag(Done.class, keys, Done::queue);
      rules
          .rule("work", rules.bag(Worker.class, keys, Worker::queue))
          .with(jobs.take(Worker::queue))
          .fire((worker, _, out) -> out.emit(done, new Done(worker.queue())));
    }
  }

  @Test
  void aReleasedLeaseIsBackInTheNextRun() {
    Script script = new Script(3, 3, new Shop());
    List<Job> jobs = LongStream.range(0, 12).mapToObj(queue -> new Job(queue, 0)).toList();
    script.await(script.space.write(jobs));
    SimNode coordinator = script.leader(script.partition(0));
    List<SimNode> others = script.cluster.nodes().stream().filter(it -> it != coordinator).toList();
    SimNode withoutProgram = others.getFirst();
    SimNode leader = others.getLast();
    int partition = script.leader(script.partition(1)) == leader ? 1 : 2;
    withoutProgram.cannotLoad = _ -> true;
    withoutProgram.kill();
    withoutProgram.start();
    script.runFor(5 * SECONDS);
    assertThat(script.leader(script.partition(partition))).isSameAs(leader);
    Job job =
        jobs.stream()
            .filter(
                it -> script.space.type("Job").partitionOf(new Key(it.queue(), 0), 3) == partition)
            .findFirst()
            .orElseThrow();
    Match<Job> match = Match.of(Job.class).at(job.queue());
    Leased<Job> held =
        script.await(script.space.lease(match, Duration.ofMinutes(5), Duration.ZERO)).orElseThrow();
    script.await(script.space.write(new Worker(job.queue())));
    script.runFor(SECONDS);

    // The coordinator must not hear of the release, so that the read is what begins the run.
    // It also lacks the last entry then, so the node without the program wins the election.
    var _ = script.world.network().cut(List.of(leader.address()), List.of(coordinator.address()));
    script.await(script.space.renew(held.lease(), Duration.ZERO));
    leader.kill();

    assertThat(script.readAll(Done.class)).containsExactly(new Done(job.queue()));
  }
}
