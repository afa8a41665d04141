package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Writes to a {@link Pyramid} at a fixed rate, and times each write until its run is announced. */
final class SteadyWrites {
  private static final long FIRST_CELL = 1L << 40;

  private final Script script;
  private final Timeline timeline;
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Long, List<Runnable>> awaitingRun = new TreeMap<>();
  private long announced = -1;

  SteadyWrites(Script script) {
    this.script = script;
    timeline = script.world.timeline();
    follow();
  }

  /** Writes once a second for each partition, and returns the freshness of each write, sorted. */
  long[] freshnessMillis(long forNanos) {
    long gapNanos = SECONDS / script.spec.partitions();
    long count = forNanos / gapNanos;
    List<Long> millis = new ArrayList<>();
    for (long i = 0; millis.size() < count; i++) {
      if (i * gapNanos > forNanos + 30 * SECONDS) {
        throw new SimulationFailure("some writes were never announced");
      }
      write(i < count ? millis : new ArrayList<>());
      script.runFor(gapNanos);
    }
    return millis.stream().mapToLong(it -> it).sorted().toArray();
  }

  private void write(List<Long> millis) {
    long began = timeline.nanos();
    var change = new Pyramid.Low(FIRST_CELL + random.nextInt(32 * script.spec.partitions()));
    script.world.demand(
        script.space.write(change),
        written -> {
          awaitingRun
              .computeIfAbsent(written.version(), _ -> new ArrayList<>())
              .add(() -> millis.add((timeline.nanos() - began) / MILLIS));
          settle();
        });
  }

  private void follow() {
    script.world.demand(
        script.space.latestVersion(announced + 1, Duration.ofSeconds(30)),
        latest -> {
          announced = latest.version();
          settle();
          follow();
        });
  }

  private void settle() {
    var ended = awaitingRun.headMap(announced, true);
    ended.values().forEach(jobs -> jobs.forEach(Runnable::run));
    ended.clear();
  }
}
