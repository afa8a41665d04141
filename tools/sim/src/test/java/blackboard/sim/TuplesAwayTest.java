package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.deploy.Deployer;
import blackboard.client.takes.Handover;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges, awaits and deploys do not act on the absence of a tuple that may yet come back. */
class TuplesAwayTest {
  record Trail(long key, String steps) {}

  record Walk(long key, long to, String step) {}

  record Stock(long key) {}

  record Order(long key, long stock) {}

  record Row(long key, long number) {}

  record Note(long key) {}

  /** Its table has rows, so every deploy needs a hold. Edition 9 would move one. */
  record Shop(int edition) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(3);
      rules.table(
          Row.class, keys, Row::key, it -> edition == 9 && it.number() == 7777 ? 0 : it.number());
      rules.bag(Note.class, keys, Note::key);
      var trails =
          rules
              .bag(Trail.class, keys, Trail::key)
              .merge((a, b) -> new Trail(a.key(), "(" + a.steps() + b.steps() + ")"));
      rules
          .rule("walk", rules.bag(Walk.class, keys, Walk::key))
          .fire((walk, out) -> out.emit(trails, new Trail(walk.to(), walk.step())));
      rules
          .rule("ship", rules.bag(Order.class, keys, Order::key))
          .with(rules.bag(Stock.class, keys, Stock::key).take(Order::stock))
          .fire((_, _, _) -> {});
    }
  }

  /** Without a table, its deploys need no hold. */
  record Audit(boolean counts) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(3);
      rules.bag(Note.class, keys, Note::key);
      var stock = rules.bag(Stock.class, keys, Stock::key);
      var orders = rules.bag(Order.class, keys, Order::key);
      var rows = rules.bag(Row.class, keys, Row::key);
      if (counts) {
        rules
            .rule("count", orders)
            .with(stock.all(Order::stock))
            .fire(
                (order, all, out) -> out.emit(rows, new Row(order.stock(), all.isEmpty() ? 0 : 1)));
      }
    }
  }

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);

  private boolean lastIsSlowToDrain;
  private boolean takeHasCome;
  private int mostCallBytes = Integer.MAX_VALUE;
  private Script script;
  private AsyncSpace taker;

  @BeforeEach
  void beginWithAShop() {
    begin(new Shop(1));
  }

  private void begin(Program program) {
    script = new Script(3, 3, program, Limits.forHeap(1L << 30), (_, machine) -> watched(machine));
    taker =
        script.await(
            new SimClients("taker", script.world, script.cluster).operator().space("test"));
    script.await(taker.write(LongStream.range(0, 3).mapToObj(Note::new).toList()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void arrivalsAreMergedOneByOneOnceTheTupleIsBackOrKept(boolean goesBack) {
    script.await(script.space.write(new Trail(1, "a")));
    var take = taker.take(Match.of(Trail.class).at(1L));
    Runnable mend = deafenOnceTaken();
    assertThat(!goesBack || take.cancel(false)).isTrue();
    script.await(script.space.write(new Trail(1, "b")));
    for (Walk walk : List.of(new Walk(1, 1, "c"), new Walk(2, 1, "d"))) {
      script.await(script.space.write(walk));
      script.runFor(100 * MILLIS);
    }
    var scan = script.space.readAll(Match.of(Trail.class));
    script.runFor(100 * MILLIS);
    mend.run();

    var whole = new Trail(1, goesBack ? "(((ab)c)d)" : "((bc)d)");
    assertThat(script.await(scan)).containsExactly(whole);
    assertThat(script.readAll(Trail.class)).containsExactly(whole);
  }

  @Test
  void aNewLeaderStillMergesTheArrivalsThatWaited() {
    script.await(script.space.write(new Trail(1, "a")));
    var take = taker.take(Match.of(Trail.class).at(1L));
    Runnable mend = deafenOnceTaken();
    assertThat(take.cancel(false)).isTrue();
    script.await(script.space.write(new Trail(1, "b")));
    script.leader(script.partition(1)).kill();
    script.await(script.space.write(new Trail(1, "c")));
    mend.run();

    assertThat(script.readAll(Trail.class)).containsExactly(new Trail(1, "((ab)c)"));
  }

  @Test
  void anAwaitDoesNotFinishWhileAPausedRulesTriggerIsAway() {
    pauseWalks();
    script.await(script.space.write(new Walk(1, 1, "a")));
    var end = script.space.await(Duration.ofSeconds(3));
    script.runFor(300 * MILLIS);
    Runnable mend = takeUnheardAndCancel(Match.of(Walk.class).at(1L));
    script.runFor(300 * MILLIS);
    mend.run();

    assertThat(script.await(end).finished()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anAwaitDoesNotFinishWhileATasksInputIsAway(long orderKey) {
    pauseWalks();
    script.await(script.space.write(new Walk(0, 0, "a"), new Stock(1)));
    var end = script.space.await(MINUTE);
    script.runFor(300 * MILLIS);
    Runnable mend = takeUnheardAndCancel(Match.of(Stock.class).at(1L));
    script.await(script.space.write(new Order(orderKey, 1)));
    script.await(script.space.take(Match.of(Walk.class).at(0L)));
    script.runFor(500 * MILLIS);
    assertThat(end).isNotDone();
    mend.run();

    assertThat(script.await(end).finished()).isTrue();
    assertThat(script.readAll(Order.class)).isEmpty();
  }

  @Test
  void aSecondPauseWaitsForATakeThatCameAfterTheFirst() {
    pauseWalks();
    script.runFor(SECONDS);
    Runnable mend = takeUnheardAndCancel(Match.of(Note.class).at(1L));
    var resumed =
        script
            .clients
            .pause(spec(), "walk", false)
            .thenCompose(script.clients.operator()::awaitRevision);
    script.runFor(2 * SECONDS);
    assertThat(resumed).isNotDone();
    mend.run();

    script.await(resumed);
    assertThat(script.readAll(Note.class)).contains(new Note(1));
  }

  @Test
  void aTakeThatIsCancelledInAHoldConsumesNothing() {
    script.await(script.space.write(new Row(1, 7777)));
    Client doomed = new SimClients("deploy", script.world, script.cluster).operator();
    var _ = deploying(doomed, 2);
    assertThat(script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS)).isTrue();
    doomed.close();
    script.runFor(SECONDS);
    takeUnheardAndCancel(Match.of(Row.class).at(1L)).run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 7777));
  }

  /** The take comes after the pause has begun, so the drain does not wait for it. */
  @Test
  void aRowThatIsAwayAsAHoldBeginsGoesBackAndIsJudged() {
    var deploy = deploying(script.clients.operator(), 9);
    assertThat(script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS)).isTrue();
    lastIsSlowToDrain = true;
    script.runFor(SECONDS);
    script.await(script.space.write(new Row(1, 7777)));
    Runnable mend = takeUnheardAndCancel(Match.of(Row.class).at(1L));
    lastIsSlowToDrain = false;
    script.runFor(1500 * MILLIS);
    mend.run();

    assertThat(Depot.failureOf(script, deploy)).hasMessageContaining("another row");
    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 7777));
  }

  @Test
  void aNewRuleDoesNotMissATupleThatWasTakenDuringThePause() {
    begin(new Audit(false));
    script.await(script.space.write(new Stock(1), new Order(1, 1)));
    lastIsSlowToDrain = true;
    var deploy = deploying(script.clients.operator(), new Audit(true));
    script.runFor(SECONDS);
    Runnable mend = takeUnheardAndCancel(Match.of(Stock.class).at(1L));
    lastIsSlowToDrain = false;
    script.runFor(1500 * MILLIS);
    mend.run();
    script.await(deploy);
    script.finish();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 1));
  }

  @Test
  void aTupleThatIsLargerThanAnyCallGoesBack() {
    var held = holdALargeTuple();
    mostCallBytes = 1 << 20;
    script.await(taker.write(new Note(1)));
    held.keep(0);

    assertThat(script.readAll(Trail.class)).isEqualTo(held.tuples());
  }

  @Test
  void aLargeTupleGoesBackAlsoOnceTheReplyToItsTakeHasBeenSwept() {
    var held = holdALargeTuple();
    held.prolong();
    script.runFor((Timings.KEEP_REPLY_MILLIS + 5000) * MILLIS);
    held.keep(0);

    assertThat(script.readAll(Trail.class)).isEqualTo(held.tuples());
  }

  private Handover<Trail> holdALargeTuple() {
    script.await(script.space.write(new Trail(1, "x".repeat(2 << 20))));
    return script.await(taker.takeFor(Match.of(Trail.class), 1, Optional.empty(), MINUTE));
  }

  private Machine watched(Machine real) {
    Machine hearing =
        PlantedBugsTest.replace(
            Machine.class,
            real,
            "receive",
            post -> {
              boolean isLost =
                  lastIsSlowToDrain
                      && real instanceof Partition
                      && ((Group) post[0]).partition() == 2
                      && Outgoing.MAIL.decode((byte[]) post[1]).phase().paused();
              if (!isLost) {
                real.receive((Group) post[0], (byte[]) post[1]);
              }
            });
    return PlantedBugsTest.replace(
        Machine.class,
        hearing,
        "call",
        call -> {
          takeHasCome |=
              real instanceof Partition
                  && REQUESTS.decode((byte[]) call[1]) instanceof Request.Take;
          if (((byte[]) call[1]).length <= mostCallBytes) {
            real.call((Caller) call[0], (byte[]) call[1]);
          }
        });
  }

  private void pauseWalks() {
    var paused = script.clients.pause(spec(), "walk", true);
    script.await(paused.thenCompose(script.clients.operator()::awaitRevision));
  }

  private SpaceSpec spec() {
    return script.cluster.map().orElseThrow().space("test").orElseThrow().spec();
  }

  private CompletableFuture<SpaceSpec> deploying(Client by, int edition) {
    return deploying(by, new Shop(edition));
  }

  private CompletableFuture<SpaceSpec> deploying(Client by, Program program) {
    Schema next = Schema.of(program, Layout.decode(spec().layout()));
    return Deployer.to(by, spec(), script.cluster.jarOf(program), next);
  }

  private Runnable takeUnheardAndCancel(Match<? extends Record> match) {
    Runnable mend = deafenTaker();
    var take = taker.take(match);
    script.runFor(100 * MILLIS);
    assertThat(take.cancel(false)).isTrue();
    return mend;
  }

  /** A take of a merged tuple first needs an answer of its own. */
  private Runnable deafenOnceTaken() {
    assertThat(script.world.timeline().runUntil(() -> takeHasCome, SECONDS)).isTrue();
    Runnable mend = deafenTaker();
    script.runFor(100 * MILLIS);
    return mend;
  }

  private Runnable deafenTaker() {
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    return script.world.network().cut(nodes, List.of("taker"));
  }
}
