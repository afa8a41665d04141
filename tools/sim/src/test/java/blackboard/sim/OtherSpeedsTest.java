package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Tuning;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * What scripted tests rely on at the speeds of seed 1, and other speeds break. Not every history
 * shows it, so each test goes on to a further seed if it must.
 */
class OtherSpeedsTest {
  /** Expected to fail: with quick disks, the bound of {@link ManyPartitionsTest} is passed. */
  @Test
  void knownIssueWalkersTakeMorePostsThanSteps() {
    assertThat(seedsWithQuickDisks().anyMatch(OtherSpeedsTest::postsTooOften)).isTrue();
  }

  private static LongStream seedsWithQuickDisks() {
    return LongStream.iterate(2, seed -> seed + 1)
        .filter(seed -> World.of(seed, _ -> {}).weather().syncNanos() < MILLIS)
        .limit(30);
  }

  private static boolean postsTooOften(long seed) {
    int walkers = 50_000;
    int steps = 5;
    var script = new Script(seed, 3, 100, new Walk(false, steps), Tuning.DEFAULT);
    return ManyPartitionsTest.postsToWalk(script, walkers, Auditor.CHANNEL_POSTS)
        > (long) walkers * steps;
  }

  /**
   * A simulated clock usually leaps whenever a worker reads it, so that the busiest node's seems to
   * lose its ticks. No real one does.
   */
  @Test
  void noSoundNodeLimpsWhereClocksAreTrue() {
    assertThat(LongStream.of(5, 7, 9, 10, 11, 14, 20, 24).filter(OtherSpeedsTest::limps)).isEmpty();
  }

  private static boolean limps(long seed) {
    var script = new Script(seed, 6, 12, new Walk(true, 4), Tuning.DEFAULT);
    Runnable _ = script.world.weather().makeClocksAgree();
    long endNanos = script.world.timeline().nanos() + 8 * SECONDS;
    for (long key = 0; script.world.timeline().nanos() < endNanos; key += 20) {
      script.await(
          script.space.write(
              LongStream.range(key, key + 20).mapToObj(it -> new Walk.Walker(it, 0)).toList()));
      script.finish();
      if (!script.health().slowNodes().isEmpty()) return true;
    }
    return false;
  }
}
