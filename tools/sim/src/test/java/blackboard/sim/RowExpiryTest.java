package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.Stats;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatLevel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tables whose rows expire. */
class RowExpiryTest {
  private static final long FAULTY = -1;

  record Txn(long id, Instant at, int touches, byte[] note) {}

  record Retired(long id, int touches) {}

  record Touch(long from, long id) {}

  record Missed(long from, long id) {}

  enum Pace {
    FREE,
    RUNS,
    LATER_TIER
  }

  /** A touch comes from another partition, and so borrows its row. No age means no expiry. */
  record History(Pace pace, int ageSeconds, boolean moves) implements Program {
    @Override
    public void define(Rules rules) {
      if (pace == Pace.RUNS) rules.inRuns();
      var ids =
          pace == Pace.LATER_TIER
              ? rules.inTiers(1, 3).in(1, rules.hashed(Long.class))
              : rules.hashed(Long.class);
      var txns = rules.table(Txn.class, ids, Txn::id);
      var retired = rules.bag(Retired.class, ids, Retired::id);
      var missed = rules.bag(Missed.class, ids, Missed::from);
      rules
          .rule("touch", rules.bag(Touch.class, ids, Touch::from))
          .with(txns.slot(Touch::id))
          .fire((touch, slot, out) -> {
            Txn txn = slot.orElse(new Txn(FAULTY, Instant.EPOCH, 0, new byte[0]));
            if (txn.id == FAULTY) out.emit(missed, new Missed(touch.from, touch.id));
            else slot.set(new Txn(txn.id, txn.at, txn.touches + 1, txn.note));
          });
      Duration age = Duration.ofSeconds(ageSeconds);
      if (ageSeconds > 0 && moves) {
        txns.expireAfter(
            age, Txn::at, retired, it -> new Retired(it.id == FAULTY ? 7 : it.id, it.touches));
      } else if (ageSeconds > 0) {
        txns.expireAfter(age, Txn::at);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"FREE,1", "RUNS,1", "FREE,3", "LATER_TIER,3"})
  void aLeapOfAllClocksDeletesNothingForAnHour(Pace pace, int nodes) {
    Script script = new Script(nodes, 4, new History(pace, 7200, false));
    script.await(script.space.write(txns(0, 100, now(script), 0)));
    script.await(script.space.write(txns(100, 101, now(script).minusSeconds(7100), 0)));
    for (long step : new long[] {86_400, -86_400, 86_400}) {
      script.cluster.nodes().forEach(it -> it.process().stepWallClock(step * SECONDS));
      script.runFor(1800 * SECONDS);
      assertThat(script.readAll(Txn.class)).hasSize(100);
    }
    script.runFor(1900 * SECONDS);
    assertThat(script.readAll(Txn.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Pace.class)
  void anIdleSpaceDeletesRowsOfThatAgeAndNoOthers(Pace pace) {
    Script script = new Script(3, 4, new History(pace, 10, false));
    Instant now = now(script);
    script.await(script.space.write(txns(0, 3000, now, 0)));
    script.await(script.space.write(txns(5000, 5001, now.plusSeconds(60), 0)));
    script.await(script.space.write(txns(5001, 5002, Instant.EPOCH, 0)));
    script.runFor(8 * SECONDS);
    script.await(script.space.write(txns(0, 1, now(script), 0)));
    assertThat(script.readAll(Txn.class)).hasSize(3002);

    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Txn.class)).map(Txn::id).containsExactlyInAnyOrder(0L, 5000L, 5001L);
  }

  @ParameterizedTest
  @CsvSource({"FREE,1", "FREE,2", "FREE,3", "RUNS,4", "RUNS,5", "LATER_TIER,6", "LATER_TIER,7"})
  void eachRowMovesOnceWithAllItsChangesWhileNodesDie(Pace pace, long seed) {
    var dice = new Random(seed);
    Script script = Script.atLevel(FormatLevel.NEWEST, 4, new History(pace, 2, true), 1 << 30);
    var writes = new ArrayList<CompletableFuture<Saved>>();
    int rows = 0;
    int touches = 0;
    for (int round = 0; round < 6; round++) {
      SimNode victim = script.cluster.node(1 + dice.nextInt(3));
      for (int step = 0; step < 40; step++) {
        if (step == 10) victim.kill();
        if (step == 30) victim.start();
        writes.add(script.space.write(txns(rows, rows += 20, now(script), 0)));
        for (int i = 0; i < 10; i++, touches++) {
          writes.add(script.space.write(new Touch(dice.nextLong(), rows - dice.nextInt(800))));
        }
        script.runFor(dice.nextLong(200) * MILLIS);
      }
      script.await(Futures.all(writes));
      script.rest();
    }
    script.runFor(5 * SECONDS);
    script.finish();

    List<Retired> retired = script.readAll(Retired.class);
    assertThat(script.readAll(Txn.class)).isEmpty();
    assertThat(retired.stream().mapToLong(Retired::id).sorted().toArray())
        .isEqualTo(LongStream.range(0, rows).toArray());
    assertThat(retired.stream().mapToInt(Retired::touches).sum())
        .isPositive()
        .isEqualTo(touches - script.readAll(Missed.class).size());
  }

  @ParameterizedTest
  @CsvSource({"FREE,false", "FREE,true", "RUNS,false", "RUNS,true"})
  void aFullSpaceRecoversByADeploy(Pace pace, boolean moves) {
    Script script = new Script(3, 4, new History(pace, 0, false), 8 << 20);
    Instant then = now(script);
    int rows = 0;
    CompletableFuture<Saved> write;
    do {
      write = script.space.write(txns(rows, rows + 20, then, 1000));
      rows += 20;
    } while (script.await(write.handle((_, failure) -> failure == null)));
    int stored = script.readAll(Txn.class).size();

    var expiring = new History(pace, 1, moves);
    script.await(
        script.clients.upgradeJudged(
            script.spec.id(), expiring, Deployment.DEFAULT.expiringRows()));
    var space = script.space;
    for (int taken = 0; moves && taken < stored; ) {
      var some = script.await(space.take(Match.of(Retired.class), 500, Duration.ofSeconds(20)));
      assertThat(some).isNotEmpty();
      taken += some.size();
    }
    script.runFor(10 * SECONDS);
    assertThat(script.readAll(Txn.class)).isEmpty();
    script.await(space.write(txns(0, stored / 2, now(script), 1000)));
  }

  @ParameterizedTest
  @EnumSource(Pace.class)
  void aDeployAsksBeforeItRemovesStoredRows(Pace pace) {
    Script script = new Script(3, 4, new History(pace, 0, false));
    script.await(script.space.write(txns(0, 30, now(script).minusSeconds(1000), 0)));
    script.await(script.space.write(txns(30, 100, now(script), 0)));
    script.finish();

    int space = script.spec.id();
    var milder = new History(pace, 5000, true);
    var harsher = new History(pace, 500, false);
    script.await(script.clients.upgradeJudged(space, milder, Deployment.DEFAULT));
    assertThatThrownBy(
            () -> script.await(script.clients.upgradeJudged(space, harsher, Deployment.DEFAULT)))
        .hasMessageContaining("would at once delete 30 of the 100 rows of Txn");
    assertThat(script.readAll(Txn.class)).hasSize(100);
  }

  @Test
  void aPausedExpiryRemovesNothing() {
    Script script = new Script(3, 4, new History(Pace.FREE, 1, false));
    script.await(script.clients.pause(script.spec, "expire Txn", true));
    script.runFor(SECONDS);
    script.await(script.space.write(txns(0, 100, now(script), 0)));
    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Txn.class)).hasSize(100);

    script.await(script.clients.pause(script.spec, "expire Txn", false));
    script.runFor(3 * SECONDS);
    assertThat(script.readAll(Txn.class)).isEmpty();
  }

  @Test
  void aRowThatCannotMoveStaysAndIsNamed() {
    Script script = new Script(3, 1, new History(Pace.FREE, 1, true));
    script.await(script.space.write(txns(FAULTY, 100, now(script), 0)));
    script.runFor(10 * SECONDS);
    assertThat(script.readAll(Txn.class)).map(Txn::id).containsExactly(FAULTY);
    assertThat(problems(script))
        .containsExactly(
            "space test needs its operator: expire Txn cannot move 1 of its rows on partition 0;"
                + " see 'blackboard explain'");
    for (SimNode node : script.cluster.nodes()) {
      assertThat(node.status().orElseThrow().memory().ofSpaces()).isEmpty();
      assertThat(node.status().orElseThrow().ownProblems()).isEmpty();
    }
    Stats stats = script.await(script.space.stats(0));
    assertThat(stats.waitsFor()).endsWith("'blackboard explain Txn --key -1'");
    assertThat(stats.rules().getLast())
        .isEqualTo(new Stats.RuleStats("expire Txn", 100, 0, 1, 0, List.of("Retired")));
    assertThat(script.await(script.space.explain(Match.of(Txn.class), 1)).getFirst().reasons())
        .singleElement()
        .asString()
        .contains("must have the row's key");

    script.await(script.space.write(txns(FAULTY, 0, now(script).plusSeconds(100), 0)));
    script.runFor(10 * SECONDS);
    assertThat(problems(script)).isEmpty();
  }

  @Test
  void theEndOfALargeTableExpiresThoughDeploysComeFasterThanAWalk() {
    Script script = new Script(3, 1, new History(Pace.FREE, 1000, false));
    script.await(script.clients.pause(script.spec, "expire Txn", true));
    for (int from = 0; from < 120_000; from += 10_000) {
      script.await(script.space.write(txns(from, from + 10_000, now(script), 0)));
    }
    var type = script.space.type("Txn");
    Comparator<Txn> inTable = Comparator.comparingLong(it -> type.keyOf(it).high());
    List<Txn> last =
        txns(0, 120_000, now(script).minusSeconds(2000), 0).stream()
            .sorted(inTable.reversed())
            .limit(20_000)
            .toList();
    script.await(script.space.write(last));

    for (int i = 0; i < 12; i++) {
      int revision =
          script.await(script.clients.pause(script.spec, "expire Txn", false)).revision();
      while (script.await(script.space.stats(0)).revision() < revision) script.runFor(MILLIS);
      script.await(script.clients.pause(script.spec, "expire Txn", true));
    }
    assertThat(script.await(script.space.count(Match.of(Txn.class)))).isBetween(100_000L, 119_999L);
  }

  @Test
  void oneFastClockDeletesNothing() {
    Script script = new Script(3, 6, new History(Pace.FREE, 1000, false));
    script.await(script.space.write(txns(0, 100, now(script), 0)));
    script.leader(script.partition(0)).process().stepWallClock(Duration.ofDays(1).toNanos());
    script.runFor(30 * SECONDS);
    assertThat(script.readAll(Txn.class)).hasSize(100);
  }

  private static List<String> problems(Script script) {
    return script.cluster.nodes().stream()
        .flatMap(node -> node.status().orElseThrow().problems().stream())
        .toList();
  }

  private static Instant now(Script script) {
    return Instant.ofEpochMilli(script.clients.process.epochMillis());
  }

  private static List<Txn> txns(long from, long to, Instant at, int noteBytes) {
    return LongStream.range(from, to)
        .mapToObj(id -> new Txn(id, at, 0, new byte[noteBytes]))
        .toList();
  }
}
