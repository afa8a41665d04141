package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.OldWrites;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.progress.Signal;
import blackboard.sim.Prefixes.Hits;
import blackboard.sim.Prefixes.Kind;
import blackboard.sim.Prefixes.Place;
import blackboard.sim.Prefixes.Race;
import blackboard.sim.Prefixes.Seen;
import blackboard.sim.Prefixes.Visit;
import blackboard.sim.Prefixes.Winner;
import blackboard.wire.Group;
import blackboard.wire.space.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each snapshot is a prefix of the one history, though a partition is late to hear of it. */
class CutsTest {
  private static final int PARTITIONS = 4;

  /** The key of a partition that hears all, and one of the partition that may be deaf. */
  private static final long PROMPT = Prefixes.KEYS / 3;

  private static final long SLOW = Prefixes.KEYS - 1;

  private Script script;
  private AsyncSpace other;
  private Predicate<Message.Mail> lost = _ -> true;
  private long deafKey = SLOW;
  private long deafUntilNanos;
  private int partitions;

  private void start(Kind kind) {
    start(new Prefixes.Racing(kind));
  }

  private void start(Program program) {
    start(program, PARTITIONS);
  }

  private void start(Program program, int partitions) {
    this.partitions = partitions;
    script =
        new Script(
            5, partitions, program, Limits.forHeap(1L << 30), (_, machine) -> mayBeDeaf(machine));
    script.finish();
    other = script.await(new SimClients("other", script.world, script.cluster).any().space("test"));
  }

  private Machine mayBeDeaf(Machine real) {
    var wrapped = new Machine[1];
    wrapped[0] =
        PlantedBugsTest.replace(
            Machine.class,
            real,
            "receive",
            post -> {
              if (!loses(wrapped[0], (byte[]) post[1])) {
                real.receive((Group) post[0], (byte[]) post[1]);
              }
            });
    return wrapped[0];
  }

  @SuppressWarnings("ReferenceEquality") // A proxy does not equal itself.
  private boolean loses(Machine receiver, byte[] mail) {
    return deafUntilNanos != 0
        && script.world.timeline().nanos() < deafUntilNanos
        && lost.test(Outgoing.MAIL.decode(mail))
        && script.cluster.nodes().stream()
            .flatMap(node -> node.replica(groupOf(deafKey)).stream())
            .anyMatch(replica -> replica.machine() == receiver);
  }

  private Group groupOf(long key) {
    return script.partition(script.space.type("Place").partitionOf(new Key(key, 0), partitions));
  }

  private void deafenFor(long nanos) {
    deafUntilNanos = script.world.timeline().nanos() + nanos;
  }

  /** Moves the item from the slow partition under a scan, and says how long that took. */
  private long moveUnderAScan(long deafNanos, Runnable meanwhile) {
    script.await(script.space.write(new Place(SLOW, 0, 0)));
    script.finish();
    script.runFor(SECONDS);
    deafenFor(deafNanos);
    CompletableFuture<List<Place>> scan = script.space.readAll(Match.of(Place.class));
    script.runFor(150 * MILLIS);
    long beganNanos = script.world.timeline().nanos();
    script.await(script.space.write(new Place(PROMPT, 0, 1)));
    script.await(other.remove(Match.of(Place.class).at(SLOW), 0));
    long tookNanos = script.world.timeline().nanos() - beganNanos;
    meanwhile.run();
    assertThat(script.await(scan)).isNotEmpty();
    return tookNanos;
  }

  @ParameterizedTest
  @EnumSource
  void anItemThatTwoClientsMoveIsAlwaysSomewhere(Kind kind) {
    start(kind);
    moveUnderAScan(400 * MILLIS, () -> {});
  }

  @ParameterizedTest
  @EnumSource
  void aVersionThatASilentPartitionHoldsUpIsTornAndNeverShown(Kind kind) {
    start(kind);
    script.await(script.space.write(new Place(SLOW, 0, 0)));
    script.finish();
    List<MirrorView> views = new ArrayList<>();
    Mirror mirror =
        script.await(Mirror.open(script.space, 1 << 20, List.of(Place.class), Runnable::run));
    mirror.beforeEachView(views::add);

    long tookNanos = moveUnderAScan(4 * SECONDS, () -> {});
    if (script.space.schema().inRuns()) {
      assertThat(tookNanos).as("in runs they wait").isBetween(3800 * MILLIS, 4500 * MILLIS);
    } else {
      assertThat(tookNanos).isLessThan(1500 * MILLIS);
    }
    script.runFor(SECONDS);
    long newest = views.getLast().version();
    assertThat(views.size())
        .as("a version is left out")
        .isLessThanOrEqualTo((int) (newest - views.getFirst().version()));
  }

  @ParameterizedTest
  @EnumSource
  void newLeadersKnowThatAVersionWasTorn(Kind kind) {
    for (boolean ofCoordinator : List.of(false, true)) {
      deafUntilNanos = 0;
      start(kind);
      Group group = ofCoordinator ? script.partition(0) : groupOf(PROMPT);
      moveUnderAScan(6 * SECONDS, () -> script.leader(group).cutPower());
    }
  }

  enum Meanwhile {
    NOTHING,
    THE_SILENT_LEADER_DIES,
    THE_WRITES_LEADER_DIES,
    THE_COORDINATOR_DIES
  }

  /** The tasks of a torn run do run, so it must not get the later write without the earlier. */
  @ParameterizedTest
  @EnumSource
  void aSilentPartitionGivesNoWriteAnEarlierRunThanOneThatWasAcknowledged(Meanwhile meanwhile) {
    start(Kind.IN_RUNS);
    deafenFor(6 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(150 * MILLIS);
    var write = script.space.write(new Place(PROMPT, 0, 0));
    script.runFor(1500 * MILLIS);
    assertThat(write).isNotDone();
    switch (meanwhile) {
      case NOTHING -> {}
      case THE_SILENT_LEADER_DIES -> script.leader(groupOf(SLOW)).cutPower();
      case THE_WRITES_LEADER_DIES -> script.leader(groupOf(PROMPT)).cutPower();
      case THE_COORDINATOR_DIES -> script.leader(script.partition(0)).cutPower();
    }
    long earlier = script.await(write).version();

    assertThat(script.await(other.write(new Place(SLOW, 0, 1))).version())
        .isBetween(earlier, earlier + 1);
  }

  @Test
  void theCoordinatorsOnlyCompanionAcknowledgesWithoutWaitingForTheCutToPass() {
    start(new Prefixes.Racing(Kind.IN_RUNS), 2);
    lost = mail -> mail.message() instanceof Message.Progress(Signal.Answer _);
    deafKey = 0;
    long before = script.await(script.space.write(new Place(SLOW, 0, 0))).version();
    script.finish();
    deafenFor(6 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(150 * MILLIS);

    var write = script.space.write(new Place(SLOW, 0, 1));
    script.runFor(500 * MILLIS);

    assertThat(write).isCompleted();
    long acknowledged = write.join().version();
    assertThat(acknowledged).isGreaterThan(before);
    deafenFor(0);
    script.leader(script.partition(0)).cutPower();
    assertThat(script.await(other.write(new Place(0, 0, 2))).version())
        .isGreaterThanOrEqualTo(acknowledged);
  }

  @Test
  void whileARunCannotBeginWritesAreRefusedWithTheCauseAndLeasesCanBeRenewed() {
    start(new Errands(true));
    script.await(other.write(new Errand(PROMPT)));
    var held = other.lease(Match.of(Errand.class), Duration.ofMinutes(9), Duration.ofSeconds(9));
    String lease = script.await(held).orElseThrow().lease();
    script.finish();
    deafenFor(100 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(4 * SECONDS);

    script.await(other.renew(lease, Duration.ofMinutes(9)));
    assertThatThrownBy(() -> script.await(other.write(new Place(PROMPT, 0, 0))))
        .hasMessageContaining("until all have begun run");
    deafenFor(1);
    script.await(other.complete(lease, List.of()));
    assertThat(script.readAll(Place.class)).isEmpty();
  }

  @Test
  void aWriteIsRecalledNoSoonerThanItIsAcknowledged() {
    start(Kind.IN_RUNS);
    deafenFor(3 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(150 * MILLIS);
    var write = new OldWrites(script.space, "k", new Place(PROMPT, 0, 0));
    var acknowledged = write.write();
    script.runFor(500 * MILLIS);
    var recalled = write.recall();
    script.runFor(500 * MILLIS);

    assertThat(acknowledged).isNotDone();
    assertThatThrownBy(() -> script.await(recalled)).hasMessageContaining("nothing is remembered");
    assertThat(script.await(acknowledged)).isEqualTo(script.await(write.recall()));
  }

  /** Its leader cannot tell that no leader of 0.5.0 saved it amid the cut. */
  @Test
  void aSavedWriteIsRecalledOnlyOnceTheCutHasPassed() {
    start(Kind.IN_RUNS);
    var write = new OldWrites(script.space, "k", new Place(PROMPT, 0, 0));
    var acknowledged = script.await(write.write());
    script.finish();
    deafenFor(3 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(650 * MILLIS);
    var recalled = write.recall();
    script.runFor(1500 * MILLIS);

    assertThat(recalled).isNotDone();
    assertThat(script.await(recalled)).isEqualTo(acknowledged);
  }

  @Test
  void aRepeatThatIsRefusedWhileARunCannotBeginGetsItsFirstResultAfterwards() {
    start(new Errands(true));
    var place = new Place(PROMPT, 0, 0);
    long first = script.await(other.once("k").write(place)).version();
    script.finish();
    deafenFor(100 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(4 * SECONDS);

    assertThatThrownBy(() -> script.await(other.once("k").write(place)))
        .hasMessageContaining("until all have begun run");
    deafenFor(1);
    assertThat(script.await(other.once("k").write(place)).version()).isEqualTo(first);
  }

  record Tiered() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.ranged(Prefixes.KEYS);
      rules.table(Place.class, keys, Place::key);
      rules.rule("errand", rules.bag(Errand.class, keys, Errand::key)).fire((_, _) -> {});
      rules.inTiersInPlace(rules.table(Tick.class, keys, Tick::key), 3, 1);
    }
  }

  /** The first tier is not told at once that it has ended a run which waits for the last. */
  @Test
  void lostNewsOfACutHoldsUpNoWriteWhileALaterTierIsStuck() {
    start(new Tiered());
    script.await(script.clients.pause(script.spec, "errand", true));
    script.runFor(SECONDS);
    script.await(other.write(new Errand(SLOW)));
    script.runFor(SECONDS);
    deafKey = PROMPT;
    lost =
        mail ->
            mail.message() instanceof Message.Progress(Signal.Probe probe)
                && probe.passed() == mail.phase().cut();
    deafenFor(150 * MILLIS);
    script.await(other.write(new Place(0, 0, 0)));
    script.runFor(150 * MILLIS);

    script.await(other.within(Duration.ofSeconds(2)).write(new Place(PROMPT, 0, 0)));
  }

  @Test
  void aSpaceThatIsAlwaysSlowToCutStillGetsItsSnapshots() {
    start(Kind.FREE_RUNNING);
    CompletableFuture<Long> count = script.space.count(Match.of(Place.class));
    for (long step = 0; step < 400 && !count.isDone(); step++) {
      // It hears only for a moment, once in three seconds.
      if (step % 30 == 0) deafenFor(2750 * MILLIS);
      var _ = other.write(new Place(PROMPT, 0, step));
      script.runFor(100 * MILLIS);
    }
    assertThat(count).isCompleted();
  }

  record Errand(long key) {}

  record Errands(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.ranged(Prefixes.KEYS);
      rules.table(Place.class, keys, Place::key);
      rules.bag(Errand.class, keys, Errand::key);
    }
  }

  /** Makes the leaders patient by two slow cuts, and then begins one of five seconds. */
  private void beginALongCut() {
    // The cut ends at the first probe after five seconds, which a call's usual time does not cover.
    other = other.within(Duration.ofSeconds(6));
    for (long millis : List.of(2500L, 3300L)) {
      deafenFor(millis * MILLIS);
      script.await(script.space.freshVersion());
    }
    deafenFor(5 * SECONDS);
    var _ = script.space.freshVersion();
    script.runFor(150 * MILLIS);
  }

  @Test
  void aHandoverDoesNotRunOutWhileACutKeepsItsReply() {
    start(new Errands(false));
    Match<Place> row = Match.of(Place.class).at(PROMPT);
    script.await(other.write(new Place(PROMPT, 0, 0)));
    beginALongCut();
    var take = other.take(row);
    script.runFor(100 * MILLIS);
    var removed = script.space.remove(row, 0);
    script.runFor(4 * SECONDS);
    assertThat(take.cancel(false)).isTrue();
    script.await(removed);
    script.runFor(5 * SECONDS);

    assertThat(script.readAll(Place.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaseRunsFromWhenACutLetsItsReplyGo(boolean isRenewed) {
    start(new Errands(false));
    Match<Errand> any = Match.of(Errand.class).at(PROMPT);
    Duration term = Duration.ofSeconds(2);
    script.await(other.write(new Errand(PROMPT)));
    if (isRenewed) {
      var held = script.await(other.lease(any, Duration.ofMinutes(1), Duration.ZERO));
      beginALongCut();
      script.await(other.renew(held.orElseThrow().lease(), term));
    } else {
      beginALongCut();
      assertThat(script.await(other.lease(any, term, Duration.ZERO))).isPresent();
    }

    var next = script.space.lease(any, term, Duration.ofMinutes(1));
    script.runFor(1500 * MILLIS);
    assertThat(next).isNotDone();
    script.runFor(SECONDS);
    assertThat(next).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 4000})
  void aSnapshotMergesInTheOrderOfTheSpace(long lateMillis) {
    start(Kind.MERGING);
    lost = mail -> mail.message() instanceof Message.Data;
    deafenFor(lateMillis * MILLIS);
    script.await(script.space.write(new Race(PROMPT, SLOW, 0)));
    script.runFor(50 * MILLIS);
    CompletableFuture<List<Winner>> scan = script.space.readAll(Match.of(Winner.class));
    script.runFor(100 * MILLIS);
    long beganNanos = script.world.timeline().nanos();
    script.await(other.write(new Winner(SLOW, 0, false)));

    assertThat(script.world.timeline().nanos() - beganNanos).isLessThan(1500 * MILLIS);
    assertThat(script.await(scan)).hasSize(1).isEqualTo(script.readAll(Winner.class));
  }

  record BeforeTheMerge() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Hits.class, rules.ranged(Prefixes.KEYS), Hits::page);
    }
  }

  @Test
  void aClientThatHasNotHeardOfAMergeMissesNothingThatIsOnItsWay() {
    start(new BeforeTheMerge());
    Match<Hits> hits = Match.of(Hits.class).at(SLOW);
    script.await(other.write(new Hits(SLOW, 1)));
    var merging = script.clients.upgrade(script.spec, new Prefixes.Racing(Kind.MERGING));
    script.await(merging.thenCompose(script.clients.operator()::awaitRevision));
    AsyncSpace upgraded = script.await(script.clients.operator().space("test"));
    lost = mail -> mail.message() instanceof Message.Data;
    deafenFor(800 * MILLIS);
    script.await(upgraded.write(new Visit(PROMPT, SLOW)));
    script.runFor(50 * MILLIS);

    assertThat(script.await(other.read(hits))).contains(new Hits(SLOW, 2));
  }

  record Tick(long key) {}

  record Load(long key, byte[] padding) {}

  record Chore(long key) {}

  /** Partition 0 floods partition 1, which always has a backlog. */
  record Flooding() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2);
      var ticks = rules.bag(Tick.class, keys, Tick::key);
      var loads = rules.bag(Load.class, keys, Load::key);
      var chores = rules.bag(Chore.class, keys, Chore::key);
      rules.bag(Hits.class, keys, Hits::page).merge((waiting, _) -> waiting);
      rules
          .rule("flood", ticks)
          .fire((tick, out) -> {
            out.emit(ticks, tick);
            out.emit(loads, new Load(1, new byte[16 << 10]));
          });
      rules.rule("chore", chores).fire((chore, out) -> out.emit(chores, chore));
    }
  }

  private static long loadsAfterAFlood(boolean underScans) {
    var flooded = new Script(3, 2, new Flooding());
    flooded.await(flooded.space.write(Collections.nCopies(200, new Chore(1))));
    flooded.await(flooded.space.write(new Tick(0)));
    CompletableFuture<?> scan = CompletableFuture.completedFuture(0);
    for (int i = 0; i < 500; i++) {
      scan = underScans && scan.isDone() ? flooded.space.freshVersion() : scan;
      flooded.runFor(10 * MILLIS);
    }
    return flooded.await(flooded.space.count(Match.of(Load.class)));
  }

  @Test
  void scansDoNotKeepAFullChannelFromHoldingBackItsSender() {
    assertThat(loadsAfterAFlood(true)).isLessThan(3 * loadsAfterAFlood(false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "waiting read", "take"})
  void aMergedTupleHasTheOutputsOfEveryTaskThatWasSeenBefore(String verb) {
    start(Kind.MERGING);
    script.await(script.space.write(new Visit(PROMPT, SLOW)));
    script.finish();
    lost = mail -> mail.message() instanceof Message.Data;
    deafenFor(400 * MILLIS);
    script.await(script.space.write(new Visit(PROMPT, SLOW)));
    script.runFor(50 * MILLIS);
    assertThat(script.await(other.read(Match.of(Seen.class).at(PROMPT))))
        .contains(new Seen(PROMPT, 2));

    Match<Hits> hits = Match.of(Hits.class).at(SLOW);
    assertThat(
            script.await(
                switch (verb) {
                  case "read" -> other.read(hits);
                  case "waiting read" -> other.read(hits, Duration.ofSeconds(5));
                  default -> other.take(hits);
                }))
        .contains(new Hits(SLOW, 2));
  }
}
