package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Limits;
import blackboard.sim.TreeSum.Note;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node fails without closing its connections, and writes soon go on. */
class FailoverTest {
  enum Silence {
    PAUSE,
    POWER_CUT,
    CUT_BOTH_WAYS,
    CUT_FROM_IT,
    CUT_TO_IT,
    HUNG_DISK
  }

  @ParameterizedTest
  @EnumSource
  void writesResumeWithinTwoSecondsThoughTheNodeHadEarnedPatience(Silence silence) {
    Script script = new Script(4, 4, new TreeSum(false), Limits.forHeap(64 << 20));
    for (int round = 0; round < 8; round++) {
      SimNode victim = script.leader(script.partition(0));
      // With less time between its pauses it would count as limping, and give up the lead.
      pauseTimeAfterTime(script, victim, 1200 * MILLIS);
      script.runFor(8 * SECONDS + round * 25L * MILLIS);
      assertThat(script.leader(script.partition(0))).isSameAs(victim);

      Runnable mend = strike(script, victim, silence);
      assertThat(slowestWriteNanos(script)).isLessThan(2 * SECONDS);
      assertThat(script.leader(script.partition(0))).isNotSameAs(victim);
      mend.run();
      script.rest();
      // A disk that hung is trusted again later each time.
      do {
        script.runFor(15 * SECONDS);
      } while (silence == Silence.HUNG_DISK
          && !script.leader(script.partition(0)).equals(victim)
          && script.world.timeline().nanos() < 3600 * SECONDS);
    }
  }

  /** Such a node counts as limping, so it need not lead any longer. */
  @ParameterizedTest
  @EnumSource
  void writesResumeWithinTwoSecondsAfterPausesInQuickSuccession(Silence silence) {
    Script script = new Script(4, 4, new TreeSum(false), Limits.forHeap(64 << 20));
    for (int round = 0; round < 8; round++) {
      SimNode victim = script.leader(script.partition(0));
      pauseTimeAfterTime(script, victim, 500 * MILLIS);
      script.runFor(8 * SECONDS + round * 25L * MILLIS);

      Runnable mend = strike(script, victim, silence);
      assertThat(slowestWriteNanos(script)).isLessThan(2 * SECONDS);
      assertThat(script.leader(script.partition(0))).isNotSameAs(victim);
      mend.run();
      script.rest();
      script.runFor(15 * SECONDS);
    }
  }

  private static void pauseTimeAfterTime(Script script, SimNode victim, long gapNanos) {
    for (int i = 0; i < 4; i++) {
      victim.process().pause();
      script.runFor((1300 + 200 * i) * MILLIS);
      victim.process().resume();
      script.runFor(gapNanos);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "HUNG_DISK")
  void writesResumeWithinHalfASecond(Silence silence) {
    Script script = new Script(6, 12, new TreeSum(true));
    for (int round = 0; round < 6; round++) {
      script.runFor(5 * SECONDS + round * 9L * MILLIS);
      Runnable mend = strike(script, script.leader(script.partition(round)), silence);
      assertThat(slowestWriteNanos(script)).isLessThan(500 * MILLIS);
      mend.run();
      script.rest();
    }
    assertThat(elections(script)).isPositive();
  }

  @Test
  void pausesOfACollectorThatGrowLongerCauseNoElection() {
    Script script = new Script(3, 6, new TreeSum(true));
    long before = elections(script);
    SimProcess collecting = script.leader(script.partition(0)).process();
    for (long millis = 180; millis <= 420; millis += 40) {
      collecting.pause();
      script.runFor(millis * MILLIS);
      collecting.resume();
      slowestWriteNanos(script);
    }
    assertThat(elections(script)).isEqualTo(before);
  }

  private static long elections(Script script) {
    return script.cluster.nodes().stream()
        .flatMap(node -> node.status().stream())
        .mapToLong(status -> status.fitness().elections())
        .sum();
  }

  /** Writes to every partition, time after time, for four seconds. */
  private static long slowestWriteNanos(Script script) {
    Timeline timeline = script.world.timeline();
    List<Note> everywhere = script.onePerPartition();
    long slowest = 0;
    for (long end = timeline.nanos() + 4 * SECONDS; timeline.nanos() < end; ) {
      long began = timeline.nanos();
      script.await(script.space.write(everywhere));
      slowest = Math.max(slowest, timeline.nanos() - began);
    }
    return slowest;
  }

  private static Runnable strike(Script script, SimNode victim, Silence silence) {
    List<String> one = List.of(victim.address());
    List<String> all = script.cluster.nodes().stream().map(SimNode::address).toList();
    return switch (silence) {
      case PAUSE -> {
        victim.process().pause();
        yield victim.process()::resume;
      }
      case POWER_CUT -> {
        victim.cutPower();
        yield victim::start;
      }
      case CUT_BOTH_WAYS -> script.isolate(victim);
      case CUT_FROM_IT -> script.world.network().cut(one, all);
      case CUT_TO_IT -> script.world.network().cut(all, one);
      case HUNG_DISK -> {
        victim.hangDisk();
        yield victim::mendDisk;
      }
    };
  }
}
