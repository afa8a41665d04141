package meridian.tools;

import blackboard.cli.Folders;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import meridian.bench.Bench;
import meridian.bench.BenchReport;
import meridian.bench.CommandedCluster;
import meridian.bench.LoadPlan;
import meridian.bench.Meter;
import meridian.bench.ReportPrinter;
import meridian.bench.Subject;
import meridian.command.ClusterOptions;
import meridian.command.Flags;
import meridian.command.StepPrinter;
import meridian.generate.Country;
import meridian.generate.Workload;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.index.load.Loader;
import meridian.service.Service;
import meridian.service.ServiceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job in small, on a cluster that lives in a temporary folder. */
@Command(
    name = "demo",
    description = "Start a cluster, stream traffic and lookups, kill a node, check, and clean up.")
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES = 3;
  private static final int WARM_UP_SECONDS = 8;
  private static final int CHECKS = 1200;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Of traffic. Default: ${DEFAULT-VALUE}.")
  private long seconds = 25;

  private final StepPrinter progress = new StepPrinter();

  @Override
  public Integer call() throws IOException, InterruptedException {
    int length = Flags.within("--seconds", seconds, 5, 3600);
    Path folder = Files.createTempDirectory("meridian-demo-");
    var cluster = new CommandedCluster(folder.resolve("cluster"));
    // The hook cleans up after an interrupt or a failure.
    var cleaner = new Thread(() -> cleanUp(cluster, folder));
    Runtime.getRuntime().addShutdownHook(cleaner);
    Outcome outcome = run(cluster, length);
    BenchReport report = outcome.report();
    Runtime.getRuntime().removeShutdownHook(cleaner);
    cleanUp(cluster, folder);
    System.out.println();
    new ReportPrinter(report, System.out).table();
    System.out.printf(
        "%nA journey by timetable: %s.%nOnce the bus is late:   %s.%n",
        outcome.journey().before(), outcome.journey().after());
    boolean passed = report.check().exact() && outcome.journey().hasChanged();
    System.out.printf(
        "%n%s: %,d updates and %,d lookups on %d nodes, one of them killed and restarted.%n",
        passed ? "Every checked answer was exact" : "THE DEMO FAILED",
        Math.round(report.updatesPerSecond() * length),
        Math.round(report.lookupsPerSecond() * length),
        NODES);
    return passed ? 0 : 1;
  }

  private record Outcome(BenchReport report, JourneyDemo journey) {}

  private Outcome run(CommandedCluster cluster, int length)
      throws IOException, InterruptedException {
    boolean small = Runtime.getRuntime().availableProcessors() < 8;
    int rate = small ? 200 : 1000;
    progress.accept("Starting " + NODES + " nodes in " + cluster.folder());
    cluster.create(NODES);
    Graph graph = Country.generate(small ? 100_000 : 500_000, 1);
    var workload = Workload.of(graph, 1);
    progress.accept(
        "Loading a made-up country of %,d road and rail segments".formatted(graph.edgeCount()));
    String space = ClusterOptions.USUAL_SPACE;
    try (Blackboard connected = Blackboard.connect(cluster.folder().toString())) {
      new Loader(connected, space, Deployment.DEFAULT, progress)
          .load(graph, workload.origins(), false);
      try (var service = new Service(connected, space, Service.Options.privately(true), _ -> {})) {
        var services = List.of(new ServiceClient(service.url(), Optional.empty()));
        var kill = new LoadPlan.Event(LoadPlan.Event.Kind.KILL, length / 4);
        var plan =
            new LoadPlan(
                rate,
                rate * 1.25,
                1,
                WARM_UP_SECONDS,
                length,
                List.of(kill),
                length / 3,
                Set.of(),
                CHECKS,
                false);
        var meter = new Meter(services, Optional.empty(), space);
        BenchReport report =
            new Bench(Subject.of(graph, workload), services, plan, meter, progress)
                .run(Optional.of(cluster));
        return new Outcome(
            report, JourneyDemo.run(connected, space, services.getFirst(), progress));
      }
    }
  }

  private void cleanUp(CommandedCluster cluster, Path folder) {
    progress.accept("Stopping the nodes and removing their folder");
    try {
      if (Files.exists(cluster.folder())) {
        cluster.stop();
      }
      Folders.delete(folder);
    } catch (IOException | BadInputException e) {
      System.err.println("meridian: could not clean up " + folder + ": " + e.getMessage());
    }
  }
}
