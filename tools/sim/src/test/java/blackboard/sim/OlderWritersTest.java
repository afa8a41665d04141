package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.streams.Appender;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer that does not know what a nested record has gained never erases it by accident. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class OlderWritersTest {
  enum Home {
    TABLE,
    TABLE_IN_RUNS,
    MERGED_BAG
  }

  record Old(Home home) implements Program {
    record Order(long id) {}

    record Van(long id, List<Old.Order> orders) {}

    @Override
    public void define(Rules rules) {
      if (home == Home.TABLE_IN_RUNS) rules.inRuns();
      if (home == Home.MERGED_BAG) {
        rules.bag(Old.Van.class, rules.hashed(Long.class), Old.Van::id).merge((_, last) -> last);
      } else {
        rules.table(Old.Van.class, rules.hashed(Long.class), Old.Van::id);
      }
    }
  }

  record Order(long id, long tip) {}

  record Van(long id, List<Order> orders) {}

  record Tipping(Home home) implements Program {
    @Override
    public void define(Rules rules) {
      if (home == Home.TABLE_IN_RUNS) rules.inRuns();
      if (home == Home.MERGED_BAG) {
        rules.bag(Van.class, rules.hashed(Long.class), Van::id).merge((_, last) -> last);
      } else {
        rules.table(Van.class, rules.hashed(Long.class), Van::id);
      }
    }
  }

  private static final Van TIPPED = new Van(1, List.of(new Order(10, 5)));
  private static final Old.Van WITH_ONE_MORE =
      new Old.Van(1, List.of(new Old.Order(10), new Old.Order(11)));

  private static Script withATip(Home home) {
    Script script = new Script(1, 1, new Old(home));
    script.await(script.deploy(new Tipping(home)).write(TIPPED));
    return script;
  }

  @ParameterizedTest
  @EnumSource(names = {"TABLE", "TABLE_IN_RUNS"})
  void aWriteMayRemoveTheRecordsButNotStripThem(Home home) {
    Script script = withATip(home);
    assertThat(Depot.failureOf(script, script.space.write(WITH_ONE_MORE)))
        .hasMessageContainingAll("Van", "orders", "would lose");
    assertThat(script.readAll(Van.class)).containsExactly(TIPPED);
    script.await(script.space.write(new Old.Van(1, List.of())));
    assertThat(script.readAll(Van.class)).containsExactly(new Van(1, List.of()));
  }

  record Change(long id, long low) {}

  enum Pace {
    RUNS,
    HASHED_RUNS,
    TIERS,
    TIERS_IN_ANY_ORDER;

    Keys<Long> keys(Rules rules) {
      if (this == RUNS || this == HASHED_RUNS) {
        rules.inRuns();
        return this == RUNS ? rules.ranged(4) : rules.hashed(Long.class);
      }
      var tiers = rules.inTiers(1, 1);
      if (this == TIERS_IN_ANY_ORDER) tiers.inAnyOrder();
      return tiers.across(4);
    }
  }

  record Open(Pace pace) implements Program {
    record Limit(long id, long high) {}

    @Override
    public void define(Rules rules) {
      rules.table(Open.Limit.class, pace.keys(rules), Open.Limit::id);
    }
  }

  record Limit(long id, long high, long low) {
    Limit {
      if (low > high) throw new IllegalArgumentException("high is too low");
    }
  }

  record Bounded(Pace pace) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = pace.keys(rules);
      var limits = rules.table(Limit.class, keys, Limit::id);
      rules
          .rule("change", rules.bag(Change.class, keys, Change::id))
          .with(limits.existing(Change::id))
          .fire(
              (it, row, _) -> row.set(new Limit(it.id, Math.max(row.get().high, it.low), it.low)));
    }
  }

  private static CompletableFuture<?> append(Script script, long position, Record row) {
    var batch = script.await(Appender.open(script.space, "topic")).batch(position, position + 1);
    batch.add(position, _ -> row);
    return batch.save();
  }

  /** Rules raise and lower the added field while an older client writes the other. */
  @ParameterizedTest
  @EnumSource(Pace.class)
  void inRunsAWriteThatLeavesAFieldOutIsRefusedOrTakesEffect(Pace pace) {
    Script script = new Script(3, 4, new Open(pace));
    AsyncSpace newer = script.deploy(new Bounded(pace));
    for (long id = 0; id < 4; id++) script.await(newer.write(new Limit(id, 9, 0)));
    var random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 80; i++) {
      long id = random.nextInt(4);
      long high = random.nextInt(10);
      script.await(newer.write(new Change(id, random.nextInt(10))));
      var older = new Open.Limit(id, high);
      CompletableFuture<?> write =
          i % 2 == 0 ? script.space.write(older) : append(script, i, older);
      if (script.await(write.handle((_, failure) -> failure == null))) {
        Limit row = script.await(newer.read(Match.of(Limit.class).at(id))).orElseThrow();
        assertThat(row.high).isEqualTo(Math.max(high, row.low));
      } else {
        assertThat(write.exceptionNow()).hasMessageContaining("high is too low");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 70);
    assertThat(script.await(newer.parked(9)).tasks()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Pace.class)
  void suchAWriteIsNotConfirmedBehindARuleThatWillSpoilIt(Pace pace) {
    Script script = new Script(3, 4, new Open(pace));
    AsyncSpace newer = script.deploy(new Bounded(pace));
    script.await(newer.write(new Limit(1, 9, 0)));
    script.finish();
    pauseChanges(script, true);
    script.await(newer.write(new Change(1, 8)));
    script.runFor(SECONDS);
    var write = script.space.write(new Open.Limit(1, 5));
    script.runFor(SECONDS);
    assertThat(write).isNotDone();

    pauseChanges(script, false);
    assertThat(Depot.failureOf(script, write)).hasMessageContaining("high is too low");
    assertThat(script.await(newer.readAll(Match.of(Limit.class))))
        .containsExactly(new Limit(1, 9, 8));
    assertThat(script.await(newer.parked(9)).tasks()).isEmpty();
  }

  private static void pauseChanges(Script script, boolean isPaused) {
    var spec = script.cluster.map().orElseThrow().space(script.spec.id()).orElseThrow().spec();
    script.await(
        script
            .clients
            .pause(spec, "change", isPaused)
            .thenCompose(script.clients.operator()::awaitRevision));
  }

  /** A space whose run does not end. Its client has the newer program, as a node's has. */
  private static AsyncSpace heldUp(Script script) {
    AsyncSpace newer = script.deploy(new Bounded(Pace.HASHED_RUNS));
    script.await(newer.write(new Limit(0, 9, 0)));
    pauseChanges(script, true);
    script.await(newer.write(new Change(0, 0)));
    script.runFor(SECONDS);
    return newer;
  }

  @Test
  void aWriteThatWaitsForItsRunHoldsUpOnlyItsOwnKey() {
    Script script = new Script(3, 1, new Open(Pace.HASHED_RUNS));
    AsyncSpace space = heldUp(script);
    var held = space.write(new Open.Limit(1, 5));
    var behind = space.write(new Limit(1, 7, 6), new Limit(2, 1, 1));
    var behindThat = space.write(new Limit(2, 2, 2));
    var free =
        List.of(
            space.write(new Limit(3, 3, 3)),
            space.remove(Match.of(Limit.class).at(3L), 0),
            space.write(new Limit(4, 4, 4)));
    script.runFor(SECONDS);
    assertThat(free).allMatch(it -> it.isDone() && !it.isCompletedExceptionally());
    assertThat(List.of(held, behind, behindThat)).noneMatch(CompletableFuture::isDone);
    pauseChanges(script, false);
    List.of(held, behind, behindThat).forEach(script::await);
    assertThat(script.readAll(Limit.class))
        .containsExactlyInAnyOrder(
            new Limit(0, 9, 0), new Limit(1, 7, 6), new Limit(2, 2, 2), new Limit(4, 4, 4));
  }

  @Test
  void knownIssueAClientWithTheOlderProgramWaitsAtOtherKeysToo() {
    Script script = new Script(3, 1, new Open(Pace.HASHED_RUNS));
    var _ = heldUp(script);
    var held = script.space.write(new Open.Limit(1, 5));
    var other = script.space.remove(Match.of(Open.Limit.class).at(3L), 0);
    script.runFor(SECONDS);
    assertThat(List.of(held, other)).noneMatch(CompletableFuture::isDone);
  }

  /** Older and whole writes of rising values overlap, while the leader is cut off now and then. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void writesThatWaitForARunKeepTheOrderAtTheirKeys(int seed) {
    Script script = new Script(3, 1, new Open(Pace.HASHED_RUNS));
    AsyncSpace space = script.deploy(new Bounded(Pace.HASHED_RUNS));
    var random = new Random(seed);
    long[] confirmed = new long[12];
    long value = 0;
    for (int round = 0; round < 8; round++) {
      var calls = new ArrayList<CompletableFuture<?>>();
      Runnable heal = () -> {};
      for (int i = 0; i < 30; i++) {
        if (i == 15 && round % 2 == 1) heal = script.isolate(script.leader(script.partition(0)));
        long high = ++value;
        int[] ids = random.ints(1 + random.nextInt(2), 0, confirmed.length).toArray();
        var rows = new ArrayList<Record>();
        for (int id : ids) {
          rows.add(random.nextInt(4) == 0 ? new Open.Limit(id, high) : new Limit(id, high, 0));
        }
        calls.add(
            space
                .write(rows)
                .thenRun(() -> {
                  for (int id : ids) confirmed[id] = Math.max(confirmed[id], high);
                })
                .exceptionally(_ -> null));
        if (random.nextBoolean()) script.runFor(random.nextLong(SECONDS / 500));
      }
      script.runFor(random.nextLong(15 * SECONDS));
      heal.run();
      calls.forEach(script::await);
      script.finish();
      List<Limit> rows = script.readAll(Limit.class);
      assertThat(rows).isNotEmpty().allMatch(row -> row.high >= confirmed[(int) row.id]);
    }
  }

  @Test
  void anArrivalThatWouldReplaceThemIsParked() {
    Script script = withATip(Home.MERGED_BAG);
    script.await(script.space.write(WITH_ONE_MORE));
    script.runFor(SECONDS);
    assertThat(script.readAll(Van.class)).contains(TIPPED);
    assertThat(script.await(script.space.parked(9)).tasks()).hasSize(1);
  }
}
