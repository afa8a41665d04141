package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Replay;
import blackboard.core.limits.Tuning;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No one clock, and no brief leap of all, misdates a state or deletes one. */
class DatedStatesTest extends FollowedLedger {
  private static final long MONTH_NANOS = Duration.ofDays(30).toNanos();

  private final List<Instant> confirmed = new ArrayList<>();

  /** A clock that is set back must not come before the year 1970. */
  private void startLate(Script with) {
    start(with);
    allClocks().forEach(it -> it.stepWallClock((now().toEpochMilli() - it.epochMillis()) * MILLIS));
  }

  private Instant now() {
    return Instant.ofEpochMilli((script.world.timeline().nanos() + 2 * MONTH_NANOS) / MILLIS);
  }

  private List<SimProcess> allClocks() {
    List<SimProcess> all = new ArrayList<>(List.of(script.clients.process));
    script.cluster.nodes().forEach(it -> all.add(it.process()));
    return all;
  }

  private void writeFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      script.await(script.space.write(new Receipt(confirmed.size())));
      confirmed.add(now());
      script.runFor(SECONDS);
    }
  }

  private void assertRestoresRightly(int write) throws IOException {
    Instant at = confirmed.get(write).plusMillis(900);
    assertThat(count(restore(Optional.of(at)), Receipt.class)).as("at %s", at).isEqualTo(write + 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void oneClockMayLeapEitherWayAlsoAcrossARestart(long seed) throws IOException {
    int nodes = seed % 3 == 0 ? 1 : 3;
    startLate(new Script(seed, nodes, 2, new Ledger(false, false), Tuning.DEFAULT));
    Dice dice = script.world.dice();
    boolean isOwn = seed % 4 < 2;
    SimProcess wrong = allClocks().get(isOwn ? 0 : dice.nextInt(1, nodes + 1));
    long leap = (seed % 2 == 0 ? 1 : -1) * dice.spread(10 * SECONDS, MONTH_NANOS);
    var options = new Follower.Options(Duration.ofMillis(500), Duration.ofMinutes(2), 300, 300_000);
    Runnable kill = followUntilKilled(options);
    writeFor(3);
    wrong.stepWallClock(leap);
    writeFor(7);
    if (isOwn || nodes > 1) {
      kill.run();
      follow(options);
    }
    writeFor(3);
    wrong.stepWallClock(-leap);
    writeFor(7);

    for (int write = 0; write < confirmed.size(); write += 3) assertRestoresRightly(write);
    assertThat(wholePoints()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1, 2})
  void aBriefLeapOfAllClocksSpoilsNoOtherTime(int kind) throws IOException {
    startLate(new Script(3, 2, new Ledger(false, false)));
    long leap = Integer.signum(kind) * MONTH_NANOS;
    Runnable kill = followUntilKilled(USUAL);
    writeFor(3);
    allClocks().forEach(it -> it.stepWallClock(leap));
    if (kind == 2) {
      kill.run();
      follow(USUAL);
    }
    writeFor(12);
    allClocks().forEach(it -> it.stepWallClock(-leap));
    writeFor(10);
    script.runFor(70 * SECONDS);

    for (int write : new int[] {0, 2, 22, 24}) assertRestoresRightly(write);
  }

  @Test
  void aFallOfTheAgreedTimeBySecondsHidesNoState() {
    startLate(new Script(3, 2, new Ledger(false, false)));
    List<SimNode> nodes = script.cluster.nodes();
    nodes.get(1).process().stepWallClock(10 * SECONDS);
    nodes.get(2).process().stepWallClock(10 * SECONDS);
    Runnable kill = followUntilKilled(USUAL);
    writeFor(3);
    kill.run();
    nodes.get(2).kill();
    nodes.get(1).process().stepWallClock(-10 * SECONDS);
    follow(USUAL);
    writeFor(12);

    assertThat(wholePoints()).isOne();
    assertEveryPointIsRight();
  }

  /** Some of the pauses keep the follower from hearing that a version has closed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStateThatClosedLateIsShownWithTheTimeUpToWhichItIsComplete(boolean inRuns)
      throws IOException {
    startLate(new Script(3, 2, new Ledger(inRuns, false)));
    var slow = new SimClients("slow", script.world, script.cluster);
    slow.process.stepWallClock((now().toEpochMilli() - slow.process.epochMillis()) * MILLIS);
    var restless = new Follower.Options(Duration.ofMillis(1), Duration.ofDays(1));
    script.await(Follower.start(slow.operator(), "test", target, restless, slow.process, saved));
    for (int i = 0; i < 8; i++) {
      catchUp();
      // A state in which nothing has changed is not saved.
      for (int left = script.world.dice().nextInt(20, 60); left > 0; left--) {
        var _ = script.space.write(new Account(0, left));
        script.runFor(MILLIS);
      }
      slow.process.pause();
      writeFor(2);
      slow.process.resume();
    }

    assertThat(saved.points).anyMatch(it -> it.epochMillis() - it.askedMillis() > 1000);
    for (Point point : List.copyOf(saved.points)) {
      long due = confirmed.stream().filter(it -> it.isBefore(point.at().minusSeconds(1))).count();
      long possible =
          confirmed.stream().filter(it -> it.isBefore(point.instant().plusMillis(50))).count();
      assertThat(count(restore(Optional.of(point.instant())), Receipt.class))
          .isBetween(due, possible);
    }
  }

  @Test
  void aRestartedFollowerCountsItsLagFromItsTargetsState() {
    start(false);
    followUntilKilled(USUAL).run();
    long savedNanos = client.network.nanos();
    script.runFor(20 * SECONDS);
    script.await(starting(client, target, USUAL));
    catchUp();
    assertThat(saved.resumedNanos).isBetween(savedNanos - 2 * SECONDS, savedNanos);
  }

  @Test
  void anInstantInAGapOrInTheFutureIsRefused() throws IOException {
    start(false);
    followUntilKilled(USUAL).run();
    Instant before = saved.points.getLast().instant();
    transferFor(SECONDS);
    outlastPins();
    follow(USUAL);
    Instant after = saved.points.getLast().instant();

    assertThatThrownBy(() -> replay(Optional.of(before.plusSeconds(30))))
        .hasMessageContainingAll("--at " + before, "--at " + after);
    assertThat(count(restore(Optional.of(before)), Receipt.class)).isZero();
    assertThat(count(restore(Optional.of(after)), Receipt.class)).isEqualTo(50);
    assertThatThrownBy(() -> Replay.requirePast(target, after.plusSeconds(3600), after))
        .hasMessageContaining("in the future");
    Replay.requirePast(target, after, after.minusSeconds(3600));
  }

  @Test
  void knownIssueAnInstantOfAnOutageOfTheFollowerCannotBeRestored() throws IOException {
    startLate(new Script(3, 2, new Ledger(false, false)));
    Runnable kill = followUntilKilled(USUAL);
    writeFor(2);
    kill.run();
    writeFor(10);
    outlastPins();
    follow(USUAL);
    writeFor(3);

    assertRestoresRightly(0);
    assertRestoresRightly(13);
    assertThatThrownBy(() -> replay(Optional.of(confirmed.get(10)))).hasMessageContaining("--at ");
  }

  /** Each second is quiet or has a write, and the follower is killed now and then. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void anInstantGetsItsOwnStateOrIsRefusedAndThatOnlyAroundAnOutage(long seed) throws IOException {
    startLate(new Script(seed, 3, 2, new Ledger(seed % 2 == 0, false), Tuning.DEFAULT));
    Dice dice = script.world.dice();
    Runnable kill = followUntilKilled(USUAL);
    List<Instant> followed = new ArrayList<>();
    Instant begin = now();
    for (int round = 0; round < 3; round++) {
      writeFor(2);
      for (int quiet = dice.nextInt(0, 80); quiet > 0; quiet--) {
        followed.add(now());
        script.runFor(SECONDS);
      }
      writeFor(1);
      catchUp();
      kill.run();
      writeFor(dice.nextInt(0, 12));
      script.runFor(dice.nextInt(0, 20) * SECONDS);
      writeFor(dice.nextInt(0, 6));
      if (round < 2) kill = followUntilKilled(USUAL);
    }

    for (Instant at = begin; at.isBefore(now()); at = at.plusSeconds(2)) {
      Instant asked = at;
      try (Replay replay = replay(Optional.of(asked))) {
        Instant from = replay.point().instant();
        assertThat(confirmed)
            .as("the writes that the state of %s lacks at %s", from, asked)
            .noneMatch(it -> it.isAfter(from) && it.isBefore(asked.minusSeconds(3)));
      } catch (IOException refusal) {
        assertThat(refusal).hasMessageContaining("--at ");
      }
    }
    for (int i = 0; i < followed.size(); i += 5) replay(Optional.of(followed.get(i))).close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapIsRefusedAlsoIfTheFollowerGoesOnWithTheChanges(boolean isFinalized) throws IOException {
    startLate(
        new Script(
            3, 2, new Ledger(false, false), isFinalized ? FormatLevel.NEWEST : FormatLevel.FLOOR));
    Runnable kill = followUntilKilled(USUAL);
    writeFor(2);
    kill.run();
    writeFor(20);
    assertThatThrownBy(() -> replay(Optional.of(confirmed.get(15)))).hasMessageContaining("--at ");
    follow(USUAL);
    writeFor(3);

    assertThat(wholePoints()).isOne();
    assertRestoresRightly(23);
    assertThatThrownBy(() -> replay(Optional.of(confirmed.get(15)))).hasMessageContaining("--at ");
  }

  @Test
  void theLatestInstantsOfAnIdleSpaceAreWorthWaitingFor() throws IOException {
    startLate(new Script(3, 2, new Ledger(false, false)));
    Runnable kill = followUntilKilled(USUAL);
    writeFor(2);
    script.runFor(20 * SECONDS);
    Instant at = now();
    script.runFor(Replay.timeToShow(target, at, now()).toNanos());
    assertThat(Replay.timeToShow(target, at, now())).isZero();
    assertThat(count(restore(Optional.of(at)), Receipt.class)).isEqualTo(2);

    kill.run();
    script.runFor(70 * SECONDS);
    assertThat(Replay.timeToShow(target, now(), now())).isZero();
  }

  @Test
  void knownIssueARestoreDoesNotNoticeThatTheNewestFilesAreMissing() throws IOException {
    startLate(new Script(3, 2, new Ledger(false, false)));
    Runnable kill = followUntilKilled(USUAL);
    writeFor(3);
    Set<String> older = Set.copyOf(target.files().keySet());
    writeFor(3);
    kill.run();
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(6);

    target.files().keySet().retainAll(older);
    caveats.clear();
    assertThat(count(restore(Optional.empty()), Receipt.class)).isEqualTo(3);
    assertThat(caveats).isEmpty();
  }

  @Test
  void knownIssueARestorePicksTheWrongStateIfMostClocksStayWrong() throws IOException {
    startLate(new Script(3, 2, new Ledger(false, false)));
    script.cluster.nodes().subList(0, 2).forEach(it -> it.process().stepWallClock(-10 * SECONDS));
    script.runFor(120 * SECONDS);
    follow(USUAL);
    writeFor(20);

    Instant afterThree = confirmed.get(2).plusMillis(900);
    assertThat(count(restore(Optional.of(afterThree)), Receipt.class)).isGreaterThan(10);
  }

  @Test
  void aTargetHasTheLastReleasesBytesUntilTheUpgradeIsFinalized() throws IOException {
    start(new Script(3, 2, new Ledger(false, false), FormatLevel.FLOOR));
    follow(USUAL);
    var _ = standBy(target);
    writeFor(2);
    assertThat(saved.points).allMatch(it -> it.askedMillis() == 0 && it.laterLevel().isEmpty());
    try (Replay replay = replay(Optional.empty())) {
      assertThat(replay.level()).isEqualTo(FormatLevel.FLOOR);
    }

    script.finalizeUpgrade();
    writeFor(2);
    try (Replay replay = replay(Optional.empty())) {
      assertThat(replay.level()).isEqualTo(FormatLevel.NEWEST);
    }
    assertEveryPointIsRight();
    assertThat(count(promote(Promotion.CAUGHT_UP), Receipt.class)).isEqualTo(4);
  }
}
