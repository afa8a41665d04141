package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import blackboard.client.Step;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.wire.FormatLevel;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One process gives up on a call that the network still holds, and another goes on. */
class LateCallsTest {
  /** The least that a simulated client ever draws, and half of a real one's. */
  private static final long LEAST_SILENCE_MILLIS = 500;

  private static final Match<Job> JOBS = Match.of(Job.class).where(Job::queue, 1L);

  record Row(long id, long value) {}

  record Job(long queue, long id) {}

  record Poison(long id) {}

  record Touch(long id, long other) {}

  record Office(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.ranged(100);
      var rows = rules.table(Row.class, ids, Row::id);
      rules.bag(Job.class, ids, Job::queue);
      rules
          .rule("fail", rules.bag(Poison.class, ids, Poison::id))
          .fire((_, _) -> {
            throw new IllegalStateException("poison");
          });
      rules
          .rule("touch", rules.bag(Touch.class, ids, Touch::id))
          .with(rows.slot())
          .with(rows.slot(Touch::other))
          .fire((_, _, _, _) -> {});
    }
  }

  private Script script;
  private SimClients quitter;
  private AsyncSpace quitters;
  private int quitterCount;

  private void start(boolean inRuns) {
    start(new Script(3, 1, new Office(inRuns)));
  }

  /** The quitter knows its leader and that one's clock, as after any earlier change. */
  private void start(Script started) {
    start(started, new SimClients("quitter " + ++quitterCount, started.world, started.cluster));
  }

  private void start(Script started, SimClients clients) {
    script = started;
    quitter = clients;
    quitters = script.await(quitter.operator().space("test")).within(Duration.ofSeconds(30));
    script.await(quitters.write(new Row(1, 1)));
    script.finish();
  }

  /** Keeps what the quitter sends from now on, even if it closes its connections or dies. */
  private Runnable holdUpQuitter() {
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    List<Runnable> mends = new ArrayList<>();
    nodes.forEach(node -> mends.add(script.world.network().hold(quitter.process.address(), node)));
    mends.add(script.world.network().cut(List.of(quitter.process.address()), nodes));
    return () -> {
      mends.forEach(Runnable::run);
      script.runFor(5 * SECONDS);
    };
  }

  private void assertUnknown(CompletableFuture<?> call) {
    assertThat(Depot.failureOf(script, call)).isInstanceOf(Unknown.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 100, 8", "false, 8000, 7", "true, 100, 7", "true, 8000, 8"})
  void aWriteThatEndedAsUnknownDoesNotUndoALaterOne(boolean inRuns, long timeoutMillis, int level) {
    start(new Script(3, 1, new Office(inRuns), new FormatLevel(level)));
    Runnable deliver = holdUpQuitter();
    assertUnknown(quitters.within(Duration.ofMillis(timeoutMillis)).write(new Row(1, 2)));
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 3));
  }

  @Test
  void aRemovalThatEndedAsUnknownDoesNotRemoveALaterRow() {
    start(false);
    Runnable deliver = holdUpQuitter();
    assertUnknown(quitters.within(Duration.ofSeconds(1)).remove(Match.of(Row.class).at(1L), 0));
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 3));
  }

  /** The hold begins at each moment of the call in turn, so also between its requests. */
  @Test
  void aKeyedWriteThatEndedAsUnknownDoesNotUndoALaterOne() {
    start(false);
    for (long millis = 0; ; millis += 5) {
      var write = quitters.within(Duration.ofSeconds(1)).once("key " + millis).write(new Row(1, 2));
      script.runFor(millis * MILLIS);
      if (write.isDone()) return;
      Runnable deliver = holdUpQuitter();
      script.await(write.handle((_, _) -> true));
      script.await(script.space.write(new Row(1, 3)));
      deliver.run();

      assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 3));
    }
  }

  @Test
  void aDiscardThatEndedAsUnknownSparesATaskThatIsParkedLater() {
    start(false);
    script.await(script.space.write(new Poison(1)));
    script.finish();
    for (long millis = 0; ; millis += 5) {
      var discard = quitters.within(Duration.ofSeconds(1)).unpark(Optional.empty(), true);
      script.runFor(millis * MILLIS);
      if (discard.isDone()) return;
      Runnable deliver = holdUpQuitter();
      script.await(discard.handle((_, _) -> true));
      script.await(script.space.write(new Poison(2)));
      script.finish();
      long parked = script.await(script.space.parked(1)).total();
      deliver.run();

      assertThat(script.await(script.space.parked(1)).total()).isEqualTo(parked).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aPauseThatEndedAsUnknownDoesNotUndoALaterResume(int level) {
    start(new Script(3, 1, new Office(false), new FormatLevel(level)));
    for (long millis = 0; ; millis += 2) {
      var pause = quitter.operator().control(pause(2 * millis, true), Duration.ofSeconds(1));
      script.runFor(millis * MILLIS);
      if (pause.isDone()) return;
      Runnable deliver = holdUpQuitter();
      script.await(pause.handle((_, _) -> true));
      script.await(script.clients.change(pause(2 * millis + 1, false)));
      deliver.run();

      assertThat(script.cluster.map().orElseThrow().specs().getFirst().pausedRules()).isEmpty();
    }
  }

  private ControlRequest.Change pause(long token, boolean paused) {
    return new ControlRequest.PauseRule(token, script.spec.id(), "touch", paused);
  }

  /** A call under a key that was last used 12 minutes ago is new, and must not be sent back. */
  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void aKeyCanBeUsedAgainWhileItsIdIsStillStored(int level) {
    start(new Script(3, 1, new Office(false), new FormatLevel(level)));
    for (int use = 0; use < 2; use++) {
      script.runFor(use * 12L * 60 * SECONDS);
      script.await(quitters.once("write").write(new Job(1, 1), new Job(1, 1)));
      assertThat(script.await(quitters.once("take").take(JOBS))).isPresent();
    }

    assertThat(script.readAll(Job.class)).hasSize(2);
  }

  @Test
  void theWriteOfAProcessThatDiedDoesNotUndoOneThatComesASecondLater() {
    start(false);
    Runnable deliver = holdUpQuitter();
    var _ = quitters.write(new Row(1, 2));
    script.runFor(10 * MILLIS);
    quitter.process.die(true);
    script.runFor(SECONDS);
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 3));
  }

  /** Expected to fail: a copy that is on its way lasts half a second, whatever its caller does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueAWriteWhoseCallerLeftUndoesOneThatComesAtOnce(boolean dies) {
    start(false);
    Runnable deliver = holdUpQuitter();
    var write = quitters.write(new Row(1, 2));
    script.runFor(10 * MILLIS);
    if (dies) {
      quitter.process.die(true);
    } else {
      assertThat(write.cancel(false)).isTrue();
    }
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 2));
  }

  @Test
  void aClientThatClosesWaitsOnlyWhileAWriteMayYetApply() {
    start(false);
    assertThat(quitter.operator().stopSending()).isDone();
    start(false);
    Runnable deliver = holdUpQuitter();
    var _ = quitters.write(new Row(1, 2));
    script.runFor(10 * MILLIS);
    long beganNanos = script.world.timeline().nanos();
    script.await(quitter.operator().stopSending());
    assertThat(script.world.timeline().nanos() - beganNanos).isLessThan(SECONDS);
    quitter.operator().close();
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();

    assertThat(script.readAll(Row.class)).containsExactly(new Row(1, 3));
  }

  @Test
  void aClientThatClosesWaitsWhileADiscardMayYetApply() {
    start(false);
    script.await(script.space.write(new Poison(1)));
    script.runFor(SECONDS);
    String task = script.await(quitters.parked(1)).tasks().getFirst().id();
    var deliver = new CompletableFuture<Runnable>();
    // The link is cut just as the first copy is made.
    var _ =
        quitters
            .until(() -> !deliver.isDone() && !deliver.complete(holdUpQuitter()))
            .discardAnyway(task);
    script.await(deliver);
    script.await(quitter.operator().stopSending());
    deliver.join().run();

    assertThat(script.await(script.space.parked(1)).total()).isOne();
  }

  /** The taker dies at each moment of its call in turn. One job is there for it to aim at. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aTakerThatDiedGetsNoJobThatIsWrittenASecondLater(boolean inRuns, boolean leases) {
    start(inRuns);
    for (long millis = 1; ; millis += 5) {
      script.await(script.space.write(new Job(1, 0)));
      CompletableFuture<?> take =
          leases
              ? quitters.lease(JOBS, 10, Duration.ofHours(1), Duration.ZERO)
              : quitters.take(JOBS, 10, Duration.ZERO);
      script.runFor(millis * MILLIS);
      if (take.isDone()) return;
      Runnable deliver = holdUpQuitter();
      script.runFor(50 * MILLIS);
      quitter.process.die(true);
      script.runFor(SECONDS);
      script.await(script.space.write(new Job(1, 1)));
      deliver.run();

      assertThat(script.await(script.space.take(JOBS, 10, Duration.ZERO))).contains(new Job(1, 1));
      start(script);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatIsCancelledIsNotSentAgainThoughItsNeighbourIs(boolean keyed) {
    start(false);
    Runnable deliver = holdUpQuitter();
    var cancelled = (keyed ? quitters.once("key") : quitters).write(new Row(1, 2));
    var neighbour = quitters.write(new Row(2, 2));
    script.runFor(SECONDS);
    cancelled.cancel(false);
    script.await(script.space.write(new Row(1, 3)));
    deliver.run();
    script.await(neighbour);

    assertThat(script.readAll(Row.class)).containsExactlyInAnyOrder(new Row(1, 3), new Row(2, 2));
  }

  /**
   * Both writes reach their leader in time, and wait behind a task that needs a stopped partition.
   */
  @Test
  void ofTwoWritesThatWaitForAKeyOnlyThePatientOneApplies() {
    start(new Script(7, 20, new Office(false)));
    List<Integer> near = script.placement(script.partition(0)).holders();
    List<SimNode> stopped = List.of();
    int far = 0;
    while (stopped.size() < 2) {
      stopped =
          script.placement(script.partition(++far)).holders().stream()
              .filter(node -> !near.contains(node))
              .map(script.cluster::node)
              .toList();
    }
    stopped.forEach(node -> node.process().pause());
    script.await(script.space.write(new Touch(2, far * 5L)));
    script.runFor(50 * MILLIS);
    assertUnknown(quitters.within(Duration.ofSeconds(1)).write(new Row(1, 2), new Row(2, 2)));
    var patient = script.space.write(new Row(2, 3));
    script.runFor(3 * SECONDS);
    assertThat(patient).isNotDone();
    stopped.forEach(node -> node.process().resume());
    script.await(patient);

    assertThat(script.readAll(Row.class)).containsExactlyInAnyOrder(new Row(1, 1), new Row(2, 3));
  }

  @Test
  void theTraceHasALateReturnAsAWriteOnlyIfItApplied() {
    start(false);
    script.await(script.clients.create("traced", new Office(false), 1, true));
    AsyncSpace own = script.await(script.clients.operator().space("traced"));
    AsyncSpace taker = script.await(quitter.operator().space("traced"));
    script.await(own.write(new Row(1, 1), new Row(2, 1)));
    var taken =
        script.await(taker.takeFor(Match.of(Row.class), 2, Optional.empty(), Duration.ZERO));
    Runnable deliver = holdUpQuitter();
    taken.keep(0);
    script.await(own.write(new Row(2, 2)));
    deliver.run();

    var rows = own.type("Row").codec();
    assertThat(script.await(own.trace()).getFirst())
        .filteredOn(Step.Wrote.class::isInstance)
        .map(step -> rows.decode(((Step.Wrote) step).tuple().bytes()))
        .containsExactly(new Row(1, 1), new Row(2, 1), new Row(2, 2), new Row(1, 1));
  }

  @Test
  void callsSucceedOverALinkThatIsSlowerThanTheirFirstCopiesAllow() {
    start(false);
    script.world.network().delay(quitter.process.address(), 800 * MILLIS);
    script.await(quitters.write(new Job(1, 1)));
    script.await(quitters.once("key").write(new Job(1, 2)));

    assertThat(script.await(quitters.take(JOBS, 10, Duration.ZERO))).hasSize(2);
  }

  /**
   * All pieces share one connection, so the last may take as long as all of them together. A client
   * that took its node for dead while that is held would rightly send everything again.
   */
  @ParameterizedTest
  @CsvSource({"2000, 1000", "1000, 500"})
  void thePiecesOfALargeWriteAreSentOnceThoughTheyQueueForSeconds(
      long silenceMillis, long heldMillis) {
    List<Long> calls = startNotingCalls(20, silenceMillis);
    List<Job> jobs = LongStream.range(0, 30_000).mapToObj(id -> new Job(id % 100, id)).toList();
    script.await(quitters.write(jobs.subList(0, 100)));
    calls.clear();
    Runnable mend =
        script.world.network().hold(quitter.process.address(), script.cluster.node(1).address());
    var write = quitters.write(jobs);
    script.runFor(heldMillis * MILLIS);
    mend.run();
    script.await(write);

    assertThat(calls).hasSizeLessThan(40);
  }

  @Test
  void anOrdinaryWriteIsOneRequestAlsoAfterMinutesOfRest() {
    List<Long> calls = startNotingCalls(1, LEAST_SILENCE_MILLIS);
    for (long seconds : new long[] {0, 1, 20, 200}) {
      script.runFor(seconds * SECONDS);
      calls.clear();
      script.await(quitters.within(Duration.ofSeconds(8)).write(new Row(1, seconds)));

      assertThat(calls).hasSize(1);
    }
  }

  /** A copy that had to be sent again after one long batch would wait for the next one too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatWaitsForALongBatchIsServedStraightAfterIt(boolean takes) {
    List<Long> calls = startNotingCalls(1, LEAST_SILENCE_MILLIS);
    // A leader whose clock leaps ahead of its client's would rightly send copies back.
    var _ = script.world.weather().makeClocksAgree();
    SimNode leader = script.leader(script.partition(0));
    double workNanos =
        LongStream.generate(script.world.weather()::workNanos).limit(100).average().orElseThrow();
    for (int round = 0; round < 5; round++) {
      for (int id = 0; id < 10; id++) script.await(quitters.write(new Job(1, id)));
      script.runFor(SECONDS);
      calls.clear();
      leader.starveOfProcessor((int) (3 * SECONDS / workNanos));
      CompletableFuture<?> call = takes ? quitters.take(JOBS) : quitters.write(new Row(1, 2));
      script.runFor(50 * MILLIS);
      leader.starveOfProcessor(1);
      assertThat(script.world.timeline().runUntil(() -> !calls.isEmpty(), 20 * SECONDS)).isTrue();
      Runnable mend = script.world.network().hold(quitter.process.address(), leader.address());
      script.runFor(100 * MILLIS);

      assertThat(call).as("without another copy").isCompleted();
      mend.run();
    }
  }

  /** Gives a list that gains the time at which each write or take is handed to the leader. */
  private List<Long> startNotingCalls(int partitions, long silenceMillis) {
    List<Long> calls = new ArrayList<>();
    Script noting =
        new Script(
            1,
            partitions,
            new Office(false),
            Limits.forHeap(1L << 30),
            (world, machine) ->
                PlantedBugsTest.replace(
                    Machine.class,
                    machine,
                    "call",
                    call -> {
                      Request request = Codec.of(Request.class).decode((byte[]) call[1]);
                      if (request instanceof Request.Write || request instanceof Request.Take) {
                        calls.add(world.timeline().nanos());
                      }
                      machine.call((Caller) call[0], (byte[]) call[1]);
                    }));
    start(
        noting,
        new SimClients(
            "noted", noting.world, noting.cluster, noting.cluster::load, () -> silenceMillis));
    return calls;
  }
}
