package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.store.Delta;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Pieces;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads a small node until it refuses or stalls, by each request and each kind of rule. Its account
 * must stay within its limit and cover the live heap, also after a restart.
 */
class AccountAgainstHeapTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** What classes and their caches may add during a test. */
  private static final long NOISE_BYTES = 1 << 20;

  record Job(long id) {}

  record Part(long id, long size) {}

  record Page(long id, byte[] text) {}

  private long idleBytes;

  /** Each has one rule, named "rule", which leaves its triggers stored. */
  enum Kind implements Program {
    TIMER,
    THROWS,
    GUARD_THROWS,
    GROWS,
    GROWS_AT_ONE_KEY,
    RECURSES,
    MERGE_THROWS,
    TAKES,
    TAKES_AN_EQUAL_AT_ONE_KEY,
    TAKES_ANY,
    EMITS_TO_A_SILENT_PARTITION,
    RESERVES_AT_A_SILENT_PARTITION,
    TAKES_ANY_AT_A_SILENT_PARTITION;

    private static final long FAR = 1L << 40;

    int partitions() {
      return name().endsWith("PARTITION") ? 2 : 1;
    }

    static void declareBags(Rules rules) {
      var keys = rules.ranged(2 * FAR - 1000);
      rules.bag(Job.class, keys, Job::id);
      rules.bag(Part.class, keys, Part::id);
    }

    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2 * FAR - 1000);
      boolean oneKey = name().endsWith("ONE_KEY");
      var jobs = rules.bag(Job.class, keys, job -> oneKey ? 0 : job.id);
      var parts = rules.bag(Part.class, keys, Part::id);
      var rule = rules.rule("rule", jobs);
      switch (this) {
        case TIMER -> rule.after(Duration.ofDays(1)).fire((_, _) -> {});
        case THROWS -> rule.fire((_, _) -> fail());
        case GUARD_THROWS -> rule.when(_ -> fail()).fire((_, _) -> {});
        case GROWS, GROWS_AT_ONE_KEY -> {
          var pages = rules.bag(Page.class, keys, Page::id);
          rule.fire((job, out) -> out.emit(pages, new Page(job.id, new byte[1000])));
        }
        case RECURSES ->
            rule.fire((job, out) -> {
              out.emit(jobs, job);
              out.emit(jobs, job);
            });
        case MERGE_THROWS -> {
          var pages = rules.bag(Page.class, keys, Page::id).merge((a, b) -> fail() ? a : b);
          rule.fire((_, out) -> out.emit(pages, new Page(0, new byte[0])));
        }
        case TAKES -> rule.with(parts.take(Job::id)).fire((_, _, _) -> {});
        case TAKES_AN_EQUAL_AT_ONE_KEY ->
            rule.with(parts.take(_ -> 0L, (job, part) -> job.id == part.size))
                .fire((_, _, _) -> {});
        case TAKES_ANY ->
            rule.with(parts.takeAny(job -> keysFrom(job.id * 100))).fire((_, _, _) -> {});
        case EMITS_TO_A_SILENT_PARTITION ->
            rule.fire((job, out) -> out.emit(parts, new Part(FAR + job.id, 0)));
        case RESERVES_AT_A_SILENT_PARTITION ->
            rule.with(rules.table(Page.class, keys, Page::id).slot(job -> FAR + job.id))
                .fire((_, _, _) -> {});
        case TAKES_ANY_AT_A_SILENT_PARTITION ->
            rule.with(parts.takeAny(job -> keysFrom(FAR + job.id * 100))).fire((_, _, _) -> {});
      }
    }

    private static List<Long> keysFrom(long first) {
      return LongStream.range(first, first + 50).boxed().toList();
    }

    private static boolean fail() {
      throw new Fault();
    }
  }

  /** Without a trace, which would take most of the test's time. */
  private static final class Fault extends RuntimeException {
    private static final long serialVersionUID = 1;

    Fault() {
      super("a long message ".repeat(20), null, false, false);
    }
  }

  /** The calls that store something each time, whatever the space holds. */
  enum Call {
    LEASE(node -> new Request.Take(node.id(), node.all(Job.class), 1000, HOUR_MILLIS)),
    KEYED_LEASE(node -> new Request.Take(node.keyedId(), node.all(Job.class), 20, HOUR_MILLIS)),
    KEYED_TAKE(node -> new Request.Take(node.keyedId(), node.all(Job.class), 1, 0)),
    EMPTY_TAKE(node -> new Request.Take(node.keyedId(), node.all(Part.class), 1, 0)),
    REMOVE(node ->
        new Request.Remove(
            node.keyedId(),
            node.all(Page.class).type(),
            new Position(new Key(1, 0), 0),
            Request.Remove.NO_FIELD)),
    COMPLETE(node -> new Request.Complete(node.keyedId(), List.of())),
    RENEW(node -> new Request.Renew(node.keyedId(), List.of(), 1)),
    UNPARK(node ->
        new Request.Unpark(
            node.keyedId(), node.all(Job.class).type(), Optional.empty(), true, Optional.empty())),
    REMEMBER(node -> new Request.Remember(node.keyedId(), new byte[100])),
    ADVANCE(node -> new Request.Advance(node.keyedId().session(), -1, new byte[100])),
    START_WATCH(node -> new Request.StartWatch(node.keyedId(), 1, node.all(Part.class))),
    STOP_WATCH(node -> new Request.StopWatch(node.keyedId(), 1));

    @SuppressWarnings("ImmutableEnumChecker")
    final Function<SmallNode, Request> make;

    Call(Function<SmallNode, Request> make) {
      this.make = make;
    }
  }

  private static final Program STORES =
      rules -> {
        var keys = rules.hashed(Long.class);
        rules.bag(Job.class, keys, Job::id);
        rules.bag(Part.class, keys, Part::id);
        rules.table(Page.class, keys, Page::id);
      };

  @BeforeEach
  void measureIdleHeap() {
    idleBytes = liveBytes();
  }

  @ParameterizedTest
  @EnumSource
  void aBacklogThatMeetsItsRule(Kind kind) {
    var node = new SmallNode(kind, kind.partitions(), false, "rule");
    node.fill(Job::new);
    node.restart(kind);
    assertCovered(node);
    assertThat(node.stats().fired() + node.stats().parked() + node.count(Job.class)).isPositive();
    node.restart(kind);
    assertCovered(node);
  }

  @ParameterizedTest
  @EnumSource
  void triggersThatAreWrittenWhileTheirRuleWorks(Kind kind) {
    var node = new SmallNode(kind, kind.partitions(), false);
    node.fill(Job::new);
    assertCovered(node);
  }

  @ParameterizedTest
  @EnumSource
  void aCallThatIsRepeatedOnAFullNode(Call call) {
    var node = new SmallNode(STORES);
    node.fill(Job::new);
    untilFull(node, () -> call.make.apply(node));
    assertCovered(node);
    node.restart(STORES);
    assertCovered(node);
    assertThat(node.ask(new Request.Take(node.id(), node.all(Job.class), 10, 0)))
        .isInstanceOf(Reply.Delivered.class);
  }

  @Test
  void aRuleWhoseTasksCannotFitWaitsAndTheNodeGivesTuplesUp() {
    var node = new SmallNode(Kind::declareBags);
    long jobs = node.fill(Job::new);
    node.restart(Kind.TIMER);
    assertThat(node.stall()).get().asString().contains("do not fit");
    assertThat(liveBytes() - idleBytes).isLessThan(SmallNode.HEAP_BYTES);
    for (long taken = 0; taken < jobs; taken += 1000) {
      node.ask(new Request.Take(node.id(), node.all(Job.class), 1000, 0));
    }
    assertThat(node.count(Job.class)).isZero();
    assertThat(node.stall()).isEmpty();
  }

  @Test
  void aLargeBagThatWaitingTasksChooseFrom() {
    var node = new SmallNode(Kind.TAKES_AN_EQUAL_AT_ONE_KEY);
    long parts = node.fill(size -> new Part(0, size));
    node.ask(new Request.Take(node.id(), node.all(Part.class), 1000, 0));
    node.write(List.of(new Job(-1), new Job(-2), new Job(-3)));
    assertCovered(node);
    node.write(List.of(new Job(parts - 1), new Part(0, -2)));
    assertThat(node.count(Job.class)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 32, 1000})
  void theFewRowsThatRemovalsLeave(int oneIn) {
    var store = new Store();
    for (long start = 0; start < 3_000_000; start += 100_000) {
      for (long row = start; row < start + 100_000; row++) store.put(0, 1, 1, row, new byte[100]);
      for (long row = start; row < start + 100_000; row++) {
        if (row % oneIn != 0) store.remove(0, 1, 1, row);
      }
    }
    assertThat(liveBytes() - idleBytes - NOISE_BYTES).isLessThan(store.sizeBytes() / 4 * 5);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "64, 1", "64, -1", "20000, 1", "1, -1", "64, 0x9E3779B97F4A7C1"})
  void smallRowsThatComeInAnyOrder(int keys, long step) {
    var store = new Store();
    // What follows begins just after a full page.
    for (long row = 0; row < 32; row++) store.put(0, -1, 1, row, new byte[5]);
    for (long i = 0; i < 600_000; i++) store.put(0, i % keys, 1, i * step, new byte[5]);
    assertThat(liveBytes() - idleBytes - NOISE_BYTES).isLessThan(store.sizeBytes() / 10 * 11);
  }

  @Test
  void rowsThatShrink() {
    var store = new Store();
    for (int length : new int[] {100, 5}) {
      for (long row = 0; row < 300_000; row++) store.put(0, 1, 1, row, new byte[length]);
    }
    assertThat(liveBytes() - idleBytes - NOISE_BYTES).isLessThan(store.sizeBytes() / 10 * 11);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPinnedStateWhosePagesAreAllReplaced(boolean byAdding) {
    var store = new Store();
    for (long i = 0; i < 600_000; i++) store.put(0, i % 64, 1, 2 * (i / 64), new byte[5]);
    var held = new HeldStates((_, _) -> {});
    held.hold(store, Purpose.IDLE_PIN);
    for (long i = 0; i < 600_000; i++) {
      if (i / 64 % 16 == 0) store.put(0, i % 64, 1, 2 * (i / 64) + (byAdding ? 1 : 0), new byte[6]);
    }
    held.charge(store.takeDropped());
    long liveBytes = liveBytes() - idleBytes - NOISE_BYTES;
    assertThat(liveBytes).isLessThan((store.sizeBytes() + held.countedBytes()) / 10 * 11);
  }

  /** Rows of over 1,000 bytes that keep their length are patched. */
  @ParameterizedTest
  @CsvSource({
    "400000, 16, 5000, 0",
    "100000, 200, 30000, 0",
    "1000, 20000, 50, 20000",
    "1000, 20000, 1000, 20000",
    "2000, 4000, 2000, 400"
  })
  void oldStatesHoldWhatIsCounted(int rows, int rowBytes, int hotRows, int changedBytes) {
    var random = new Random(1);
    var held = new HeldStates((_, _) -> {});
    var store = new Store();
    for (long row = 0; row < rows; row++) store.put(0, row, 0, 0, new byte[rowBytes]);
    for (int round = 1; round <= 12; round++) {
      Store before = round % 4 == 2 ? held.hold(store, Purpose.IDLE_PIN).store() : store.fork();
      byte[] bytes = new byte[rowBytes];
      Arrays.fill(bytes, 0, Math.max(1, changedBytes), (byte) round);
      for (int i = 0; i < hotRows; i++) {
        long key = hotRows > 2000 ? random.nextInt(rows) : i;
        store.put(
            0, key, 0, 0, Arrays.copyOf(bytes, rowBytes + (changedBytes == rowBytes ? round : 0)));
      }
      new Delta(new Output()).addDifferences(before, store);
    }
    held.charge(store.takeDropped());
    long countedBytes = held.countedBytes();

    long withOldBytes = liveBytes();
    held.closeAll();
    long freedBytes = withOldBytes - liveBytes();
    assertThat(countedBytes).isCloseTo(freedBytes, within(freedBytes / 20 + NOISE_BYTES));
    assertThat(store.rowCount(0)).isEqualTo(rows);
  }

  @Test
  void watchesOfOneLargeTask() {
    long[] withinBatchBytes = {0};
    Program publishes =
        rules -> {
          var keys = rules.hashed(Long.class);
          var pages = rules.bag(Page.class, keys, Page::id);
          rules
              .rule("publish", rules.bag(Job.class, keys, Job::id))
              .fire((_, out) ->
                  LongStream.range(0, 20_000)
                      .forEach(id -> out.emit(pages, new Page(id, new byte[50]))));
          // A guard is tested as its tuple is stored, before the batch has ended.
          rules
              .rule("measure", pages)
              .when(page -> {
                if (page.id == 19_999) {
                  withinBatchBytes[0] = liveBytes() - idleBytes;
                }
                return false;
              })
              .fire((_, _) -> {});
        };
    var node = new SmallNode(publishes);
    for (long watch = 0; watch < 200; watch++) {
      node.ask(new Request.StartWatch(node.id(), watch, node.all(Page.class)));
    }
    node.write(List.of(new Job(1)));
    assertThat(node.count(Page.class)).isEqualTo(20_000);
    assertThat(withinBatchBytes[0]).isPositive().isLessThan(SmallNode.HEAP_BYTES);
    assertCovered(node);
  }

  @Test
  void aTrace() {
    Program loop =
        rules -> {
          var pages = rules.bag(Page.class, rules.hashed(Long.class), Page::id);
          rules.rule("pass", pages).fire((page, out) -> out.emit(pages, page));
        };
    var node = new SmallNode(loop, 1, true);
    node.write(List.of(new Page(1, new byte[2000])));
    assertThat(node.stall()).get().asString().contains("rule pass waits");
    long before = node.account().heldBytes();
    node.stall();
    assertThat(node.account().heldBytes()).isLessThanOrEqualTo(before + 100);
    assertCovered(node);
  }

  @Test
  void checkpointsHoldNothingBetweenTheirPieces() {
    var store = new Store();
    for (int row = 0; row < 3; row++) {
      store.put(0, row, 0, 0, new byte[500_000]);
    }
    long before = liveBytes();
    var all = Stream.generate(() -> new Pieces(store, 256 << 10, _ -> {})).limit(48).toList();
    all.forEach(Pieces::next);

    assertThat(liveBytes() - before).isLessThan(4 * NOISE_BYTES);
    assertThat(all).allMatch(Pieces::hasNext);
  }

  private static void untilFull(SmallNode node, Supplier<Request> call) {
    for (int i = 0; i < 5000; i++) {
      for (Reply reply : node.askAll(Stream.generate(call).limit(200).toList())) {
        if (reply instanceof Reply.Refused refused && refused.why() != Reply.Why.BUSY) {
          assertThat(refused.why()).isEqualTo(Reply.Why.FULL);
          return;
        }
      }
    }
    throw new AssertionError("it was never refused");
  }

  private void assertCovered(SmallNode node) {
    node.stall();
    long liveBytes = liveBytes() - idleBytes - NOISE_BYTES;
    long heldBytes = node.account().heldBytes();
    assertThat(heldBytes).as("the account").isLessThanOrEqualTo(node.account().limitBytes());
    assertThat(liveBytes).as("the live heap").isLessThanOrEqualTo(heldBytes / 4 * 5);
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
