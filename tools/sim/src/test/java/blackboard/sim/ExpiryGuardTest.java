package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy asks before a new expiry or deadline surprises the tuples that a space has. */
class ExpiryGuardTest {
  private static final int NEVER = -1;

  record Txn(long id, Instant at) {}

  record Receipt(long id) {}

  record Stop(long id) {}

  record Copy(long id, Instant at) {}

  record Books(boolean inRuns, int rowSeconds, int tupleSeconds) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var txns = rules.table(Txn.class, ids, Txn::id);
      if (rowSeconds != NEVER) txns.expireAfter(Duration.ofSeconds(rowSeconds), Txn::at);
      var receipts = rules.bag(Receipt.class, ids, Receipt::id);
      if (tupleSeconds != NEVER) receipts.expireAfter(Duration.ofSeconds(tupleSeconds));
      rules.rule("stop", rules.bag(Stop.class, ids, Stop::id)).fire((_, _) -> {});
      rules
          .rule("copy", rules.bag(Copy.class, ids, Copy::id))
          .with(txns.slot())
          .fire((it, slot, _) -> slot.set(new Txn(it.id, it.at)));
    }
  }

  record Plain() implements Program {
    record Order(long id) {}

    record Account(long id) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Plain.Order.class, ids, Plain.Order::id);
      rules.table(Plain.Account.class, ids, Plain.Account::id);
    }
  }

  enum Use {
    NONE,
    DEADLINE,
    GUARDED_DEADLINE,
    EXPIRY
  }

  record Dated(Use use) implements Program {
    record Order(long id, Instant placed) {}

    record Account(long id, Instant seen) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var orders = rules.bag(Dated.Order.class, ids, Dated.Order::id);
      var accounts = rules.table(Dated.Account.class, ids, Dated.Account::id);
      if (use == Use.EXPIRY) accounts.expireAfter(Duration.ofDays(1), Dated.Account::seen);
      if (use == Use.DEADLINE || use == Use.GUARDED_DEADLINE) {
        rules
            .rule("cancel", orders)
            .when(it -> use == Use.DEADLINE || it.placed.isAfter(Instant.EPOCH))
            .at(it -> it.placed.plusMillis(100))
            .fire((_, _) -> {});
      }
    }
  }

  private Script script;

  private void write(long from, long to, LongFunction<Record> tuple) {
    script.await(script.space.write(LongStream.range(from, to).mapToObj(tuple).toList()));
  }

  private Instant now() {
    return Instant.ofEpochMilli(script.world.timeline().nanos() / Timeline.MILLIS);
  }

  private void deploy(Program next) {
    script.await(script.clients.upgradeJudged(script.spec.id(), next, Deployment.DEFAULT));
  }

  private void assertRefused(Program next, String words) {
    assertThatThrownBy(() -> deploy(next)).hasMessageContainingAll(words, "--expire-rows");
  }

  private void pauseStop(boolean isPaused) {
    script.await(
        script
            .clients
            .pause(script.spec, "stop", isPaused)
            .thenCompose(script.clients.operator()::awaitRevision));
  }

  @Test
  void itCountsTheOpenRunAndTheInboxAndEachRowOnce() {
    script = new Script(3, 4, new Books(true, NEVER, NEVER));
    Instant old = now().minusSeconds(1000);
    write(0, 30, id -> new Txn(id, old));
    script.finish();
    pauseStop(true);
    script.await(script.space.write(List.of(new Stop(0), new Copy(100, old))));
    script.runFor(SECONDS);
    write(0, 10, id -> new Txn(id, now()));
    write(20, 50, id -> new Txn(id, old));
    script.await(script.space.remove(Match.of(Txn.class).at(10L), 0));

    assertRefused(new Books(true, 500, NEVER), "at once delete 40 of the 50 rows of Txn");
    pauseStop(false);
    script.finish();
    assertThat(script.readAll(Txn.class)).hasSize(50);
  }

  @Test
  void itSeesRowsThatNoFinishedRunHas() {
    script = new Script(3, 4, new Books(true, NEVER, NEVER));
    pauseStop(true);
    write(0, 1, Stop::new);
    script.runFor(SECONDS);
    write(0, 20, id -> new Txn(id, now().minusSeconds(1000)));

    assertRefused(new Books(true, 500, NEVER), "at once delete 20 of the 20 rows of Txn");
    deploy(new Books(true, 5000, NEVER));
  }

  @Test
  void itGoesByTheNodesClocks() {
    script = new Script(3, 2, new Books(false, NEVER, NEVER));
    write(0, 20, id -> new Txn(id, now().minusSeconds(1000)));
    script.clients.process.stepWallClock(-Duration.ofDays(1).toNanos());

    assertRefused(new Books(false, 500, NEVER), "at once delete 20 of the 20 rows of Txn");
  }

  @ParameterizedTest
  @CsvSource({"false,-1", "false,3600", "true,-1", "true,3600"})
  void itCountsABagsOldTuples(boolean inRuns, int presentSeconds) {
    script = new Script(3, 4, new Books(inRuns, NEVER, presentSeconds));
    write(0, 30, Receipt::new);
    script.runFor(30 * SECONDS);
    write(30, 50, Receipt::new);

    assertRefused(new Books(inRuns, NEVER, 20), "at once delete 30 of the 50 tuples of Receipt");
    deploy(new Books(inRuns, NEVER, 100));
    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Receipt.class)).hasSize(50);
  }

  @ParameterizedTest
  @CsvSource({"false,-1", "true,3600"})
  void itDoesNotReadABagWhileItHoldsTheSpace(boolean inRuns, int presentSeconds) {
    script = new Script(3, 2, new Books(inRuns, NEVER, presentSeconds));
    write(0, 30_000, Receipt::new);
    script.finish();
    String operator = script.clients.process.address();
    long before = script.world.network().bytesTo(operator);

    deploy(new Books(inRuns, NEVER, 1000));
    assertThat(script.world.network().bytesTo(operator) - before).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAddedDeadlineDoesNotFireOnStoredTuplesUnasked(boolean fieldComesFirst) {
    script = new Script(3, 2, new Plain());
    write(0, 5, Plain.Order::new);
    script.runFor(SECONDS);
    if (fieldComesFirst) deploy(new Dated(Use.NONE));

    assertRefused(new Dated(Use.DEADLINE), "fire the rule \"cancel\" on 5 of the 5 tuples");
    deploy(new Dated(Use.GUARDED_DEADLINE));
    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Plain.Order.class)).hasSize(5);
  }

  @Test
  void norDoesARuleThatKeepsItsNameAndTurnsToAnAddedField() {
    script = new Script(3, 2, new Plain());
    write(0, 5, Plain.Order::new);
    script.runFor(SECONDS);
    deploy(new Dated(Use.GUARDED_DEADLINE));

    assertRefused(new Dated(Use.DEADLINE), "fire the rule \"cancel\" on 5 of the 5 tuples");
  }

  @Test
  void anExpiryByAnAddedFieldDoesNotLeaveStoredRowsOutUnasked() {
    script = new Script(3, 2, new Plain());
    write(0, 5, Plain.Account::new);

    assertRefused(new Dated(Use.EXPIRY), "never expire 5 of the 5 rows of Account");
  }
}
