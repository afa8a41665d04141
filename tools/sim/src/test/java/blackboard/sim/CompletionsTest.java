package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.wire.FormatLevel;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What makes a completion safe to repeat takes less room than the smallest job. */
class CompletionsTest {
  private static final long HEAP_BYTES = 2 << 20;
  private static final Duration LEASE = Duration.ofMinutes(1);

  record Job(long id) {}

  record Done(long id) {}

  private static Program queue(boolean inRuns) {
    return rules -> {
      if (inRuns) rules.inRuns();
      rules.bag(Job.class, rules.hashed(Long.class), Job::id);
      rules.bag(Done.class, rules.hashed(Long.class), Done::id);
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersThatCompleteJobsSinglyDrainAFullQueue(boolean inRuns) {
    var script = new Script(1, 2, queue(inRuns), HEAP_BYTES);
    for (long id = 0;
        script.await(script.space.write(jobs(id, 100)).handle((_, failure) -> failure == null));
        id += 100) {
      assertThat(id).isLessThan(HEAP_BYTES);
    }
    var memory = script.cluster.node(1).memory();
    long fullBytes = memory.heldBytes(Use.TUPLES);
    long left = script.await(script.space.count(Match.of(Job.class)));
    assertThat(left).isGreaterThan(20_000);

    while (left > 0) {
      List<String> leases = lease(script, 200);
      completeSingly(script, leases);
      left -= leases.size();
    }
    script.runFor(3 * SECONDS);
    assertThat(memory.heldBytes(Use.TUPLES)).isLessThan(fullBytes / 3 * 2);
  }

  @Test
  void repeatsSucceedAcrossTheUpgradeAndNewLeadersUntilTheirRepliesAreSwept() {
    var script = Script.atLevel(FormatLevel.FLOOR, 1, queue(false), 64 << 20);
    script.await(script.space.write(jobs(0, 500)));
    var completed = new ArrayList<String>();
    for (int round = 0; round < 5; round++) {
      List<String> leases = lease(script, 100);
      completeSingly(script, leases, new Done(0));
      completed.addAll(leases);
      if (round == 0) {
        script.finalizeUpgrade();
      }
      SimNode leader = script.leader(script.partition(0));
      leader.kill();
      script.runFor(100 * SECONDS);
      leader.start();
      script.rest();
      completeSingly(script, completed, new Done(0));
    }
    assertThat(script.await(script.space.count(Match.of(Done.class)))).isEqualTo(500);
    var other = script.space.complete(completed.getLast(), List.of(new Done(1)));
    assertThat(Depot.failureOf(script, other).reason()).isEqualTo(Reason.EXPIRED);

    var memory = script.cluster.node(1).memory();
    long before = memory.heldBytes(Use.TUPLES);
    script.runFor(18 * 60 * SECONDS);
    assertThat(memory.heldBytes(Use.TUPLES)).isLessThan(before - 400 * 16);
  }

  private static List<Job> jobs(long first, int count) {
    return LongStream.range(first, first + count).mapToObj(Job::new).toList();
  }

  private static List<String> lease(Script script, int most) {
    return script.await(script.space.lease(Match.of(Job.class), most, LEASE, LEASE)).stream()
        .map(Leased::lease)
        .toList();
  }

  private static void completeSingly(Script script, List<String> leases, Done... outputs) {
    script.await(
        CompletableFuture.allOf(
            leases.stream()
                .map(lease -> script.space.complete(lease, List.of(outputs)))
                .toArray(CompletableFuture[]::new)));
  }
}
