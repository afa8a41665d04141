package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.wire.Group;
import blackboard.wire.space.Key;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A change whose call has ended comes before every change that begins later. */
class WriteOrderTest {
  /** Each key has a partition of its own. With tiers, the last two are in the second. */
  private static final int KEYS = 4;

  private static final Duration TERM = Duration.ofHours(1);

  enum Kind {
    FREE_RUNNING,
    IN_RUNS,
    IN_TIERS
  }

  record Job(long key) {}

  record Step(long key, int number) {}

  record Seen(long key, List<Integer> numbers) {}

  record Ticket(long key, int number) {}

  record Entry(long id, int rank) {}

  record Call(long key, Ticket ticket) {}

  record Hop(long key, int left) {}

  record Steps(Kind kind) implements Program {
    @Override
    public void define(Rules rules) {
      if (kind == Kind.IN_RUNS) rules.inRuns();
      Keys<Long> keys =
          kind == Kind.IN_TIERS ? rules.inTiers(1, 1).across(KEYS) : rules.ranged(KEYS);
      rules.bag(Job.class, keys, Job::key);
      rules.bag(Entry.class, rules.ranged(100 * KEYS), Entry::id).index().sortedBy(Entry::rank);
      var tickets = rules.bag(Ticket.class, keys, Ticket::key);
      rules
          .rule("call", rules.bag(Call.class, keys, Call::key))
          .fire((call, out) -> out.emit(tickets, call.ticket));
      tickets.index().on(Ticket::key).sortedBy(Ticket::number);
      rules
          .rule("see", rules.bag(Step.class, keys, Step::key))
          .with(rules.table(Seen.class, keys, Seen::key).slot())
          .fire((step, seen, _) -> {
            List<Integer> before = seen.exists() ? seen.get().numbers : List.of();
            seen.set(
                new Seen(
                    step.key, Stream.concat(before.stream(), Stream.of(step.number)).toList()));
          });
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("hop", hops)
          .fire((hop, out) -> {
            if (hop.left > 0) out.emit(hops, new Hop(hop.key ^ 1, hop.left - 1));
          });
    }
  }

  private Script script;
  private Predicate<Message> lost = _ -> true;
  private Predicate<Group> lostFrom = _ -> true;
  private long deafKey;
  private long deafUntilNanos;

  private void start(Kind kind) {
    script =
        new Script(3, KEYS, new Steps(kind), Limits.forHeap(1L << 30), (_, it) -> mayBeDeaf(it));
    script.finish();
    assertThat(Stream.of(0, 1, 2, 3).map(this::groupOf)).doesNotHaveDuplicates();
  }

  @SuppressWarnings("ReferenceEquality") // A proxy does not equal itself.
  private Machine mayBeDeaf(Machine real) {
    var wrapped = new Machine[1];
    wrapped[0] =
        PlantedBugsTest.replace(
            Machine.class,
            real,
            "receive",
            post -> {
              boolean loses =
                  deafUntilNanos != 0
                      && script.world.timeline().nanos() < deafUntilNanos
                      && lostFrom.test((Group) post[0])
                      && lost.test(Outgoing.MAIL.decode((byte[]) post[1]).message())
                      && script.cluster.nodes().stream()
                          .flatMap(node -> node.replica(groupOf(deafKey)).stream())
                          .anyMatch(replica -> replica.machine() == wrapped[0]);
              if (!loses) real.receive((Group) post[0], (byte[]) post[1]);
            });
    return wrapped[0];
  }

  private Group groupOf(long key) {
    return script.partition(script.space.type("Job").partitionOf(new Key(key, 0), KEYS));
  }

  private void deafen(long key, long nanos) {
    deafKey = key;
    deafUntilNanos = script.world.timeline().nanos() + nanos;
  }

  private List<Leased<Job>> lease(long key, int count) {
    script.await(script.space.write(Collections.nCopies(count, new Job(key))));
    return script.await(script.space.lease(Match.of(Job.class).at(key), count, TERM, TERM));
  }

  @ParameterizedTest
  @EnumSource
  void writesAndOutputsKeepTheOrderOfTheirCalls(Kind kind) {
    start(kind);
    var random = new Random(1);
    var jobs = new ArrayList<Leased<Job>>();
    for (long key = 0; key < KEYS; key++) jobs.addAll(lease(key, 40));
    Collections.shuffle(jobs, random);
    var versions = new ArrayList<Long>();
    int count = 0;
    for (; !jobs.isEmpty(); count++) {
      disturb(random);
      if (random.nextBoolean()) {
        var step = new Step(random.nextInt(KEYS), count);
        versions.add(script.await(script.space.write(step)).version());
      } else {
        Leased<Job> job = jobs.removeLast();
        var step = new Step(random.nextLong(job.tuple().key / 2 * 2, KEYS), count);
        var completed = script.space.complete(job.lease(), List.of(step));
        if (random.nextInt(12) == 0) {
          script.runFor(random.nextInt(40) * MILLIS);
          SimNode leader =
              script.leader(groupOf(random.nextBoolean() ? step.key : job.tuple().key));
          leader.kill();
          leader.start();
        }
        script.await(completed);
      }
    }
    script.finish();
    List<Seen> seen = script.readAll(Seen.class);
    assertThat(seen).allSatisfy(it -> assertThat(it.numbers).isSorted());
    assertThat(seen).flatMap(Seen::numbers).hasSize(count).doesNotHaveDuplicates();
    assertThat(versions).isSorted();
  }

  private void disturb(Random random) {
    switch (random.nextInt(12)) {
      case 0 -> script.await(script.space.write(new Hop(random.nextInt(KEYS), 20)));
      case 1, 2 -> {
        var _ = script.space.freshVersion();
      }
      case 3 -> deafen(random.nextInt(KEYS), random.nextInt(300) * MILLIS);
      default -> {}
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatWasGivenUpIsInEverySnapshotThatHasALaterOne(Kind kind) {
    start(kind);
    deafen(1, 550 * MILLIS);
    var scan = script.space.readAll(Match.of(Ticket.class));
    script.runFor(150 * MILLIS);
    var hasty = script.space.within(Duration.ofMillis(100));
    assertThatThrownBy(() -> script.await(hasty.write(new Ticket(0, 1))));
    script.await(script.space.write(new Ticket(1, 2)));
    assertThat(script.await(scan)).isEqualTo(script.readAll(Ticket.class));
  }

  @ParameterizedTest
  @EnumSource
  void constantReadersKeepNoWriteOut(Kind kind) {
    start(kind);
    for (long key = 0; key < 5 * KEYS; key++) {
      var write = script.space.write(new Ticket(key % KEYS, 0));
      for (int i = 0; i < 80 && !write.isDone(); i++) {
        var _ = script.space.freshVersion();
        script.runFor(5 * MILLIS);
      }
      assertThat(write).isCompleted();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aJobAndItsOutputAreNeverBothMissingWhileTheOutputIsHeldUp(Kind kind) {
    start(kind);
    lost = message -> message instanceof Message.Data;
    for (long to : List.of(0L, 3L)) {
      String lease = lease(1, 1).getFirst().lease();
      deafen(to, 800 * MILLIS);
      CompletableFuture<?> completed = script.space.complete(lease, List.of(new Ticket(to, 0)));
      script.runFor(200 * MILLIS);
      assertThat(completed).isNotDone();
      assertThat(script.readAll(Ticket.class)).contains(new Ticket(to, 0));
      script.await(completed);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSilentPartitionHoldsUpOnlyTheCompletionsThatWriteToIt(Kind kind) {
    start(kind);
    List<String> leases = lease(0, 3).stream().map(Leased::lease).toList();
    lost = message -> message instanceof Message.Data;
    deafen(3, 100 * SECONDS);
    var first = script.space.complete(leases.get(0), List.of(new Ticket(3, 0)));
    script.runFor(2 * SECONDS);
    var hasty = script.space.within(Duration.ofSeconds(2));
    assertThatThrownBy(() -> script.await(hasty.complete(leases.get(1), List.of(new Ticket(3, 1)))))
        .hasMessageContaining("which does not answer");
    script.await(hasty.complete(leases.get(2), List.of(new Ticket(1, 2))));
    deafen(3, 1);
    script.await(first);
    script.await(hasty.complete(leases.get(1), List.of(new Ticket(3, 1))));
    assertThat(script.readAll(Ticket.class)).hasSize(3);
  }

  @Test
  void aTupleThatWasOnItsWayAtABackupStaysYoungerThanItsEquals() {
    start(Kind.FREE_RUNNING);
    String lease = lease(0, 1).getFirst().lease();
    List<Entry> older = LongStream.range(10, 40).mapToObj(id -> new Entry(300 + id, 0)).toList();
    script.await(script.space.write(older));
    lost = message -> message instanceof Message.Data;
    deafen(3, 500 * MILLIS);
    var _ = script.space.complete(lease, List.of(new Entry(300, 0)));
    script.runFor(100 * MILLIS);
    var client = script.clients.operator();
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(client, "test", file));
    script.await(
        Restore.from(
            client,
            new ByteArrayInputStream(file.toByteArray()),
            Optional.of("copy"),
            OptionalInt.empty()));
    var restored =
        client.space("copy").thenCompose(it -> it.readAll(Match.of(Entry.class).orderBy("rank")));
    assertThat(script.await(restored))
        .startsWith(older.toArray(Entry[]::new))
        .endsWith(new Entry(300, 0));
  }

  @ParameterizedTest
  @EnumSource
  void aCompletionIsNotSavedWhileItsOutputsPartitionIsOutOfReach(Kind kind) {
    start(kind);
    String lease = lease(0, 1).getFirst().lease();
    deafen(1, 3 * SECONDS);
    var hasty = script.space.within(Duration.ofSeconds(1));
    assertThatThrownBy(() -> script.await(hasty.complete(lease, List.of(new Step(1, 1)))));
    script.await(script.space.write(new Step(1, 2)));
    script.finish();
    assertThat(script.readAll(Seen.class)).containsExactly(new Seen(1, List.of(2)));
    script.await(script.space.complete(lease, List.of()));
  }

  /** Who fails over while the output is on its way. */
  enum Failover {
    NOBODY,
    SENDER,
    RECEIVER
  }

  /** The later call's lease lies at the output's key, or on a third partition. */
  enum Later {
    WRITE,
    REMOVAL,
    LOCAL_COMPLETION,
    REMOTE_COMPLETION
  }

  static Stream<Arguments> waysToPassAnOutput() {
    return Stream.concat(
        Stream.of(Kind.values())
            .flatMap(kind ->
                Stream.of(Later.values()).map(later -> arguments(kind, later, Failover.NOBODY))),
        Stream.of(Failover.SENDER, Failover.RECEIVER)
            .map(failover -> arguments(Kind.FREE_RUNNING, Later.WRITE, failover)));
  }

  @ParameterizedTest
  @MethodSource("waysToPassAnOutput")
  void noLaterChangePassesTheOutputOfACompletionThatWasGivenUp(
      Kind kind, Later later, Failover failover) {
    start(kind);
    String first = lease(0, 1).getFirst().lease();
    String second = lease(later == Later.LOCAL_COMPLETION ? 3 : 1, 1).getFirst().lease();
    script.await(script.space.write(new Seen(3, List.of())));
    giveUpAfterSaving(first, new Step(3, 1));
    if (failover != Failover.NOBODY) {
      SimNode leader = script.leader(groupOf(failover == Failover.SENDER ? 0 : 3));
      leader.kill();
      leader.start();
    }
    CompletableFuture<?> call =
        switch (later) {
          case WRITE -> script.space.write(new Step(3, 2));
          case REMOVAL -> script.space.remove(Match.of(Seen.class).at(3L), 0);
          case LOCAL_COMPLETION, REMOTE_COMPLETION ->
              script.space.complete(second, List.of(new Step(3, 2)));
        };
    script.await(call);
    assertThat(script.world.timeline().nanos()).as("its end").isGreaterThan(deafUntilNanos);
    script.finish();
    if (later != Later.REMOVAL) {
      assertThat(script.readAll(Seen.class)).containsExactly(new Seen(3, List.of(1, 2)));
    } else if (kind == Kind.FREE_RUNNING) {
      // In one run a removal follows an earlier trigger, but not that trigger's task.
      assertThat(script.readAll(Seen.class)).isEmpty();
    }
  }

  /** Only chunks are lost, for 4 s. An earlier one keeps the output's run from beginning. */
  private void giveUpAfterSaving(String lease, Step output) {
    lost = message -> message instanceof Message.Data;
    lostFrom = groupOf(0)::equals;
    deafen(output.key, 4 * SECONDS);
    script.await(script.space.write(new Call(0, new Ticket(output.key, 0))));
    script.runFor(100 * MILLIS);
    var hasty = script.space.within(Duration.ofMillis(500));
    assertThatThrownBy(() -> script.await(hasty.complete(lease, List.of(output))))
        .hasStackTraceContaining("Unknown");
  }

  @Test
  void anOverdueOutputBarsOnlyItsKeyAndSaysWhy() {
    start(Kind.FREE_RUNNING);
    giveUpAfterSaving(lease(0, 1).getFirst().lease(), new Step(3, 1));
    var hasty = script.space.within(Duration.ofMillis(500));
    script.await(hasty.write(new Entry(300, 0)));
    assertThatThrownBy(() -> script.await(hasty.write(new Step(3, 2))))
        .hasMessageContaining("waits for a completed lease's output");
  }

  @Test
  void aSilentPartitionBarsNoKeyOfTheSameCompletionsOtherOutputs() {
    start(Kind.FREE_RUNNING);
    String lease = lease(0, 1).getFirst().lease();
    deafen(3, 100 * SECONDS);
    var stuck =
        script
            .space
            .within(Duration.ofSeconds(8))
            .complete(lease, List.of(new Step(1, -1), new Step(3, -1)));
    var hasty = script.space.within(Duration.ofMillis(300));
    for (int i = 0; !stuck.isDone(); i++) {
      script.await(hasty.write(new Step(1, i)));
      script.runFor(200 * MILLIS);
    }
    assertThat(stuck).isCompletedExceptionally();
  }

  @Test
  void anAnnouncementOfALeaderThatDiedIsCalledOff() {
    start(Kind.FREE_RUNNING);
    String lease = lease(0, 1).getFirst().lease();
    lost = message -> message instanceof Message.Expecting;
    deafen(0, SECONDS);
    var given =
        script.space.within(Duration.ofMillis(500)).complete(lease, List.of(new Step(3, 1)));
    script.runFor(100 * MILLIS);
    script.leader(groupOf(0)).kill();
    assertThatThrownBy(() -> script.await(given));
    script.await(script.space.write(new Step(3, 2)));
    script.finish();
    assertThat(script.readAll(Seen.class)).containsExactly(new Seen(3, List.of(2)));
  }

  @Test
  void anOrderedTakeGetsTheOutputOfATaskThatHasConsumedAConfirmedWrite() {
    start(Kind.FREE_RUNNING);
    script.await(script.space.write(new Ticket(3, 9)));
    deafen(3, 500 * MILLIS);
    script.await(script.space.write(new Call(0, new Ticket(3, 1))));
    var first = Match.of(Ticket.class).where("key", 3L).orderBy("number");
    assertThat(script.await(script.space.take(first))).contains(new Ticket(3, 1));
  }

  @Test
  void anOrderedTakeGetsTheOutputOfAConfirmedCompletion() {
    start(Kind.FREE_RUNNING);
    String lease = lease(0, 1).getFirst().lease();
    script.await(script.space.write(new Ticket(3, 9)));
    deafen(3, 500 * MILLIS);
    script.await(script.space.complete(lease, List.of(new Ticket(3, 1))));
    var first = Match.of(Ticket.class).where("key", 3L).orderBy("number");
    assertThat(script.await(script.space.take(first))).contains(new Ticket(3, 1));
  }
}
