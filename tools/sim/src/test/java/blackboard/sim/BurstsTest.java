package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Saved;
import blackboard.client.transport.Futures;
import blackboard.wire.FormatLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writers that outrun a space whose tasks hop between its partitions. */
class BurstsTest {
  private static final int JOBS = 250;
  private static final int HOPS = 40;
  private static final int KEYS = 101;

  record Job(long key, int hops) {}

  record Count(long key, long value) {}

  record Hopping(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, keys, Job::key);
      rules
          .rule("hop", jobs)
          .with(rules.table(Count.class, keys, Count::key).slot())
          .fire((job, count, out) -> {
            count.set(new Count(job.key, count.orElse(new Count(0, 0)).value + 1));
            if (job.hops > 1) out.emit(jobs, new Job((job.key * 31 + 7) % KEYS, job.hops - 1));
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false"})
  void aBurstIsSavedOrRefusedInWholeWritesAndLeavesNoLongBacklog(boolean inRuns, boolean keyed) {
    Script script = slow(FormatLevel.NEWEST, inRuns);
    List<CompletableFuture<Saved>> writes = offer(script, JOBS, 200, keyed);
    script.await(Futures.ended(writes));
    script.finish();

    assertThat(failures(writes))
        .isNotEmpty()
        .allSatisfy(failure -> {
          assertThat(failure).isInstanceOf(Refused.class);
          assertThat(failure.reason()).isEqualTo(Reason.BUSY);
          assertThat(failure.retryAfter()).isPositive();
        });
    assertThat(tasks(script)).isEqualTo((long) saved(writes) * JOBS * HOPS);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aLoadThatItCanCarryIsNeverRefusedThoughANodeDies(boolean inRuns) {
    Script script = slow(FormatLevel.NEWEST, inRuns);
    List<CompletableFuture<Saved>> writes = offer(script, 2, 40, false);
    script.leader(script.partition(1)).kill();
    writes.addAll(offer(script, 2, 100, false));
    script.await(Futures.all(writes));
  }

  @Test
  void aWriteKeepsItsPlaceWhileItsServerCannotSeeTheCaller() {
    Script script = slow(FormatLevel.NEWEST, false);
    List<CompletableFuture<Saved>> burst = offer(script, JOBS, 20, false);
    var isUnseen = new AtomicBoolean(true);
    var write = script.space.until(() -> false, isUnseen::get).write(new Job(1, 1));
    script.await(Futures.ended(burst));
    script.runFor(1000 * MILLIS);
    assertThat(write).isNotDone();

    isUnseen.set(false);
    script.await(write);
  }

  record Order(long key) {}

  /** Orders pass quickly through every tier but the last, where each becomes a job. */
  record SlowLastTier(int tiers) implements Program {
    @Override
    public void define(Rules rules) {
      var layout = rules.inTiers(Collections.nCopies(tiers, 1).stream().mapToInt(n -> n).toArray());
      var ids = rules.hashed(Long.class);
      var keys = layout.in(tiers - 1, ids);
      var jobs = rules.bag(Job.class, keys, Job::key);
      var orders = rules.bag(Order.class, ids, Order::key);
      if (tiers == 2) {
        rules.rule("order", orders).fire((order, out) -> out.emit(jobs, new Job(order.key, HOPS)));
      } else {
        var dues = rules.bag(Due.class, layout.in(1, ids), Due::key);
        rules.rule("order", orders).fire((order, out) -> out.emit(dues, new Due(order.key)));
        rules.rule("due", dues).fire((due, out) -> out.emit(jobs, new Job(due.key, HOPS)));
      }
      rules
          .rule("hop", jobs)
          .with(rules.table(Count.class, keys, Count::key).slot())
          .fire((job, count, out) -> {
            count.set(new Count(job.key, count.orElse(new Count(0, 0)).value + 1));
            if (job.hops > 1) out.emit(jobs, new Job((job.key * 31 + 7) % KEYS, job.hops - 1));
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"2", "3"})
  void aSlowLaterTierHoldsWritesBack(int tiers) {
    Script script = Script.atLevel(FormatLevel.NEWEST, tiers, new SlowLastTier(tiers), 1 << 30);
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(3));
    List<Order> batch = LongStream.range(0, JOBS).mapToObj(it -> new Order(it % KEYS)).toList();
    List<CompletableFuture<Saved>> writes = offer(script, batch, 600, false);
    script.await(Futures.ended(writes));
    long lastWriteNanos = script.world.timeline().nanos();
    script.finish();

    assertThat(script.world.timeline().nanos() - lastWriteNanos).isLessThan(8_000 * MILLIS);
    assertThat(saved(writes)).isGreaterThan(writes.size() / 2);
    assertThat(failures(writes)).isNotEmpty().allMatch(it -> it.reason() == Reason.BUSY);
    assertThat(tasks(script)).isEqualTo((long) saved(writes) * JOBS * HOPS);
  }

  record Due(long key) {}

  /** Each trigger is due after the same delay. Jobs are there to be written meanwhile. */
  record Herd() implements Program {
    @Override
    public void define(Rules rules) {
      new Hopping(false).define(rules);
      rules
          .rule("due", rules.bag(Due.class, rules.hashed(Long.class), Due::key))
          .after(Duration.ofSeconds(20))
          .fire((_, _) -> {});
    }
  }

  @Test
  void aSmallWriteDoesNotWaitForTimersThatFellDueTogether() {
    Script script = new Script(3, 1, new Herd());
    script.await(script.space.write(LongStream.range(0, 30_000).mapToObj(Due::new).toList()));
    script.runFor(15_000 * MILLIS);
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(30));
    while (script.await(script.space.stats()).getFirst().fired() < 2000) {
      script.runFor(10 * MILLIS);
    }
    script.await(script.space.write(new Job(1, 1)));
    assertThat(script.await(script.space.stats()).getFirst().backlog()).isGreaterThan(10_000);
  }

  /** The jobs of one key, which never end. */
  record Endless() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var jobs = rules.bag(Job.class, keys, Job::key);
      rules
          .rule("again", jobs)
          .with(rules.table(Count.class, keys, Count::key).slot())
          .fire((job, _, out) -> out.emit(jobs, job));
    }
  }

  @Test
  void aRepeatedWriteKeepsItsPlaceBehindTheTriggersAtItsKey() {
    Script script = new Script(3, 1, new Endless());
    script.await(script.space.write(Collections.nCopies(20_000, new Job(1, 0))));
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(100));
    AsyncSpace hasty = script.space.within(Duration.ofSeconds(3)).once("row");
    int tries = 1;
    while (!script.await(Futures.ended(List.of(hasty.write(new Count(1, 1))))) && tries < 20) {
      tries++;
    }
    assertThat(tries).isBetween(2, 19);
  }

  private static Script slow(FormatLevel level, boolean inRuns) {
    Script script = Script.atLevel(level, 4, new Hopping(inRuns), 1 << 30);
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(10));
    return script;
  }

  /** Twenty writes a second, of which none waits for another. */
  private static List<CompletableFuture<Saved>> offer(
      Script script, int jobs, int count, boolean keyed) {
    List<Job> batch = LongStream.range(0, jobs).mapToObj(it -> new Job(it % KEYS, HOPS)).toList();
    return offer(script, batch, count, keyed);
  }

  private static List<CompletableFuture<Saved>> offer(
      Script script, List<? extends Record> batch, int count, boolean keyed) {
    AsyncSpace space = script.space.within(Duration.ofSeconds(8));
    var writes = new ArrayList<CompletableFuture<Saved>>();
    for (int i = 0; i < count; i++) {
      writes.add((keyed ? space.once("write " + i) : space).write(batch));
      script.runFor(50 * MILLIS);
    }
    return writes;
  }

  private static int saved(List<CompletableFuture<Saved>> writes) {
    return writes.size() - failures(writes).size();
  }

  private static List<BlackboardException> failures(List<CompletableFuture<Saved>> writes) {
    return writes.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(it -> (BlackboardException) it.exceptionNow())
        .toList();
  }

  private static long tasks(Script script) {
    return script.readAll(Count.class).stream().mapToLong(Count::value).sum();
  }
}
