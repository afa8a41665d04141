package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Page;
import blackboard.client.Stats;
import blackboard.client.deploy.Deployer;
import blackboard.core.limits.Limits;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexesTest {
  private static final Match<Job> RED = Match.of(Job.class).where(Job::team, "red");
  private static final Match<Job> RED_BY_DUE = RED.orderBy(Job::due);

  record Job(long id, String team, int due) {}

  record Jobs(boolean inRuns, boolean indexed) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::id);
      if (indexed) jobs.index().on(Job::team).sortedBy(Job::due);
    }
  }

  record Plain() implements Program {
    record Stop(long id) {}

    record Trip(long id, Plain.Stop stop) {}

    @Override
    public void define(Rules rules) {
      rules.table(Plain.Trip.class, rules.hashed(Long.class), Plain.Trip::id);
    }
  }

  record Grown() implements Program {
    record Stop(long id, long tip) {}

    record Trip(long id, Grown.Stop stop, String team, long due) {}

    @Override
    public void define(Rules rules) {
      var trips = rules.table(Grown.Trip.class, rules.hashed(Long.class), Grown.Trip::id);
      trips.index().on(Grown.Trip::team).sortedBy(Grown.Trip::due);
    }
  }

  @Test
  void fieldsThatFollowANestedRecordsGrowthCanBeIndexed() {
    Script script = new Script(1, 2, new Plain());
    var space = script.deploy(new Grown());
    var late = new Grown.Trip(1, new Grown.Stop(1, 0), "red", 9);
    var early = new Grown.Trip(2, new Grown.Stop(1, 500), "red", 3);
    script.await(space.write(late, early, new Grown.Trip(3, new Grown.Stop(1, 0), "blue", 1)));
    var red = Match.of(Grown.Trip.class).where(Grown.Trip::team, "red").orderBy(Grown.Trip::due);
    assertThat(script.await(space.readAll(red))).containsExactly(early, late);
  }

  record Look(long id, long job) {}

  /** Jobs lie in the first partition, and tasks of the second read them. */
  record Looking() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(40);
      var jobs = rules.table(Job.class, ids, Job::id);
      jobs.index().on(Job::team).sortedBy(Job::due);
      rules
          .rule("look", rules.bag(Look.class, ids, Look::id))
          .with(jobs.slot(Look::job))
          .fire((_, _, _) -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOrderedTakePassesNoMatchThatATaskHasReserved(int reserved) {
    Script script = new Script(3, 2, new Looking());
    List<Job> jobs = IntStream.range(0, 10).mapToObj(i -> new Job(i, "red", i)).toList();
    script.await(script.space.write(jobs));
    for (int round = 0; round < 40; round++) {
      var looks = script.space.write(new Look(20, reserved));
      var more = looks.thenCompose(_ -> script.space.write(new Look(21, reserved)));
      script.runFor(round * Timeline.MILLIS / 4);
      List<Job> taken = script.await(script.space.take(RED_BY_DUE, 3, Duration.ZERO));
      assertThat(taken).isNotEmpty().isEqualTo(jobs.subList(0, taken.size()));
      script.await(more);
      script.await(script.space.write(taken));
    }
  }

  private static List<Job> jobs(int from, int end) {
    return IntStream.range(from, end)
        .mapToObj(i -> new Job(i, i % 3 == 0 ? "red" : "blue", i * 7919 % 100_003 - 50_000))
        .toList();
  }

  private static List<Job> redByDue(List<Job> jobs) {
    return jobs.stream()
        .filter(it -> it.team.equals("red"))
        .sorted(comparingInt(Job::due))
        .toList();
  }

  private static void fill(Script script, int count) {
    for (int at = 0; at < count; at += 1000) {
      script.await(script.space.write(jobs(at, at + 1000)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesAreInOrderAndOfOneSnapshot(boolean inRuns) {
    Script script = new Script(3, 5, new Jobs(inRuns, true));
    fill(script, 1000);
    List<Job> all = redByDue(jobs(0, 1000));
    Match<Job> some = RED_BY_DUE.from(all.get(10).due).below(all.get(300).due);
    assertThat(script.await(script.space.count(some))).isEqualTo(290);
    assertThat(script.await(script.space.read(some))).contains(all.get(10));

    var seen = new ArrayList<Job>();
    Optional<String> cursor = Optional.empty();
    do {
      Page<Job> page = script.await(script.space.page(some.descending(), 29, cursor));
      assertThat(page.tuples()).hasSize(29);
      seen.addAll(page.tuples());
      cursor = page.next();
      assertThat(script.await(script.space.take(some))).isPresent();
      if (seen.size() == 58) script.leader(script.partition(1)).kill();
    } while (cursor.isPresent());
    assertThat(seen).isEqualTo(all.subList(10, 300).reversed());
  }

  record Queue(boolean merges) implements Program {
    @Override
    public void define(Rules rules) {
      var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::id);
      jobs.index().on(Job::team).sortedBy(Job::due);
      if (merges) jobs.merge((_, arrived) -> arrived);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesKeepTheirOrderOfEqualValuesWhenTheBagGainsOrLosesAMerge(boolean merges) {
    Script script = new Script(1, 2, new Queue(merges));
    List<Job> tied = IntStream.range(0, 40).mapToObj(i -> new Job(i, "red", 1)).toList();
    script.await(script.space.write(tied));
    Page<Job> first = script.await(script.space.page(RED_BY_DUE, 20, Optional.empty()));
    AsyncSpace space = script.deploy(new Queue(!merges));
    var seen = new ArrayList<>(first.tuples());
    seen.addAll(script.await(space.page(RED_BY_DUE, 100, first.next())).tuples());
    assertThat(seen).containsExactlyInAnyOrderElementsOf(tied);
  }

  @Test
  void onePartitionMayHaveAWholePage() {
    Script script = new Script(3, 8, new Jobs(false, true));
    List<Job> early =
        IntStream.range(0, 3000).mapToObj(i -> new Job(7, "red", -60_000 - i)).toList();
    script.await(script.space.write(early));
    fill(script, 1000);
    assertThat(script.await(script.space.page(RED_BY_DUE, 3000, Optional.empty())).tuples())
        .isEqualTo(early.reversed());
    assertThat(script.await(script.space.readAll(RED_BY_DUE.at(7L)))).isEqualTo(early.reversed());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesAndLeasesGetTheFirstOfAllPartitions(boolean inRuns) {
    Script script = new Script(3, 4, new Jobs(inRuns, true));
    script.await(script.space.write(jobs(0, 30)));
    Duration term = Duration.ofMinutes(5);
    for (Job next : redByDue(jobs(0, 30))) {
      assertThat(
              next.id % 2 == 0
                  ? script.await(script.space.take(RED_BY_DUE))
                  : script.await(script.space.lease(RED_BY_DUE, term, term)).map(Leased::tuple))
          .contains(next);
    }
    assertThat(script.await(script.space.take(RED_BY_DUE))).isEmpty();

    var waiting = script.space.take(RED_BY_DUE.below(5), term);
    script.await(script.space.write(new Job(1, "red", 5)));
    script.runFor(SECONDS);
    assertThat(waiting).isNotDone();
    script.await(script.space.write(new Job(2, "red", 4)));
    script.runFor(SECONDS);
    assertThat(waiting.resultNow()).contains(new Job(2, "red", 4));
  }

  @Test
  void equalValuesLeaveAPartitionAsTheyCame() {
    Script script = new Script(3, 1, new Jobs(false, true));
    List<Job> tied = IntStream.range(0, 20).mapToObj(i -> new Job(i * 7 % 20, "red", 1)).toList();
    script.await(script.space.write(tied));
    assertThat(script.await(script.space.take(RED_BY_DUE, 20, Duration.ZERO))).isEqualTo(tied);
  }

  /** A leader refuses to sort so many tuples, so the take shows that the index was finished. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIndexIsBuiltBesideWritesAndThroughAFailover(boolean inRuns) {
    Script script = new Script(3, 1, new Jobs(inRuns, false), Limits.forHeap(8 << 20));
    fill(script, 24_000);
    assertThatThrownBy(() -> script.await(script.space.read(RED_BY_DUE)))
        .hasMessageContaining("sortedBy(Job::due)");
    AsyncSpace space = script.deploy(new Jobs(inRuns, true));
    script.leader(script.partition(0)).kill();
    script.await(space.write(jobs(24_000, 24_100)));
    List<Job> first = redByDue(jobs(0, 24_100)).subList(0, 200);
    assertThat(script.await(space.page(RED_BY_DUE, 200, Optional.empty())).tuples())
        .isEqualTo(first);
    assertThat(script.await(space.take(RED_BY_DUE, 200, Duration.ZERO))).isEqualTo(first);
  }

  /** A node fails the test if it passes its budget. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodOfTuplesWithManyIndexesIsRefusedInTime(boolean inRuns) {
    Program program =
        rules -> {
          if (inRuns) rules.inRuns();
          var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::id);
          jobs.index().on(Job::team);
          jobs.index().on(Job::due);
          jobs.index().sortedBy(Job::id);
          jobs.index().sortedBy(Job::due);
          jobs.index().on(Job::team).on(Job::due);
          jobs.index().on(Job::due).sortedBy(Job::id);
          jobs.index().on(Job::team).sortedBy(Job::id);
          jobs.index().on(Job::team).sortedBy(Job::due);
        };
    Script script = new Script(3, 3, program, 8L << 20);
    var writes =
        IntStream.range(0, 100)
            .mapToObj(i -> script.space.write(jobs(i * 500, i * 500 + 500)))
            .toList();
    script.runFor(10 * SECONDS);
    assertThat(writes).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThatThrownBy(() -> fill(script, 20_000)).hasMessageContaining("no room");
    assertThat(script.await(script.space.stats()).stream().mapToLong(Stats::sizeBytes).sum())
        .isBetween(2L << 20, 6L << 20);
  }

  @Test
  void anIndexCountsAgainstTheQuotaUntilItIsDropped() {
    Script script = new Script(3, 3, new Jobs(false, true), 8L << 20);
    assertThatThrownBy(() -> fill(script, 60_000)).hasMessageContaining("no room");
    AsyncSpace space = script.deploy(new Jobs(false, false));
    script.runFor(10 * SECONDS);
    while (script.await(space.count(Match.of(Job.class))) < 70_000) {
      fill(script, 1000);
    }

    SpaceSpec plain = space.storedSpec();
    var indexed = new Jobs(false, true);
    Schema next = Schema.of(indexed, Layout.decode(plain.layout()));
    assertThatThrownBy(() ->
            script.await(
                Deployer.to(script.clients.operator(), plain, script.cluster.jarOf(indexed), next)))
        .hasMessageContaining("declare fewer indexes");
  }
}
