package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A call is retried for its timeout on top of its wait, at whichever step the outage finds it. */
class WaitsOutlastOutagesTest {
  record Job(long id) {}

  record Jobs(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      rules.bag(Job.class, rules.hashed(Long.class), Job::id);
    }
  }

  record Shelves() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Job.class, rules.ranged(PARTITIONS), Job::id);
    }
  }

  private static final int PARTITIONS = 20;
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final Match<Job> ANY = Match.of(Job.class);

  private static <T> T acrossAnOutage(
      Script script, Function<AsyncSpace, CompletableFuture<T>> call) {
    script.cluster.nodes().forEach(SimNode::kill);
    var result = call.apply(script.space.within(Duration.ofSeconds(1)));
    script.runFor(15 * SECONDS);
    assertThat(result).isNotDone();
    script.cluster.nodes().forEach(SimNode::start);
    script.await(script.space.write(new Job(7)));
    return script.await(result);
  }

  private static void assertFindsTheJob(
      Script script, Function<AsyncSpace, CompletableFuture<Optional<Job>>> call) {
    Optional<Job> found = acrossAnOutage(script, call);
    assertThat(found).contains(new Job(7));
  }

  private static Script start(boolean inRuns) {
    var script = new Script(3, 3, new Jobs(inRuns));
    script.finish();
    return script;
  }

  @Test
  void aTakeAtAnyKey() {
    assertFindsTheJob(start(false), it -> it.take(ANY, WAIT));
  }

  @Test
  void aTakeAtOneKey() {
    assertFindsTheJob(start(false), it -> it.take(ANY.at(7L), WAIT));
  }

  @Test
  void aTakeUnderAnIdempotencyKey() {
    assertFindsTheJob(start(false), it -> it.once("k").take(ANY, WAIT));
  }

  @Test
  void aTakeDoesNotFollowAnOldHintToALostPartition() {
    var script = new Script(5, PARTITIONS, new Shelves());
    script.finish();
    List<Integer> spared = script.placement(script.partition(0)).holders();
    List<SimNode> doomed =
        script.cluster.nodes().stream().filter(node -> !spared.contains(node.id())).toList();
    List<Integer> doomedIds = doomed.stream().map(SimNode::id).toList();
    int lost =
        IntStream.range(0, PARTITIONS)
            .filter(it -> script.placement(script.partition(it)).holders().containsAll(doomedIds))
            .findFirst()
            .orElseThrow();
    script.await(script.space.write(Collections.nCopies(10, new Job(lost))));
    script.await(script.space.take(ANY, WAIT));
    script.runFor(SECONDS);
    doomed.forEach(SimNode::kill);
    script.await(script.space.write(new Job(0)));
    var take = script.space.take(ANY, WAIT);
    script.runFor(5 * SECONDS);

    assertThat(take).isCompletedWithValue(Optional.of(new Job(0)));
  }

  @Test
  void aReadInRuns() {
    assertFindsTheJob(start(true), it -> it.read(ANY, WAIT));
  }

  @Test
  void aPollOfAWatch() {
    Script script = start(false);
    var cursor = script.await(script.space.watch(ANY));

    assertThat(acrossAnOutage(script, it -> it.poll(cursor, Job.class, WAIT)).tuples())
        .containsExactly(new Job(7));
  }
}
