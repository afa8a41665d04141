package meridian.bench;

import blackboard.net.TimelineFile;
import blackboard.web.WebServer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.check.Answer;
import meridian.check.TrafficHistory;
import meridian.generate.DriverShare;
import meridian.graph.Origin;
import meridian.service.ServiceClient;
import org.jspecify.annotations.Nullable;

/** Offers the main job's load to running services, open-loop, and then checks what they said. */
public final class Bench {
  /** This keeps a thread under half busy, so that it soon makes up for a stall. */
  private static final int LOOKUPS_PER_THREAD = 25_000;

  /** Drivers that share the load have machines of their own, and so cores to spare. */
  private static final int LOOKUPS_PER_THREAD_IN_FLEET = 4200;

  private static final int UPDATES_PER_THREAD = 200_000;

  /** The rates, a second, for each connection that is opened before the load begins. */
  private static final int LOOKUPS_PER_CONNECTION = 64;

  private static final int UPDATES_PER_CONNECTION = 4000;
  private static final int TICK_MICROS = 1000;
  private static final long POLL_NANOS = 250_000;

  /** A driver of so many a second is filling the machine that it measures, and polls less often. */
  private static final int MANY_LOOKUPS = 150_000;

  private static final long THRIFTY_POLL_NANOS = 1_000_000;
  private static final int PROBE_MILLIS = 5;
  private static final int DRAIN_SECONDS = 90;
  private static final int PROGRESS_SECONDS = 5;

  private final Subject subject;
  private final List<ServiceClient> services;
  private final LoadPlan plan;
  private final Meter meter;
  private final Consumer<String> progress;
  private final List<LookupLane> lookupLanes = new ArrayList<>();
  private final List<TrafficLane> trafficLanes = new ArrayList<>();
  private final List<ScheduledFuture<?>> tickers = new ArrayList<>();

  /** What the cluster holds in a run that all services show, if that is known. */
  private @Nullable Held held;

  private boolean untouched;
  private boolean byRegion;
  private @Nullable Fleet fleet;

  private record Held(TrafficHistory history, List<Origin> origins, long run, long edges) {}

  public Bench(
      Subject subject,
      List<ServiceClient> services,
      LoadPlan plan,
      Meter meter,
      Consumer<String> progress) {
    this.subject = subject;
    this.services = services;
    this.plan = plan;
    this.meter = meter;
    this.progress = progress;
  }

  /** The cluster is needed for the plan's kills and joins. */
  public BenchReport run(Optional<CommandedCluster> cluster) throws InterruptedException {
    Held start = held == null || plan.reset() ? askServices() : held;
    TrafficHistory history = start.history();
    // The first stream may take long to make, and must not take that from the warm-up.
    if (plan.updatesPerSecond() > 0) {
      var _ = subject.workload().traffic(0);
    }
    List<Origin> origins = start.origins();
    meter.practise();
    if (plan.warmUpSeconds() == 0) {
      practise(origins);
    }
    // Traffic that repeated an earlier run's, or another driver's, would change nothing.
    long seed = plan.checks() == 0 ? ThreadLocalRandom.current().nextLong() : start.run() * 1000;
    var share = new DriverShare(0, fleet == null ? 1 : fleet.count);
    Balancer balancer = balancer();
    if (fleet != null) {
      fleet.begin(plan, byRegion, history, progress);
    }
    var shared =
        new Shared(plan.of(share), share, balancer, services.size(), subject.vertexCount());
    CompletableFuture<List<Answer>> volleys = startVolleys(shared, origins);
    offer(shared, origins, seed, cluster);
    var traffic = new SentTraffic(shared, trafficLanes);
    LookupDelays delays = delays();
    double otherCores = 0;
    for (Fleet.Result other : fleet == null ? List.<Fleet.Result>of() : fleet.results()) {
      traffic.add(other.traffic());
      delays.add(other.delays());
      shared.failures.addAll(other.failures());
      otherCores += other.cores();
    }
    rowsToCheck(traffic).forEach(rows -> rows.addTo(history));
    long knownRun = plan.checks() == 0 ? Long.MAX_VALUE : traffic.knownRun();
    boolean settled = knownRun == Long.MAX_VALUE && showsAll(shared);
    held = settled ? new Held(history, origins, shared.shownRun(), start.edges()) : null;
    List<Answer> answers =
        Stream.concat(shared.samples.answers().stream(), volleys.join().stream())
            .filter(answer -> answer.run() <= knownRun)
            .toList();
    if (Samples.needVolleys(subject.vertexCount())) {
      var unchecked = new BenchReport.Check(0, List.of(), true);
      BenchReport early =
          BenchReport.of(start.edges(), shared, traffic, delays, meter, otherCores, unchecked);
      new ReportPrinter(early, System.err).delays();
      progress.accept(
          "%,d of the answers to check cross the country".formatted(volleys.join().size()));
    }
    progress.accept("Checking %,d answers against Dijkstra".formatted(answers.size()));
    var check =
        new BenchReport.Check(answers.size(), history.faults(answers), knownRun == Long.MAX_VALUE);
    return BenchReport.of(start.edges(), shared, traffic, delays, meter, otherCores, check);
  }

  private List<SavedRows> rowsToCheck(SentTraffic traffic) {
    return plan.checks() == 0 ? List.of() : traffic.saved();
  }

  /** Offers a share of the load for the first driver of a {@link Fleet}, which reports on it. */
  public static void assist(
      Subject subject, List<ServiceClient> services, ServiceClient first, Consumer<String> progress)
      throws InterruptedException {
    List<Origin> origins = new StartingState(subject, services, progress).origins();
    var meter = new Meter(List.of(), Optional.empty(), "");
    Fleet.serve(
        first,
        (order, saved) -> {
          Clock start = Clock.startingAt(-order.startsInNanos() / 1e9);
          var bench = new Bench(subject, services, order.plan(), meter, progress);
          Balancer balancer = bench.byRegion(order.byRegion()).balancer();
          start.sleepUntil(0);
          var shared =
              new Shared(
                  order.plan().of(order.share()),
                  order.share(),
                  balancer,
                  services.size(),
                  subject.vertexCount());
          bench.offer(shared, origins, ThreadLocalRandom.current().nextLong(), Optional.empty());
          var traffic = new SentTraffic(shared, bench.trafficLanes);
          saved.accept(bench.rowsToCheck(traffic));
          return new Fleet.Result(
              traffic.packed(),
              bench.delays().packed(),
              shared.failures.list(),
              meter.usage().driverCores());
        });
  }

  private Balancer balancer() {
    return byRegion ? Balancer.byRegion(services) : Balancer.inTurn(services);
  }

  private LookupDelays delays() {
    var all = new LookupDelays(plan.seconds());
    lookupLanes.forEach(lane -> all.add(lane.delays.packed()));
    return all;
  }

  private CompletableFuture<List<Answer>> startVolleys(Shared shared, List<Origin> origins) {
    if (plan.checks() == 0 || !Samples.needVolleys(subject.vertexCount())) {
      return CompletableFuture.completedFuture(List.of());
    }
    var lookups = subject.workload().lookups(origins, ThreadLocalRandom.current().nextLong());
    return new Volleys(shared, services, lookups, subject.vertexCount()).start();
  }

  /** A benchmark to run after this one, which need not ask what traffic this one has left. */
  public Bench next(LoadPlan nextPlan, Meter nextMeter) {
    var next = new Bench(subject, services, nextPlan, nextMeter, progress);
    next.held = held;
    next.byRegion = byRegion;
    return next;
  }

  /** Takes it that every edge has its loaded weight. If not, answers will count as wrong. */
  public Bench untouched(boolean isUntouched) {
    untouched = isUntouched;
    return this;
  }

  /** Sends each lookup to the service of the region where it ends, and not to any. */
  public Bench byRegion(boolean isByRegion) {
    byRegion = isByRegion;
    return this;
  }

  /** Shares the load with other drivers. */
  public Bench leading(@Nullable Fleet others) {
    fleet = others;
    return this;
  }

  private Held askServices() {
    var start = new StartingState(subject, services, progress);
    return new Held(start.history(plan, untouched), start.origins(), start.run(), start.edges());
  }

  /** Has the driver's own code compiled, so that a run with no warm-up measures the services. */
  private void practise(List<Origin> origins) throws InterruptedException {
    progress.accept("Warming up the driver alone");
    try (WebServer standIn = StandIn.start()) {
      var client = new ServiceClient(URI.create(standIn.url()), Optional.empty());
      var idle = new Meter(List.of(), Optional.empty(), "");
      var bench = new Bench(subject, List.of(client), plan.practice(), idle, _ -> {});
      var shared =
          new Shared(bench.plan, DriverShare.WHOLE, bench.balancer(), 1, subject.vertexCount());
      bench.offer(shared, origins, 0, Optional.empty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void offer(
      Shared shared, List<Origin> origins, long seed, Optional<CommandedCluster> cluster)
      throws InterruptedException {
    double lookups = shared.plan.lookupsPerSecond();
    double updates = shared.plan.updatesPerSecond();
    int laneCount = lookupThreads(lookups, shared.share.count() > 1);
    int senders = (int) Math.ceil(updates / UPDATES_PER_THREAD);
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            laneCount + senders,
            new DefaultThreadFactory("bench", true),
            NioIoHandler.newFactory());
    try {
      for (int i = 0; i < senders; i++) {
        EventLoop loop = threads.next();
        var lane =
            new TrafficLane(
                shared,
                loop,
                pools(
                    loop,
                    (updates / UPDATES_PER_CONNECTION
                            + TrafficLane.requestsFor(shared.plan.surgeRows()))
                        / senders),
                subject.workload().traffic(seed - i),
                senders);
        trafficLanes.add(lane);
        tick(loop, lane::sendDue);
        if (i == 0) {
          probe(loop, shared);
        }
      }
      for (int i = 1; i <= laneCount; i++) {
        EventLoop loop = threads.next();
        var lane =
            new LookupLane(
                shared,
                pools(loop, lookups / laneCount / LOOKUPS_PER_CONNECTION),
                subject.workload().lookups(origins, seed + i),
                lookups / laneCount);
        lookupLanes.add(lane);
        poll(loop, lookups < MANY_LOOKUPS ? POLL_NANOS : THRIFTY_POLL_NANOS, lane::sendDue);
      }
      var faults = cluster.map(local -> new Faults(local, plan, shared.clock, progress).start());
      CompletableFuture<Void> floods = startFloods(shared.clock);
      watch(shared);
      drain(shared);
      floods.join();
      faults.ifPresent(CompletableFuture::join);
    } finally {
      var _ = threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).await();
    }
  }

  /** More threads than cores would only make each other late. */
  private static int lookupThreads(double lookups, boolean inFleet) {
    int spareCores = Runtime.getRuntime().availableProcessors() / 2;
    double liked = inFleet ? Math.min(spareCores, lookups / LOOKUPS_PER_THREAD_IN_FLEET) : 0;
    return (int) Math.ceil(Math.max(liked, lookups / LOOKUPS_PER_THREAD));
  }

  /** On a thread of their own, which the newcomers' handshakes cannot make late. */
  private CompletableFuture<Void> startFloods(Clock clock) {
    return CompletableFuture.runAsync(
        () ->
            plan.events().stream()
                .filter(event -> event.kind() == LoadPlan.Event.Kind.FLOOD)
                .forEach(event ->
                    new Flood(services, clock, trivialLookup(subject.anyId()))
                        .run(event.second(), progress)),
        job -> Thread.ofPlatform().daemon().name("flood").start(job));
  }

  private static String trivialLookup(long vertex) {
    return "/v1/route?from=" + vertex + "&to=" + vertex + "&stale=ok";
  }

  private List<HttpPool> pools(EventLoop loop, double firstConnections) {
    int connections = (int) (firstConnections / services.size());
    return services.stream()
        .map(service -> new HttpPool(loop, service, connections, services.size()))
        .toList();
  }

  /**
   * Netty rounds a timer up to whole milliseconds, which would send lookups in bursts. This thread
   * naps by itself and never sleeps on its sockets, so it is punctual and no reply has to wake it.
   */
  private void poll(EventLoop loop, long everyNanos, Runnable task) {
    Runnable turn =
        new Runnable() {
          private long lastNanos = System.nanoTime();

          @Override
          public void run() {
            LockSupport.parkNanos(lastNanos + everyNanos - System.nanoTime());
            lastNanos = System.nanoTime();
            task.run();
          }
        };
    tickers.add(loop.scheduleWithFixedDelay(turn, 0, 1, TimeUnit.NANOSECONDS));
  }

  private void tick(EventLoop loop, Runnable task) {
    tickers.add(loop.scheduleWithFixedDelay(task, 0, TICK_MICROS, TimeUnit.MICROSECONDS));
  }

  /** Keeps a trivial lookup going, so that freshness is seen at any rate and after the end. */
  private void probe(EventLoop loop, Shared shared) {
    List<HttpPool> pools = pools(loop, 0);
    for (int i = 0; i < pools.size(); i++) {
      HttpPool pool = pools.get(i);
      Sightings sightings = shared.sightings.get(i);
      String target = trivialLookup(shared.balancer.vertexOf(i, subject.anyId()));
      loop.execute(() -> probe(loop, pool, target, sightings, shared));
    }
  }

  private void probe(
      EventLoop loop, HttpPool pool, String target, Sightings sightings, Shared shared) {
    pool.get(
        target,
        (status, body) -> {
          if (status == 200) {
            sightings.saw(LookupLane.runOf(body), shared.clock.now());
          }
          if (!loop.isShuttingDown()) {
            Runnable again = () -> probe(loop, pool, target, sightings, shared);
            var _ =
                loop.schedule(
                    again, (long) PROBE_MILLIS * shared.share.count(), TimeUnit.MILLISECONDS);
          }
        });
  }

  private void watch(Shared shared) {
    progress.accept("Warming up for " + plan.warmUpSeconds() + " s");
    shared.clock.sleepUntil(0);
    TimelineFile.OWN.note("measuring", plan.seconds() * 1_000_000L);
    meter.read();
    long rows = shared.savedRows.sum();
    long answers = shared.answered.sum();
    double before = shared.clock.now();
    for (int second = 0; second < plan.seconds(); ) {
      second = Math.min(plan.seconds(), second + PROGRESS_SECONDS);
      shared.clock.sleepUntil(second);
      double length = shared.clock.now() - before;
      long nowRows = shared.savedRows.sum();
      long nowAnswers = shared.answered.sum();
      progress.accept(
          "%4d s: %,7.0f updates/s, %,7.0f lookups/s, run %,d, %,d requests open"
              .formatted(
                  second,
                  (double) (nowRows - rows) / length,
                  (double) (nowAnswers - answers) / length,
                  shared.shownRun(),
                  shared.unanswered.sum()));
      before += length;
      rows = nowRows;
      answers = nowAnswers;
      meter.read();
    }
  }

  private boolean showsAll(Shared shared) {
    return trafficLanes.stream().noneMatch(TrafficLane::hasMore)
        && shared.unanswered.sum() == 0
        && trafficLanes.stream().allMatch(lane -> lane.lastRun() <= shared.shownRun());
  }

  private void drain(Shared shared) throws InterruptedException {
    do {
      Thread.sleep(100);
    } while (!showsAll(shared) && shared.clock.now() < plan.seconds() + DRAIN_SECONDS);
    for (ScheduledFuture<?> ticker : tickers) {
      if (ticker.isDone()) {
        throw new IllegalStateException("a sender stopped early", ticker.exceptionNow());
      }
    }
  }
}
