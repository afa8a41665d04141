package blackboard.sim;

import static blackboard.sim.Depot.JOBS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.sim.Depot.Job;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  /** Keeps a way to deliver each call to a partition again. */
  private static Machine copying(Machine machine, List<Runnable> copies) {
    return (Machine)
        Proxy.newProxyInstance(
            Machine.class.getClassLoader(),
            new Class<?>[] {Machine.class},
            (_, method, arguments) -> {
              if (method.getName().equals("call")) {
                copies.add(() -> machine.call(_ -> {}, (byte[]) arguments[1]));
              }
              return method.invoke(machine, arguments);
            });
  }
}
