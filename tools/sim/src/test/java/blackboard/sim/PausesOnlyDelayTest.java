package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.backup.BackupFile;
import blackboard.client.deploy.Resuming;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.space.SpaceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A space whose rules were paused, by an operator or a restore, ends like one that never was. */
class PausesOnlyDelayTest {
  private static final int KINDS = 6;

  record Job(long id, int kind) {}

  record Done(long id, String by) {}

  record Rival(String name, int kinds, int waitSeconds) {
    boolean wants(Job job) {
      return (kinds >> job.kind() & 1) != 0;
    }
  }

  /** Rules that want the same jobs, with names, tests and timers drawn from a seed. */
  record Rivals(boolean inRuns, boolean merges, List<Rival> all) implements Program {
    static Rivals draw(Random random) {
      var all = new ArrayList<Rival>();
      for (int i = 0, count = 2 + random.nextInt(5); i < count; i++) {
        int wait = random.nextBoolean() ? 0 : 10 + random.nextInt(10);
        all.add(new Rival("rule " + i, random.nextInt(1 << KINDS), wait));
      }
      Collections.shuffle(all, random);
      return new Rivals(random.nextBoolean(), random.nextBoolean(), List.copyOf(all));
    }

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var plain = rules.bag(Job.class, ids, Job::id);
      var jobs = merges ? plain.merge((_, arrived) -> arrived) : plain;
      var done = rules.bag(Done.class, ids, Done::id);
      for (Rival rival : all) {
        var rule = rules.rule(rival.name(), jobs).when(rival::wants);
        (rival.waitSeconds() == 0 ? rule : rule.after(Duration.ofSeconds(rival.waitSeconds())))
            .fire((job, out) -> out.emit(done, new Done(job.id(), rival.name())));
      }
    }

    List<Done> outcome(List<Job> jobs) {
      return jobs.stream()
          .flatMap(job ->
              all.stream()
                  .filter(it -> it.wants(job))
                  .sorted(Comparator.comparingInt(Rival::waitSeconds))
                  .limit(1)
                  .map(it -> new Done(job.id(), it.name())))
          .toList();
    }
  }

  record Visit(long id) {}

  record Session(long id, Instant seen) {}

  record Sessions(boolean inRuns, String ruleName) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var sessions =
          rules
              .table(Session.class, ids, Session::id)
              .expireAfter(Duration.ofSeconds(60), Session::seen);
      rules
          .rule(ruleName, rules.bag(Visit.class, ids, Visit::id))
          .with(sessions.existing(Visit::id))
          .fire((visit, session, _) -> session.set(new Session(visit.id(), FAR_AHEAD)));
    }
  }

  private static final Instant FAR_AHEAD = Instant.ofEpochSecond(1L << 33);
  private static final Session OVERDUE = new Session(1, Instant.ofEpochSecond(1));

  private Script script;

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  private static List<Job> jobs(Random random, int firstId) {
    return IntStream.range(firstId, firstId + 24)
        .mapToObj(id -> new Job(id, random.nextInt(KINDS)))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOtherRuleGetsAPausedRulesTriggers(int seed) {
    var random = new Random(seed * 7919L);
    Rivals program = Rivals.draw(random);
    script = new Script(3, 2, program);
    var paused = new ArrayList<>(program.all().stream().map(Rival::name).toList());
    Collections.shuffle(paused, random);
    paused.subList(1 + random.nextInt(paused.size()), paused.size()).clear();
    paused.forEach(rule -> pause(script.space, rule, true));
    List<Job> jobs = jobs(random, 0);
    if (program.merges() && !program.inRuns()) {
      // The first of each pair waits for the paused rule, and the merge may set it free.
      List<Job> held =
          jobs(random, 0).stream()
              .filter(job ->
                  program.outcome(List.of(job)).stream().allMatch(it -> paused.contains(it.by())))
              .toList();
      script.await(script.space.write(held));
    }
    script.await(script.space.write(jobs));
    script.runFor(30 * SECONDS);
    if (!program.inRuns()) {
      assertThat(all(script.space, Done.class))
          .containsExactlyInAnyOrderElementsOf(
              program.outcome(jobs).stream().filter(it -> !paused.contains(it.by())).toList());
    }

    paused.forEach(rule -> pause(script.space, rule, false));
    script.runFor(30 * SECONDS);
    assertThat(all(script.space, Done.class))
        .containsExactlyInAnyOrderElementsOf(program.outcome(jobs));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPausedCopyStandsStillAndThenEndsLikeAnyOther(int seed) {
    var random = new Random(seed * 104_729L);
    Rivals program = Rivals.draw(random);
    // Jobs that are leased when their rules arrive can fire as soon as a restore frees them.
    script = new Script(3, 2, new Rivals(program.inRuns(), program.merges(), List.of()));
    List<Job> first = jobs(random, 0);
    script.await(script.space.write(first));
    for (Job _ : program.merges() ? List.<Job>of() : first) {
      script.await(script.space.lease(Match.of(Job.class), 1, Duration.ofHours(1), Duration.ZERO));
    }
    AsyncSpace original = script.deploy(program);
    List<Job> saved = all(original, Job.class);
    List<Done> doneBefore = all(original, Done.class);

    AsyncSpace copy = pausedCopy("test", "copy", 1 + random.nextInt(4));
    script.runFor(30 * SECONDS);
    script.leader(new Group(copy.spec().id(), 0)).kill();
    assertThat(all(copy, Job.class)).containsExactlyInAnyOrderElementsOf(saved);
    assertThat(all(copy, Done.class)).containsExactlyInAnyOrderElementsOf(doneBefore);

    List<Job> later = jobs(random, 100);
    script.await(script.clients.insist(() -> copy.once("later").write(later)));
    script.runFor(30 * SECONDS);
    int before = specOf(copy).revision();
    assertThat(resumeAll(copy).revision()).isEqualTo(before + 1);
    script.runFor(30 * SECONDS);
    assertThat(all(copy, Done.class))
        .containsExactlyInAnyOrderElementsOf(
            program.outcome(Stream.concat(first.stream(), later.stream()).toList()));
  }

  /** In runs only its timed rules are then paused. */
  @ParameterizedTest
  @MethodSource("seeds")
  void beforeFinalizeAPausedCopyCanBeReadAndEndsLikeAnyOther(int seed) {
    var random = new Random(seed * 104_729L);
    Rivals program = Rivals.draw(random);
    script = new Script(3, 2, new Rivals(program.inRuns(), false, List.of()), FormatLevel.FLOOR);
    List<Job> jobs = jobs(random, 0);
    script.await(script.space.write(jobs));
    for (Job _ : jobs) {
      script.await(script.space.lease(Match.of(Job.class), 1, Duration.ofHours(1), Duration.ZERO));
    }
    var _ = script.deploy(new Rivals(program.inRuns(), false, program.all()));
    List<String> running =
        program.all().stream()
            .filter(it -> program.inRuns() && it.waitSeconds() == 0)
            .map(Rival::name)
            .toList();

    AsyncSpace copy = pausedCopy("test", "copy", 1 + random.nextInt(4));
    script.runFor(30 * SECONDS);
    script.leader(new Group(copy.spec().id(), 0)).kill();
    assertThat(all(copy, Done.class))
        .containsExactlyInAnyOrderElementsOf(
            program.outcome(jobs).stream().filter(it -> running.contains(it.by())).toList());

    assertThat(resumeAll(copy).pausedRules()).isEmpty();
    script.runFor(30 * SECONDS);
    assertThat(all(copy, Done.class)).containsExactlyInAnyOrderElementsOf(program.outcome(jobs));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedCopyLeasesNothingUntilItIsResumed(boolean inRuns) {
    script = new Script(3, 2, new Rivals(inRuns, false, List.of()));
    script.await(script.space.write(new Job(1, 0), new Job(2, 0)));
    script.finish();
    AsyncSpace copy = pausedCopy("test", "copy", 2);
    var jobs = Match.of(Job.class);
    assertThat(Depot.failureOf(script, copy.lease(jobs, 1, Duration.ofHours(1), Duration.ZERO)))
        .hasMessageContaining("resume --all");
    assertThat(script.await(copy.take(jobs.at(1L), 1, Duration.ZERO))).hasSize(1);

    var _ = resumeAll(copy);
    assertThat(script.await(copy.lease(jobs, 1, Duration.ofHours(1), Duration.ZERO))).hasSize(1);
  }

  @Test
  void noRunOfAPausedCopyEndsWithoutAClientsTrigger() {
    script = new Script(3, 1, new Sessions(true, "renew"));
    AsyncSpace copy = pausedCopy("test", "copy", 1);
    script.await(copy.write(new Session(1, FAR_AHEAD.minusSeconds(1))));
    assertThat(all(copy, Session.class)).hasSize(1);
    script.await(copy.write(new Visit(1)));
    script.leader(new Group(copy.spec().id(), 0)).kill();
    var read = script.clients.insist(() -> copy.readAll(Match.of(Session.class)));
    script.runFor(20 * SECONDS);
    assertThat(read).isNotDone();
    var _ = resumeAll(copy);
    assertThat(script.await(read)).containsExactly(new Session(1, FAR_AHEAD));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBackupsOwnPauseOutlastsEveryResumeOfAll(boolean inRuns) {
    script = new Script(3, 2, new Sessions(inRuns, "renew"));
    pause(script.space, "expire Session", true);
    script.await(script.space.write(OVERDUE));
    var _ = pausedCopy("test", "first", 2);
    AsyncSpace copy = pausedCopy("first", "copy", 3);
    for (int i = 0; i < 2; i++) {
      assertThat(resumeAll(copy).pausedRules()).containsExactly("expire Session");
      script.runFor(120 * SECONDS);
      assertThat(all(copy, Session.class)).containsExactly(OVERDUE);
    }
    pause(copy, "expire Session", false);
    script.runFor(120 * SECONDS);
    assertThat(all(copy, Session.class)).isEmpty();
  }

  @Test
  void knownIssueUntilFinalizeAResumeOfAllLiftsTheBackupsOwnPause() {
    script = new Script(3, 2, new Sessions(false, "renew"), FormatLevel.FLOOR);
    pause(script.space, "expire Session", true);
    script.await(script.space.write(OVERDUE));
    AsyncSpace copy = pausedCopy("test", "copy", 2);
    assertThat(all(copy, Session.class)).containsExactly(OVERDUE);

    assertThat(resumeAll(copy).pausedRules()).isEmpty();
    script.runFor(120 * SECONDS);
    assertThat(all(copy, Session.class)).isEmpty();
  }

  @Test
  void aRuleThatADeployBringsToAPausedCopyIsPausedToo() {
    script = new Script(3, 2, new Sessions(false, "renew"));
    AsyncSpace copy = pausedCopy("test", "copy", 2);
    script.await(copy.write(new Session(1, FAR_AHEAD), new Visit(1)));
    script.await(script.clients.upgradeJudged(copy.spec().id(), new Sessions(false, "mended")));
    script.runFor(5 * SECONDS);
    assertThat(all(copy, Visit.class)).hasSize(1);
    assertThat(resumeAll(copy).pausedRules()).isEmpty();
    script.runFor(5 * SECONDS);
    assertThat(all(copy, Visit.class)).isEmpty();
  }

  @Test
  void aDeployDoesNotPauseAgainWhatWasResumedByName() {
    script = new Script(3, 2, new Sessions(false, "renew"));
    AsyncSpace copy = pausedCopy("test", "copy", 2);
    pause(copy, "renew", false);
    script.await(script.clients.upgradeJudged(copy.spec().id(), new Sessions(false, "renew")));
    assertThat(specOf(copy).pausedRules()).containsExactly("expire Session");
  }

  /** Jobs of kind 1 are urgent. The others go into a digest, or into pairs. */
  record Digests(boolean inRuns, boolean gathers, boolean alarmWaits, boolean alarmMayBlock)
      implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, ids, Job::id);
      var done = rules.bag(Done.class, ids, Done::id);
      var sessions = rules.table(Session.class, ids, Session::id);
      var urgent = rules.rule("alarm", jobs).when(it -> it.kind() == 1);
      var alarm = alarmWaits ? urgent.after(Duration.ofSeconds(1)) : urgent;
      if (alarmMayBlock) {
        alarm
            .with(sessions.existing(Job::id))
            .fire((job, _, out) -> out.emit(done, new Done(job.id(), "alarm")));
      } else {
        alarm.fire((job, out) -> out.emit(done, new Done(job.id(), "alarm")));
      }
      var digest = rules.rule("digest", jobs).after(Duration.ofSeconds(2));
      if (gathers) {
        digest
            .with(jobs.gather())
            .fire((job, all, out) -> out.emit(done, new Done(job.id(), "digest of " + all.size())));
      } else {
        digest
            .with(jobs.take(Job::id))
            .fire((job, other, out) ->
                out.emit(done, new Done(job.id(), "pair of " + (job.kind() + other.kind()))));
      }
    }
  }

  static IntStream allFlags() {
    return IntStream.range(0, 32);
  }

  @ParameterizedTest
  @MethodSource("allFlags")
  void noOtherRuleTakesOrGathersAPausedRulesTriggers(int flags) {
    var program = new Digests((flags & 1) > 0, (flags & 2) > 0, (flags & 4) > 0, (flags & 8) > 0);
    script = new Script(3, 2, program);
    script.await(script.space.write(new Session(1, FAR_AHEAD), new Session(2, FAR_AHEAD)));
    pause(script.space, "alarm", true);
    script.await(script.space.write(new Job(1, 0), new Job(1, 1), new Job(1, 2)));
    script.await(script.space.write(new Job(2, 0), new Job(2, 1)));
    script.runFor(10 * SECONDS);
    if ((flags & 16) > 0) {
      // The next leader may never see the pause.
      script.leader(script.partition(0)).kill();
    }
    pause(script.space, "alarm", false);
    script.runFor(10 * SECONDS);

    var expected = new ArrayList<>(List.of(new Done(1, "alarm"), new Done(2, "alarm")));
    expected.add(new Done(1, program.gathers() ? "digest of 2" : "pair of 2"));
    if (program.gathers()) expected.add(new Done(2, "digest of 1"));
    assertThat(all(script.space, Done.class)).containsExactlyInAnyOrderElementsOf(expected);
  }

  /** A visit takes a job of its key's neighbour, which may lie on another partition. */
  record Helpers() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, ids, Job::id).expireAfter(Duration.ofSeconds(5));
      var done = rules.bag(Done.class, ids, Done::id);
      rules
          .rule("alarm", jobs)
          .when(it -> it.kind() == 1)
          .after(Duration.ofSeconds(1))
          .fire((job, out) -> out.emit(done, new Done(job.id(), "alarm")));
      rules
          .rule("help", rules.bag(Visit.class, ids, Visit::id))
          .with(jobs.take(it -> it.id() + 1))
          .fire((_, job, out) -> out.emit(done, new Done(job.id(), "help")));
    }
  }

  private void askForHelpDuringAPause() {
    script = new Script(3, 2, new Helpers());
    pause(script.space, "alarm", true);
    pause(script.space, "expire Job", true);
    script.await(
        script.space.write(IntStream.range(0, 12).mapToObj(id -> new Job(id, id % 2)).toList()));
    script.runFor(10 * SECONDS);
    script.await(script.space.write(IntStream.range(-1, 11).mapToObj(Visit::new).toList()));
    script.runFor(5 * SECONDS);
  }

  @Test
  void aTakeAtAnotherKeyLeavesAPausedTimersTriggersButNotThoseOfAPausedExpiry() {
    askForHelpDuringAPause();
    assertThat(all(script.space, Done.class))
        .extracting(Done::id)
        .containsExactlyInAnyOrder(0L, 2L, 4L, 6L, 8L, 10L);

    assertThat(all(script.space, Job.class)).hasSize(6);
  }

  @Test
  void knownIssueAtTheResumeAnotherPartitionsTakeCanComeFirst() {
    askForHelpDuringAPause();
    pause(script.space, "alarm", false);
    script.runFor(5 * SECONDS);
    assertThat(all(script.space, Done.class))
        .filteredOn(it -> it.by().equals("alarm"))
        .hasSizeLessThan(6);
  }

  record Licence(long id) {}

  /**
   * The first rule wants jobs of kind 0, but never has its input. The second notes the last job.
   */
  record Fallback(boolean inOrder) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var plain = rules.bag(Job.class, ids, Job::id);
      var jobs = inOrder ? plain.inOrder() : plain;
      rules
          .rule("special", jobs)
          .when(job -> job.kind() == 0)
          .with(rules.table(Licence.class, ids, Licence::id).existing(Job::id))
          .fire((_, _, _) -> {});
      rules
          .rule("usual", jobs)
          .with(rules.table(Done.class, ids, Done::id).slot())
          .fire((job, last, _) -> last.set(new Done(job.id(), "kind " + job.kind())));
    }
  }

  private String lastOfTwoJobs(boolean inOrder, boolean pauses) {
    script = new Script(3, 1, new Fallback(inOrder));
    if (pauses) pause(script.space, "special", true);
    script.await(script.space.write(new Job(1, 0)));
    script.await(script.space.write(new Job(1, 1)));
    script.runFor(SECONDS);
    if (pauses) pause(script.space, "special", false);
    script.finish();
    return all(script.space, Done.class).getFirst().by();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueAYoungerTriggerOfItsBagPassesOneThatAPausedRuleHolds(boolean inOrder) {
    assertThat(lastOfTwoJobs(inOrder, false)).isEqualTo("kind 1");
    assertThat(lastOfTwoJobs(inOrder, true)).isEqualTo("kind 0");
  }

  @Test
  void knownIssueAPauseOutlastsTheRemovalOfItsRule() {
    script = new Script(3, 2, new Sessions(false, "renew"));
    pause(script.space, "renew", true);
    var _ = script.deploy(new Sessions(false, "other"));
    AsyncSpace space = script.deploy(new Sessions(false, "renew"));
    script.await(space.write(new Session(1, FAR_AHEAD), new Visit(1)));
    script.runFor(10 * SECONDS);
    assertThat(all(space, Visit.class)).hasSize(1);

    pause(space, "renew", false);
    script.runFor(5 * SECONDS);
    assertThat(all(space, Visit.class)).isEmpty();
  }

  @Test
  void aRowOutlastsThePauseOfARuleThatWouldRenewIt() {
    script = new Script(3, 2, new Sessions(false, "renew"));
    pause(script.space, "renew", true);
    script.await(script.space.write(OVERDUE, new Visit(1)));
    script.runFor(120 * SECONDS);
    assertThat(all(script.space, Session.class)).containsExactly(OVERDUE);

    pause(script.space, "renew", false);
    script.runFor(5 * SECONDS);
    assertThat(all(script.space, Session.class)).singleElement().isNotEqualTo(OVERDUE);
  }

  private <T extends Record> List<T> all(AsyncSpace space, Class<T> type) {
    return script.await(script.clients.insist(() -> space.readAll(Match.of(type))));
  }

  private SpaceSpec specOf(AsyncSpace space) {
    return script.cluster.map().orElseThrow().space(space.spec().id()).orElseThrow().spec();
  }

  private void pause(AsyncSpace space, String rule, boolean isPaused) {
    script.await(
        script
            .clients
            .pause(specOf(space), rule, isPaused)
            .thenCompose(script.clients.operator()::awaitRevision));
  }

  private SpaceSpec resumeAll(AsyncSpace space) {
    return script.await(Resuming.all(script.clients.operator(), space.spec().name()));
  }

  private AsyncSpace pausedCopy(String of, String name, int partitions) {
    var client = script.clients.operator();
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(client, of, file));
    var backup = new BackupFile.Reader(new ByteArrayInputStream(file.toByteArray()), "the backup");
    var wishes =
        new Restore.Wishes(Optional.of(name), OptionalInt.of(partitions), OptionalInt.empty());
    script.await(Restore.from(client, backup, wishes.paused()));
    return script.await(client.space(name));
  }
}
