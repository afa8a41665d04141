package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Progress;
import blackboard.client.Space;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.CommandException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** What the benchmarks share: a warm-up and a measurement, each in a space of its own. */
@SuppressWarnings("NullAway.Init")
abstract class Bench implements Callable<Integer> {
  private static final int WRITERS = 8;
  private static final int WRITE_TUPLES = 50_000;

  /** A write waits for every partition, so with more of them it must carry more to keep up. */
  private static final int WRITE_TUPLES_PER_PARTITION = 1000;

  private static final int MOST_WRITE_TUPLES = 250_000;
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  @Mixin ClusterOption clusterOption;

  Blackboard cluster;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: the cluster's.")
  private @Nullable Integer partitions;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "How long to run in another space first, untimed. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 3;

  @Option(names = "--json", description = "Prints one JSON object.")
  private boolean json;

  @Spec private CommandSpec command;

  abstract Program program();

  /** Checks the options. */
  abstract void validate();

  /** Fills a new space with what exists before the clock starts. */
  abstract void prepare(Space space);

  /** Runs a small share of the workload. */
  abstract void warm(Space space);

  /** Runs the workload and checks its results. */
  abstract Map<String, Object> measure(Space space);

  @Override
  public final Integer call() {
    validate();
    try (Blackboard connection = clusterOption.connect()) {
      cluster = connection;
      double warmed = warmUpSeconds <= 0 ? 0 : inNewSpace(this::warmUp);
      Map<String, Object> result = inNewSpace(this::measure);
      result.put("warm_up_seconds", warmed);
      PrintWriter out = command.commandLine().getOut();
      if (json) {
        out.println(JsonMapper.shared().writeValueAsString(result));
      } else {
        result.forEach((name, value) -> out.printf(Locale.ROOT, "%-24s %s%n", name, value));
      }
    }
    return 0;
  }

  private double warmUp(Space space) {
    note("Warming the nodes' JVMs in a separate space, outside the clock.");
    long start = System.nanoTime();
    while (secondsSince(start) < warmUpSeconds) warm(space);
    return secondsSince(start);
  }

  private <T> T inNewSpace(Function<Space, T> use) {
    String name = "bench-" + command.name() + "-" + UUID.randomUUID().toString().substring(0, 8);
    cluster.deploy(
        name,
        program().getClass(),
        partitions == null ? Deployment.DEFAULT : Deployment.withPartitions(partitions));
    try {
      Space space = cluster.space(name, program());
      prepare(space);
      finish(space);
      return use.apply(space);
    } finally {
      try {
        cluster.drop(name);
      } catch (BlackboardException e) {
        note("The space " + name + " could not be dropped: " + e.getMessage());
      }
    }
  }

  /** Writes tuples number 0 to {@code count}, exclusive, from several threads. */
  static void writeAll(Space space, int count, IntFunction<Record> tuple) {
    if (count <= WRITE_TUPLES) {
      space.write(IntStream.range(0, count).mapToObj(tuple).toList());
      return;
    }
    long each =
        Math.clamp(
            (long) WRITE_TUPLES_PER_PARTITION * space.spec().partitions(),
            WRITE_TUPLES,
            MOST_WRITE_TUPLES);
    var next = new AtomicLong();
    inParallel(
        WRITERS,
        () -> {
          for (long from = next.getAndAdd(each); from < count; from = next.getAndAdd(each)) {
            space.write(
                IntStream.range((int) from, (int) Math.min(count, from + each))
                    .mapToObj(tuple)
                    .toList());
          }
        });
  }

  static void inParallel(int threads, Runnable work) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads)
          .mapToObj(_ -> CompletableFuture.runAsync(work, pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Returns once the last task is known to be committed. */
  final void finish(Space space) {
    Progress progress = space.await(REPORT_EVERY);
    while (!progress.finished()) {
      note("Still running: " + progress.reason());
      progress = space.await(REPORT_EVERY);
    }
    if (progress.parked() > 0) {
      throw new CommandException(progress.parked() + " tasks failed: " + space.parked(1).tasks());
    }
  }

  static double secondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e3) / 1e6;
  }

  final void note(String message) {
    command.commandLine().getErr().println(message);
  }
}
