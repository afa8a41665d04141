package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A pace makes fewer runs under a stream of writes, and delays nobody who waits for one. */
class PacedRunsTest {
  private static final int KEYS = 8;

  record Hop(long key, int stage) {}

  record Job(long key) {}

  record Hops(boolean isPaced) implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      if (isPaced) {
        rules.pace(Duration.ofSeconds(1));
      }
      var keys = rules.ranged(KEYS);
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules.bag(Job.class, keys, Job::key);
      rules
          .rule("hop", hops)
          .stage(Hop::stage)
          .fire((hop, out) -> {
            if (hop.stage() < 10) {
              out.emit(hops, new Hop((hop.key() + 3) % KEYS, hop.stage() + 1));
            }
          });
    }
  }

  private Script script;

  private void start(boolean isPaced) {
    script = new Script(3, 4, new Hops(isPaced));
    for (long key = 0; key < KEYS; key++) {
      script.await(script.space.write(new Job(key)));
    }
    script.finish();
  }

  private void stream(long nanos) {
    for (long passed = 0; passed < nanos; passed += 5 * MILLIS) {
      var _ = script.space.write(new Hop(0, 0));
      script.runFor(5 * MILLIS);
    }
  }

  private long now() {
    return script.world.timeline().nanos();
  }

  private long runsUnderAStream(boolean isPaced) {
    start(isPaced);
    stream(5 * SECONDS);
    return script.await(script.space.freshVersion()).version();
  }

  @Test
  void aStreamOfWritesGetsFewerRuns() {
    assertThat(runsUnderAStream(true)).isBetween(5L, runsUnderAStream(false) / 2);
  }

  private long nanosOfLoneWrites(boolean isPaced) {
    start(isPaced);
    long began = now();
    for (long key = 0; key < KEYS; key++) {
      long run = script.await(script.space.write(new Hop(key, 0))).version();
      script.await(script.space.latestVersion(run, Duration.ofSeconds(5)));
    }
    return now() - began;
  }

  @Test
  void aWriterThatWaitsForEachRunIsNotPaced() {
    assertThat(nanosOfLoneWrites(true)).isLessThan(nanosOfLoneWrites(false) * 5 / 4);
  }

  private long nanosUnderAStream(boolean isPaced, LongFunction<CompletableFuture<?>> call) {
    start(isPaced);
    long waited = 0;
    for (long key = 0; key < KEYS; key++) {
      stream(SECONDS / 2);
      // The call comes just after a run, when the pace would delay it most.
      long last = script.await(script.space.latestVersion(0, Duration.ZERO)).version();
      streamUntil(script.space.latestVersion(last + 2, Duration.ofSeconds(5)));
      long began = now();
      streamUntil(call.apply(key));
      waited += now() - began;
    }
    return waited;
  }

  private void streamUntil(CompletableFuture<?> call) {
    while (!call.isDone()) {
      stream(1);
    }
    script.await(call);
  }

  private void assertNotPaced(LongFunction<CompletableFuture<?>> call) {
    assertThat(nanosUnderAStream(true, call)).isLessThan(nanosUnderAStream(false, call));
  }

  @Test
  void aFreshReadAndAnAwaitAreNotPaced() {
    assertNotPaced(_ -> script.space.freshVersion());
    assertNotPaced(_ -> script.space.await(Duration.ofSeconds(5)));
  }

  @Test
  void aTakeAtAnyPartitionIsNotPaced() {
    assertNotPaced(key -> script.space.take(Match.of(Job.class).at(key)));
  }
}
