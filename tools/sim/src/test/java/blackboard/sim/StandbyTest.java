package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Promoter;
import blackboard.backup.Replay;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.deploy.Dropping;
import blackboard.core.limits.Tuning;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby owns its name, outlasts what passes, and is promoted only to its target's state. */
class StandbyTest extends FollowedLedger {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyOutlastsADeployAndAKillAndHasKeysTimersAndHigherVersions(boolean inRuns) {
    start(inRuns);
    follow(new Follower.Options(Duration.ofMillis(100), Duration.ofDays(1)));
    var standby = standBy(target);
    transferFor(SECONDS);
    var _ = script.deploy(new Ledger(inRuns, false));
    transferFor(SECONDS);
    AsyncSpace original = script.deploy(new Ledger(inRuns, true));
    script.runFor(5 * SECONDS);
    script.await(original.once("key").write(new Alarm(1)));
    script.cluster.node(2).kill();
    transferFor(2 * SECONDS);
    script.runFor(58 * SECONDS);
    script.finish();
    catchUp();
    assertThat(failureOf(client.space("standby"))).hasMessageContaining("no space standby");

    AsyncSpace copy = promote(Promotion.CAUGHT_UP);
    assertThat(script.await(standby).number()).isEqualTo(saved.points.getLast().number());
    assertThat(script.await(copy.readAll(Match.of(Account.class))))
        .containsExactlyInAnyOrderElementsOf(script.readAll(Account.class));
    assertThat(count(copy, Receipt.class)).isEqualTo(count(original, Receipt.class));
    long last = script.await(original.freshVersion()).version();
    long first = script.await(copy.freshVersion()).version();
    assertThat(first).isGreaterThan(last);
    assertThat(copy.spec().mayHaveLostData(last, first)).isFalse();
    script.await(copy.once("key").write(new Alarm(1)));
    script.runFor(25 * SECONDS);
    assertThat(count(copy, Alarm.class)).isOne();
    script.runFor(20 * SECONDS);
    assertThat(count(copy, Alarm.class)).isZero();
  }

  @Test
  void aStandbyThatIsPromotedInMidTrafficHasNoDebitWithoutItsCredit() {
    start(false);
    follow(new Follower.Options(Duration.ofMillis(30), Duration.ofDays(1), 1, 1 << 30));
    for (int round = 0; round < 8; round++) {
      var standby = standBy(target);
      transferFor(2 * SECONDS);
      var promoted = promoting(Promotion.CAUGHT_UP);
      long savedBefore = saved.points.getLast().number();
      while (!promoted.isDone()) transferFor(20 * MILLIS);

      AsyncSpace copy = script.await(client.space("standby"));
      Point point = script.await(standby);
      assertThat(point.number()).isGreaterThanOrEqualTo(savedBefore);
      assertBalanced(copy);
      script.await(Dropping.of(client, "standby", false));
    }
  }

  @Test
  void aStandbyThatCannotReadItsTargetIsPromotedOnlyByForce() {
    start(false);
    follow(USUAL);
    boolean[] isLost = {false};
    var _ = standBy(target.failing(() -> isLost[0]));
    transferFor(SECONDS);
    script.runFor(5 * SECONDS);
    isLost[0] = true;
    transferFor(SECONDS);

    assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("--force");
    assertThat(caveats).singleElement().asString().contains("the standby stays at");
    assertThat(count(promote(Promotion.AS_IT_IS), Receipt.class)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTargetWithoutABaseServesAStandbyOnlyWhileItHasItsFirstStep(boolean isEmptied) {
    start(false);
    Follower follower = follow(USUAL);
    var _ = standBy(target);
    transferFor(SECONDS);
    script.finish();
    catchUp();
    follower.ended().complete(true);
    target.files().keySet().removeIf(name -> isEmptied || name.startsWith("bases/"));

    if (isEmptied) {
      assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("--force");
    } else {
      assertThat(count(promote(Promotion.CAUGHT_UP), Receipt.class)).isEqualTo(50);
    }
  }

  @Test
  void aStandbyWhoseNextStepsHaveBeenDeletedGoesOnFromALaterBase() {
    start(false);
    follow(new Follower.Options(Duration.ofMillis(500), Duration.ofSeconds(2)));
    boolean[] isLost = {false};
    var _ = standBy(target.failing(() -> isLost[0]));
    transferFor(2 * SECONDS);
    isLost[0] = true;
    transferFor(8 * SECONDS);
    script.finish();
    catchUp();
    isLost[0] = false;

    AsyncSpace copy = promote(Promotion.CAUGHT_UP);
    assertThat(caveats).anyMatch(it -> it.contains("a later base is read"));
    assertThat(count(copy, Receipt.class)).isEqualTo(500);
    assertBalanced(copy);
  }

  @Test
  void aCopyThatIsPromotedUnderItsSpacesNameIsProtectedAsThatWas() {
    start(false);
    Follower follower = follow(USUAL);
    transferFor(SECONDS);
    script.finish();
    script.await(script.clients.change(new ControlRequest.Protect(1, script.spec.id(), true)));
    script.runFor(5 * SECONDS);
    follower.ended().complete(true);
    script.await(script.clients.change(new ControlRequest.Protect(2, script.spec.id(), false)));
    script.await(Dropping.of(client, "test", false));

    var standby = standBy(client, target, script.clients.process, "test");
    script.runFor(5 * SECONDS);
    script.await(Promoter.promote(client, "test", Promotion.CAUGHT_UP, 10_000));
    script.await(standby);
    assertThat(failureOf(Dropping.of(client, "test", false))).hasMessageContaining("is protected");
  }

  @Test
  void withoutAStandbyThereIsNothingToPromote() {
    start(false);
    assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("no standby");
  }

  private void assertPromotedAsRestored() throws IOException {
    AsyncSpace promoted = promote(Promotion.CAUGHT_UP);
    AsyncSpace restored = restore(Optional.empty());
    assertBalanced(promoted);
    assertBalanced(restored);
    for (var type : List.of(Account.class, Receipt.class)) {
      assertThat(script.await(promoted.readAll(Match.of(type))).toArray())
          .containsExactlyInAnyOrder(script.await(restored.readAll(Match.of(type))).toArray());
    }
  }

  private Optional<ClusterMap.Space> hidden() {
    return script.cluster.map().orElseThrow().restoring("standby");
  }

  /** Each seed loses, rewinds or replaces the target at other steps. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void whateverBecomesOfItsTargetAPromotionHasTheNewestState(long seed) throws IOException {
    start(
        new Script(seed, 3, (int) (1 + seed % 3), new Ledger(seed % 2 == 0, true), Tuning.DEFAULT));
    Dice dice = script.world.dice();
    var options = new Follower.Options(Duration.ofMillis(200), Duration.ofDays(1), 300, 1_000_000);
    Runnable kill = followUntilKilled(options);
    var standby = standBy(target);
    Map<String, byte[]> earlier = new TreeMap<>();
    for (int round = 0; round < 3; round++) {
      transferFor(dice.nextInt(1, 4) * SECONDS);
      script.await(script.space.take(Match.of(Receipt.class), dice.nextInt(1, 40), Duration.ZERO));
      kill.run();
      Map<String, byte[]> next = dice.nextBoolean() ? Map.of() : earlier;
      earlier = new TreeMap<>(target.files());
      target.files().clear();
      target.files().putAll(next);
      if (dice.nextBoolean()) script.runFor(12 * SECONDS);
      kill = followUntilKilled(options);
    }
    transferFor(dice.nextInt(1, 200) * 20L * MILLIS);
    catchUp();
    kill.run();

    assertPromotedAsRestored();
    assertThat(script.await(standby).version()).isEqualTo(saved.points.getLast().version());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldCopyOrAnotherSpacesBackupInItsTargetsPlaceStrandsIt(boolean isOtherSpace) {
    start(false);
    Runnable kill = followUntilKilled(USUAL);
    var old = new TreeMap<>(target.files());
    var _ = standBy(target);
    transferFor(2 * SECONDS);
    script.runFor(3 * SECONDS);
    kill.run();
    target.files().clear();
    if (isOtherSpace) {
      script.await(script.clients.create("other", new Ledger(false, true), 3, false));
      var _ = Follower.start(client, "other", target, USUAL, script.clients.process, saved);
    } else {
      target.files().putAll(old);
    }
    script.runFor(25 * SECONDS);

    assertThat(caveats.getLast()).contains(isOtherSpace ? "another space" : "has gone back");
    assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("--force");
    assertThat(count(promote(Promotion.AS_IT_IS), Receipt.class)).isEqualTo(100);
  }

  private ControlRequest.CreateSpace deployOfItsName() {
    return new ControlRequest.CreateSpace(
        1,
        "standby",
        1,
        false,
        0,
        script.cluster.jarOf(new Ledger(false, true)),
        script.spec.layout(),
        List.of(),
        3);
  }

  @Test
  void aWaitingDeployDoesNotTakeItsNameWhileItIsFilledAnew() {
    start(false);
    follow(USUAL);
    var standby = standBy(target);
    for (int round = 0; round < 8; round++) {
      transferFor(2 * SECONDS);
      var rival = client.control(deployOfItsName());
      var _ = script.deploy(new Ledger(false, round % 2 != 0));
      assertThat(failureOf(rival)).hasMessageContaining("a standby");
      assertThat(standby).isNotDone();
    }
  }

  @Test
  void norDoesAWaitingRestore() throws IOException {
    start(false);
    follow(USUAL);
    var standby = standBy(target);
    var wishes =
        new Restore.Wishes(Optional.of("standby"), OptionalInt.empty(), OptionalInt.empty());
    for (int round = 0; round < 6; round++) {
      transferFor(2 * SECONDS);
      try (Replay replay = replay(Optional.empty())) {
        var rival = Restore.from(client, replay, wishes);
        var _ = script.deploy(new Ledger(false, round % 2 != 0));
        assertThat(failureOf(rival)).hasMessageContaining("a standby");
      }
      assertThat(standby).isNotDone();
    }
  }

  @Test
  void neitherADeployNorARestoreTakesItsName() throws IOException {
    start(false);
    follow(USUAL);
    var standby = standBy(target);
    transferFor(2 * SECONDS);
    assertThat(failureOf(client.control(deployOfItsName()))).hasMessageContaining("a standby");
    try (Replay replay = replay(Optional.empty())) {
      var wishes =
          new Restore.Wishes(Optional.of("standby"), OptionalInt.empty(), OptionalInt.empty());
      assertThat(failureOf(Restore.from(client, replay, wishes))).hasMessageContaining("a standby");
    }

    assertThat(standby).isNotDone();
    assertPromotedAsRestored();
  }

  @Test
  void aNamesakeDoesNotPassForAPromotedStandby() {
    start(false);
    script.await(script.clients.create("standby", new Ledger(false, true), 1, false));
    assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("is no standby");
  }

  @Test
  void aPromotionWaitsForTheFirstDownloadAlsoAcrossARestart() {
    start(false);
    follow(USUAL);
    transferFor(SECONDS);
    script.finish();
    catchUp();
    Client doomed = new SimClients("doomed", script.world, script.cluster).operator();
    int[] jobs = {0};
    var _ =
        standBy(
            doomed,
            target,
            job -> {
              if (jobs[0]++ == 0) script.clients.process.execute(job);
            });
    assertThat(failureOf(promoting(Promotion.CAUGHT_UP))).hasMessageContaining("not promoted yet");
    doomed.close();

    script.await(standBy(target));
    assertThat(count(promote(Promotion.CAUGHT_UP), Receipt.class)).isEqualTo(50);
  }

  @Test
  void aTargetThatHangsDoesNotHoldUpAForcedPromotion() {
    start(false);
    follow(USUAL);
    boolean[] hangs = {false};
    var _ =
        standBy(
            client,
            target,
            job -> {
              if (!hangs[0]) script.clients.process.execute(job);
            });
    transferFor(SECONDS);
    script.runFor(5 * SECONDS);
    hangs[0] = true;
    transferFor(SECONDS);

    assertThat(count(promote(Promotion.AS_IT_IS), Receipt.class)).isEqualTo(50);
  }

  @Test
  void itGetsTheReplicasThatItsOriginalIsGiven() {
    start(new Script(5, 2, new Ledger(false, true)));
    follow(USUAL);
    var _ = standBy(target);
    transferFor(2 * SECONDS);
    script.await(script.clients.change(new ControlRequest.Replicate(1, script.spec.id(), 5)));
    script.runFor(10 * SECONDS);

    int promoted = promote(Promotion.CAUGHT_UP).spec().id();
    assertThat(script.cluster.map().orElseThrow().replicasOf(promoted)).isEqualTo(5);
  }

  /** The steps are saved first, since the original shares the nodes. */
  @Test
  void itWaitsOutFullDisksInTheSameSpaceAndCallsNoUnsentStateItsOwn() throws IOException {
    start(false);
    Runnable kill = followUntilKilled(USUAL);
    boolean[] isLost = {false};
    var standby = standBy(target.failing(() -> isLost[0]));
    transferFor(2 * SECONDS);
    int space = hidden().orElseThrow().spec().id();
    isLost[0] = true;
    transferFor(2 * SECONDS);
    catchUp();
    kill.run();
    long before = standbyNanos;
    script.cluster.nodes().forEach(it -> it.disk.fill(700 << 10));
    script.runFor(2 * SECONDS);
    isLost[0] = false;
    script.runFor(80 * SECONDS);

    assertThat(standby).isNotDone();
    assertThat(caveats).anyMatch(it -> it.contains("waits for its cluster"));
    assertThat(standbyNanos).isEqualTo(before);
    script.cluster.nodes().forEach(it -> it.disk.makeRoom());
    script.runFor(5 * SECONDS);
    assertThat(hidden().orElseThrow().spec().id()).isEqualTo(space);
    assertPromotedAsRestored();
  }

  @Test
  void itIsFilledAnewIfItWasAwayForSoLongThatItsSpaceWasDropped() throws IOException {
    start(false);
    follow(USUAL);
    var away = new SimClients("away", script.world, script.cluster);
    var _ = standBy(away.operator(), target, away.process);
    transferFor(2 * SECONDS);
    away.process.pause();
    transferFor(SECONDS);
    script.runFor(40 * SECONDS);
    assertThat(hidden()).isEmpty();
    away.process.resume();

    assertPromotedAsRestored();
  }

  /** With three nodes the control group is lost too, which spends every name's versions. */
  @ParameterizedTest
  @CsvSource({"3, 0", "7, 0", "7, 20"})
  void aLossThatIsAcceptedInItsClusterLeavesNoHoleInIt(int nodes, int calmSeconds)
      throws IOException {
    start(AcceptedLossTest.unaudited(nodes, 2, new Ledger(false, true)));
    Runnable kill = followUntilKilled(USUAL);
    var _ = standBy(target);
    transferFor(2 * SECONDS);
    List<Integer> voters = script.placement(Group.CONTROL).replicas();
    List<Integer> replicas =
        hidden().orElseThrow().partitions().stream()
            .map(
                it -> it.replicas().stream().sorted(comparing(id -> !voters.contains(id))).toList())
            .min(comparingLong(it -> it.stream().filter(voters::contains).count()))
            .orElseThrow();
    SimNode stale = script.cluster.node(replicas.getFirst());
    List<Integer> lost = replicas.subList(1, 3);
    assertThat(lost.stream().allMatch(voters::contains)).isEqualTo(nodes == 3);
    stale.kill();
    transferFor(3 * SECONDS);
    catchUp();
    kill.run();
    script.runFor(2 * SECONDS);
    lost.forEach(id -> script.cluster.node(id).destroy());
    stale.start();
    script.runFor(5 * SECONDS);
    AcceptedLossTest.remove(script, lost);
    script.runFor(calmSeconds * SECONDS);

    script.await(Promoter.promote(client, "standby", Promotion.CAUGHT_UP, 50_000));
    assertPromotedAsRestored();
  }

  @Test
  void dropsOfOtherSpacesDoNotKeepItFromItsName() {
    start(new Script(3, 1, new Ledger(false, true)));
    follow(USUAL);
    var _ = standBy(target);
    transferFor(SECONDS);
    script.runFor(2 * SECONDS);
    for (int i = 0; i < 1030; i++) {
      int id = script.await(script.clients.create("t" + i, new TreeSum(false), 1, false)).id();
      script.await(client.change(token -> new ControlRequest.DropSpace(token, id)));
    }
    target.files().clear();

    assertThat(count(promote(Promotion.AS_IT_IS), Receipt.class)).isEqualTo(50);
  }

  @Test
  void afterALongOutageOfItsClusterAQuietOneHasToldItsLagAndCanBeForced() {
    start(false);
    Runnable kill = followUntilKilled(USUAL);
    boolean[] isLost = {false};
    var _ = standBy(target.failing(() -> isLost[0]));
    script.runFor(2 * SECONDS);
    isLost[0] = true;
    script.await(script.space.write(new Receipt(1)));
    catchUp();
    kill.run();
    long before = standbyNanos;
    script.cluster.nodes().forEach(SimNode::kill);
    isLost[0] = false;
    script.runFor(100 * SECONDS);
    assertThat(standbyNanos).isEqualTo(before);
    script.cluster.nodes().forEach(SimNode::start);
    script.runFor(30 * SECONDS);
    target.files().clear();

    assertThat(count(promote(Promotion.AS_IT_IS), Receipt.class)).isOne();
  }

  @Test
  void itTakesNoRowsOfALevelThatItsClusterLacks() {
    var second = new Script(3, 1, new Ledger(false, true), FormatLevel.FLOOR);
    start(new Script(3, 2, new Ledger(false, true), FormatLevel.FLOOR));
    follow(USUAL);
    var standby = standBy(second.clients.operator(), target, second.clients.process);
    second.runFor(2 * SECONDS);
    script.finalizeUpgrade();
    transferFor(SECONDS);
    catchUp();
    var promoted =
        Promoter.promote(second.clients.operator(), "standby", Promotion.CAUGHT_UP, 50_000);
    second.runFor(15 * SECONDS);
    assertThat(promoted).isNotDone();
    assertThat(caveats).singleElement().asString().contains("cluster finalize");

    second.finalizeUpgrade();
    assertThat(second.await(standby).number()).isEqualTo(saved.points.getLast().number());
  }

  @Test
  void anIdleOneWhoseClusterDoesNotAnswerTakesNoFurtherState() {
    var second = new Script(3, 1, new Ledger(false, true));
    start(false);
    follow(USUAL);
    var _ = standBy(second.clients.operator(), target, second.clients.process);
    second.runFor(2 * SECONDS);
    long before = standbyNanos;
    second.cluster.nodes().forEach(SimNode::kill);
    second.runFor(20 * SECONDS);
    script.runFor(65 * SECONDS);
    second.runFor(60 * SECONDS);

    assertThat(saved.points).hasSizeGreaterThan(1);
    assertThat(standbyNanos).isNotZero().isEqualTo(before);
    assertThat(caveats).anyMatch(it -> it.contains("waits for its cluster"));
  }

  /** Expected to fail: the clusters never talk, and a drill must not stop the original. */
  @Test
  void knownIssueTheOriginalStillConfirmsWritesAfterAPromotion() {
    start(false);
    follow(USUAL);
    var _ = standBy(target);
    AsyncSpace promoted = promote(Promotion.CAUGHT_UP);
    script.await(script.space.write(new Receipt(1)));
    script.runFor(5 * SECONDS);
    assertThat(count(promoted, Receipt.class)).isZero();
  }
}
