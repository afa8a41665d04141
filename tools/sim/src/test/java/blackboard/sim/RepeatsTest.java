package blackboard.sim;

import static blackboard.sim.Depot.JOBS;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.sim.Depot.Job;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.space.Request;
import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Calls that are repeated, or whose copies arrive, after old replies have been swept. */
class RepeatsTest {
  private static final Duration LONG = Duration.ofHours(1);

  @Test
  void aKeyedTakeIsRememberedFromItsEndHoweverLongItWaited() {
    for (Match<Job> match : List.of(JOBS, Match.of(Job.class))) {
      Script script = new Script(3, 1, new Depot(false));
      var first = script.space.once("k").take(match, LONG);
      Depot.keepBusy(script, 20);
      script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
      assertThat(script.await(first)).contains(new Job(1, 1));
      Depot.keepBusy(script, 9);

      assertThat(script.await(script.space.once("k").take(match))).contains(new Job(1, 1));
      assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 2));
    }
  }

  @Test
  void aKeyedTakeThatHasEndedHoldsNothingOfItsCaller() {
    Script script = new Script(3, 1, new Depot(false));
    script.await(script.space.write(new Job(1, 1)));
    WeakReference<?> reply = takeAsAServerDoes(script);
    script.runFor(SECONDS);

    for (int i = 0; i < 10 && !reply.refersTo(null); i++) System.gc();
    assertThat(reply.get()).isNull();
    assertThat(script.readAll(Job.class)).isEmpty();
  }

  /** A server's check refers to its call, and so to the reply. */
  private static WeakReference<?> takeAsAServerDoes(Script script) {
    var reply = new ArrayList<Job>();
    AsyncSpace space = script.space.checking(() -> assertThat(reply).isEmpty());
    reply.add(script.await(space.once("k").take(JOBS)).orElseThrow());
    return new WeakReference<>(reply);
  }

  @Test
  void twoAttemptsThatWaitUnderOneKeyEndWithTheSameTuple() {
    Script script = new Script(3, 3, new Depot(false));
    var first = script.space.once("k").take(Match.of(Job.class), LONG);
    Depot.keepBusy(script, 3);
    var second = script.space.once("k").take(Match.of(Job.class), LONG);
    Depot.keepBusy(script, 3);
    script.await(script.space.write(new Job(1, 1)));
    Depot.keepBusy(script, 2);

    assertThat(script.await(first)).contains(new Job(1, 1));
    assertThat(script.await(second)).contains(new Job(1, 1));
  }

  @Test
  void aRepeatGetsItsFirstReplyWithoutWaitingForTheRun() {
    Script script = new Script(3, 1, new Depot(true));
    script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
    assertThat(script.await(script.space.once("k").take(JOBS))).contains(new Job(1, 1));
    Depot.beginLongRun(script);

    assertThat(script.await(script.space.once("k").take(JOBS))).contains(new Job(1, 1));
    Depot.endLongRun(script);
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 2));
  }

  @Test
  void aCopyThatArrivesAfterItsReplyWasSweptChangesNothing() {
    var copies = new ArrayList<Runnable>();
    Script script =
        new Script(
            3, 1, new Depot(false), Limits.forHeap(1L << 30), (_, it) -> copying(it, copies));
    var other = new SimClients("other", script.world, script.cluster);
    AsyncSpace space = script.await(other.operator().space("test"));
    copies.clear();
    script.await(space.write(new Job(1, 1), new Job(1, 2)));
    script.await(space.once("k").write(new Job(1, 3)));
    script.await(space.take(JOBS));
    List<Runnable> delayed = List.copyOf(copies);
    assertThat(delayed).hasSizeGreaterThan(3);
    Depot.keepBusy(script, 14);

    delayed.forEach(Runnable::run);
    script.runFor(SECONDS);
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 2), new Job(1, 3));
    script.await(space.write(new Job(1, 4)));
    assertThat(script.readAll(Job.class)).hasSize(3);
  }

  @Test
  void aTakeWhoseReplyWasLostIsRememberedFromWhenItGaveUp() {
    var onTake = new ArrayList<Runnable>();
    Script script =
        new Script(
            3,
            1,
            new Depot(false),
            Limits.forHeap(1L << 30),
            (_, machine) ->
                tapping(
                    machine,
                    call -> {
                      if (!onTake.isEmpty() && isTake(call)) onTake.removeLast().run();
                    }));
    AsyncSpace other = anotherClient(script);
    script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    onTake.add(() -> script.world.network().cut(nodes, List.of(script.clients.process.address())));
    var first = script.space.once("k").take(JOBS, LONG);
    while (!first.isDone()) keepBusy(script, other, 2);
    assertThat(first.exceptionNow()).isInstanceOf(BlackboardException.Unknown.class);
    keepBusy(script, other, 590);

    assertThat(script.await(other.once("k").take(JOBS))).contains(new Job(1, 1));
    assertThat(script.await(other.readAll(JOBS))).containsExactly(new Job(1, 2));
  }

  private static boolean isTake(byte[] call) {
    try {
      return Codec.of(Request.class).decode(call) instanceof Request.Take;
    } catch (MalformedException _) {
      return false;
    }
  }

  private static Runnable cutOffClients(Script script) {
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    return script.world.network().cut(List.of(script.clients.process.address()), nodes);
  }

  private static AsyncSpace anotherClient(Script script) {
    var other = new SimClients("other", script.world, script.cluster);
    return script.await(other.operator().space("test"));
  }

  private static void keepBusy(Script script, AsyncSpace space, int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      script.await(space.write(new Depot.Rate(-1, second)));
      script.runFor(2 * SECONDS);
    }
  }

  @Test
  void aRepeatThatIsRetriedPastTheEleventhMinuteGetsTheFirstResult() {
    Script script = new Script(3, 1, new Depot(false));
    AsyncSpace other = anotherClient(script);
    AsyncSpace patient = script.space.within(Duration.ofMinutes(5));
    script.await(patient.once("write").write(new Job(1, 1), new Job(1, 2)));
    assertThat(script.await(patient.once("take").take(JOBS))).contains(new Job(1, 1));
    script.runFor(590 * SECONDS);

    Runnable mend = cutOffClients(script);
    var write = patient.once("write").write(new Job(1, 1), new Job(1, 2));
    var take = patient.once("take").take(JOBS);
    keepBusy(script, other, 200);
    mend.run();

    script.await(write);
    assertThat(script.await(take)).contains(new Job(1, 1));
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 2));
  }

  @Test
  void aClientThatIsPausedAtAnyPointOfACallDoesNotApplyItLongAfterItsRepeat() {
    for (long pauseAt = 0; pauseAt < 12; pauseAt++) {
      Script script = new Script(3, 1, new Depot(false));
      AsyncSpace other = anotherClient(script);
      script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
      var write = script.space.once("write").write(new Job(2, 1));
      var take = script.space.once("take").take(JOBS);
      script.runFor(1 + pauseAt * pauseAt * MILLIS / 8);
      script.clients.process.pause();
      script.await(other.once("write").write(new Job(2, 1)));
      script.await(other.once("take").take(JOBS));
      for (int minute = 0; minute < 25; minute++) {
        keepBusy(script, other, 2);
        script.runFor(58 * SECONDS);
      }
      script.clients.process.resume();
      script.await(CompletableFuture.allOf(write, take).handle((_, _) -> true));

      assertThat(script.readAll(Job.class)).containsExactlyInAnyOrder(new Job(1, 2), new Job(2, 1));
    }
  }

  @Test
  void aWriteThatQueuedInAPausedClientIsNotSentAfterItsTime() {
    Script script = new Script(3, 1, new Depot(false));
    AsyncSpace other = anotherClient(script);
    script.await(script.space.write(new Depot.Rate(1, 0)));
    Runnable hurry = script.world.network().delay(script.clients.process.address(), 50 * MILLIS);
    var sent = script.space.write(new Depot.Rate(2, 1));
    script.runFor(10 * MILLIS);
    var queued = script.space.write(new Depot.Rate(1, 1));
    script.runFor(10 * MILLIS);
    script.clients.process.pause();
    hurry.run();
    script.runFor(120 * SECONDS);
    script.await(other.write(new Depot.Rate(1, 2)));
    script.clients.process.resume();
    script.await(CompletableFuture.allOf(sent, queued).handle((_, _) -> true));

    assertThat(script.readAll(Depot.Rate.class)).contains(new Depot.Rate(1, 2));
  }

  @Test
  void aDifferentCallIsRefusedHoweverLongItsCheckTakes() {
    Script script = new Script(3, 1, new Depot(false));
    script.await(script.space.once("k").write(new Job(1, 1)));
    Runnable mend = cutOffClients(script);
    var different = script.space.once("k").write(new Job(1, 2));
    script.runFor(5 * SECONDS);
    mend.run();

    assertThat(Depot.failureOf(script, different)).hasMessageContaining("a different request");
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 1));
  }

  @Test
  void aWriteToItsKeysHomeIsOneRequestThatKeepsTheKeysPromises() {
    List<Request> changes = new ArrayList<>();
    Script script =
        new Script(
            3,
            1,
            new Depot(true),
            Limits.forHeap(1L << 30),
            (_, machine) ->
                PlantedBugsTest.replace(
                    Machine.class,
                    machine,
                    "call",
                    call -> {
                      if (Codec.of(Request.class).decode((byte[]) call[1])
                          instanceof Request.Change change) {
                        changes.add(change);
                      }
                      machine.call((Caller) call[0], (byte[]) call[1]);
                    }));
    script.await(script.space.once("first").write(new Job(1, 0)));
    changes.clear();

    long run = script.await(script.space.once("k").write(new Job(1, 1))).version();
    assertThat(changes).singleElement().isInstanceOf(Request.Write.class);

    script.leader(script.partition(0)).cutPower();
    script.runFor(9 * 60 * SECONDS);
    assertThat(script.await(script.space.once("k").write(new Job(1, 1))).version()).isEqualTo(run);
    assertThat(Depot.failureOf(script, script.space.once("k").write(new Job(1, 2))))
        .hasMessageContaining("a different request");
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 0), new Job(1, 1));
  }

  @Test
  void aTakeKeepsItsKeyThroughAVeryLongRun() {
    Script script = new Script(3, 1, new Depot(true));
    script.await(script.space.write(new Job(1, 1)));
    Depot.beginLongRun(script);
    var take = script.space.once("k").take(JOBS, LONG);
    script.runFor(25 * 60 * SECONDS);
    Depot.endLongRun(script);
    assertThat(script.await(take)).contains(new Job(1, 1));
    script.runFor(590 * SECONDS);

    assertThat(Depot.failureOf(script, script.space.once("k").write(new Job(1, 2))))
        .hasMessageContaining("a different request");
  }

  @Test
  void aQuietSpaceForgetsAKeyAndThenRemembersItsNewUse() {
    Script script = new Script(3, 2, new Depot(false));
    script.await(script.space.once("k").write(new Job(1, 1)));
    script.runFor(12 * 60 * SECONDS);
    script.await(script.space.once("k").write(new Job(1, 1)));
    script.runFor(9 * 60 * SECONDS);
    script.await(script.space.once("k").write(new Job(1, 1)));

    assertThat(script.readAll(Job.class)).hasSize(2);
  }

  @Test
  void aTakeThatFoundNothingIsForgottenHoweverOftenItIsRepeated() {
    Script script = new Script(3, 2, new Depot(false));
    AsyncSpace once = script.space.once("k");
    Match<Job> jobs = Match.of(Job.class);
    assertThat(script.await(once.take(jobs))).isEmpty();
    script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
    script.runFor(9 * 60 * SECONDS);
    assertThat(script.await(once.take(jobs))).isEmpty();

    script.runFor(3 * 60 * SECONDS);
    assertThat(script.await(once.take(jobs))).contains(new Job(1, 1));
    assertThat(script.await(once.take(jobs))).contains(new Job(1, 1));
    assertThat(script.readAll(Job.class)).containsExactly(new Job(1, 2));
  }

  @Test
  void aQuietSpaceGivesUpLargeRepliesAndTheEventsOfAnUnreadWatch() {
    Script script = new Script(3, 1, new TreeSum(false));
    Match<TreeSum.Note> notes = Match.of(TreeSum.Note.class);
    script.await(script.space.watch(notes));
    script.await(script.space.write(new TreeSum.Note(1, new long[20_000])));
    script.await(script.space.once("k").take(notes));
    script.runFor(5 * SECONDS);
    assertThat(stateBytes(script)).isGreaterThan(300_000);

    script.runFor(12 * 60 * SECONDS);
    assertThat(stateBytes(script)).isLessThan(100_000);
  }

  private static long stateBytes(Script script) {
    return script.leader(script.partition(0)).status().orElseThrow().replicas().stream()
        .filter(replica -> replica.group().equals(script.partition(0)))
        .mapToLong(NodeStatus.Replica::sizeBytes)
        .sum();
  }

  /** Keeps a way to deliver each call to a partition again. */
  private static Machine copying(Machine machine, List<Runnable> copies) {
    return tapping(machine, call -> copies.add(() -> machine.call(_ -> {}, call)));
  }

  private static Machine tapping(Machine machine, Consumer<byte[]> onCall) {
    return (Machine)
        Proxy.newProxyInstance(
            Machine.class.getClassLoader(),
            new Class<?>[] {Machine.class},
            (_, method, arguments) -> {
              if (method.getName().equals("call")) {
                onCall.accept((byte[]) arguments[1]);
              }
              return method.invoke(machine, arguments);
            });
  }
}
