package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.PartitionTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * What waits for a time or a stage is bounded by the stored tuples, not by those that have passed.
 */
class PostponedTest {
  private static final int MANY = 100_000;
  private static final int FEW = 10_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  record Job(long key, boolean stays) {}

  record Hit(long key, long count) {}

  private final List<Record> fired = new ArrayList<>();
  private Schema schema;
  private Engine engine;

  private void start(Program program) {
    schema = Schema.of(program, null);
    var context =
        new Context(new Store(), 0, new PartitionTable(PartitionTable.ONE_TIER, 1), false);
    var nobody = new EngineTest();
    engine = new Engine(context, nobody, new EngineTest.PlentyOfRoom(), schema, List.of(), nobody);
  }

  private void add(Record tuple) {
    TupleType type = schema.type(tuple.getClass());
    engine.add(Parcel.of(type, tuple, type.codec().encode(tuple)));
  }

  private void batch(int stage, long millis, List<? extends Record> arriving) {
    engine.beginBatch(1, stage, millis, true);
    arriving.forEach(this::add);
    while (engine.work()) {
      // Until nothing is left to do.
    }
    engine.endBatch();
  }

  private void feed(LongFunction<Record> tuples) {
    for (long i = 0; i < MANY; i++) {
      batch(0, 0, List.of(tuples.apply(i)));
    }
    assertThat(engine.postponedCount()).isLessThan(FEW);
  }

  private static Hit sum(Hit one, Hit other) {
    return new Hit(one.key(), one.count() + other.count());
  }

  @Test
  void theTimersOfConsumedTuplesGoAndTheOthersStillFire() {
    start(rules -> {
      var jobs = rules.bag(Job.class, rules.hashed(Long.class), Job::key);
      rules.rule("work", jobs).when(job -> !job.stays()).fire((_, _) -> {});
      rules.rule("late", jobs).after(Duration.ofHours(1)).fire((job, _) -> fired.add(job));
    });
    feed(i -> new Job(i, i % 100 == 0));
    batch(0, DAY_MILLIS, List.of());
    assertThat(fired).hasSize(MANY / 100).doesNotHaveDuplicates();
  }

  @Test
  void aMergedTupleWaitsForItsTimeWithFewTasksThoughEachMergeMovesIt() {
    start(rules -> {
      var hits = rules.bag(Hit.class, rules.hashed(Long.class), Hit::key).merge(PostponedTest::sum);
      rules
          .rule("window", hits)
          .after(hit -> Duration.ofMillis(1000 + hit.key() * hit.count()))
          .fire((hit, _) -> fired.add(hit));
    });
    feed(i -> new Hit(i % 2, 1));
    batch(0, DAY_MILLIS, List.of());
    assertThat(fired).containsExactly(new Hit(0, MANY / 2), new Hit(1, MANY / 2));
  }

  @Test
  void aMergedTupleWaitsForItsStageWithFewTasks() {
    start(rules -> {
      var hits = rules.bag(Hit.class, rules.hashed(Long.class), Hit::key).merge(PostponedTest::sum);
      rules.inRuns();
      rules.rule("total", hits).stage(_ -> 1).fire((hit, _) -> fired.add(hit));
    });
    feed(i -> new Hit(i % 2, 1));
    batch(1, 0, List.of());
    assertThat(fired).containsExactly(new Hit(0, MANY / 2), new Hit(1, MANY / 2));
  }

  @Test
  void aMergedTupleHasThePriorityOfWhatItIsNow() {
    start(rules -> {
      var hits = rules.bag(Hit.class, rules.hashed(Long.class), Hit::key).merge(PostponedTest::sum);
      rules.rule("least", hits).priority(Hit::count).fire((hit, _) -> fired.add(hit));
    });
    batch(0, 0, List.of(new Hit(1, 1), new Hit(2, 5), new Hit(1, 8)));
    assertThat(fired).containsExactly(new Hit(2, 5), new Hit(1, 9));
  }
}
