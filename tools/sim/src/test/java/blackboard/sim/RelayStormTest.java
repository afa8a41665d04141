package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.limits.Tuning;
import blackboard.wire.FormatLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults among relays, shortcuts and quiet links, which the campaigns' clusters are too small to
 * have. Every tuple arrives once, and the mesh then falls quiet again.
 */
class RelayStormTest {
  private static final int NODES = 25;
  private static final int PARTITIONS = 6;
  private static final int FAULTS = 8;
  private static final int WALKERS = 20;

  /** A node with two partners that leads and is a parent in the map's tree. */
  private static final int MOST_IDLE_FRAMES_A_SECOND = 60;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void everyTupleArrivesOnce(long seed) {
    var tuning = new Tuning(1000, 30_000, 3_600_000, 5000, 3, 8);
    FormatLevel level = seed % 2 == 0 ? FormatLevel.FLOOR : FormatLevel.NEWEST;
    var script = new Script(seed, NODES, PARTITIONS, new Walk(seed % 4 < 3, 3), tuning, level);
    Dice dice = script.world.dice();
    script.world.network().slowDownHandshakes(dice.spread(MILLIS, 300 * MILLIS));
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int fault = 0; fault < FAULTS; fault++) {
      writeFor(script, dice.spread(SECONDS, 8 * SECONDS), writes);
      Runnable mend = strike(script);
      writeFor(script, dice.spread(100 * MILLIS, 8 * SECONDS), writes);
      mend.run();
      if (fault == 1) {
        script.rest();
        script.finalizeUpgrade();
      }
    }
    writes.forEach(script::await);
    script.finish();

    assertThat(script.readAll(Walk.Arrived.class))
        .hasSize(WALKERS * writes.size())
        .doesNotHaveDuplicates();
    script.rest();
    script.runFor(15 * SECONDS);
    long before = script.world.network().frameCount();
    long dials = script.world.network().dialCount();
    script.runFor(5 * SECONDS);
    assertThat(script.world.network().frameCount() - before)
        .isLessThan(5L * NODES * MOST_IDLE_FRAMES_A_SECOND);
    assertThat(script.world.network().dialCount() - dials).isLessThan(NODES);
    assertThat(script.health().problems()).noneMatch(it -> it.contains(" cut"));
  }

  private static void writeFor(Script script, long nanos, List<CompletableFuture<?>> writes) {
    for (long passed = 0; passed < nanos; passed += 400 * MILLIS) {
      long first = (long) WALKERS * writes.size();
      writes.add(
          script.space.write(
              LongStream.range(first, first + WALKERS)
                  .mapToObj(key -> new Walk.Walker(key, 0))
                  .toList()));
      script.runFor(400 * MILLIS);
    }
  }

  /** Returns what mends the fault. */
  private static Runnable strike(Script script) {
    Dice dice = script.world.dice();
    SimNetwork network = script.world.network();
    SimNode one = pick(script);
    SimNode other = pick(script);
    return switch (dice.nextInt(7)) {
      case 0 -> {
        one.kill();
        yield one::start;
      }
      case 1 -> {
        one.cutPower();
        yield one::start;
      }
      case 2 -> {
        one.process().pause();
        yield one.process()::resume;
      }
      case 3 -> script.isolate(one);
      case 4 -> network.cut(List.of(one.address()), List.of(other.address()));
      case 5 -> network.hold(one.address(), other.address());
      default -> network.delay(one.address(), dice.spread(10 * MILLIS, SECONDS));
    };
  }

  private static SimNode pick(Script script) {
    Dice dice = script.world.dice();
    return dice.nextBoolean()
        ? script.leader(script.partition(dice.nextInt(PARTITIONS)))
        : dice.pick(script.cluster.nodes());
  }
}
