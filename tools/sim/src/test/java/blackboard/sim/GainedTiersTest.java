package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.TraceEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A space without tiers gains them by a deploy, while tuples walk along its range of keys. */
class GainedTiersTest {
  private static final int KEYS = 24;
  private static final int PARTITIONS = 8;
  private static final int HOPS = 5;

  /** Counts itself at each key that it passes. A step backwards needs a joint run. */
  record Walker(long key, int step, int hops) {}

  record Visits(long key, long count, boolean joint) {}

  /** Reads a far key, and so leaves its partition with dealings in another tier. */
  record Survey(long key) {}

  record Unsorted(long key) {}

  /** Keeps a run open in the last tier. Under the tiers a negative count never runs out. */
  record Ball(long key, int bounces) {}

  record Letter(long key, int number) {}

  record Road(int... shares) implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.ranged(KEYS);
      var walkers = rules.bag(Walker.class, keys, Walker::key);
      var visits = rules.table(Visits.class, keys, Visits::key);
      var unsorted = rules.table(Unsorted.class, keys, Unsorted::key);
      rules
          .rule("walk", walkers)
          .stage(walker -> (HOPS - walker.hops) / 2)
          .with(visits.slot())
          .fire((walker, slot, out) -> {
            long before = slot.exists() ? slot.get().count : 0;
            slot.set(new Visits(walker.key, before + 1, out.joint()));
            if (walker.hops > 1) {
              out.emit(walkers, new Walker(walker.key + walker.step, walker.step, walker.hops - 1));
            }
          });
      rules
          .rule("survey", rules.bag(Survey.class, keys, Survey::key))
          .with(visits.slot(survey -> KEYS - 1 - survey.key))
          .fire((_, _, _) -> {});
      var balls = rules.bag(Ball.class, keys, Ball::key);
      var letters = rules.bag(Letter.class, keys, Letter::key);
      boolean hasTiers = shares.length > 0;
      rules
          .rule("bounce", balls)
          .fire((ball, out) -> {
            if (ball.bounces > 0 || (hasTiers && ball.bounces < 0)) {
              out.emit(balls, new Ball(2 * KEYS - 5 - ball.key, ball.bounces - 1));
            } else if (ball.bounces == 0) {
              out.emit(letters, new Letter(hasTiers ? KEYS - 1 : 0, 0));
            }
          });
      if (hasTiers) {
        rules.inTiersInPlace(unsorted, shares);
      }
    }
  }

  private Script script;
  private final List<Long> stamps = new ArrayList<>();
  private final TreeMap<Long, Long> seen = new TreeMap<>();
  private final List<CompletableFuture<?>> writes = new ArrayList<>();

  static IntStream moments() {
    return IntStream.range(0, 24);
  }

  /** Each case begins the deploy at another point of a run, and loses a leader a little later. */
  @ParameterizedTest
  @MethodSource("moments")
  void everyRunHasJustItsWritesBeforeDuringAndAfterTheGain(int moment) {
    script = new Script(5, PARTITIONS, new Road());
    script.await(script.space.write(new Unsorted(0), new Survey(1), new Survey(KEYS - 2)));
    walk(20 + moment, true);
    // This one hears of the new revision long before it has loaded it.
    SimNode slow = script.leader(script.partition(PARTITIONS - 1 - moment % 4));
    slow.starveOfProcessor(moment < 12 ? 10 : 1);
    CompletableFuture<SpaceSpec> gain =
        script.clients.upgradeJudged(script.spec.id(), new Road(2, 1, 1));
    walk(moment * 3, true);
    SimNode victim = script.leader(script.partition(moment % 3 * 3));
    Runnable mend = moment % 2 == 0 ? script.isolate(victim) : victim::start;
    if (moment % 2 == 1) {
      victim.kill();
    }
    walk(150, true);
    mend.run();
    while (!gain.isDone()) {
      walk(10, true);
    }
    script.await(script.clients.operator().awaitRevision(script.await(gain)));
    slow.starveOfProcessor(1);
    walk(30, true);
    assertExact();
    assertThat(script.readAll(Visits.class)).allMatch(Visits::joint);

    script.await(script.space.remove(Match.of(Unsorted.class).at(0L), 0));
    script.finish();
    walk(50, false);
    script.cluster.nodes().forEach(SimNode::kill);
    script.cluster.nodes().forEach(SimNode::start);
    walk(50, false);
    assertExact();
    assertThat(script.readAll(Visits.class)).anyMatch(visits -> !visits.joint());
  }

  @Test
  void underAProgramWithoutThemTheTiersWorkAsOneAndTheyCannotChange() {
    script = new Script(3, PARTITIONS, new Road(2, 1, 1));
    walk(30, false);
    assertExact();
    assertThat(script.readAll(Visits.class)).noneMatch(Visits::joint);

    SpaceSpec back = script.await(script.clients.upgradeJudged(script.spec.id(), new Road()));
    script.await(script.clients.operator().awaitRevision(back));
    walk(30, true);
    assertExact();
    assertThatThrownBy(() -> Schema.of(new Road(1, 1), Layout.decode(back.layout())))
        .hasMessageContaining("tiers cannot change");
  }

  private void holdUpARunInTheLastTier(int bounces) {
    script = new Script(3, PARTITIONS, new Road(2, 1, 1));
    script.finish();
    script.await(script.space.write(new Ball(KEYS - 1, bounces)));
    script.runFor(200 * MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void aRollbackLetsRunsThatAreApartEndFirst(int loser) {
    holdUpARunInTheLastTier(500);
    walk(10, false);
    var back = script.clients.upgradeJudged(script.spec.id(), new Road());
    walk(200, false);
    SimNode victim = script.leader(script.partition(loser));
    victim.kill();
    walk(20, false);
    victim.start();
    while (!back.isDone()) {
      walk(1, false);
      script.runFor(20 * MILLIS);
    }
    script.await(script.clients.operator().awaitRevision(script.await(back)));
    walk(20, true);

    assertExact();
    assertThat(script.readAll(Letter.class)).hasSize(1);
  }

  @Test
  void anOutageDoesNotUseUpARollbacksPatience() {
    holdUpARunInTheLastTier(500);
    var back = script.clients.upgradeJudged(script.spec.id(), new Road());
    script.runFor(SECONDS);
    script.cluster.nodes().forEach(SimNode::kill);
    script.runFor(40 * SECONDS);
    script.cluster.nodes().forEach(SimNode::start);
    script.await(back);
    script.finish();

    assertThat(script.readAll(Letter.class)).hasSize(1);
  }

  @Test
  void aRollbackStillEndsARunThatTheTieredProgramNeverWould() {
    holdUpARunInTheLastTier(-1);
    script.await(script.clients.upgradeJudged(script.spec.id(), new Road()));
    script.finish();

    assertThat(script.readAll(Ball.class)).isEmpty();
  }

  private String leaseALetter() {
    script = new Script(3, PARTITIONS, new Road(2, 1, 1));
    script.await(script.space.write(new Letter(KEYS - 1, 1)));
    var leased =
        script.space.lease(Match.of(Letter.class), Duration.ofHours(1), Duration.ofSeconds(9));
    return script.await(leased).orElseThrow().lease();
  }

  private AsyncSpace deploy(Road road) {
    SpaceSpec spec = script.await(script.clients.upgradeJudged(script.spec.id(), road));
    script.await(script.clients.operator().awaitRevision(spec));
    return script.await(script.clients.operator().space("test"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterARollbackALeasesOutputsMayGoToAnEarlierTier(boolean tiersReturn) {
    String lease = leaseALetter();
    List<Letter> outputs = List.of(new Letter(0, 2), new Letter(KEYS - 1, 3));
    assertThatThrownBy(() -> script.await(script.space.complete(lease, outputs)))
        .hasMessageContaining("or a later one");
    AsyncSpace space = deploy(new Road());
    script.await(space.write(new Ball(KEYS - 1, 300)));
    script.runFor(200 * MILLIS);
    script.await(space.complete(lease, outputs));
    if (tiersReturn) {
      deploy(new Road(2, 1, 1));
    }
    script.await(space.write(new Walker(0, 0, 1)));

    assertThat(script.readAll(Letter.class)).containsAll(outputs).hasSize(3);
    assertThat(script.readAll(Visits.class)).singleElement().matches(Visits::joint);
    walk(1, false);
    script.await(writes.getLast());
    assertThat(script.readAll(Visits.class)).allMatch(it -> it.joint != tiersReturn);
  }

  @Test
  void aLeasesBackwardOutputsWaitForRunsThatAreStillApart() {
    String lease = leaseALetter();
    script.await(script.clients.pause(script.spec, "walk", true));
    script.runFor(SECONDS);
    script.await(script.space.write(new Walker(KEYS - 1, 0, 1)));
    script.runFor(SECONDS);
    var completed = deploy(new Road()).complete(lease, List.of(new Letter(0, 2)));
    script.runFor(2 * SECONDS);
    assertThat(completed).isNotDone();

    script.await(script.clients.pause(script.spec, "walk", false));
    script.await(completed);
    assertThat(script.readAll(Letter.class)).containsExactly(new Letter(0, 2));
  }

  /** The earlier tiers have ended such a run, so it cannot become a joint one. */
  @Test
  void aRollbackIntoARunThatDoesNotEndParksBackwardWorkUntilItIsRetried() {
    script = new Script(3, PARTITIONS, new Road(2, 1, 1));
    script.await(script.clients.pause(script.spec, "walk", true));
    script.runFor(SECONDS);
    script.await(script.space.write(new Walker(KEYS - 1, -5, HOPS)));
    script.runFor(SECONDS);
    script.await(script.clients.upgradeJudged(script.spec.id(), new Road()));
    script.await(script.clients.pause(script.spec, "walk", false));
    script.finish();
    assertThat(script.await(script.space.parked(2)).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.error()).contains("this run is not joint"));

    script.await(script.space.unpark(Optional.empty(), false));
    script.finish();
    assertThat(script.await(script.space.parked(1)).tasks()).isEmpty();
    assertThat(script.readAll(Visits.class)).hasSize(HOPS).allMatch(it -> it.count == 1);
  }

  @Test
  void aTraceKeepsTheOrderOfRunsThoughThereWereMoreRevisionsThanRuns() {
    script = new Script(3, PARTITIONS, new Road());
    SpaceSpec spec = script.await(script.clients.create("traced", new Road(), PARTITIONS, true));
    var traced = script.await(script.clients.operator().space("traced"));
    script.await(traced.write(new Unsorted(0)));
    for (int i = 0; i < 40; i++) {
      script.await(script.clients.pause(spec, "survey", i % 2 == 0));
    }
    for (int hop = 0; hop < HOPS; hop++) {
      script.await(traced.write(new Walker(0, 1, HOPS)));
      script.runFor(SECONDS);
    }
    script.await(script.clients.upgradeJudged(spec.id(), new Road(2, 1, 1)));
    script.runFor(SECONDS);
    script.await(traced.write(new Walker(KEYS - 1, 0, 1)));
    script.runFor(SECONDS);
    script.await(traced.write(new Walker(0, 0, 1)));
    script.runFor(SECONDS);

    assertThat(
            script.await(traced.storedTrace()).stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(TraceEvent::time))
                .filter(TraceEvent.InRun.class::isInstance)
                .map(event -> ((TraceEvent.InRun) event).run())
                .toList())
        .hasSizeGreaterThan(HOPS)
        .isSorted();
  }

  private void walk(int count, boolean bothWays) {
    for (int i = 0; i < count; i++) {
      Walker walker =
          bothWays && i % 2 == 0
              ? new Walker(KEYS - 1 - i % 4, -5, HOPS)
              : new Walker(i % 4, 5, HOPS);
      writes.add(script.space.write(walker).thenAccept(saved -> stamps.add(saved.version())));
      var _ =
          script
              .space
              .page(Match.of(Visits.class), KEYS, Optional.empty())
              .thenAccept(page ->
                  seen.put(page.version(), page.tuples().stream().mapToLong(Visits::count).sum()));
      script.runFor(2 * MILLIS);
    }
  }

  private void assertExact() {
    writes.forEach(script::await);
    script.finish();
    script.runFor(SECONDS);
    assertThat(script.await(script.space.parked(1)).tasks()).isEmpty();
    assertThat(script.readAll(Visits.class).stream().mapToLong(Visits::count).sum())
        .isEqualTo((long) HOPS * writes.size());
    assertThat(seen).isNotEmpty();
    seen.forEach((run, visits) ->
        assertThat(visits)
            .as("run " + run)
            .isEqualTo(HOPS * stamps.stream().filter(stamp -> stamp <= run).count()));
  }
}
