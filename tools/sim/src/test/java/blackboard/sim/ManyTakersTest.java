package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.InDoubt;
import blackboard.client.Leased;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("SameNameButDifferent") // A client's own record has the program's name.
class ManyTakersTest {
  private static final Match<Job> ANY = Match.of(Job.class);

  enum Kind {
    USUAL
  }

  record Job(long key, long rank, Kind kind) {}

  record Jobs() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, keys, Job::key);
      jobs.index().sortedBy(Job::rank);
      rules
          .rule("renew", jobs)
          .when(job -> job.rank == 0)
          .after(Duration.ofMillis(2))
          .fire((job, out) -> out.emit(jobs, job));
    }
  }

  private static List<Job> jobs(long from, long end) {
    return LongStream.range(from, end).mapToObj(it -> new Job(it, it, Kind.USUAL)).toList();
  }

  @Test
  void aKeyedTakeGetsTheFirstInAnOrderAlthoughATaskKeepsReplacingIt() {
    var script = new Script(3, 1, new Jobs());
    script.await(script.space.write(jobs(1, 20)));
    for (int i = 0; i < 10; i++) {
      script.await(script.space.write(jobs(0, 1)));
      assertThat(script.await(script.space.once("k" + i).take(ANY.orderBy("rank"))))
          .map(Job::rank)
          .contains(0L);
    }
  }

  @Test
  void keyedTakersDoNotTakeTurns() {
    var script = new Script(3, 1, new Jobs());
    script.await(script.space.write(jobs(1, 601)));
    var takes = jobs(1, 601).stream().map(it -> script.space.once("k" + it).take(ANY)).toList();
    script.runFor(SECONDS);
    assertThat(takes).allMatch(it -> it.isDone() && it.join().isPresent());
  }

  /** It has a check that the program's lacks, so its takes name their tuples. */
  static final class Stricter {
    private Stricter() {}

    record Job(long key, long rank, Kind kind) {
      Job {
        if (key < 0) throw new IllegalArgumentException("a negative key");
      }
    }
  }

  @Test
  void thoseThatNameTheirTuplesAreServedInAFewRounds() {
    var script = new Script(3, 1, new Jobs());
    script.await(script.space.write(jobs(1, 601)));
    var takes =
        jobs(1, 601).stream()
            .map(it -> script.space.once("k" + it).take(Match.of(Stricter.Job.class)))
            .toList();
    script.runFor(SECONDS);
    assertThat(takes).allMatch(it -> it.isDone() && it.join().isPresent());
  }

  @Test
  void leasesLeaveALostPartitionAndKeepNothingThere() {
    var script = new Script(5, 10, new Jobs());
    script.await(script.space.write(jobs(1, 1001)));
    List<CompletableFuture<Optional<Leased<Job>>>> takes = new ArrayList<>();
    List<SimNode> doomed = script.cluster.nodes().subList(3, 5);
    for (int i = 0; i < 300; i++) {
      takes.add(script.space.lease(ANY, Duration.ofHours(1), Duration.ofSeconds(30)));
      script.runFor(MILLIS);
      if (i == 200) doomed.forEach(SimNode::kill);
    }
    script.runFor(8 * SECONDS);
    assertThat(takes).allMatch(CompletableFuture::isDone);
    doomed.forEach(SimNode::start);
    script.runFor(10 * SECONDS);
    var all = new ArrayList<Job>();
    for (int partition = 0; partition < 10; partition++)
      all.addAll(script.await(script.space.take(ANY, 1000, Duration.ZERO)));
    takes.forEach(it -> all.add(it.join().orElseThrow().tuple()));
    assertThat(all).containsExactlyInAnyOrderElementsOf(jobs(1, 1001));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesLeaveALostPartitionAndWhatTheyTookThereReturnsOrIsListed(boolean takerDies) {
    var script = new Script(5, 10, new Jobs());
    script.await(script.space.write(jobs(1, 1001)));
    var takers = new SimClients("takers", script.world, script.cluster);
    AsyncSpace space = script.await(takers.operator().space(script.spec.name()));
    List<CompletableFuture<List<Job>>> takes = new ArrayList<>();
    List<SimNode> doomed = script.cluster.nodes().subList(3, 5);
    for (int i = 0; i < 600; i++) {
      takes.add(space.take(ANY, 1, Duration.ofSeconds(30)));
      script.runFor(MILLIS / 4);
      if (i == 400) doomed.forEach(SimNode::kill);
    }
    script.runFor(8 * SECONDS);
    assertThat(takes).allMatch(it -> it.isDone() && it.join().size() == 1);

    if (takerDies) takers.process.die(false);
    doomed.forEach(SimNode::start);
    script.runFor(30 * SECONDS);
    List<InDoubt.Item> listed = script.await(script.space.inDoubt(AsyncSpace.MAX_PAGE)).tuples();
    assertThat(listed.isEmpty()).isEqualTo(!takerDies);
    var all = new ArrayList<Record>(script.readAll(Job.class));
    listed.forEach(it -> all.add(it.tuple()));
    takes.forEach(it -> all.addAll(it.join()));
    assertThat(all).containsExactlyInAnyOrderElementsOf(jobs(1, 1001));
  }

  /** Each take has a fresh hint, and finds that its partition has just gone. */
  @Test
  void takesLeaveALostPartitionThatTheyCannotHaveReached() {
    var script = new Script(6, 2, new Jobs());
    script.await(script.space.write(jobs(1, 101)));
    List<SimNode> doomed =
        script.placement(script.partition(1)).replicas().stream()
            .map(script.cluster::node)
            .toList();
    var all = new ArrayList<>(script.await(script.space.take(ANY, 1, Duration.ZERO)));
    doomed.forEach(SimNode::kill);
    script.runFor(20 * MILLIS);
    var takes =
        IntStream.range(0, 15)
            .mapToObj(_ -> script.space.take(ANY, 1, Duration.ofSeconds(30)))
            .toList();
    script.runFor(5 * SECONDS);
    assertThat(takes).allMatch(it -> it.isDone() && it.join().size() == 1);

    doomed.forEach(SimNode::start);
    script.runFor(10 * SECONDS);
    takes.forEach(it -> all.addAll(it.join()));
    all.addAll(script.readAll(Job.class));
    assertThat(all).containsExactlyInAnyOrderElementsOf(jobs(1, 101));
  }

  @Test
  void takesThatLookTogetherDoNotWaitForALostPartition() {
    var script = new Script(6, 2, new Jobs());
    script.await(script.space.write(jobs(1, 101)));
    script.placement(script.partition(1)).replicas().forEach(id -> script.cluster.node(id).kill());
    script.runFor(SECONDS);
    var takes =
        IntStream.range(0, 15).mapToObj(_ -> script.space.take(ANY, 1, Duration.ZERO)).toList();
    script.runFor(SECONDS / 2);

    assertThat(takes).allMatch(it -> it.isDone() && it.join().size() == 1);
  }
}
