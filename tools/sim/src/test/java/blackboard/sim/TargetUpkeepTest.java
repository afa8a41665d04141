package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.backup.Follower;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower keeps its target within the manual's bounds, whatever else fails. */
class TargetUpkeepTest extends FollowedLedger {
  private static Follower.Options keeping(Duration keep) {
    return new Follower.Options(Duration.ofMillis(200), keep, 300, 1_000_000);
  }

  private List<String> names(String folder) {
    return target.files().keySet().stream().filter(it -> it.startsWith(folder)).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullTargetIsPrunedAndSavingGoesOn(boolean isRestarted) {
    start(false);
    Runnable kill = followUntilKilled(keeping(Duration.ofSeconds(isRestarted ? 1000 : 60)));
    transferFor(20 * SECONDS);
    target.quotaBytes().set(target.bytes());
    transferFor(2 * SECONDS);
    int turns = saved.turns;
    script.runFor(5 * SECONDS);
    assertThat(saved.turns).isEqualTo(turns);
    if (isRestarted) {
      kill.run();
      script.await(starting(client, target, keeping(Duration.ofSeconds(10))));
    }
    script.runFor(80 * SECONDS);

    catchUp();
    assertThat(saved.check(target, saved.points.getLast().epochMillis())).isOne();
  }

  @Test
  void aTrickleOfWritesLeavesFewCopiesAndEveryState() {
    start(false);
    script.await(script.space.write(LongStream.range(0, 5000).mapToObj(Receipt::new).toList()));
    follow(new Follower.Options(Duration.ofMillis(200), Duration.ofDays(1), 20_000, 300_000));
    for (int i = 0; i < 60; i++) {
      script.await(script.space.write(new Account(0, i)));
      script.runFor(200 * MILLIS);
    }
    script.runFor(SECONDS);

    assertThat(saved.bases).hasSizeGreaterThan(8);
    assertThat(names("bases")).hasSize(2);
    assertThat(target.bytes()).isLessThan(4 * saved.bases.getLast().rows().bytes());
    assertEveryPointIsRight();
  }

  @Test
  void aBaseThatLeadsPastDamageIsNotThinnedAway() throws IOException {
    start(false);
    script.await(script.space.write(LongStream.range(0, 5000).mapToObj(Receipt::new).toList()));
    follow(new Follower.Options(Duration.ofMillis(200), Duration.ofDays(1), 20_000, 300_000));
    for (int i = 0; i < 30; i++) {
      script.await(script.space.write(new Account(0, i)));
      script.runFor(200 * MILLIS);
      target.files().remove("steps/000000000002");
    }
    script.runFor(SECONDS);

    assertThat(saved.check(target, saved.bases.get(1).epochMillis())).isGreaterThan(20);
  }

  @Test
  void basesAreSavedThoughNothingMayBeDeleted() {
    start(false);
    target.refusesDeletes().set(true);
    follow(keeping(Duration.ofSeconds(2)));
    transferFor(15 * SECONDS);
    assertThat(saved.bases).hasSizeGreaterThan(10);
  }

  @Test
  void stepsCoverNothingWhileALostBaseCannotBeReplaced() {
    start(false);
    script.await(script.space.write(LongStream.range(0, 5000).mapToObj(Receipt::new).toList()));
    follow(new Follower.Options(Duration.ofSeconds(1), Duration.ofSeconds(20)));
    target.files().clear();
    target.quotaBytes().set(10_000);
    script.runFor(8 * SECONDS);
    catchUp();
    assertThat(saved.isRestorable).isFalse();

    target.quotaBytes().set(Long.MAX_VALUE);
    script.runFor(2 * SECONDS);
    assertThat(saved.isRestorable).isTrue();
  }

  @Test
  void statesFromBeforeAnOutageGoInTheirTime() {
    start(false);
    var options = keeping(Duration.ofSeconds(20));
    followUntilKilled(options).run();
    Instant old = saved.points.getLast().instant();
    transferFor(SECONDS);
    outlastPins();
    follow(options);
    script.runFor(17 * SECONDS);
    assertThatThrownBy(() -> replay(Optional.of(old))).hasMessageContaining("no state as early");
  }

  @Test
  void theAttemptsOfFollowersThatDieInEachWholeSaveDoNotPileUp() {
    start(false);
    script.await(script.space.write(LongStream.range(0, 500).mapToObj(Receipt::new).toList()));
    for (int i = 0; i < 8; i++) {
      List<String> before = names("parts");
      SimTarget dying = target.failing(() -> !before.containsAll(names("parts")));
      Follower follower = script.await(starting(client, dying, keeping(Duration.ofDays(1))));
      script.runFor(SECONDS);
      follower.ended().complete(true);
      assertThat(names("parts")).hasSizeBetween(1, 3);
    }
    follow(keeping(Duration.ofDays(1)));
    script.runFor(250 * SECONDS);

    assertThat(names("parts"))
        .hasSize(saved.points.stream().mapToInt(it -> it.rows().parts().size()).sum());
    assertEveryPointIsRight();
  }

  /** The killed follower's step is taken out, and lands once its successor has looked. */
  @Test
  void aKilledFollowersLatePutIsFollowedWithoutAWholeSave() throws IOException {
    start(false);
    Runnable kill = followUntilKilled(USUAL);
    int points = saved.points.size();
    script.await(script.space.write(new Receipt(1)));
    assertThat(script.world.timeline().runUntil(() -> saved.points.size() > points, 10 * SECONDS))
        .isTrue();
    kill.run();
    String name = names("steps").getLast();
    byte[] late = target.files().remove(name);
    script.await(script.space.write(new Receipt(2)));
    boolean[] isSlow = {false};
    Follower next = script.await(starting(client, target.failing(() -> isSlow[0]), USUAL));
    isSlow[0] = true;
    script.runFor(10 * SECONDS);
    script.await(script.space.freshVersion());
    script.runFor(5 * SECONDS);
    target.files().put(name, late);
    isSlow[0] = false;
    catchUp();

    assertThat(next.ended()).isNotDone();
    assertThat(wholePoints()).isOne();
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(2);
  }
}
