package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.streams.Appender;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
    TIERS,
    TIERS_IN_ANY_ORDER;

    Keys<Long> keys(Rules rules) {
      if (this == RUNS) {
        rules.inRuns();
        return rules.ranged(4);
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

  @Test
  void anArrivalThatWouldReplaceThemIsParked() {
    Script script = withATip(Home.MERGED_BAG);
    script.await(script.space.write(WITH_ONE_MORE));
    script.runFor(SECONDS);
    assertThat(script.readAll(Van.class)).contains(TIPPED);
    assertThat(script.await(script.space.parked(9)).tasks()).hasSize(1);
  }
}
