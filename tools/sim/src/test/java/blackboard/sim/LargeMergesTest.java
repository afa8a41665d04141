package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Progress;
import blackboard.client.streams.Appender;
import blackboard.wire.FormatLevel;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small tuples merge into stored ones that together take nearly half of a node's heap. */
class LargeMergesTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final int KEYS = 180;
  private static final String TEXT = "0123456789".repeat(2000);

  record Lines(long key, String text) {}

  record Job(long id) {}

  /** Its task adds two lines at each key. */
  record Stamp(long id) {}

  record Logs(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      rules.bag(Job.class, ids, Job::id);
      var lines =
          rules
              .bag(Lines.class, ids, Lines::key)
              .merge((a, b) -> new Lines(a.key, b.text + a.text));
      rules
          .rule("stamp", rules.bag(Stamp.class, ids, Stamp::id))
          .fire((_, out) -> {
            for (int i = 0; i < 2 * KEYS; i++)
              out.emit(lines, new Lines(i % KEYS, i < KEYS ? "a" : "b"));
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"false,7", "true,7", "false,8", "true,8"})
  void aWriteIsSavedInPartsAndInOrder(boolean inRuns, int level) {
    Script script = filled(inRuns, new FormatLevel(level), 1);
    requireSmallEntries(script, script.space.write(lines("a", "b")));
    requireEach(script, "ba");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void soIsAConnectorsBatch(int level) {
    Script script = filled(false, new FormatLevel(level), 1);
    List<Lines> lines = lines("a", "b");
    Appender.Batch batch =
        script.await(Appender.open(script.space, "topic")).batch(0, lines.size());
    for (int i = 0; i < lines.size(); i++) {
      Lines line = lines.get(i);
      batch.add(i, _ -> line);
    }
    requireSmallEntries(script, batch.save());
    requireEach(script, "ba");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void manyCallsAtOnceDoNotShareOneEntry(int level) {
    Script script = filled(false, new FormatLevel(level), 1);
    var calls = lines("a").stream().map(it -> script.space.once("k" + it.key).write(it));
    requireSmallEntries(
        script, CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)));
    requireEach(script, "a");
  }

  @ParameterizedTest
  @CsvSource({"false,1", "true,1", "false,2", "true,2"})
  void aTasksOutputsAreMergedInPartsAndInOrder(boolean inRuns, int partitions) {
    Script script = filled(inRuns, FormatLevel.NEWEST, partitions);
    requireSmallEntries(script, script.space.write(new Stamp(0)));
    requireEach(script, "ba");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesThatGoRoundTheKeysRewriteEachTupleAboutOnce(boolean inRuns) {
    Script script = filled(inRuns, FormatLevel.NEWEST, 1);
    String letters = "abcdefghijklmnopqrst";
    SimDisk disk = script.leader(script.partition(0)).disk;
    long before = disk.writtenBytes();
    script.await(script.space.write(lines(letters.split(""))));
    script.finish();
    assertThat(disk.writtenBytes() - before).isBetween(1L, 5L * KEYS * TEXT.length());
    requireEach(script, new StringBuilder(letters).reverse().toString());
  }

  @Test
  void soAreThoseOfAKeyedWrite() {
    Script script = filled(false, FormatLevel.NEWEST, 1);
    requireSmallEntries(script, script.space.once("k").write(lines("a", "b")));
    requireEach(script, "ba");
  }

  @Test
  void theNextLeaderMergesTheRestBeforeAnybodyLooks() {
    Script script = filled(false, FormatLevel.NEWEST, 1);
    script.await(script.space.write(new Stamp(0)));
    script.leader(script.partition(0)).kill();
    var last = Match.of(Lines.class).where(Lines::key, KEYS - 1L);
    assertThat(script.await(script.space.take(last, 1, Duration.ZERO)))
        .containsExactly(new Lines(KEYS - 1, "ba" + TEXT));
  }

  record Sample(long sensor, long minute, byte[] bins) {}

  record Samples(boolean merges) implements Program {
    @Override
    public void define(Rules rules) {
      var samples = rules.bag(Sample.class, rules.hashed(Long.class), Sample::sensor);
      if (merges) {
        samples.merge(Sample::minute, (a, _) -> new Sample(a.sensor, a.minute, new byte[300_000]));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArrivalIsParkedIfItsMergeMakesMoreThanFits(boolean mergeIsNew) {
    var script = new Script(3, 1, new Samples(!mergeIsNew), 4 * HEAP_BYTES);
    int minutes = 30_000;
    int pairs = 100;
    // A deploy's trial samples none of these.
    LongStream again =
        LongStream.range(20_000, minutes)
            .filter(it -> new SplittableRandom(it).nextLong() % 2 != 0)
            .limit(pairs);
    LongStream.concat(LongStream.range(0, minutes), again)
        .mapToObj(minute -> new Sample(1, minute, new byte[0]))
        .gather(Gatherers.windowFixed(1000))
        .forEach(it -> script.await(script.space.write(it)));
    if (mergeIsNew) {
      script.await(script.clients.upgradeJudged(script.spec.id(), new Samples(true)));
      script.runFor(30 * Timeline.SECONDS);
    }
    Progress progress = script.await(script.space.await(Duration.ofSeconds(30)));
    assertThat(progress.finished()).isTrue();
    assertThat(progress.parked()).isBetween(1L, pairs / 2L);
    assertThat(script.await(script.space.count(Match.of(Sample.class))))
        .isEqualTo(minutes + progress.parked());
  }

  private static Script filled(boolean inRuns, FormatLevel level, int partitions) {
    var script = Script.atLevel(level, partitions, new Logs(inRuns), HEAP_BYTES);
    lines(TEXT).forEach(it -> script.await(script.space.write(it)));
    script.finish();
    return script;
  }

  private static List<Lines> lines(String... texts) {
    return Stream.of(texts)
        .flatMap(text -> LongStream.range(0, KEYS).mapToObj(key -> new Lines(key, text)))
        .toList();
  }

  private static void requireSmallEntries(Script script, CompletableFuture<?> call) {
    assertThat(mostEntryBytes(script, call)).isBetween((long) TEXT.length(), HEAP_BYTES / 4);
  }

  private static long mostEntryBytes(Script script, CompletableFuture<?> call) {
    var finished = call.thenCompose(_ -> script.space.await(Duration.ofSeconds(30)));
    long most = 0;
    while (!finished.isDone()) {
      script.runFor(50_000);
      for (SimNode node : script.cluster.nodes()) {
        most = Math.max(most, node.memory().heldBytes(Use.ENTRIES));
      }
    }
    assertThat(script.await(finished).finished()).isTrue();
    return most;
  }

  private static void requireEach(Script script, String start) {
    assertThat(script.readAll(Lines.class))
        .map(it -> it.text.replace(TEXT, "*"))
        .hasSize(KEYS)
        .containsOnly(start + "*");
  }
}
