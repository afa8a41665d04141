package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import blackboard.check.Promise;
import blackboard.check.Verdict;
import blackboard.check.workload.Relay;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Push;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Each checker must catch the bug that breaks its promise. The bugs wrap the real partition. */
class PlantedBugsTest {
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);
  private static final int MAX_SEEDS = 200;

  @Test
  void acknowledgingBeforeTheSyncLosesASavedTuple() {
    assertCaught(
        Promise.ATOMIC,
        Fault.POWER_CUT_ALL,
        (_, machine) -> leading(machine, "answerAfterCommit", PlantedBugsTest::answerNow));
  }

  @Test
  void sendingAChunkBeforeItsCommitLetsASuccessorReuseItsNumber() {
    BiFunction<World, Machine, Machine> bug =
        (_, machine) ->
            replace(
                Machine.class,
                machine,
                "lead",
                lead -> {
                  var real = (Leadership) lead[0];
                  machine.lead(
                      replace(
                          Leadership.class,
                          real,
                          "sendAfterCommit",
                          post -> real.sendNow((Group) post[0], (byte[]) post[1])));
                });

    // Counts that never cancel hang whichever call first needs a version, and only `await` says
    // why.
    for (long seed = 1; seed <= MAX_SEEDS; seed++) {
      long each = seed;
      Throwable hang = catchThrowable(() -> run(each, drawnWith(Fault.ISOLATE), bug));
      if (hang != null) {
        assertThat(hang).isInstanceOf(SimulationFailure.class).hasMessageContaining("no progress");
        assertThat(run(seed, drawnWith(Fault.ISOLATE), (_, machine) -> machine).passed()).isTrue();
        if (hang.getMessage().contains("tuples are on their way between partitions")) return;
      }
    }
    throw new AssertionError("no seed showed a tuple that never arrives");
  }

  @Test
  void forgettingRequestIdsAppliesAWriteTwice() {
    assertCaught(
        Promise.ONCE,
        Fault.KILL,
        (world, machine) ->
            replace(
                Machine.class,
                machine,
                "call",
                call -> {
                  Request request = REQUESTS.decode((byte[]) call[1]);
                  if (request instanceof Request.Write write) {
                    var fresh = new RequestId(new Key(world.dice().nextLong(), 0), 1, 0, 0);
                    request = new Request.Write(fresh, write.tuples());
                  }
                  machine.call((Caller) call[0], REQUESTS.encode(request));
                }));
  }

  /** With one node no detour leads round a held connection, so many writes end as unknown. */
  @Test
  void ignoringTheEndsOfRequestsLetsAnUnknownWriteApplyLate() {
    assertCaught(
        Promise.ORDER,
        world -> {
          world.weather().keepClocksTrue();
          return new Simulation.Plan(
              1,
              7,
              new Relay(1, 2, true),
              List.of(Fault.HOLD_CONNECTIONS),
              300 * MILLIS,
              8000 * MILLIS,
              30,
              false);
        },
        (_, machine) ->
            replace(
                Machine.class,
                machine,
                "call",
                call -> {
                  Request request = REQUESTS.decode((byte[]) call[1]);
                  if (request instanceof Request.Write(RequestId id, var tuples, int _, var _)) {
                    var undated = new RequestId(id.session(), id.sequence(), id.doneBelow(), 0);
                    request = new Request.Write(undated, tuples);
                  }
                  machine.call((Caller) call[0], REQUESTS.encode(request));
                }));
  }

  /** Of freely drawn storms, only one in a hundred has a read at just the right moment. */
  @Test
  void aLeaderThatDoesNotConfirmItsLeadGivesAStaleRead() {
    assertCaught(
        Promise.FRESH,
        _ ->
            new Simulation.Plan(
                3,
                3,
                new Relay(1, 2, true),
                List.of(Fault.ISOLATE),
                1000 * MILLIS,
                8000 * MILLIS,
                10,
                false),
        (_, machine) -> leading(machine, "answerConfirmed", PlantedBugsTest::answerNow));
  }

  @Test
  void takingAMomentsWaitForTheEndFinishesEarly() {
    byte[] finished = Codec.of(Reply.class).encode(new Reply.Progress(true, 0, ""));
    assertCaught(
        Promise.SERIAL,
        Fault.PAUSE,
        (world, machine) ->
            replace(
                Machine.class,
                machine,
                "call",
                call -> {
                  Caller caller = (Caller) call[0];
                  if (REQUESTS.decode((byte[]) call[1]) instanceof Request.Await) {
                    world.timeline().after(50 * MILLIS, () -> caller.answer(finished));
                  } else {
                    machine.call(caller, (byte[]) call[1]);
                  }
                }));
  }

  @Test
  void givingUpOnTheMajorityAcceptsAWriteWithoutIt() {
    assertCaught(
        Promise.MAJORITY,
        Fault.OUTAGE,
        (world, machine) ->
            leading(
                machine,
                "answerAfterCommit",
                answer -> world.timeline().after(100 * MILLIS, () -> answerNow(answer))));
  }

  /** The first version after a rest is said to have changed nothing. */
  @Test
  void aSubscriptionThatResumesAVersionLateLeavesAnOldRowInAMirror() {
    assertCaught(
        Promise.SERIAL,
        Fault.PAUSE,
        (_, machine) -> {
          var hasRested = new AtomicBoolean();
          return replace(
              Machine.class,
              machine,
              "call",
              call -> {
                Caller caller = (Caller) call[0];
                if (REQUESTS.decode((byte[]) call[1]) instanceof Request.Subscribe subscribe
                    && hasRested.getAndSet(subscribe.leaseMillis() == 0)) {
                  caller = hidingChangesOf(subscribe.since() + 1, caller);
                }
                machine.call(caller, (byte[]) call[1]);
              });
        });
  }

  private static Caller hidingChangesOf(long version, Caller caller) {
    return replace(
        Caller.class,
        caller,
        "push",
        sent -> {
          Push push = Push.decode((byte[]) sent[1]);
          if (push.version() == version) push.tables().forEach(List::clear);
          caller.push((long) sent[0], push.encode());
        });
  }

  private static void answerNow(Object[] callerAndBody) {
    ((Caller) callerAndBody[0]).answer((byte[]) callerAndBody[1]);
  }

  private static void assertCaught(
      Promise promise, Fault fault, BiFunction<World, Machine, Machine> bug) {
    assertCaught(promise, drawnWith(fault), bug);
  }

  private static void assertCaught(
      Promise promise,
      Function<World, Simulation.Plan> plans,
      BiFunction<World, Machine, Machine> bug) {
    for (long seed = 1; seed <= MAX_SEEDS; seed++) {
      if (run(seed, plans, bug).violations(promise).isEmpty()) continue;
      Verdict withoutTheBug = run(seed, plans, (_, machine) -> machine);
      assertThat(withoutTheBug.passed()).as("%s", withoutTheBug).isTrue();
      // Without the bug the history differs, and may have nothing for this checker to judge.
      if (withoutTheBug.checked(promise) > 0) return;
    }
    throw new AssertionError("no seed showed that " + promise + " broke only with the bug");
  }

  private static Function<World, Simulation.Plan> drawnWith(Fault fault) {
    return world -> Simulation.Plan.draw(world.dice()).with(new Relay(3, 30, true), List.of(fault));
  }

  private static Verdict run(
      long seed, Function<World, Simulation.Plan> plans, BiFunction<World, Machine, Machine> bug) {
    World world = World.of(seed, _ -> {});
    Simulation.Plan plan = plans.apply(world);
    UnaryOperator<Machine> tamper = machine -> bug.apply(world, machine);
    return new Simulation(world, plan, tamper).run();
  }

  /** The machine, with one method of its leadership replaced. */
  static Machine leading(Machine machine, String method, Consumer<Object[]> instead) {
    return replace(
        Machine.class,
        machine,
        "lead",
        lead -> machine.lead(replace(Leadership.class, (Leadership) lead[0], method, instead)));
  }

  static <T> T replace(Class<T> type, T real, String name, Consumer<Object[]> instead) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals(name)) {
                instead.accept(arguments);
                return null;
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
