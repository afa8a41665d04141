package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.deploy.Deployer;
import blackboard.client.streams.Appender;
import blackboard.core.room.Quota;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator can do with a full space. A node fails the test if it passes its budget. */
class FullSpaceTest {
  private static final long HEAP_BYTES = 8 << 20;

  record Job(long id) {}

  record Page(long id, byte[] text) {}

  record Jobs(boolean inRuns, boolean expire) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::id);
      if (expire) jobs.expireAfter(Duration.ofDays(7));
    }
  }

  /** Each job becomes a slightly larger page. */
  record Pages(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var pages = rules.bag(Page.class, ids, Page::id);
      rules
          .rule("render", rules.bag(Job.class, ids, Job::id))
          .fire((job, out) -> out.emit(pages, new Page(job.id, new byte[inRuns ? 0 : 100])));
    }
  }

  @Test
  void aConnectorReadsAndNotesItsProgressInAFullSpace() {
    Script script = new Script(3, 1, new Pages(false), HEAP_BYTES);
    assertThatThrownBy(
            () -> {
              for (int at = 0; at < 1_000_000; at += 1000)
                script.await(script.space.write(jobs(at)));
            })
        .hasMessageContaining("no room");
    script.runFor(5 * SECONDS);
    script.await(script.await(Appender.open(script.space, "log")).skipIn("log", 5));
    assertThat(script.await(Appender.open(script.space, "log")).savedBelow()).isEqualTo(5);
  }

  @Test
  void aRuleWhoseTasksWouldNotFitIsRefusedUntilTuplesAreTaken() {
    Script script = new Script(3, 3, new Jobs(false, false), HEAP_BYTES);
    for (int at = 0; at < 60_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    Program expiring = new Jobs(false, true);
    assertThatThrownBy(() -> deploy(script, expiring))
        .hasMessageContaining("tasks for the stored tuples would take");
    for (int left = 60_000; left > 25_000; ) {
      left -= script.await(script.space.take(Match.of(Job.class), 1000, Duration.ZERO)).size();
    }
    script.runFor(SECONDS);
    assertThat(deploy(script, expiring).revision()).isEqualTo(2);
    script.finish();
  }

  @Test
  void inRunsThatRefusalSaysThatTakesMayHaveToWait() {
    Script script = new Script(3, 3, new Jobs(true, false), HEAP_BYTES);
    for (int at = 0; at < 60_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    script.finish();
    assertThatThrownBy(() -> deploy(script, new Jobs(true, true)))
        .hasMessageContainingAll("deploy rules that make fewer", "unless a run has stopped");
  }

  /** Each key has 20,000 jobs, which a merge puts in so many rows, if any. */
  private static Program merging(long rows, boolean fails) {
    return rules -> {
      var jobs = rules.bag(Job.class, rules.hashed(Long.class), job -> job.id / 20_000);
      if (rows > 0) {
        jobs.merge(
            job -> job.id % rows,
            (waiting, _) -> {
              if (fails) throw new IllegalStateException("no".repeat(200));
              return waiting;
            });
      }
    };
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 10_000})
  void aNewMergeWhoseErrorsWouldNotFitIsRefusedAndTheSpaceGivesTuplesUp(long rows) {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    for (int at = 0; at < 60_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    assertThatThrownBy(() -> deploy(script, merging(rows, true)))
        .hasMessageContainingAll("the new merge failed on", "mend the merge");
    assertThat(script.await(script.space.take(Match.of(Job.class), 10, Duration.ZERO))).hasSize(10);
    deploy(script, merging(rows, false));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Job.class)))).isEqualTo(3 * rows);
  }

  /** Pages lie at one key, and merge with those of the same id into so many bytes, if any. */
  private static Program swelling(int bytes) {
    return rules -> {
      var pages = rules.bag(Page.class, rules.hashed(Long.class), _ -> 1L);
      if (bytes > 0) pages.merge(Page::id, (waiting, _) -> new Page(waiting.id, new byte[bytes]));
    };
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8000, 19_000})
  void aNewMergeIsJudgedByItsResultsWhereverInAKeyTheyCome(int firstPair) {
    Script script = new Script(3, 1, swelling(0), HEAP_BYTES);
    for (int at = 0; at < 20_000; at += 1000) {
      var pages = jobs(at).stream().map(job -> new Page(job.id, new byte[0])).toList();
      script.await(script.space.write(pages));
      if (at == firstPair) script.await(script.space.write(pages));
    }
    assertThatThrownBy(() -> deploy(script, swelling(8000)))
        .hasMessageContaining("the results of the new merge");
    deploy(script, swelling(2000));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Page.class)))).isEqualTo(20_000);
  }

  @Test
  void aNewMergeIsChargedForTheTuplesThatItLeaves() {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    for (int at = 0; at < 80_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    assertThatThrownBy(() -> deploy(script, merging(20_000, false)))
        .hasMessageContaining("take tuples out");
    deploy(script, merging(1, false));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Job.class)))).isEqualTo(4);
  }

  @Test
  void oneWhoseErrorsFitOnlyIfCutShortParksThemAll() {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    for (int at = 0; at < 35_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    deploy(script, merging(1, true));
    script.runFor(20 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Job.class)))).isEqualTo(35_000);
  }

  @Test
  void otherPartitionsLeaveTheHoldWhilePartitionZeroRegroups() {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    for (int at = 0; at < 20_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    deploy(script, merging(1, true));
    var atZero = script.space.write(new Job(0));
    script.await(script.space.within(Duration.ofSeconds(2)).write(new Job(20_000)));
    assertThat(atZero).isNotDone();
    script.await(atZero);
  }

  @Test
  void ofTwoNewMergesThatFitOnlyAloneOneIsRefusedAndBothSpacesGiveTuplesUp() {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    SpaceSpec second = script.await(script.clients.create("second", merging(0, false), 3, false));
    var spaces = List.of(script.space, script.await(script.clients.operator().space("second")));
    for (int at = 0; at < 25_000; at += 1000) {
      for (var space : spaces) script.await(space.write(jobs(at)));
    }
    var deploys =
        Stream.of(script.spec, second)
            .map(it -> startDeploy(script, it, merging(1, true)).handle((_, failure) -> failure))
            .toList();
    var failures = deploys.stream().map(script::await).filter(Objects::nonNull).toList();
    script.runFor(10 * SECONDS);
    for (var space : spaces) {
      assertThat(script.await(space.take(Match.of(Job.class), 1, Duration.ZERO))).hasSize(1);
    }
    assertThat(failures).isNotEmpty().allMatch(it -> it.getMessage().contains("mend the merge"));

    // What was reserved has been used or given back.
    for (SimNode node : script.cluster.nodes()) {
      long rowBytes = (2 + 2 * (2 - failures.size())) * 25_000L * 47;
      assertThat(node.memory().heldBytes(Use.TUPLES)).isLessThan(rowBytes + (256 << 10));
    }
  }

  /** Expected to fail: the room that a deploy has reserved is not stored. */
  @Test
  void knownIssueAfterARestartAnotherSpaceTakesTheRoomOfANewMergesErrors() {
    Script script = new Script(3, 3, merging(0, false), HEAP_BYTES);
    script.await(script.clients.create("second", merging(0, false), 3, false));
    var second = script.await(script.clients.operator().space("second"));
    for (int at = 0; at < 33_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    deploy(script, merging(1, true));
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    var impatient = second.within(Duration.ofSeconds(5));
    var spread = LongStream.range(0, 5000).mapToObj(it -> new Job(it * 20_000)).toList();
    assertThatThrownBy(() ->
            Stream.generate(() -> spread)
                .limit(100)
                .forEach(it -> script.await(impatient.write(it))))
        .hasMessageContaining("no room");
    script.runFor(20 * SECONDS);
    assertThatThrownBy(() -> script.await(script.space.take(Match.of(Job.class).at(0L))))
        .hasMessageContaining("a bag's new merge makes more than it takes");
  }

  record MergeAndRule(boolean hasThem) implements Program {
    @Override
    public void define(Rules rules) {
      merging(hasThem ? 1 : 0, true).define(rules);
      var pages = rules.bag(Page.class, rules.hashed(Long.class), Page::id);
      if (hasThem) rules.rule("pair", pages).with(pages.take(it -> ~it.id)).fire((_, _, _) -> {});
    }
  }

  @Test
  void aNewMergesErrorsMustFitBesideTheTasksOfANewRule() {
    Script script = new Script(3, 3, new MergeAndRule(false), HEAP_BYTES);
    for (int at = 0; at < 15_000; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    for (int at = 0; at < 10_000; at += 1000) {
      var pages = jobs(at).stream().map(job -> new Page(job.id, new byte[0])).toList();
      script.await(script.space.write(pages));
    }
    Throwable failure = catchThrowable(() -> deploy(script, new MergeAndRule(true)));
    script.runFor(10 * SECONDS);
    assertThat(script.await(script.space.take(Match.of(Job.class), 1, Duration.ZERO))).hasSize(1);
    assertThat(failure).hasMessageContaining("mend the merge");
  }

  @Test
  void aWriteThatIsSentOnToAFullLeaderIsRefusedAndNotUnknown() {
    Script script = new Script(3, 1, new Pages(false), HEAP_BYTES);
    Supplier<Throwable> write =
        () -> script.await(script.space.write(new Page(0, new byte[200_000])).handle((_, e) -> e));
    assertThat(Stream.generate(write).limit(100).anyMatch(Objects::nonNull)).isTrue();

    SimNode first = script.leader(script.partition(0));
    Runnable heal = script.isolate(first);
    script.runFor(3 * SECONDS);
    heal.run();
    assertThat(write.get()).hasMessageContaining("no room");
    assertThat(script.leader(script.partition(0))).isNotSameAs(first);
    // The lead goes back, and the client does not hear of that.
    script.runFor(60 * SECONDS);
    assertThat(script.leader(script.partition(0))).isSameAs(first);
    assertThat(write.get()).hasMessageContainingAll("Refused", "no room");
  }

  @Test
  void aSpaceThatTasksGrewPastItsQuotaIsRestoredOnItsOwnCluster() {
    Script script = new Script(3, 2, new Pages(false), HEAP_BYTES);
    script.await(script.clients.pause(script.spec, "render", true));
    int jobs = 35_000;
    for (int at = 0; at < jobs; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    script.await(script.clients.pause(script.spec, "render", false));
    script.runFor(20 * SECONDS);
    Account memory = script.cluster.nodes().getFirst().memory();
    assertThat(memory.heldBytes(Use.TUPLES)).isGreaterThan(Quota.ofLoneSpace(memory));
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(script.clients.operator(), "test", file));
    drop(script);
    var backup = new ByteArrayInputStream(file.toByteArray());
    var restoring =
        Restore.from(script.clients.operator(), backup, Optional.empty(), OptionalInt.empty());
    assertThat(script.await(restoring).tuples()).isEqualTo(jobs);
  }

  @Test
  void aRestoreThatWouldStopALiveSpacesWritesIsRefused() {
    Script script = new Script(3, 2, new Jobs(false, false), HEAP_BYTES);
    Account memory = script.cluster.nodes().getFirst().memory();
    int at = 0;
    for (; memory.heldBytes(Use.TUPLES) < memory.tuplesLimitBytes() * 0.53; at += 1000) {
      script.await(script.space.write(jobs(at)));
    }
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(script.clients.operator(), "test", file));
    var backup = new ByteArrayInputStream(file.toByteArray());
    var restoring =
        Restore.from(script.clients.operator(), backup, Optional.of("copy"), OptionalInt.empty());
    while (!restoring.isDone()) {
      script.await(script.space.write(jobs(at).subList(0, 1)));
    }
    assertThatThrownBy(restoring::join).hasMessageContaining("room that other spaces need");
    script.await(script.space.write(jobs(at)));
  }

  /** As 0.2.0 let a space do. */
  @Test
  void aRestoreMayFillMoreThanTasksCould() {
    Script roomy = new Script(3, 2, new Jobs(false, false));
    int jobs = 130_000;
    for (int at = 0; at < jobs; at += 1000) {
      roomy.await(roomy.space.write(jobs(at)));
    }
    var file = new ByteArrayOutputStream();
    roomy.await(Backup.save(roomy.clients.operator(), "test", file));

    Script small = new Script(3, 2, new Jobs(false, false), HEAP_BYTES);
    drop(small);
    var backup = new ByteArrayInputStream(file.toByteArray());
    var restoring =
        Restore.from(small.clients.operator(), backup, Optional.of("copy"), OptionalInt.empty());
    assertThat(small.await(restoring).tuples()).isEqualTo(jobs);
    small.runFor(5 * SECONDS);
    Account memory = small.cluster.nodes().getFirst().memory();
    assertThat(memory.heldBytes(Use.TUPLES)).isGreaterThan(memory.tuplesLimitBytes());
  }

  @Test
  void smallWritesThatWaitForARunAreHeldToWhatTheyWillTake() {
    Script script = new Script(3, 24, new Pages(true), HEAP_BYTES);
    script.await(script.clients.pause(script.spec, "render", true));
    var impatient = script.space.within(Duration.ofSeconds(2));
    Throwable refusal =
        catchThrowable(() -> {
          for (int at = 0; at < 1_000_000; at += 1000) {
            script.await(impatient.write(jobs(at)));
          }
        });
    assertThat(refusal).hasMessageContaining("too much work waiting");
    script.await(script.clients.pause(script.spec, "render", false));
    script.finish();
  }

  @Test
  void tasksThatWaitOnManyFarKeysLeaveRoomForWhatTheirOwnersStore() {
    Program rides =
        rules -> {
          var ids = rules.hashed(Long.class);
          var pages = rules.bag(Page.class, ids, Page::id);
          rules
              .rule("match", rules.bag(Job.class, ids, Job::id))
              .with(
                  pages.takeAny(
                      job -> LongStream.range(0, 200).map(i -> job.id * 200 + i).boxed().toList()))
              .fire((_, _, _) -> {});
        };
    Script script = new Script(3, 6, rides, 4 * HEAP_BYTES);
    script.await(script.space.write(jobs(0)));
    script.await(script.space.write(jobs(1000)));
    script.finish();
    for (SimNode node : script.cluster.nodes()) {
      Account memory = node.memory();
      // Room ran short: each task's keys would take 50 KB, and those that fit fill what there is.
      assertThat(memory.heldBytes(Use.TASKS)).isGreaterThan(memory.limitBytes() / 4);
      assertThat(memory.freeWaitBytes())
          .isBetween(-memory.limitBytes() / 16, memory.limitBytes() / 16);
      assertThat(memory.heldBytes(Use.TUPLES)).isLessThan(memory.limitBytes() / 4);
    }
  }

  private static SpaceSpec deploy(Script script, Program program) {
    return script.await(startDeploy(script, script.spec, program));
  }

  private static CompletableFuture<SpaceSpec> startDeploy(
      Script script, SpaceSpec from, Program program) {
    Schema next = Schema.of(program, Layout.decode(from.layout()));
    var terms = Deployer.Terms.ofDeploy(false, true);
    return Deployer.to(script.clients.operator(), from, script.cluster.jarOf(program), next, terms);
  }

  private static void drop(Script script) {
    script.await(script.clients.change(new ControlRequest.DropSpace(1, script.spec.id())));
    script.runFor(5 * SECONDS);
  }

  private static List<Job> jobs(int first) {
    return LongStream.range(first, first + 1000).mapToObj(Job::new).toList();
  }
}
