package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Packed;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Completion;
import blackboard.client.Match;
import blackboard.wire.FormatLevel;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients have left at a key, when a deploy changes the key or the encoding. */
@ParameterizedClass
@ValueSource(ints = {7, 8})
class RepeatsAcrossUpgradesTest {
  record Payment(long id, long account) {}

  record Paid(long id) {}

  record Job(long id, long account) {}

  record Limit(long id, long account) {}

  record Bank(boolean spread) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var paid = rules.bag(Paid.class, ids, Paid::id);
      rules.bag(Job.class, ids, spread ? it -> spread(it.id(), it.account()) : Job::account);
      rules.table(Limit.class, ids, spread ? it -> spread(it.id(), it.account()) : Limit::account);
      rules
          .rule(
              "pay",
              rules.bag(
                  Payment.class,
                  ids,
                  spread ? it -> spread(it.id(), it.account()) : Payment::account))
          .fire((payment, out) -> out.emit(paid, new Paid(payment.id())));
    }

    private static long spread(long id, long account) {
      return account == 4711 ? id : account;
    }
  }

  /** The same as {@link Plain}, with two more types. */
  static final class Wider implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Plain.Reading.class, ids, Plain.Reading::id);
      rules.bag(Job.class, ids, Job::id);
      rules.table(Limit.class, ids, Limit::id);
    }
  }

  static final class Plain implements Program {
    record Reading(long id, int[] values) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Plain.Reading.class, rules.hashed(Long.class), Plain.Reading::id);
    }
  }

  static final class Small implements Program {
    record Reading(long id, @Packed int[] values, long note) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Small.Reading.class, rules.hashed(Long.class), Small.Reading::id);
    }
  }

  private static final List<Payment> PAYMENTS =
      LongStream.range(0, 8).mapToObj(id -> new Payment(id, 4711 + id % 2)).toList();

  private final FormatLevel level;
  private Script script;

  RepeatsAcrossUpgradesTest(int level) {
    this.level = new FormatLevel(level);
    script = new Script(3, 8, new Bank(false), this.level);
  }

  /** Gives the space as a client with the new program has it. */
  private AsyncSpace deploy(Program program) {
    script.finish();
    var spec = script.await(script.clients.upgrade(script.spec, program));
    var other = new SimClients("other", script.world, script.cluster).operator();
    script.await(other.awaitRevision(spec));
    return script.await(other.space("test"));
  }

  private void assertEachPaidOnce() {
    script.finish();
    assertThat(script.readAll(Paid.class))
        .map(Paid::id)
        .containsExactlyInAnyOrderElementsOf(PAYMENTS.stream().map(Payment::id).toList());
  }

  @Test
  void aCallThatNoDeployHasChangedNeedsNoneOfTheirPrograms() {
    Match<Job> jobs = Match.of(Job.class).at(1L);
    script.await(script.space.once("write").write(new Job(1, 1), new Job(2, 1), new Job(3, 2)));
    assertThat(script.await(script.space.once("take").take(jobs))).contains(new Job(1, 1));
    AsyncSpace space = deployEleven(new Bank(false));

    script.await(space.once("write").write(new Job(1, 1), new Job(2, 1), new Job(3, 2)));
    assertThat(script.await(space.once("take").take(jobs))).contains(new Job(1, 1));
    assertThat(script.readAll(Job.class)).containsExactlyInAnyOrder(new Job(2, 1), new Job(3, 2));
  }

  @Test
  void aCallThatHasMovedGetsItsFirstResultAfterMoreDeploysThanARollbackCanUndo() {
    var first = script.await(script.space.once("k").write(PAYMENTS));
    script.finish();
    AsyncSpace space = deployEleven(new Bank(true));

    assertThat(script.await(space.once("k").write(PAYMENTS)).versions())
        .isEqualTo(first.versions());
    assertEachPaidOnce();
  }

  @Test
  void aRepeatedRemovalGetsItsFirstResultOnceItsFieldIsNoLongerTheKey() {
    Match<Limit> limit = Match.of(Limit.class).where(Limit::account, 4711L);
    script.await(script.space.write(new Limit(1, 4711)));
    long first = script.await(script.space.once("k").remove(limit, 0));
    AsyncSpace space = deploy(new Bank(true));
    script.await(space.write(new Limit(1, 4711)));

    assertThat(script.await(space.once("k").remove(limit, 0))).isEqualTo(first);
    assertThat(Depot.failureOf(script, space.once("new").remove(limit, 0)))
        .hasMessageContaining("its key alone");
    assertThat(script.await(space.readAll(limit))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsGetTheirFirstResultsOnceTheirTypesAreLeftOut(boolean missedTheDeploy) {
    script = new Script(3, 4, new Wider(), level);
    Match<Job> jobs = Match.of(Job.class);
    AsyncSpace idle =
        script.await(new SimClients("idle", script.world, script.cluster).operator().space("test"));
    script.await(idle.write(new Job(1, 1)));
    Function<AsyncSpace, List<?>> calls =
        space ->
            List.of(
                script.await(space.once("any").take(jobs)).orElseThrow(),
                script.await(space.once("none").take(jobs)),
                script.await(space.once("write").write(new Job(2, 2), new Limit(1, 1))).version(),
                script.await(space.once("one").take(jobs.at(2L))).orElseThrow(),
                script.await(space.once("remove").remove(Match.of(Limit.class).at(1L), 0)));
    List<?> first = calls.apply(idle);
    AsyncSpace space = deploy(new Plain());

    assertThat(calls.apply(missedTheDeploy ? idle : space)).isEqualTo(first);
    assertThat(Depot.failureOf(script, space.once("new").take(jobs)).reason())
        .isEqualTo(Reason.NOT_FOUND);
    assertThat(Depot.failureOf(script, space.once("any").take(jobs.at(2L))).reason())
        .isEqualTo(Reason.NOT_FOUND);
    assertThat(Depot.failureOf(script, space.once("write").write(new Job(3, 3))).reason())
        .isEqualTo(Reason.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aTakeThatStillWaitedWhenItsTypeWasLeftOutIsRefused(int seconds) {
    script = new Script(3, 4, new Wider(), level);
    List<Match<Job>> matches = List.of(Match.of(Job.class), Match.of(Job.class).at(1L));
    for (Match<Job> match : matches) {
      var _ = script.space.once(match.toString()).take(match, Duration.ofMinutes(1));
    }
    script.runFor(Timeline.SECONDS);
    AsyncSpace space = deploy(new Plain());

    for (Match<Job> match : matches) {
      var repeat = space.once(match.toString()).take(match, Duration.ofSeconds(seconds));
      assertThat(Depot.failureOf(script, repeat).reason()).isIn(Reason.INVALID, Reason.NOT_FOUND);
    }
  }

  @Test
  void aRepeatedCompletionCountsOnceItsOutputsArePacked() {
    script = new Script(3, 4, new Plain(), level);
    int[] values = {1, 2, 3, 400};
    script.await(script.space.write(new Plain.Reading(1, values)));
    String lease =
        script
            .await(
                script.space.lease(
                    Match.of(Plain.Reading.class), Duration.ofMinutes(5), Duration.ZERO))
            .orElseThrow()
            .lease();
    script.await(script.space.complete(lease, List.of(new Plain.Reading(2, values))));
    AsyncSpace space = deploy(new Small());

    script.await(space.complete(lease, List.of(new Small.Reading(2, values, 0))));
    var other = space.complete(lease, List.of(new Small.Reading(3, values, 0)));
    assertThat(Depot.failureOf(script, other).reason()).isEqualTo(Reason.EXPIRED);
    assertThat(script.await(space.count(Match.of(Small.Reading.class)))).isOne();
  }

  @Test
  void aLateCompletionHoldsNoCopyOfItsOutputsForEachEarlierProgram() {
    AsyncSpace space = deployEleven(new Bank(false));
    script.await(space.write(new Job(1, 1)));
    String lease =
        script
            .await(space.lease(Match.of(Job.class), Duration.ofMillis(1), Duration.ZERO))
            .orElseThrow()
            .lease();
    script.runFor(5 * Timeline.SECONDS);
    int[] values = new int[1_000_000];
    Arrays.fill(values, -1);
    var heaps = new LongSummaryStatistics();
    var late =
        space.completeOneFrom(earlier -> {
          if (earlier.isPresent()) {
            System.gc();
            heaps.accept(ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
          }
          return List.of(new Completion(lease, List.of(new Plain.Reading(1, values))));
        });

    assertThat(Depot.failureOf(script, late).reason()).isEqualTo(Reason.EXPIRED);
    assertThat(heaps.getCount()).isEqualTo(11);
    assertThat(heaps.getMax() - heaps.getMin()).isLessThan(5L * Integer.BYTES * values.length);
  }

  private AsyncSpace deployEleven(Bank bank) {
    for (int edition = 0; edition < 11; edition++) {
      String name = "note " + edition;
      Program next =
          rules -> {
            bank.define(rules);
            rules
                .rule(
                    name,
                    rules.bag(Plain.Reading.class, rules.hashed(Long.class), Plain.Reading::id))
                .fire((_, _) -> {});
          };
      script.await(script.clients.upgradeJudged(script.spec.id(), next));
    }
    return connect("other");
  }

  @Test
  void aRepeatedWriteFindsItsFirstReplyAtTheOldKey() {
    PAYMENTS.forEach(it -> script.await(script.space.once("k" + it.id()).write(it)));
    AsyncSpace space = deploy(new Bank(true));

    PAYMENTS.forEach(it -> script.await(space.once("k" + it.id()).write(it)));
    assertEachPaidOnce();
    assertThat(Depot.failureOf(script, space.once("k1").write(new Payment(9, 4711))))
        .hasMessageContaining("a different request");
  }

  @Test
  void aWriteThatHadNotAppliedIsFinishedAtTheNewKeysOnce() {
    // The fence lets the first attempt take its key, and stops it there.
    script.await(script.clients.pause(script.spec, "pay", true));
    var spec = script.await(script.clients.pause(script.spec, "pay", false));
    script.await(script.clients.operator().awaitRevision(spec));
    Depot.failureOf(script, script.space.once("k").writeUpTo(1, PAYMENTS));
    script.await(script.clients.upgrade(spec, new Bank(true)));
    script.finish();
    var other = new SimClients("other", script.world, script.cluster).operator();
    AsyncSpace space = script.await(other.space("test"));

    var first = script.await(space.once("k").write(PAYMENTS));
    assertThat(script.await(space.once("k").write(PAYMENTS)).versions())
        .isEqualTo(first.versions());
    assertEachPaidOnce();
  }

  @Test
  void aRepeatedTakeGetsItsFirstTuple() {
    Match<Job> jobs = Match.of(Job.class).where(Job::account, 4711L);
    script.await(script.space.write(new Job(1, 4711)));
    script.await(script.space.once("k").take(jobs));
    AsyncSpace space = deploy(new Bank(true));
    script.await(space.write(new Job(2, 4711)));

    assertThat(script.await(space.once("k").take(jobs))).contains(new Job(1, 4711));
    assertThat(script.await(space.readAll(jobs))).containsExactly(new Job(2, 4711));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 600", "true, 0", "true, 600"})
  void aTakeByAFieldFindsItsMatchOnceThatIsNoLongerTheKey(boolean keyed, int waitSeconds) {
    Match<Job> jobs = Match.of(Job.class).where(Job::account, 4711L);
    AsyncSpace older = connect("older");
    AsyncSpace taker = keyed ? older.once("k") : older;
    var waiting = waitSeconds > 0 ? taker.take(jobs, Duration.ofSeconds(waitSeconds)) : null;
    AsyncSpace space = deploy(new Bank(true));
    script.await(space.write(new Job(1, 4711)));
    var take = waiting == null ? taker.take(jobs) : waiting;
    script.runFor(15 * Timeline.SECONDS);

    assertThat(take).isCompletedWithValue(Optional.of(new Job(1, 4711)));
  }

  @Test
  void aClientThatMissedTheDeployNeitherWatchesNorRemovesAtTheOldKey() {
    AsyncSpace watcher = connect("watcher");
    AsyncSpace remover = connect("remover");
    AsyncSpace space = deploy(new Bank(true));

    String cursor = script.await(watcher.watch(Match.of(Job.class).where(Job::account, 4711L)));
    script.await(space.write(new Job(1, 4711), new Limit(1, 4711)));
    assertThat(script.await(space.poll(cursor, Job.class, Duration.ofSeconds(1))).tuples())
        .containsExactly(new Job(1, 4711));
    var removal = remover.remove(Match.of(Limit.class).where(Limit::account, 4711L), 0);
    assertThat(Depot.failureOf(script, removal).reason()).isEqualTo(Reason.INVALID);
  }

  private AsyncSpace connect(String name) {
    return script.await(
        new SimClients(name, script.world, script.cluster).operator().space("test"));
  }

  @Test
  void aRepeatIsTheSameCallOnceItsArraysArePacked() {
    script = new Script(3, 4, new Plain(), level);
    int[] values = {1, 2, 3, 400};
    script.await(script.space.once("k").write(new Plain.Reading(1, values)));
    AsyncSpace space = deploy(new Small());

    script.await(space.once("k").write(new Small.Reading(1, values, 0)));
    assertThat(script.await(space.count(Match.of(Small.Reading.class)))).isOne();
    assertThat(Depot.failureOf(script, space.once("k").write(new Small.Reading(1, values, 7))))
        .hasMessageContaining("a different request");
  }

  @Test
  void aWatchByAFieldEndsOnceThatIsNoLongerTheKeyAndOthersGoOn() {
    Match<Payment> all = Match.of(Payment.class);
    String byKey = script.await(script.space.watch(all.where(Payment::account, 4711L)));
    String whole = script.await(script.space.watch(all));
    AsyncSpace space = deploy(new Bank(true));
    script.await(space.write(PAYMENTS));

    assertThat(Depot.failureOf(script, space.poll(byKey, Payment.class, Duration.ZERO)).reason())
        .isEqualTo(Reason.EXPIRED);
    assertThat(script.await(space.poll(whole, Payment.class, Duration.ZERO)).tuples()).isNotEmpty();
  }
}
