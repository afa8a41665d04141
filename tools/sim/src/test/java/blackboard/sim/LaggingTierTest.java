package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a tier that is a run behind the first, nothing gets ahead of a confirmed write. */
class LaggingTierTest {
  /** Each key has a partition of its own, and the last two are in the second tier. */
  private static final int KEYS = 4;

  private static final long HERE = 2;
  private static final long BESIDE = 3;
  private static final Duration SOON = Duration.ofSeconds(1);
  private static final Duration HOUR = Duration.ofHours(1);

  record Price(long key, int cents) {}

  record Order(long key, long item) {}

  record Deadline(long key, long item) {}

  record Relayed(long key, long epochMillis) {}

  record Expiry(long key, long epochMillis) {}

  record Bill(long key, int cents) {}

  record Hop(long key, int left) {}

  record Shop() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.inTiers(1, 1).across(KEYS);
      var prices = rules.table(Price.class, keys, Price::key);
      var bills = rules.bag(Bill.class, keys, Bill::key);
      rules
          .rule("bill", rules.bag(Order.class, keys, Order::key))
          .with(prices.existing(Order::item))
          .fire((order, price, out) -> {
            if (price.get().cents == 0) throw new IllegalStateException("no price");
            out.emit(bills, new Bill(order.key, price.get().cents));
          });
      rules
          .rule("deadline", rules.bag(Deadline.class, keys, Deadline::key))
          .after(SOON)
          .with(prices.existing(Deadline::item))
          .fire((due, price, out) -> out.emit(bills, new Bill(due.key, price.get().cents)));
      var expiries = rules.bag(Expiry.class, keys, Expiry::key);
      rules
          .rule("relay", rules.bag(Relayed.class, keys, Relayed::key))
          .fire((it, out) -> out.emit(expiries, new Expiry(HERE, it.epochMillis)));
      rules
          .rule("expire", expiries)
          .at(it -> Instant.ofEpochMilli(it.epochMillis))
          .with(prices.existing(_ -> BESIDE))
          .fire((due, price, out) -> out.emit(bills, new Bill(due.key, price.get().cents)));
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("hop", hops)
          .fire((hop, out) -> {
            if (hop.left > 0) out.emit(hops, new Hop(hop.key ^ 1, hop.left - 1));
          });
    }
  }

  private Script script;

  @BeforeEach
  void start() {
    script = new Script(3, KEYS, new Shop());
    script.finish();
  }

  private long write(Record tuple) {
    return script.await(script.space.write(tuple)).version();
  }

  /** Keeps the second tier in one run for seconds, and has the first begin the next. */
  private void lag() {
    beginInFirstTier(write(new Hop(HERE, 500)) + 1);
  }

  private void beginInFirstTier(long run) {
    for (int i = 0; write(new Price(0, 1)) <= run; i++) {
      assertThat(i).isLessThan(500);
      script.runFor(50 * MILLIS);
    }
  }

  private String leaseOrder(long item, Duration term) {
    write(new Order(HERE, item));
    var leased = script.await(script.space.lease(Match.of(Order.class).at(HERE), 1, term, HOUR));
    write(new Price(item, 500));
    script.finish();
    return leased.getFirst().lease();
  }

  private void setDeadline(long item) {
    write(new Price(item, 500));
    write(new Deadline(HERE, item));
    script.finish();
  }

  private int partitionHere() {
    return script.space.type("Price").partitionOf(new Key(HERE, 0), KEYS);
  }

  private void restartLeader() {
    restart(script.leader(script.partition(partitionHere())));
  }

  private static void restart(SimNode node) {
    node.kill();
    node.start();
  }

  private void assertBilled(int cents) {
    script.runFor(5 * SECONDS);
    script.finish();
    assertThat(script.readAll(Bill.class)).isEqualTo(List.of(new Bill(HERE, cents)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimerSeesAnEarlierWrite(boolean leaderChanges) {
    setDeadline(HERE);
    lag();
    write(new Price(HERE, 700));
    if (leaderChanges) restartLeader();
    assertBilled(700);
  }

  @ParameterizedTest
  @ValueSource(strings = {"no leader", "its leader", "the coordinator"})
  void aTimerSeesAnEarlierWriteToAnotherPartition(String restarted) {
    setDeadline(BESIDE);
    lag();
    write(new Price(BESIDE, 700));
    switch (restarted) {
      case "its leader" -> restartLeader();
      case "the coordinator" -> restart(script.leader(script.partition(0)));
      default -> {}
    }
    assertBilled(700);
  }

  @Test
  void aLeaseRunsOutAfterAnEarlierWriteToAnotherPartition() {
    leaseOrder(BESIDE, SOON);
    lag();
    write(new Price(BESIDE, 700));
    assertBilled(700);
  }

  @Test
  void anInstantThatPassesOnItsWayHereSeesAnEarlierWrite() {
    write(new Price(BESIDE, 500));
    write(new Hop(HERE, 500));
    script.runFor(200 * MILLIS);
    beginInFirstTier(write(new Relayed(0, nowMillis() + 2000)));
    write(new Price(BESIDE, 700));
    assertBilled(700);
  }

  @Test
  void anInstantThatHadPassedFiresInTheRunThatBringsIt() {
    write(new Price(BESIDE, 500));
    script.runFor(60 * SECONDS);
    write(new Relayed(0, nowMillis() - 100));
    assertThat(script.readAll(Bill.class)).containsExactly(new Bill(HERE, 500));
  }

  private long nowMillis() {
    return script.leader(script.partition(partitionHere())).process().epochMillis();
  }

  @Test
  void aLeaseRunsOutAfterAnEarlierWrite() {
    leaseOrder(HERE, SOON);
    lag();
    write(new Price(HERE, 700));
    assertBilled(700);
  }

  @ParameterizedTest
  @ValueSource(longs = {HERE, BESIDE})
  void aReleaseFollowsAnEarlierWrite(long item) {
    String lease = leaseOrder(item, HOUR);
    lag();
    write(new Price(item, 700));
    script.await(script.space.renew(lease, Duration.ZERO));
    assertThat(script.readAll(Bill.class)).containsExactly(new Bill(HERE, 700));
  }

  @Test
  void aReleaseKeepsItsPlaceUnderANewLeader() {
    String lease = leaseOrder(BESIDE, HOUR);
    lag();
    write(new Price(BESIDE, 700));
    script.await(script.space.renew(lease, Duration.ZERO));
    restartLeader();
    assertBilled(700);
  }

  @Test
  void aNewLeaderReturnsAReleaseBeforeALaterWrite() {
    String lease = leaseOrder(HERE, HOUR);
    long busy = write(new Hop(HERE, 500));
    script.runFor(200 * MILLIS);
    beginInFirstTier(write(new Hop(HERE, 500)));
    script.await(script.space.renew(lease, Duration.ZERO));
    var bills = script.space.readAll(Match.of(Bill.class));
    beginInFirstTier(busy + 2);
    write(new Price(HERE, 700));
    write(new Hop(HERE, 500));
    restartLeader();
    assertThat(script.await(bills)).containsExactly(new Bill(HERE, 500));
    assertBilled(500);
  }

  private void parkOrder(long item) {
    write(new Price(item, 0));
    write(new Order(HERE, item));
    script.finish();
    write(new Price(item, 500));
    script.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {HERE, BESIDE})
  void aRetryFollowsAnEarlierWrite(long item) {
    parkOrder(item);
    lag();
    write(new Price(item, 700));
    assertThat(script.await(script.space.unpark(Optional.empty(), false))).isEqualTo(1);
    assertBilled(700);
  }

  /** An open bug. A client of 0.5.0 sends its retry without waiting for a fresh run. */
  @Test
  void aBareRetryStillGetsAheadOfAnEarlierWrite() {
    parkOrder(HERE);
    lag();
    write(new Price(HERE, 700));
    int type = script.space.type("Order").id();
    var open = script.space.open;
    script.await(
        open.client.onLoop(() ->
            open.partitions.change(
                partitionHere(),
                id -> new Request.Unpark(id, type, Optional.empty(), false, Optional.empty()),
                Reply.Unparked.class,
                script.space.timeoutMillis)));
    assertBilled(500);
  }

  /** The run's time errs early by a hundredth of the lag, and by all of it under a new leader. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAwaitWaitsForATimerThatWasDueJustBeforeIt(boolean coordinatorChanges) {
    long trueMillis = script.world.timeline().nanos() / MILLIS;
    for (SimNode node : script.cluster.nodes()) {
      node.process().stepWallClock((trueMillis + 2000 - node.process().epochMillis()) * MILLIS);
    }
    script.runFor(15 * SECONDS);
    write(new Price(BESIDE, 500));
    long dueMillis = nowMillis() + 1000;
    write(new Expiry(HERE, dueMillis));
    script.finish();
    write(new Hop(HERE, 500));
    script.runFor((dueMillis + 1 - nowMillis()) * MILLIS);
    var finished = script.space.await(Duration.ofSeconds(50));
    script.runFor(3 * SECONDS);
    assertThat(finished).isNotDone();
    if (coordinatorChanges) restart(script.leader(script.partition(0)));
    assertThat(script.await(finished).finished()).isTrue();
    long run = script.await(script.space.latestVersion(0, Duration.ZERO)).version();
    script.runFor(100 * MILLIS);
    var snapshots = new ReplicaSnapshots(script.cluster, script.spec);
    assertThat(snapshots.scanAll(run, script.space.type("Bill").id(), false)).hasSize(1);
  }

  @Test
  void aSteadyFeedKeepsNoTimerOut() {
    setDeadline(HERE);
    for (int step = 1; step <= 400; step++) {
      write(new Price(HERE, step));
      if (step % 10 == 0) write(new Hop(HERE, 100));
      script.runFor(20 * MILLIS);
    }
    script.finish();
    assertThat(script.readAll(Bill.class).getFirst().cents).isLessThan(200);
  }
}
