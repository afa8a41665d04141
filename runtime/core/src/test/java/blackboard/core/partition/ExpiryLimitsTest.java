package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.limits.PartitionLimits;
import blackboard.wire.space.Reply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An expiry keeps the limits of a task: on an entry's bytes, on a batch's time, and on room. */
class ExpiryLimitsTest {
  private static final Duration AGE = Duration.ofDays(90);
  private static final Instant OLD = Instant.ofEpochSecond(-1_000_000_000);
  private static final long BATCH_BYTES =
      new PartitionLimits(SmallNode.HEAP_BYTES / 32).batchBytes();
  private static final long LOOP_MILLIS = 5000;

  record Doc(long id, Instant at, byte[] body) {}

  record Archived(long id, byte[] body) {}

  /** What happens to the bag's tuples. */
  enum Use {
    KEPT,
    CONSUMED,
    AWAITED
  }

  record Docs(boolean inRuns, Use use, Consumer<Doc> onMove) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var archived = rules.bag(Archived.class, ids, Archived::id);
      if (use == Use.CONSUMED) rules.rule("use", archived).fire((_, _) -> {});
      if (use == Use.AWAITED) rules.rule("use", archived).after(AGE).fire((_, _) -> {});
      rules
          .table(Doc.class, ids, Doc::id)
          .expireAfter(
              AGE,
              Doc::at,
              archived,
              it -> {
                onMove.accept(it);
                return new Archived(it.id, it.body);
              });
    }
  }

  private SmallNode node;
  private int tries;
  private int mostTriesInABatch;

  /** Stores the rows while the expiry is paused, and then lets all come due together. */
  private void start(Program program, int count, int bytes) {
    node = new SmallNode(program, "expire Doc");
    for (int id = 0; id < count; id++) {
      var saved = node.write(List.of(new Doc(id, OLD, new byte[bytes])));
      if (!(saved instanceof Reply.Saved)) break;
      node.pass(1);
    }
    int[] before = {0};
    node.afterEachStep(() -> {
      mostTriesInABatch = Math.max(mostTriesInABatch, tries - before[0]);
      before[0] = tries;
    });
    node.restart(program);
  }

  private void runFor(long millis) {
    for (long end = node.millis() + millis; node.millis() < end; ) node.pass(10);
  }

  static LongStream seeds() {
    return LongStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noEntryExceedsABatchAndOneRow(long seed) {
    var dice = new Random(seed * 7919);
    int bytes = 2000 << dice.nextInt(8);
    int count = (4 << 20) / bytes;
    Use use = Use.values()[(int) (seed % 3)];
    start(new Docs(seed % 2 == 0, use, _ -> tries++), count, bytes);
    runFor(20_000);

    assertThat(node.count(Doc.class)).isZero();
    assertThat(node.count(Archived.class)).isEqualTo(use == Use.CONSUMED ? 0 : count);
    assertThat(node.largestEntryBytes()).isLessThan(BATCH_BYTES + 2L * bytes);
    assertThat((long) mostTriesInABatch * bytes).isLessThan(BATCH_BYTES + bytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowFunctionEndsItsBatch(boolean inRuns) {
    Consumer<Doc> slow =
        _ -> {
          tries++;
          node.spend(30);
        };
    start(new Docs(inRuns, Use.KEPT, slow), 300, 0);
    runFor(30_000);

    assertThat(node.count(Archived.class)).isEqualTo(300);
    assertThat(mostTriesInABatch).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFunctionThatLoopsLeavesMostOfTheTimeAndIsTriedOnceForEachRow(boolean inRuns) {
    Consumer<Doc> looping =
        it -> {
          if (it.id % 10 != 0) return;
          tries++;
          node.spend(LOOP_MILLIS);
          throw new IllegalStateException("it took too long");
        };
    start(new Docs(inRuns, Use.KEPT, looping), 50, 0);
    runFor(10 * LOOP_MILLIS);
    assertThat(tries).isBetween(2, 3);
    runFor(60 * LOOP_MILLIS);

    assertThat(tries).isEqualTo(5);
    assertThat(node.count(Archived.class)).isEqualTo(45);
    assertThat(node.stats().rules().getLast().blocked()).isEqualTo(5);
    assertThat(node.stall()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,2000", "false,20000", "true,2000", "true,20000"})
  void aFullSpaceGoesOnAsSoonAsItsBagIsEmpty(boolean inRuns, int bytes) {
    start(new Docs(inRuns, Use.CONSUMED, _ -> {}), Integer.MAX_VALUE, bytes);
    runFor(30_000);

    assertThat(node.count(Doc.class)).isZero();
    assertThat(node.stats().rules().getLast().fired()).isGreaterThan((8 << 20) / bytes);
  }
}
