package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.command.CommandException;
import blackboard.node.data.Documents;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times tiny tasks, from before the first token is written until the last is known to be committed.
 */
abstract class RelayBench extends Bench {
  private static final int WARM_TOKENS = 200_000;
  private static final int WARM_HOPS = 20;
  private static final int ENDING_HOPS = 50;

  @Command(
      name = "relay",
      description = "Tokens hop among 100,000 counters; the busiest gets 7.8%% of the tasks.")
  static final class Spread extends RelayBench {
    Spread() {
      super(MeasuredRelay.Draw.ZIPF);
    }
  }

  @Command(name = "hot", description = "As relay, but one counter gets 54%% of the tasks.")
  static final class Hot extends RelayBench {
    Hot() {
      super(MeasuredRelay.Draw.HOT);
    }
  }

  @Command(name = "uniform", description = "As relay, but every counter is equally likely.")
  static final class Uniform extends RelayBench {
    Uniform() {
      super(MeasuredRelay.Draw.UNIFORM);
    }
  }

  @Option(names = "--tokens", paramLabel = "T", description = "Default: ${DEFAULT-VALUE}.")
  private int tokens = 1_000_000;

  @Option(
      names = "--hops",
      paramLabel = "H",
      description = "Tasks for each token. Default: ${DEFAULT-VALUE}.")
  private int hopCount = 100;

  @Option(
      names = "--endings",
      paramLabel = "N",
      description = "Then time how soon the end of N lone tokens is reported. Default: none.")
  private int endings;

  private final MeasuredRelay.Draw draw;

  RelayBench(MeasuredRelay.Draw draw) {
    this.draw = draw;
  }

  @Override
  Program program() {
    return new MeasuredRelay();
  }

  @Override
  void validate() {
    if (tokens < 1 || hopCount < 1)
      throw new CommandException("--tokens and --hops must be positive");
  }

  @Override
  void prepare(Space space) {
    writeAll(space, MeasuredRelay.Hops.KEYS, key -> new MeasuredRelay.Counter(key, 0));
  }

  @Override
  void warm(Space space) {
    run(
        space,
        new MeasuredRelay.Hops(),
        Math.min(tokens, WARM_TOKENS),
        Math.min(hopCount, WARM_HOPS * Math.max(1, 50 / tokens)));
  }

  private void run(Space space, MeasuredRelay.Hops hops, int count, int left) {
    writeAll(space, count, id -> hops.token(id, left, draw));
    finish(space);
  }

  @Override
  Map<String, Object> measure(Space space) {
    long tasks = (long) tokens * hopCount;
    var hops = new MeasuredRelay.Hops();
    note("Running " + tasks + " tasks on " + space.spec().partitions() + " partitions.");
    long start = System.nanoTime();
    run(space, hops, tokens, hopCount);
    double seconds = secondsSince(start);

    long[] stored = new long[MeasuredRelay.Hops.KEYS];
    space
        .scan(Match.of(MeasuredRelay.Counter.class))
        .forEach(counter -> stored[(int) counter.key()] = counter.count());
    long[] expected = expected(hops);
    int wrong = Arrays.mismatch(stored, expected);
    if (wrong >= 0) {
      throw new CommandException(
          "counter %d is %d, but should be %d".formatted(wrong, stored[wrong], expected[wrong]));
    }
    Map<String, Object> result =
        Documents.object(
            "tasks_per_s",
            Math.round(tasks / seconds),
            "seconds",
            seconds,
            "counter0",
            stored[0],
            "weighted_sum",
            IntStream.range(0, stored.length).mapToLong(key -> key * stored[key]).sum(),
            "tasks",
            tasks,
            "partitions",
            space.spec().partitions(),
            "counters_checked",
            stored.length);
    if (endings > 0) {
      timeEndings(result, "waiting_await_ms", id -> endingMillis(space, hops, id, stored));
      timeEndings(result, "new_await_ms", id -> lateAwaitMillis(space, hops, id));
    }
    return result;
  }

  private void timeEndings(Map<String, Object> result, String name, IntToDoubleFunction ending) {
    double[] millis = IntStream.range(0, endings).mapToDouble(ending).sorted().toArray();
    result.put(name + "_p50", millis[millis.length / 2]);
    result.put(name + "_worst", millis[millis.length - 1]);
  }

  /** A token's only task commits with its write, so this await is called at the last commit. */
  private double lateAwaitMillis(Space space, MeasuredRelay.Hops hops, int id) {
    space.write(hops.token(id, 1, draw));
    long start = System.nanoTime();
    finish(space);
    return millis(System.nanoTime() - start);
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e5) / 10.0;
  }

  /** Sends one token round, and times "finished" from when its last counter was seen to change. */
  private double endingMillis(Space space, MeasuredRelay.Hops hops, int id, long[] counts) {
    for (int left = ENDING_HOPS; left > 0; left--) counts[hops.key(id, left, draw)]++;
    long key = hops.key(id, 1, draw);
    var last =
        Match.of(MeasuredRelay.Counter.class)
            .at(key)
            .where(MeasuredRelay.Counter::count, counts[(int) key]);
    var seenNanos =
        space
            .async()
            .read(last, Duration.ofMinutes(1))
            .thenApply(found -> found.map(_ -> System.nanoTime()));
    space.write(hops.token(id, ENDING_HOPS, draw));
    finish(space);
    long finishedNanos = System.nanoTime();
    long lastNanos =
        seenNanos.join().orElseThrow(() -> new CommandException("counter " + key + " is wrong"));
    return millis(finishedNanos - lastNanos);
  }

  private long[] expected(MeasuredRelay.Hops hops) {
    return IntStream.range(0, tokens)
        .parallel()
        .collect(
            () -> new long[MeasuredRelay.Hops.KEYS],
            (counts, id) -> {
              for (int left = hopCount; left > 0; left--) counts[hops.key(id, left, draw)]++;
            },
            (counts, more) -> Arrays.setAll(counts, key -> counts[key] + more[key]));
  }
}
