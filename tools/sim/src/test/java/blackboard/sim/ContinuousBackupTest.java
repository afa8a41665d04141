package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Replay;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.deploy.Dropping;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A followed space can be had again as it was at any instant, or the restore says why not. */
class ContinuousBackupTest extends FollowedLedger {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKillAMoveAndADeployNeedNoWholePoint(boolean inRuns) throws IOException {
    start(inRuns);
    follow(new Follower.Options(Duration.ofMillis(500), Duration.ofDays(1), 500, 400_000));
    transferFor(2 * SECONDS);
    SimNode leader = script.leader(script.partition(0));
    leader.kill();
    transferFor(3 * SECONDS);
    leader.start();
    transferFor(2 * SECONDS);
    script.operator.drain(leader);
    transferFor(3 * SECONDS);
    var _ = script.deploy(new Ledger(inRuns, false));
    transferFor(2 * SECONDS);
    script.finish();
    catchUp();

    assertEveryPointIsRight();
    assertThat(wholePoints()).isOne();
    assertThat(saved.bases).hasSizeGreaterThan(2);
    AsyncSpace copy = restore(Optional.empty());
    assertThat(copy.spec().program()).isEqualTo(script.await(client.spec("test")).program());
    assertThat(script.await(copy.readAll(Match.of(Account.class))))
        .containsExactlyInAnyOrderElementsOf(script.readAll(Account.class));
    assertBalanced(restore(Optional.of(saved.points.get(5).instant())));
  }

  /** A backup gives such a row the number that it may get, and it is later stored under that. */
  @Test
  void aTupleThatWasOnItsWayAtOnePointIsThereOnceAtTheNext() throws IOException {
    start(false);
    follow(new Follower.Options(Duration.ofMillis(30), Duration.ofDays(1)));
    transferFor(4 * SECONDS);
    script.finish();
    catchUp();

    assertThat(saved.points).anyMatch(this::hasLateReceipt);
    assertEveryPointIsRight();
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(200);
  }

  private boolean hasLateReceipt(Point point) {
    var rows = new Store();
    point.rows().rest().forEach(page -> Differences.apply(page.rows(), rows));
    return !rows.scan(
        Trees.tuples(script.space.type("Receipt").id()), row -> row.row() < Tuples.FIRST_LATE_ROW);
  }

  @Test
  void aFollowerThatDiesAtAnyCallToItsTargetLeavesNoDebitWithoutItsCredit() throws IOException {
    start(false);
    var smallParts = new Follower.Options(Duration.ofMillis(200), Duration.ofDays(1), 1, 200_000);
    follow(smallParts).ended().complete(true);
    script.runFor(SECONDS);
    for (int calls = 0; calls < 30; calls++) {
      int[] left = {calls};
      var follower = starting(client, target.failing(() -> --left[0] < 0), smallParts);
      while (left[0] >= 0) transferFor(20 * MILLIS);
      var _ = follower.thenAccept(it -> it.ended().complete(true));
      script.runFor(100 * MILLIS);
      assertBalanced(restore(Optional.empty()));
      script.await(Dropping.of(client, "copy" + (names - 1), false));
    }
    assertEveryPointIsRight();
    assertThat(wholePoints()).isOne();
  }

  /** The version is asked for before the mistake, and closes after it. */
  @Test
  void anInstantHasNothingThatWasWrittenAfterIt() throws IOException {
    start(false);
    follow(USUAL);
    List<SimNode> replicas =
        script.placement(script.partition(0)).replicas().stream()
            .map(script.cluster::node)
            .toList();
    List<Runnable> heal = replicas.stream().map(script::isolate).toList();
    script.runFor(2 * SECONDS);
    Instant before = Instant.ofEpochMilli(client.network.epochMillis());
    var mistakes =
        LongStream.range(0, 20).mapToObj(id -> script.space.write(new Alarm(id))).toList();
    heal.forEach(Runnable::run);
    mistakes.forEach(script::await);
    catchUp();

    assertThat(count(restore(Optional.of(before)), Alarm.class)).isZero();
    assertThat(count(restore(Optional.empty()), Alarm.class)).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersAndIdempotencyKeysAreAsAtThePointThoughTheirRowsAreOlder(boolean inRuns)
      throws IOException {
    start(inRuns);
    follow(USUAL);
    script.await(script.space.once("key").write(new Alarm(1)));
    script.runFor(65 * SECONDS);
    assertThat(saved.points).as("an idle space's points").hasSizeLessThan(6);

    AsyncSpace copy = restore(Optional.empty());
    script.await(copy.once("key").write(new Alarm(1)));
    script.runFor(30 * SECONDS);
    assertThat(count(copy, Alarm.class)).isOne();
    script.runFor(15 * SECONDS);
    assertThat(count(copy, Alarm.class)).isZero();
  }

  @Test
  void aFollowerThatComesBackAfterItsPinsSavesAWholePointThoughANodeIsDown() throws IOException {
    start(false);
    follow(USUAL).ended().complete(true);
    transferFor(SECONDS);
    outlastPins();
    script.cluster.node(2).kill();
    follow(USUAL);

    assertThat(wholePoints()).isEqualTo(2);
    assertEveryPointIsRight();
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(50);
  }

  @Test
  void oldStatesGoAndAllThatAreToBeKeptStay() {
    start(false);
    follow(new Follower.Options(Duration.ofMillis(500), Duration.ofSeconds(10), 1000, 1 << 30));
    transferFor(40 * SECONDS);

    long lastMillis = saved.points.getLast().epochMillis();
    assertThat(saved.check(target, lastMillis - 10_000)).isGreaterThanOrEqualTo(20);
    assertThatThrownBy(() -> replay(Optional.of(Instant.ofEpochMilli(lastMillis - 25_000))))
        .hasMessageContaining("has no state as early as");
    assertThat(target.files().keySet())
        .allMatch(name -> Long.parseLong(name.substring(6, 18)) > 25);
  }

  @Test
  void anyDamagedOrMissingFileIsNamedWithTheLastGoodInstant() throws IOException {
    start(false);
    Follower follower =
        follow(new Follower.Options(Duration.ofMillis(500), Duration.ofDays(1), 200, 1 << 30));
    transferFor(3 * SECONDS);
    follower.ended().complete(true);
    script.runFor(SECONDS);
    Instant good = saved.points.get(2).instant();
    List<String> names =
        target.files().keySet().stream().filter(it -> it.contains("/000000000003")).toList();
    assertThat(names).hasSizeGreaterThan(1);

    for (String name : names) {
      byte[] sound = target.files().get(name);
      byte[] flipped = sound.clone();
      flipped[sound.length / 2] ^= 1;
      for (byte[] bad :
          new byte[][] {flipped, new byte[0], target.files().lastEntry().getValue(), null}) {
        target.files().compute(name, (_, _) -> bad);
        assertThatThrownBy(() -> replay(Optional.empty()))
            .hasMessageContainingAll(name, "--at " + good);
        try (Replay replay = replay(Optional.of(good))) {
          assertThat(replay.point().instant()).isEqualTo(good);
        }
      }
      target.files().put(name, sound);
    }
  }

  @Test
  void aDamagedBaseGivesWayToAnEarlierOne() throws IOException {
    start(false);
    follow(new Follower.Options(Duration.ofMillis(500), Duration.ofDays(1), 1 << 20, 200_000));
    transferFor(4 * SECONDS);
    script.finish();
    catchUp();
    target.files().lowerEntry("bases0").getValue()[50] ^= 1;

    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(200);
    assertThat(caveats).singleElement().asString().contains("an earlier base is used");
  }

  @Test
  void aTargetThatIsEmptiedUnderItsFollowerIsWholeAgainWithinTwoMinutes() throws IOException {
    start(false);
    follow(USUAL);
    transferFor(SECONDS);
    script.finish();
    catchUp();
    target.files().clear();
    script.runFor(120 * SECONDS);

    assertThat(saved.setbacks).singleElement().asString().contains("has no base");
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {"parts/000000000000", "parts/000000000002", "steps/000000000002"})
  void aFollowerMendsTheLossOfAnyFileAlsoIfAnEarlierOneWroteIt(String prefix) throws IOException {
    start(false);
    var smallParts = new Follower.Options(Duration.ofMillis(500), Duration.ofDays(1), 1, 1 << 30);
    Follower earlier = follow(smallParts);
    transferFor(3 * SECONDS);
    script.finish();
    earlier.ended().complete(true);
    script.runFor(SECONDS);
    String lost = target.files().ceilingKey(prefix);
    target.files().remove(lost);
    follow(smallParts);
    script.runFor(3 * SECONDS);

    assertThat(saved.setbacks).singleElement().asString().contains(lost + " is missing");
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(150);
  }

  @Test
  void ofTwoFollowersOneStops() {
    start(false);
    List<Follower> rivals = List.of(follow(USUAL), follow(USUAL));
    transferFor(3 * SECONDS);

    assertThat(rivals.stream().map(Follower::ended).filter(CompletableFuture::isDone))
        .singleElement()
        .satisfies(it -> assertThat(it.exceptionNow()).hasMessageContaining("another follower"));
    assertEveryPointIsRight();
  }

  @Test
  void aFollowerStopsIfARivalHasUsedItsNextNumberAndDeletedThat() {
    start(false);
    boolean[] isCutOff = {false};
    var brief = new Follower.Options(Duration.ofMillis(200), Duration.ofSeconds(1));
    Follower slow = script.await(starting(client, target.failing(() -> isCutOff[0]), brief));
    catchUp();
    isCutOff[0] = true;
    Follower rival = follow(brief);
    transferFor(6 * SECONDS);
    isCutOff[0] = false;
    transferFor(2 * SECONDS);

    assertThat(slow.ended().isDone()).isTrue();
    assertThat(slow.ended().exceptionNow()).hasMessageContaining("another follower");
    assertThat(rival.ended().isDone()).isFalse();
  }

  @Test
  void aDropEndsTheFollowerAndTheSpacesNamesakeMayNotUseItsTarget() {
    start(false);
    Follower follower = follow(USUAL);
    script.await(Dropping.of(client, "test", false));
    assertThat(failureOf(follower.ended())).hasMessageContaining("dropped");

    script.await(script.clients.create("test", new Ledger(false, true), 3, false));
    assertThat(failureOf(starting(client, target, USUAL)))
        .hasMessageContainingAll("another space", saved.points.getLast().instant().toString());
  }
}
