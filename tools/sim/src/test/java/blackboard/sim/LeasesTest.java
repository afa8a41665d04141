package blackboard.sim;

import static blackboard.sim.Depot.JOBS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Client;
import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.deploy.Deployer;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.sim.Depot.Done;
import blackboard.sim.Depot.Job;
import blackboard.sim.Depot.Total;
import blackboard.wire.Group;
import blackboard.wire.space.Pauses;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LeasesTest {
  private static final Duration TERM = Duration.ofSeconds(10);

  @Test
  void aBatchWithABadOutputCompletesNothingAndNamesItsLease() {
    Script script = new Script(3, 4, new Depot(false));
    var all = new ArrayList<Completion>();
    for (long queue = 0; queue < 8; queue++) {
      script.await(script.space.write(new Job(queue, 0)));
      var held = script.await(script.space.lease(Match.of(Job.class), TERM, Duration.ZERO));
      Record output = queue == 0 ? new Depot.Rate(0, 0) : new Done(queue);
      all.add(new Completion(held.orElseThrow().lease(), List.of(output)));
    }

    assertThat(Depot.failureOf(script, script.space.complete(all)))
        .isInstanceOf(BlackboardException.Refused.class)
        .hasMessageContaining(all.getFirst().lease());
    assertThat(script.readAll(Done.class)).isEmpty();
    assertThat(script.await(script.space.complete(all.subList(1, 8)))).isEmpty();
  }

  @Test
  void whatAWorkerDoesInTimeCountsThroughALongRunAndAFailover() {
    Script script = new Script(3, 3, new Depot(true));
    script.await(script.space.write(jobs(4)));
    List<Leased<Job>> held = script.await(script.space.lease(JOBS, 4, TERM, Duration.ZERO));
    Depot.beginLongRun(script);

    script.await(script.space.complete(held.get(0).lease(), List.of(new Done(0))));
    script.await(script.space.renew(held.get(1).lease(), Duration.ofMinutes(5)));
    script.await(script.space.renew(held.get(2).lease(), Duration.ZERO));
    for (int partition = 0; partition < 3; partition++) {
      SimNode leader = script.leader(script.partition(partition));
      leader.kill();
      script.runFor(10 * SECONDS);
      leader.start();
      script.rest();
    }
    assertThat(script.await(script.space.complete(completions(held.subList(1, 4)))))
        .containsExactly(held.get(2).lease(), held.get(3).lease());
    assertThat(Depot.failureOf(script, script.space.renew(held.get(0).lease(), TERM)).reason())
        .isEqualTo(Reason.EXPIRED);
    Depot.endLongRun(script);

    assertThat(script.readAll(Done.class)).containsExactlyInAnyOrder(new Done(0), new Done(1));
    assertThat(script.await(script.space.take(JOBS, 4, Duration.ZERO)))
        .containsExactly(new Job(1, 2), new Job(1, 3));
  }

  /** The last partition's report is lost, and then nobody is left to call the pause off. */
  @Test
  void aCompletionDuringADrainThatCannotEndIsInTime() {
    var paused = new AtomicBoolean();
    var stalls = new AtomicBoolean(true);
    Script script =
        new Script(
            5,
            12,
            new Depot(false),
            Limits.forHeap(1L << 30),
            (_, real) ->
                PlantedBugsTest.replace(
                    Machine.class,
                    real,
                    "receive",
                    post -> {
                      if (stalls.get()
                          && Outgoing.MAIL.decode((byte[]) post[1]).phase().paused()
                          && ((Group) post[0]).partition() == 11) {
                        paused.set(true);
                      } else {
                        real.receive((Group) post[0], (byte[]) post[1]);
                      }
                    }));
    script.await(script.space.write(jobs(1)));
    Leased<Job> held = script.await(script.space.lease(JOBS, TERM, Duration.ZERO)).orElseThrow();
    int own = script.space.type("Job").partitionOf(script.space.type("Job").key(1L), 12);
    script.await(script.clients.pause(script.spec, "chore", true));
    assertThat(script.world.timeline().runUntil(paused::get, 5 * SECONDS)).isTrue();
    script.runFor(SECONDS / 2);
    Runnable mend = stallPartitionZero(script, own);
    stalls.set(false);

    var completed = script.space.complete(held.lease(), List.of(new Done(0)));
    script.runFor(15 * SECONDS);
    assertThat(completed).isNotDone();
    mend.run();
    script.await(completed);
    assertThat(script.readAll(Job.class)).isEmpty();
    assertThat(script.readAll(Done.class)).containsExactly(new Done(0));
  }

  @Test
  void aCompletionThatAnUpgradeHoldsUpIsStillInTime() {
    Script script = new Script(5, 12, new Depot(false));
    script.await(script.space.write(jobs(1)));
    Leased<Job> held = script.await(script.space.lease(JOBS, TERM, Duration.ZERO)).orElseThrow();
    int own = script.space.type("Job").partitionOf(script.space.type("Job").key(1L), 12);
    script.await(script.clients.pause(script.spec, Pauses.holdsName(), true));
    script.runFor(SECONDS);
    Runnable mend = stallPartitionZero(script, own);

    var completed = script.space.complete(held.lease(), List.of(new Done(0)));
    script.runFor(15 * SECONDS);
    assertThat(completed).isNotDone();
    mend.run();
    script.await(completed);
    assertThat(script.readAll(Job.class)).isEmpty();
  }

  /** Cuts off two nodes that leave this partition its majority. Nobody can then end a pause. */
  private static Runnable stallPartitionZero(Script script, int spared) {
    List<Integer> own = script.placement(script.partition(spared)).replicas();
    List<Integer> replicas = script.placement(script.partition(0)).replicas();
    for (int kept : replicas) {
      List<Integer> two = replicas.stream().filter(node -> node != kept).toList();
      if (!own.containsAll(two) && !two.contains(script.leader(script.partition(spared)).id())) {
        List<Runnable> mends = two.stream().map(script.cluster::node).map(script::isolate).toList();
        return () -> mends.forEach(Runnable::run);
      }
    }
    throw new IllegalStateException("partition 0 shares its majority with number " + spared);
  }

  @Test
  void aBatchSpansPartitionsAndItsRepeatGivesTheSameResult() {
    for (boolean inRuns : List.of(false, true)) {
      Script script = new Script(3, 3, new Depot(inRuns));
      script.await(
          script.space.write(LongStream.range(0, 90).mapToObj(i -> new Job(i, i)).toList()));
      List<Leased<Job>> held = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        held.addAll(script.await(script.space.lease(Match.of(Job.class), 90, TERM, Duration.ZERO)));
      }
      assertThat(held).hasSize(90);
      List<String> released = List.of(held.getFirst().lease(), held.getLast().lease());
      assertThat(script.await(script.space.renew(released, Duration.ZERO))).isEmpty();

      for (int repeat = 0; repeat < 2; repeat++) {
        assertThat(script.await(script.space.complete(completions(held)))).isEqualTo(released);
      }
      script.finish();
      assertThat(script.readAll(Done.class)).hasSize(88).doesNotHaveDuplicates();
      assertThat(script.readAll(Job.class))
          .containsExactlyInAnyOrder(held.getFirst().tuple(), held.getLast().tuple());
    }
  }

  @Test
  void aBatchWithABadOutputOrARepeatedLeaseChangesNothing() {
    Script script = new Script(3, 1, new Depot(false));
    script.await(script.space.write(jobs(2)));
    List<Leased<Job>> held = script.await(script.space.lease(JOBS, 2, TERM, Duration.ZERO));
    Completion good = completions(held).getFirst();
    var toATable = new Completion(held.getLast().lease(), List.of(new Depot.Rate(1, 1)));

    for (Completion bad : List.of(good, toATable)) {
      assertThat(Depot.failureOf(script, script.space.complete(List.of(good, bad))).reason())
          .isEqualTo(Reason.INVALID);
    }
    assertThat(script.await(script.space.complete(completions(held)))).isEmpty();
    assertThat(script.readAll(Done.class)).hasSize(2);
  }

  /** Its rule would run before the outputs of a lease that was completed long before had come. */
  record Auditing() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.bag(Job.class, keys, Job::queue);
      rules
          .rule("chore", rules.bag(Depot.Chore.class, keys, Depot.Chore::id))
          .with(rules.bag(Done.class, keys, Done::number).all(Depot.Chore::id))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void aRuleMayBeginToReadAllOfABagAtWhichOutputsWaitForARun() {
    Script script = new Script(3, 3, new Depot(true));
    script.await(script.space.write(jobs(9)));
    List<Leased<Job>> held = script.await(script.space.lease(JOBS, 9, TERM, Duration.ZERO));
    Depot.beginLongRun(script);
    script.await(script.space.complete(completions(held)));

    script.await(deploy(script, new Auditing()));
    Depot.endLongRun(script);
    assertThat(script.readAll(Done.class)).hasSize(9);
  }

  private static CompletableFuture<SpaceSpec> deploy(Script script, Program program) {
    Client client = script.clients.operator();
    SpaceSpec old = script.await(client.currentMap()).space(script.spec.id()).orElseThrow().spec();
    Schema next = Schema.of(program, Layout.decode(old.layout()));
    return Deployer.to(client, old, script.cluster.jarOf(program), next);
  }

  @Test
  void aMergedBagCannotBeLeased() {
    Script script = new Script(3, 1, new Depot(false));
    var lease = script.space.lease(Match.of(Total.class).at(1L), TERM, Duration.ZERO);
    assertThat(Depot.failureOf(script, lease)).hasMessageContaining("without a merge");
  }

  @Test
  void deliveriesAreCountedThroughReleasesTimeoutsAndFailovers() {
    Script script = new Script(3, 1, new Depot(false));
    script.await(script.space.write(jobs(1)));
    Leased<Job> first = script.await(script.space.lease(JOBS, TERM, TERM)).orElseThrow();
    script.await(script.space.renew(first.lease(), Duration.ZERO));
    Leased<Job> second = script.await(script.space.lease(JOBS, TERM, TERM)).orElseThrow();
    script.leader(script.partition(0)).kill();
    Leased<Job> third =
        script.await(script.space.lease(JOBS, TERM, Duration.ofSeconds(40))).orElseThrow();
    script.await(script.space.complete(third.lease(), jobs(1)));
    Leased<Job> next = script.await(script.space.lease(JOBS, TERM, TERM)).orElseThrow();

    assertThat(List.of(first, second, third, next))
        .map(Leased::deliveries)
        .containsExactly(1, 2, 3, 1);
  }

  /** Two clusters with the same history stand for a space and its restored copy. */
  @Test
  void aLeaseOfOneCopyOfASpaceSettlesNothingInAnother() {
    List<Script> copies =
        List.of(new Script(3, 1, new Depot(false)), new Script(3, 1, new Depot(false)));
    List<String> leases = new ArrayList<>();
    for (Script script : copies) {
      script.await(script.space.write(jobs(1)));
      // The two worlds have one seed, so the second worker must be another to draw differently.
      for (int i = 0; i < leases.size(); i++) script.world.dice().nextLong();
      var worker = new SimClients("worker", script.world, script.cluster);
      var space = script.await(worker.operator().space("test"));
      leases.add(script.await(space.lease(JOBS, TERM, TERM)).orElseThrow().lease());
    }

    Script second = copies.getLast();
    assertThat(
            Depot.failureOf(second, second.space.complete(leases.getFirst(), List.of())).reason())
        .isEqualTo(Reason.EXPIRED);
    second.await(second.space.complete(leases.getLast(), List.of()));
  }

  private static List<Job> jobs(int count) {
    return LongStream.range(0, count).mapToObj(number -> new Job(1, number)).toList();
  }

  private static List<Completion> completions(List<Leased<Job>> held) {
    return held.stream()
        .map(it -> new Completion(it.lease(), List.of(new Done(it.tuple().number()))))
        .toList();
  }
}
