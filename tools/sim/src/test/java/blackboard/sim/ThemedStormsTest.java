package blackboard.sim;

import static blackboard.sim.Fault.CRASH_MID_STEP;
import static blackboard.sim.Fault.CUT_CLIENTS;
import static blackboard.sim.Fault.DAMAGED_DISK;
import static blackboard.sim.Fault.DRAIN;
import static blackboard.sim.Fault.ISOLATE;
import static blackboard.sim.Fault.JOIN;
import static blackboard.sim.Fault.KILL;
import static blackboard.sim.Fault.KILL_ALL;
import static blackboard.sim.Fault.LOSE_NODE;
import static blackboard.sim.Fault.OLD_DISK;
import static blackboard.sim.Fault.OTHER_FOLDER;
import static blackboard.sim.Fault.PAUSE;
import static blackboard.sim.Fault.POWER_CUT;
import static blackboard.sim.Fault.POWER_CUT_ALL;
import static blackboard.sim.Fault.SPLIT;
import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.check.Verdict;
import blackboard.check.Workload;
import blackboard.check.workload.Bank;
import blackboard.check.workload.Histogram;
import blackboard.check.workload.Jobs;
import blackboard.check.workload.Relay;
import blackboard.check.workload.Tally;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Storms of a few kinds of fault, each aimed at one known way to fail. A test also demands that the
 * path it aims at was reached.
 */
class ThemedStormsTest {
  private static final int SEEDS = 12;

  /** Any change of timing deals the seeds anew, so a rare path may take more. All must pass. */
  private static final int MOST_SEEDS = 100;

  @Test
  void transfersBothWaysBetweenAFewAccountsNeverDeadlock() {
    storm(3, _ -> new Bank(3, 12), List.of(PAUSE, KILL), "raft: a leader began");
  }

  @Test
  void messagesRepeatedAfterAChangeOfLeaderLeaveTheTotalAlone() {
    storm(3, _ -> new Bank(12, 4), List.of(KILL, ISOLATE), "channels: message repeated");
  }

  @Test
  void aReplicaThatLedFromAnImageAndLostItsUncommittedWorkEndsLikeTheOthers() {
    storm(
        3,
        _ -> new Relay(8, 12, true),
        List.of(ISOLATE, KILL),
        "log: a follower was overtaken by an image",
        "raft: a leader began from an image",
        "raft: a leader was deposed with work uncommitted");
  }

  @Test
  void aRunningReplicaTakesAnImageThoughItsRowsHaveOftenBeenPatched() {
    storm(
        3,
        dice -> new Histogram(dice.nextBoolean()),
        List.of(PAUSE, ISOLATE),
        "log: a follower was overtaken by an image");
  }

  @Test
  void takersOnBothSidesOfASplitGetEachTupleOnce() {
    storm(5, _ -> new Jobs(3), List.of(SPLIT), "client: takes", "client: tuple UNKNOWN");
  }

  @Test
  void aKeylessTakeWhoseReplyIsLostTakesNoSecondTuple() {
    storm(3, _ -> new Jobs(3), List.of(CUT_CLIENTS, CRASH_MID_STEP), "client: takes");
  }

  @Test
  void noConsumedTupleReturnsFromAnOldDisk() {
    storm(3, _ -> new Jobs(3), List.of(OLD_DISK, KILL_ALL), "fault: old disk", "client: takes");
  }

  @Test
  void noSavedTupleIsLostToAFolderThatItsNodeHadLeft() {
    storm(3, _ -> new Jobs(3), List.of(OTHER_FOLDER, KILL), Nemesis.WENT_BACK);
  }

  @Test
  void noCopyOfACleanlyStoppedFolderPassesForTheLatest() {
    storm(
        3,
        _ -> new Jobs(3),
        List.of(Fault.PLANNED_STOP, OLD_DISK, KILL),
        SimNode.REDEEMED,
        SimNode.NOT_REDEEMED);
  }

  @Test
  void powerCutsAndDamageLoseNoSavedTuple() {
    storm(
        3,
        _ -> new Relay(4, 4, true),
        List.of(POWER_CUT_ALL, DAMAGED_DISK, CRASH_MID_STEP),
        "disk: unsynced write lost",
        "fault: damaged disk");
  }

  @Test
  void stagesAndRunsEndNoEarlierWhileReplicasMove() {
    storm(
        4, _ -> new Tally(4), List.of(JOIN, DRAIN, CRASH_MID_STEP), "control: a drained node left");
  }

  @Test
  void givingUpALostNodeAfterAPowerCutLosesNothing() {
    storm(
        5,
        _ -> new Bank(12, 4),
        List.of(LOSE_NODE, POWER_CUT, POWER_CUT_ALL),
        "control: a group gave up a lost node");
  }

  /** This covers late arrivals in snapshots, the order of merges, and tests for absence. */
  @Test
  void randomProgramsMatchASerialReplayThroughUpgrades() {
    storm(
        3,
        dice -> new RandomWorkload(dice, 6),
        List.of(KILL, PAUSE),
        "program: upgrade",
        "snapshots: replayed in mid-run");
  }

  private static void storm(
      int nodes, Function<Dice, Workload> workload, List<Fault> faults, String... reached) {
    Coverage total = new Coverage();
    for (long seed = 1; seed <= SEEDS || (seed <= MOST_SEEDS && lacksAny(total, reached)); seed++) {
      World world = World.of(seed, _ -> {});
      var plan =
          new Simulation.Plan(
              nodes, 4, workload.apply(world.dice()), faults, 500 * MILLIS, 6 * SECONDS, 60, false);
      Verdict verdict = new Simulation(world, plan).run();
      assertThat(verdict.passed()).as("seed %d:%n%s", seed, verdict).isTrue();
      world.coverage().counts().forEach(total::add);
    }
    assertThat(reached).allSatisfy(path -> assertThat(total.of(path)).as(path).isPositive());
  }

  private static boolean lacksAny(Coverage total, String... paths) {
    return Stream.of(paths).anyMatch(path -> total.of(path) == 0);
  }
}
