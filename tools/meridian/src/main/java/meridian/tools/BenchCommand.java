package meridian.tools;

import blackboard.client.Blackboard;
import blackboard.net.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import meridian.bench.Bench;
import meridian.bench.BenchReport;
import meridian.bench.CommandedCluster;
import meridian.bench.Fleet;
import meridian.bench.LoadPlan;
import meridian.bench.LoadPlan.Event;
import meridian.bench.Meter;
import meridian.bench.ReportPrinter;
import meridian.bench.Subject;
import meridian.command.ClusterOptions;
import meridian.command.Flags;
import meridian.command.GraphOptions;
import meridian.command.OldCollections;
import meridian.command.StepPrinter;
import meridian.generate.CountryParts;
import meridian.generate.Lookup;
import meridian.generate.Workload;
import meridian.graph.BadInputException;
import meridian.graph.Graph;
import meridian.osm.OpenStreetMap;
import meridian.service.ServiceClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Nothing else may send traffic while it runs, or it cannot know the right answers. */
@Command(
    name = "bench",
    description = {
      "Run the main job against running services, and check their answers.",
      "Exits with 1 for a wrong answer and 3 for a missed limit. With --cluster it also counts"
          + " tasks and the nodes' cores."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final int MISSED_LIMIT = 3;
  private static final int DOWN_SECONDS = 20;

  @Parameters(paramLabel = "GRAPH", description = "The graph that was loaded.")
  private Path file = Path.of("");

  @Mixin private GraphOptions graphs = new GraphOptions();

  @Option(
      names = "--url",
      paramLabel = "URL",
      required = true,
      split = ",",
      description = "The services.")
  private List<URI> urls = new ArrayList<>();

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--rate",
      paramLabel = "N",
      split = ",",
      defaultValue = "1000",
      description = "Updates a second; several are measured in turn. Default: ${DEFAULT-VALUE}.")
  private List<Long> rates = new ArrayList<>();

  @Option(
      names = "--lookups",
      paramLabel = "N",
      description = "A second. Default: 1.25 for each update.")
  private @Nullable Long lookups;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Lookups in a request. Default: 1, as in the main job.")
  private long batch = 1;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Measured time. Default: ${DEFAULT-VALUE}.")
  private long seconds = 600;

  @Option(
      names = "--warm-up",
      paramLabel = "N",
      description = "Seconds of rising load before it. Default: ${DEFAULT-VALUE}.")
  private long warmUp = 30;

  @Option(names = "--seed", paramLabel = "N", description = "Picks the busy towns; use generate's.")
  private long seed = 1;

  @Option(
      names = "--skip",
      paramLabel = "KIND",
      split = ",",
      description = "Lookups to leave out: ${COMPLETION-CANDIDATES}.")
  private List<Lookup.Kind> skipped = new ArrayList<>();

  @Option(
      names = "--burst-at",
      paramLabel = "SECOND",
      description = "One second at five times the updates.")
  private List<Integer> bursts = new ArrayList<>();

  @Option(
      names = "--storm-at",
      paramLabel = "SECOND",
      description = "Five seconds of updates at the hub.")
  private List<Integer> storms = new ArrayList<>();

  @Option(
      names = "--shutdown-at",
      paramLabel = "SECOND",
      description = "Close the hub's edges for two seconds, and then reopen them.")
  private List<Integer> shutdowns = new ArrayList<>();

  @Option(
      names = "--surge-at",
      paramLabel = "SECOND",
      description = "Send the last two seconds' updates at once.")
  private List<Integer> surges = new ArrayList<>();

  @Option(
      names = "--flood-at",
      paramLabel = "SECOND",
      description = "Open 10,000 more connections in one second.")
  private List<Integer> floods = new ArrayList<>();

  @Option(
      names = "--kill-at",
      paramLabel = "SECOND",
      description =
          "Kill a node of a local cluster, and start it again " + DOWN_SECONDS + " s later.")
  private List<Integer> kills = new ArrayList<>();

  @Option(
      names = "--join-at",
      paramLabel = "SECOND",
      description = "Add a node to a local cluster.")
  private List<Integer> joins = new ArrayList<>();

  @Option(
      names = "--mark-at",
      paramLabel = "SECOND",
      description = "Report on a fault of your own.")
  private List<Integer> marks = new ArrayList<>();

  @Option(
      names = "--checks",
      paramLabel = "N",
      description = "Answers to check; 0 lets several drivers run. Default: ${DEFAULT-VALUE}.")
  private long checks = 3000;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Wait until then, such as 2027-01-06T07:00:00Z, to start with other drivers.")
  private @Nullable Instant startAt;

  @Option(
      names = "--by-region",
      description = "Send each lookup to its region's service, as a load balancer would.")
  private boolean byRegion;

  @Option(
      names = "--drivers",
      paramLabel = "N",
      description = "Share the load with N-1 drivers that --join this one, and report on all.")
  private int drivers = 1;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where they join. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:7090";

  @Option(
      names = "--join",
      paramLabel = "URL",
      description = "Offer the load that the driver there asks for, and leave the report to it.")
  private @Nullable URI first;

  @Option(
      names = "--positions",
      description = "On a map, look up positions near its nodes in place of their ids.")
  private boolean positions;

  @Option(names = "--reset", description = "Undo earlier traffic first.")
  private boolean reset;

  @Option(
      names = "--untouched",
      description = "The graph has had no traffic, so do not read all of it to find out.")
  private boolean untouched;

  @Option(names = "--timeline", description = "Report each second too.")
  private boolean timeline;

  @Option(names = "--json", description = "Report as JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<CommandedCluster> local =
        Optional.ofNullable(cluster.address)
            .map(Path::of)
            .filter(Files::isDirectory)
            .map(CommandedCluster::new);
    if (local.isEmpty() && kills.size() + joins.size() > 0) {
      throw new BadInputException("--kill-at and --join-at need --cluster, as a folder");
    }
    if (positions && !OpenStreetMap.isMap(file)) {
      throw new BadInputException(
          "--positions needs an OpenStreetMap map, such as meridian generate --map writes");
    }
    List<LoadPlan> plans = rates.stream().map(this::plan).toList();
    var services = urls.stream().map(url -> new ServiceClient(url, cluster.credentials())).toList();
    // Several drivers mean a graph so large that they had better prepare while it is loaded.
    if (first == null && drivers == 1) {
      services.forEach(service -> service.get("/v1/status"));
    }
    var progress = new StepPrinter();
    OldCollections.follow(() -> 0);
    if (first != null) {
      var leader = new ServiceClient(first, cluster.credentials());
      Bench.assist(subject(progress, Collections.max(rates)), services, leader, progress);
      return 0;
    }
    List<BenchReport> reports = new ArrayList<>();
    try (Fleet fleet = fleet(progress);
        Blackboard connected = cluster.address == null ? null : cluster.connect()) {
      Supplier<Meter> meter =
          () -> new Meter(services, Optional.ofNullable(connected), cluster.space);
      Meter firstMeter = meter.get();
      Subject subject = subject(progress, Collections.max(rates));
      awaitStart();
      Bench bench = null;
      for (LoadPlan plan : plans) {
        bench =
            bench == null
                ? new Bench(subject, services, plan, firstMeter, progress)
                    .untouched(untouched)
                    .byRegion(byRegion)
                    .leading(fleet)
                : bench.next(plan, meter.get());
        reports.add(bench.run(local));
        print(reports.getLast());
      }
    }
    if (reports.stream().anyMatch(report -> !report.check().wrong().isEmpty())) {
      return 1;
    }
    return reports.stream().allMatch(BenchReport::passed) ? 0 : MISSED_LIMIT;
  }

  private @Nullable Fleet fleet(StepPrinter progress) throws IOException {
    if (Flags.within("--drivers", drivers, 1, 256) == 1) {
      return null;
    }
    if (rates.size() > 1) {
      throw new BadInputException("--drivers takes only one --rate");
    }
    var fleet = new Fleet(drivers, Address.parse(listen), cluster.credentials());
    progress.accept("Other drivers join at " + fleet.url());
    return fleet;
  }

  private Subject subject(StepPrinter progress, long rate) {
    long rowBytes = rate * seconds * 24;
    if (graphs.made(file).orElse(null) instanceof CountryParts country) {
      Subject subject = Subject.of(country, seed, progress);
      if (rate > 0) {
        progress.accept("Drawing stretches of road");
        var _ = subject.workload().traffic(0);
      }
      OldCollections.prepare(country.vertexCount() * 2L + rowBytes);
      return subject;
    }
    Graph graph = graphs.read(file, progress);
    OldCollections.prepare(graph.edgeCount() * 30L + rowBytes);
    return Subject.of(
        graph, positions ? Workload.byPosition(graph, seed) : Workload.of(graph, seed));
  }

  private void awaitStart() throws InterruptedException {
    if (startAt != null) {
      Duration left = Duration.between(Instant.now(), startAt);
      if (left.isNegative()) {
        throw new BadInputException(
            "this driver was ready %d s after --start-at".formatted(-left.toSeconds()));
      }
      Thread.sleep(left);
    }
  }

  private void print(BenchReport report) {
    var printer = new ReportPrinter(report, System.out);
    if (json) {
      printer.json(timeline);
    } else {
      if (timeline) {
        printer.timeline();
      }
      printer.table();
      printer.verdict();
    }
  }

  private LoadPlan plan(long rate) {
    int length = Flags.within("--seconds", seconds, 1, 7200);
    var events = new ArrayList<Event>();
    add(events, Event.Kind.BURST, "--burst-at", bursts);
    add(events, Event.Kind.STORM, "--storm-at", storms);
    add(events, Event.Kind.SHUTDOWN, "--shutdown-at", shutdowns);
    add(events, Event.Kind.SURGE, "--surge-at", surges);
    add(events, Event.Kind.FLOOD, "--flood-at", floods);
    add(events, Event.Kind.KILL, "--kill-at", kills);
    add(events, Event.Kind.JOIN, "--join-at", joins);
    add(events, Event.Kind.MARK, "--mark-at", marks);
    events.sort(Comparator.comparingInt(Event::second));
    return new LoadPlan(
        Flags.within("--rate", rate, 0, 10_000_000),
        Flags.within(
            "--lookups", lookups == null ? Math.ceilDiv(rate * 5, 4) : lookups, 1, 1_250_000),
        Flags.within("--batch", batch, 1, 1000),
        Flags.within("--warm-up", warmUp, 0, 3600),
        length,
        events,
        DOWN_SECONDS,
        Set.copyOf(skipped),
        Flags.within("--checks", checks, 0, 1_000_000),
        reset);
  }

  private void add(List<Event> events, Event.Kind kind, String flag, List<Integer> moments) {
    moments.forEach(
        at -> events.add(new Event(kind, Flags.within(flag, at, 0, (int) seconds - 1))));
  }
}
