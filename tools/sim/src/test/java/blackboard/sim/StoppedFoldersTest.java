package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import blackboard.core.limits.Tuning;
import blackboard.sim.TreeSum.Note;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One node of three keeps stopping cleanly and going back to copies of its folder, while its
 * partners take turns to be down. One of them always lacks some writes, so a copy that passes for
 * the latest soon loses one. Storms seldom keep a node behind for so long.
 */
class StoppedFoldersTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);

  @Test
  void noAcknowledgedWriteIsLost() {
    assertThat(failures(SEEDS, false)).isEmpty();
  }

  @Test
  void aKeeperThatForgetsARedemptionIsCaught() {
    assertThat(failures(200, true).findFirst().orElseThrow())
        .containsAnyOf("two leaders", "commit", "to contain");
  }

  private static Stream<String> failures(int seeds, boolean keepersForget) {
    return LongStream.rangeClosed(1, seeds)
        .boxed()
        .flatMap(seed ->
            Stream.ofNullable(catchThrowable(new Story(seed, keepersForget)::run))
                .map(failure -> "seed " + seed + ": " + failure + " " + failure.getCause()));
  }

  private static final class Story {
    private final Script script;
    private final Dice dice;
    private final SimNode suspect;
    private final boolean keepersForget;
    private final List<Map<String, byte[]>> copies = new ArrayList<>();
    private final List<Long> acknowledged = new ArrayList<>();
    private SimNode present;
    private SimNode absent;

    Story(long seed, boolean keepersForget) {
      script = new Script(seed, 3, 1, new TreeSum(false), Tuning.DEFAULT);
      this.keepersForget = keepersForget;
      dice = script.world.dice();
      suspect = script.cluster.node(1);
      present = script.cluster.node(2);
      absent = script.cluster.node(3);
    }

    void run() {
      absent.kill();
      for (long step = 0; step < 40; step++) {
        write(step);
        switch (dice.nextInt(6)) {
          case 0, 1 -> stopCleanly();
          case 2 -> goBack();
          case 3 -> copies.add(suspect.disk.copy());
          default -> reunite();
        }
        if (dice.chance(0.4)) {
          swapPartners();
        }
        suspect.start();
      }
      absent.start();
      script.rest();
      List<Long> due = List.copyOf(acknowledged);
      assertThat(script.readAll(Note.class)).map(Note::key).containsAll(due);
    }

    private void write(long key) {
      var written = script.space.within(Duration.ofSeconds(2)).write(new Note(key, new long[1]));
      var _ = written.thenRun(() -> acknowledged.add(key));
      script.runFor(key > 0 && dice.chance(0.2) ? dice.spread(MILLIS, SECONDS) : 3 * SECONDS);
    }

    private void stopCleanly() {
      Runnable end = suspect.terminate(dice.nextBoolean());
      if (dice.chance(0.3)) {
        suspect.crashAfter(dice.nextInt(1, 12), end);
      }
      script.runFor(4 * SECONDS);
      end.run();
      copies.add(suspect.disk.copy());
      dice.pick(List.<Runnable>of(suspect::dropCache, suspect::cutPower)).run();
      if (keepersForget) {
        redeemAtForgetfulKeeper();
      }
    }

    /** The planted bug: the keeper goes back, witness and all, to just before it vouched. */
    private void redeemAtForgetfulKeeper() {
      SimDisk.Folder before = present.disk.folder();
      long count = script.world.coverage().of(SimNode.REDEEMED);
      suspect.start();
      if (script
          .world
          .timeline()
          .runUntil(() -> script.world.coverage().of(SimNode.REDEEMED) > count, SECONDS)) {
        present.kill();
        present.disk.exchange(before);
        present.start();
      }
    }

    private void goBack() {
      if (!copies.isEmpty()) {
        suspect.cutPower();
        suspect.disk.restore(dice.chance(0.7) ? copies.getLast() : dice.pick(copies));
      }
    }

    private void reunite() {
      absent.start();
      script.runFor(dice.spread(300 * MILLIS, 4 * SECONDS));
      absent.kill();
    }

    private void swapPartners() {
      SimNode next = absent;
      absent = present;
      present = next;
      absent.dropCache();
      present.start();
    }
  }
}
