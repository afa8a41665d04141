package blackboard.tools.chaos;

import blackboard.check.Verdict;
import blackboard.check.Workload;
import blackboard.check.workload.Bank;
import blackboard.check.workload.Jobs;
import blackboard.check.workload.Relay;
import blackboard.check.workload.Supplied;
import blackboard.check.workload.Tally;
import blackboard.cli.Folders;
import blackboard.net.Credentials;
import blackboard.node.cluster.LocalCluster;
import blackboard.node.command.CommandException;
import blackboard.node.data.TupleJson;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Tests the promises on real processes. */
@Command(
    name = "chaos",
    description = {
      "Checks the promises while nodes are killed, paused, cut off and wiped.",
      "It starts a local cluster of its own, runs workloads in rounds, and prints each promise's"
          + " verdict. With --cluster it only injects faults, beside a load of your own."
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final long ROUND_SECONDS = 15;
  private static final Duration HEALING = Duration.ofMinutes(3);

  /** The built-in workloads. */
  private enum Kind {
    BANK,
    RELAY,
    JOBS,
    TALLY,
    /** Relay with many more hops than a trace could hold. */
    FLOOD;

    Workload make() {
      return switch (this) {
        case BANK -> new Bank(200, 20);
        case RELAY -> new Relay(10, 20, true);
        case JOBS -> new Jobs(2);
        case TALLY -> new Tally(20);
        case FLOOD -> new Relay(20, 1000, false);
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private record Round(String name, Supplier<Workload> workload, byte[] jar) {}

  @Option(
      names = "--workload",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}, taken in turn. Default: all.")
  private List<Kind> kinds = List.of(Kind.values());

  @Option(
      names = "--program",
      paramLabel = "PROGRAM",
      description = "Your own program instead, as a .java file or a jar.")
  private @Nullable Path program;

  @Option(
      names = "--input",
      paramLabel = "FILE",
      description = "The tuples to write to it in each round, as JSON: {\"Type\": [{...}], ...}.")
  private @Nullable Path input;

  @Option(
      names = "--cluster",
      paramLabel = "DIR",
      description = "Run no workload; inject the faults, but no cuts, into this local cluster.")
  private @Nullable Path existing;

  @Option(names = "--seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private long seconds = 75;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<ChaosFault> faults = List.of(ChaosFault.values());

  @Option(
      names = "--every",
      paramLabel = "S",
      description = "Seconds from one fault to the next. Default: ${DEFAULT-VALUE}.")
  private int everySeconds = 8;

  @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 3;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int partitions = 8;

  @Option(
      names = "--memory",
      paramLabel = "MB",
      description = "For each node. Default: ${DEFAULT-VALUE}.")
  private long memoryMegabytes = 1024;

  @Option(names = "--seed", paramLabel = "N", description = "Fixes the order of the faults.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

  @Spec private CommandSpec spec = CommandSpec.create();

  private final long beganNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    if (seconds < 1 || everySeconds < 1 || partitions < 1) {
      throw new CommandException("--seconds, --every and --partitions must be positive");
    }
    if ((program == null) != (input == null) || (program != null && existing != null)) {
      throw new CommandException("--program goes with --input, and without --cluster");
    }
    return existing == null ? check(rounds()) : injectInto(existing);
  }

  private List<Round> rounds() throws IOException {
    if (program == null || input == null) {
      return kinds.stream()
          .map(kind ->
              new Round(
                  kind.toString(),
                  kind::make,
                  ProgramJar.of(kind.make().revisions().getFirst().getClass())))
          .toList();
    }
    byte[] jar = ProgramJar.read(program);
    byte[] json = Files.readAllBytes(input);
    var loaded = Programs.load(jar, null).program();
    int writes = (int) (Math.min(seconds, ROUND_SECONDS) * 1000 / ChaosRounds.PAUSE_MILLIS / 2);
    Supplier<Workload> workload =
        () -> new Supplied(loaded, space -> new TupleJson(space).tuplesByType(json), writes);
    return List.of(new Round(loaded.getClass().getSimpleName(), workload, jar));
  }

  private int injectInto(Path folder) {
    try (LocalCluster cluster = LocalCluster.open(folder, this::say)) {
      requireThree(cluster.nodes().size());
      Saboteur saboteur = saboteur(cluster, Optional.empty());
      // An interrupt must not leave a node frozen or down.
      Thread undo = new Thread(saboteur::halt);
      Runtime.getRuntime().addShutdownHook(undo);
      saboteur.start();
      saboteur.ended().copy().completeOnTimeout(Map.of(), seconds, TimeUnit.SECONDS).join();
      Runtime.getRuntime().removeShutdownHook(undo);
      Map<ChaosFault, Integer> counts = saboteur.stop();
      cluster.awaitHealthy(HEALING);
      out().println(summary(counts) + "; the cluster is healthy again");
      return 0;
    }
  }

  private int check(List<Round> rounds) throws IOException {
    requireThree(nodeCount);
    if (Credentials.find(null).isPresent()) {
      throw new CommandException(
          "chaos cannot see into TLS to cut links; unset BLACKBOARD_CREDENTIALS");
    }
    Path folder = Files.createTempDirectory("blackboard-chaos-");
    var options = new LocalCluster.Options(nodeCount, 0, memoryMegabytes << 20, 2);
    Verdict verdict;
    try (Switchboard switchboard = new Switchboard();
        LocalCluster cluster = LocalCluster.create(folder, options, this::say)) {
      Map<Integer, String> proxies = new HashMap<>();
      for (int node : cluster.nodes()) {
        proxies.put(node, switchboard.open(node, cluster.address(node)));
      }
      cluster.advertise(proxies);
      Saboteur saboteur = saboteur(cluster, Optional.of(switchboard));
      Runnable stopAll =
          () -> {
            saboteur.halt();
            cluster.kill(cluster.nodes());
          };
      Thread onInterrupt = new Thread(stopAll);
      Runtime.getRuntime().addShutdownHook(onInterrupt);
      try {
        say("starting %d nodes in %s, with seed %d".formatted(nodeCount, folder, seed));
        cluster.up();
        verdict = play(rounds, cluster, saboteur);
      } finally {
        stopAll.run();
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      }
    }
    if (!verdict.passed()) {
      throw new CommandException("a promise was broken; the nodes' data and logs are in " + folder);
    }
    Folders.delete(folder);
    return 0;
  }

  private Verdict play(List<Round> rounds, LocalCluster cluster, Saboteur saboteur) {
    Verdict verdict = new Verdict();
    saboteur.start();
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    Duration length = Duration.ofSeconds(Math.clamp(seconds / rounds.size(), 1, ROUND_SECONDS));
    int count = 0;
    try (ChaosRounds player = new ChaosRounds(cluster.addresses(), saboteur, seed, this::say)) {
      while (verdict.passed() && (count < rounds.size() || System.nanoTime() - endNanos < 0)) {
        Round round = rounds.get(count++ % rounds.size());
        verdict.add(player.run(round.name, round.workload.get(), round.jar, partitions, length));
      }
    }
    out().println(count + " rounds; " + summary(saboteur.stop()));
    out().println(verdict.toString().stripTrailing());
    if (verdict.passed()) {
      cluster.awaitHealthy(HEALING);
    }
    return verdict;
  }

  private Saboteur saboteur(LocalCluster cluster, Optional<Switchboard> switchboard) {
    return new Saboteur(cluster, switchboard, faults, everySeconds * 1000L, seed, this::say);
  }

  private static void requireThree(int nodes) {
    if (nodes < 3) {
      throw new CommandException("faults need at least 3 nodes to survive them, not " + nodes);
    }
  }

  private String summary(Map<ChaosFault, Integer> counts) {
    int total = counts.values().stream().mapToInt(Integer::intValue).sum();
    return "%d faults in %d s: %s"
        .formatted(total, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos), counts);
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }

  private void say(String line) {
    spec.commandLine()
        .getErr()
        .printf("%6.1f s  %s%n", (System.nanoTime() - beganNanos) / 1e9, line);
  }
}
