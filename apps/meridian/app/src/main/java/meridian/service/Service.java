package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.net.Credentials;
import blackboard.web.AllowedOrigins;
import blackboard.web.Capacity;
import blackboard.web.HttpError;
import blackboard.web.Metrics;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Need;
import blackboard.wire.access.Token;
import blackboard.wire.memory.Use;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import meridian.graph.BadInputException;
import meridian.heap.HeapBudget;
import meridian.index.DataLoss;
import meridian.index.NotFoundException;
import meridian.index.NotLoadedException;
import meridian.index.OldMapException;
import meridian.index.RoadIndex;
import meridian.index.position.Box;
import org.jspecify.annotations.Nullable;

/** Meridian over HTTP. It holds only a cache, so any number may run, and any may be killed. */
public final class Service implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 8 << 20;

  /** While it arrives, and as the collector rounds it up, a body takes several times its size. */
  private static final int BODIES_HELD =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 16 / MAX_BODY_BYTES, 2, WebServer.USUAL_BODIES_HELD);

  /** The parameters by which a read chooses its run. */
  static final RouteInput FRESHNESS = RouteInput.parameters("stale", "min_run", "wait_ms");

  /** For a read of the roads, each profile of which has its own runs. */
  static final RouteInput AT_A_RUN = FRESHNESS.and(Profiles.PARAMETER);

  /**
   * How to serve.
   *
   * @param port 0 for any free one
   * @param warm whether to fill the cache ahead of the lookups
   * @param warmUp how long that may keep the service from listening
   * @param maxLag how far the answers may trail a flood of traffic before more is refused
   * @param credentials for TLS and the token, which any host but a loopback address needs
   * @param region the part of the map to hold, if not all
   * @param origins the other sites whose pages may make lookups
   * @param staleness for reads that do not say
   */
  public record Options(
      String host,
      int port,
      int threads,
      long cacheBytes,
      boolean warm,
      Duration warmUp,
      Duration maxLag,
      Optional<Credentials> credentials,
      Optional<Region> region,
      AllowedOrigins origins,
      Duration tokenLease,
      Staleness staleness) {
    public static final Duration USUAL_TOKEN_LEASE = Duration.ofHours(1);
    public static final Duration USUAL_MAX_LAG = Duration.ofSeconds(3);

    /** For a service that a command starts for its own use. */
    public static Options privately(boolean warm) {
      return new Options(
          "127.0.0.1",
          0,
          2,
          usualCacheBytes(),
          warm,
          Duration.ZERO,
          USUAL_MAX_LAG,
          Optional.empty(),
          Optional.empty(),
          AllowedOrigins.NONE,
          USUAL_TOKEN_LEASE,
          Staleness.NO);
    }

    public static long usualCacheBytes() {
      return Math.min(Runtime.getRuntime().maxMemory() * 2 / 5, mostCacheBytes());
    }

    /** The largest cache beside which this process can still work. */
    public static long mostCacheBytes() {
      return CacheFit.mostCacheBytes(Runtime.getRuntime().maxMemory());
    }
  }

  /**
   * What sizes the process's heap.
   *
   * @param heapBytes what the service may count on
   * @param follow given a measure of the cache's bytes, before anything is fetched
   * @param prepare told those bytes each time that a graph has been fetched
   */
  public record Memory(long heapBytes, Consumer<LongSupplier> follow, LongConsumer prepare) {
    private static final Memory UNSIZED =
        new Memory(Runtime.getRuntime().maxMemory(), _ -> {}, _ -> {});
  }

  private final String space;
  private final Options options;
  private final Optional<WebServer.Security> security;
  private final Optional<String> soleToken;
  private final Optional<TokenFeed> tokens;
  private final Capacity capacity;
  private final WebServer.Threads threads;
  private final SpaceLink link;
  private final Lookups lookups;
  private final Traffic traffic;
  private final Origins origins;
  private final TransitApi transit;
  private final WebServer server;

  public Service(Blackboard cluster, String space, Options options, Consumer<String> log)
      throws IOException, InterruptedException {
    this(cluster, space, options, log, Memory.UNSIZED);
  }

  public Service(
      Blackboard cluster, String space, Options options, Consumer<String> log, Memory memory)
      throws IOException, InterruptedException {
    this(cluster, space, options, log, memory, Optional.empty());
  }

  /**
   * Runs a service for the length of an action. It has the connection's rights, and any program on
   * this machine can reach its port, so it answers only the action's client.
   */
  public static int serveOnly(ToIntFunction<ServiceClient> action, Blackboard cluster, String space)
      throws IOException, InterruptedException {
    String token = Token.drawSecret();
    try (var service =
        new Service(
            cluster,
            space,
            Options.privately(false),
            _ -> {},
            Memory.UNSIZED,
            Optional.of(token))) {
      try {
        return action.applyAsInt(
            new ServiceClient(service.url(), Optional.empty(), Optional.of(token)));
      } finally {
        service.link.flushFeedAge();
      }
    }
  }

  private Service(
      Blackboard cluster,
      String space,
      Options options,
      Consumer<String> log,
      Memory memory,
      Optional<String> soleToken)
      throws IOException, InterruptedException {
    this.soleToken = soleToken;
    this.space = space;
    this.options = options;
    security = options.credentials().map(WebServer.Security::ofCluster);
    tokens =
        security.map(it -> new TokenFeed(cluster.client(), it.keyring(), options.tokenLease()));
    var heap = new HeapBudget(memory.heapBytes());
    capacity = new Capacity(heap.account, 3, log);
    threads = new WebServer.Threads(options.threads(), capacity);
    link =
        new SpaceLink(
            cluster,
            space,
            options,
            heap,
            log,
            new SpaceLink.Preparation(this::rehearse, memory.prepare()));
    lookups = new Lookups(link);
    traffic = new Traffic(link);
    origins = new Origins(link);
    var timetables = new TransitLink(cluster, space, heap, log);
    transit = new TransitApi(link, timetables, heap, options.threads());
    memory.follow().accept(() -> cachedBytes() + timetables.cachedBytes() + heap.spares.bytes());
    try {
      link.start();
      timetables.start(options.warm() && options.region().isEmpty(), options.warmUp());
      server = listen(options.host(), options.port(), routes().inSpace(space), security);
      Optional.ofNullable(link.regions()).ifPresent(regions -> regions.listensAt(url()));
    } catch (IOException | InterruptedException | RuntimeException e) {
      tokens.ifPresent(TokenFeed::close);
      transit.close();
      link.close();
      threads.close();
      throw e;
    }
  }

  private WebServer listen(
      String host, int port, Routes routes, Optional<WebServer.Security> security)
      throws IOException {
    return WebServer.start(
        new WebServer.Options(host, port, options.threads(), MAX_BODY_BYTES, security, BODIES_HELD),
        routes.onlyFor(soleToken),
        threads);
  }

  /** Gives way as soon as a real lookup comes. */
  private void rehearse(List<String> origins, Future<Long> filled) {
    var unsaved = new Traffic(link, ServiceWarmup::pretendToSave);
    long realLookups = lookups.count.sum();
    String loopback = InetAddress.getLoopbackAddress().getHostAddress();
    var ownOnly = options.credentials().map(WebServer.Security::of);
    try (WebServer stage = listen(loopback, 0, routes(new Lookups(link), unsaved), ownOnly)) {
      new ServiceWarmup(link, origins, filled, options.credentials(), stage.port())
          .run(Math.ceilDiv(options.threads(), 3), () -> lookups.count.sum() == realLookups);
    } catch (IOException _) {
      // The service works without it, only more slowly at first.
    }
  }

  private long cachedBytes() {
    return link.profiles.allLinks().mapToLong(SpaceLink::cachedBytes).sum();
  }

  public URI url() {
    return URI.create(server.url());
  }

  private Routes routes(Lookups lookups, Traffic traffic) {
    return new Routes()
        .get(
            "/v1/route",
            Need.READ,
            AT_A_RUN.and("origin", "from", "to", "radius", "path", "geometry"),
            lookups::route)
        .post(
            "/v1/routes",
            Need.READ,
            AT_A_RUN.and("radius").andBody(),
            new Batches(link, lookups.count)::routes)
        .post(
            "/v1/traffic",
            Need.WRITE,
            RouteInput.BODY.and("add", SentAt.PARAMETER, FeedPlace.PARAMETER, Profiles.PARAMETER),
            traffic::postWeights)
        .get("/v1/status", Need.MONITOR, _ -> status())
        .translating(Service::translate);
  }

  Routes routes() {
    RouteInput profile = RouteInput.parameters(Profiles.PARAMETER);
    Routes routes =
        routes(lookups, traffic)
            .post(
                "/v1/speeds",
                Need.WRITE,
                RouteInput.BODY.and(
                    "ttl",
                    "observed_at",
                    "by",
                    SentAt.PARAMETER,
                    FeedPlace.PARAMETER,
                    Profiles.PARAMETER),
                traffic::postSpeeds)
            .get("/v1/traffic", Need.READ, AT_A_RUN.and("start", Cursors.MAP), traffic::changes)
            .get(
                "/v1/reach",
                Need.READ,
                AT_A_RUN.and("origin", "page_size", "start", "run", "place", Cursors.MAP),
                origins::reach)
            .get(
                "/v1/regions",
                Need.MONITOR,
                RouteInput.parameters("at"),
                call -> RegionList.get(call, link))
            .get("/v1/origins", Need.READ, profile, origins::list)
            .post("/v1/origins", Need.WRITE, profile.andBody(), origins::define)
            .delete("/v1/origins/{name}", Need.WRITE, profile, origins::remove)
            .get("/health", Need.NO_TOKEN, _ -> Response.json(Map.of("healthy", true)).now())
            .get("/ready", Need.NO_TOKEN, _ -> ready())
            .metrics("meridian_", Need.MONITOR, _ -> metrics().now());
    var tables = new TableReplies(link);
    TableApi.addTo(routes, tables);
    Sectors.addTo(routes, link);
    FeedEnds.addTo(routes, link);
    Incidents.addTo(routes, AT_A_RUN, link);
    IsochroneApi.addTo(routes, link, transit);
    transit.addTo(routes);
    MapPage.addTo(routes, link);
    new OsrmApi(link, tables, lookups.count).addTo(routes);
    return routes.allowing(options.origins());
  }

  private boolean servesTimetablesAlone() {
    return link.hasNoSpace() && transit.isServing();
  }

  private CompletableFuture<Response> status() {
    return transit
        .status()
        .filter(_ -> link.hasNoSpace())
        .map(it -> {
          Map<String, Object> status = new LinkedHashMap<>(it);
          status.keySet().retainAll(List.of("run", "failed_tasks", "needs_rebuild"));
          status.put("transit", it);
          return Response.json(status).now();
        })
        .orElseGet(() -> link.latest().compute(this::status));
  }

  private Response status(MirrorView view) {
    RoadIndex index = RoadIndex.of(view);
    Map<String, Object> status = new LinkedHashMap<>();
    status.put("run", view.version());
    status.put("failed_tasks", view.parked());
    status.put("needs_rebuild", DataLoss.affects(view));
    status.put("map", index.isMap());
    status.put("vertices", index.vertexCount());
    status.put("edges", index.edgeCount());
    index.bounds().ifPresent(box -> status.put("bounds", degrees(box)));
    status.put("warm", link.isWarm());
    options.region().ifPresent(region -> status.put("region", region.toString()));
    link.warning().ifPresent(warning -> status.put("warning", warning));
    transit.status().ifPresent(it -> status.put("transit", it));
    Map<String, Object> profiles = link.profiles.status(view);
    if (!profiles.isEmpty()) {
      status.put("profiles", profiles);
    }
    status.put("space", space);
    status.put("space_id", view.space().id());
    status.put("accepted_losses", view.space().lossesBefore(view.version()));
    status.put("clock_ms", System.currentTimeMillis());
    status.put(FeedPlace.IS_TAKEN, true);
    status.put("cluster", link.clusterId());
    status.put("pid", ProcessHandle.current().pid());
    status.put("cpu_seconds", cpuSeconds());
    return Response.json(status);
  }

  static List<Double> degrees(Box box) {
    return List.of(box.west() / 1e6, box.south() / 1e6, box.east() / 1e6, box.north() / 1e6);
  }

  private CompletableFuture<Response> ready() {
    if (servesTimetablesAlone()) {
      return Response.json(Map.of("ready", true)).now();
    }
    if (!link.isWarm()) {
      throw HttpError.unavailable(
          link.trouble().orElse("no graph is loaded, or the cache is still warming up"));
    }
    Optional<String> refusal = link.profiles.refusalOfFeed();
    if (refusal.isPresent()) {
      throw HttpError.unavailable(refusal.get());
    }
    // It fails if the service could not even answer from its cache.
    var _ = link.mirror().latest();
    if (link.isLeftBehind()) {
      throw HttpError.unavailable("this service is seconds behind, and another is up to date");
    }
    return Response.json(Map.of("ready", true)).now();
  }

  private Response metrics() {
    var metrics = new Metrics();
    metrics.counter("meridian_lookups", "Route lookups received.", lookups.count.sum());
    metrics.counter(
        "meridian_long_searches", "Requests moved to a search thread.", link.longSearchCount());
    metrics.counter("meridian_traffic_rows", "Traffic rows saved.", traffic.savedRows.sum());
    link.feedAge.addTo(metrics);
    transit.addTo(metrics);
    metrics.gauge(
        "meridian_waiting_requests", "Requests waiting for the cluster.", link.waitingCount());
    metrics.gauge(
        "meridian_http_threads",
        "Threads that serve the busy connections.",
        threads.workingCount());
    metrics.gauge("meridian_cache_bytes", "The size of the cache.", cachedBytes());
    metrics.gauge(
        "meridian_ready",
        "1 once the cache is warm.",
        (link.isWarm() && link.profiles.refusalOfFeed().isEmpty()) || servesTimetablesAlone()
            ? 1
            : 0);
    for (Use use : List.of(Use.TUPLES, Use.VERSIONS, Use.PINS, Use.REPLIES)) {
      metrics.gauge(
          "meridian_memory_bytes",
          "Memory charged: maps and timetables, walks and days worked out, reach sets, and requests.",
          Labels.of("use", use == Use.VERSIONS ? "spares" : use.label()),
          capacity.memory().heldBytes(use));
    }
    Regions regions = link.regions();
    if (regions != null) {
      metrics.counter(
          "meridian_forwarded_lookups",
          "Lookups sent on to another region.",
          regions.forwarded.sum());
      metrics.counter(
          "meridian_covered_lookups",
          "Lookups of another region answered here, from fetched rows.",
          regions.covered.sum());
      metrics.counter(
          "meridian_unshared_runs",
          "Runs that were answered from before every region had them.",
          regions.lonelyRunCount());
      metrics.gauge(
          "meridian_peers_up",
          "Other regional services that answer.",
          regions.peers().stream().filter(Peer::isUp).count());
    }
    capacity.addTo(metrics, "meridian_");
    security.ifPresent(it -> it.addTo(metrics, "meridian_"));
    metrics.counter("process_cpu_seconds", "Processor time used.", cpuSeconds());
    if (link.isWarm()) {
      MirrorView view = link.latest();
      metrics.gauge("meridian_run", "The last finished run that is known here.", view.version());
      metrics.gauge(
          "meridian_followed_partitions",
          "Partitions that push each run to this service.",
          link.mirror().followedPartitionCount());
    }
    metrics.gauge(
        "meridian_failed_tasks",
        "Tasks that have failed, in the spaces of the maps and the timetables.",
        link.profiles.failedTasks() + transit.health().failedTasks());
    metrics.gauge(
        "meridian_unreadable_spaces",
        "Maps and timetables that are loaded, and that this service cannot open.",
        link.profiles.allLinks().filter(it -> it.refusal().isPresent()).count()
            + transit.refusal().stream().count());
    metrics.gauge(
        "meridian_needs_rebuild",
        "1 while lookups are refused after an accepted loss of data.",
        link.profiles.allLinks().anyMatch(SpaceLink::needsRebuild)
                || transit.health().needsRebuild()
            ? 1
            : 0);
    return metrics.response();
  }

  private static double cpuSeconds() {
    Duration used = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return (double) used.toMillis() / 1000;
  }

  static @Nullable HttpError translate(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CompletionException e when e.getCause() != null -> translate(e.getCause());
      case BadInputException _ -> HttpError.badRequest(message);
      case NotFoundException e -> new HttpError(404, e.code(), message);
      case OldMapException _ -> new HttpError(409, "reload_map", message);
      case NotLoadedException _ -> new HttpError(503, "not_loaded", message);
      case BlackboardException.Refused e ->
          switch (e.reason()) {
            case INVALID -> HttpError.badRequest(message);
            case FORBIDDEN -> HttpError.unavailable("the cluster refuses this service: " + message);
            case TOO_LARGE -> HttpError.tooLarge(message);
            case BUSY, FULL -> HttpError.busy(message).retryingAfter(e.retryAfter());
            case NOT_FOUND, UNAVAILABLE, EXPIRED -> HttpError.unavailable(message);
          };
      case BlackboardException.Unknown _ ->
          HttpError.unavailable(message + "; send it again with the same Idempotency-Key");
      default -> null;
    };
  }

  /** Completes, with the reason, once the service's token has ended or its release is too old. */
  public CompletableFuture<String> barred() {
    return tokens.map(it -> it.ownTokenEnded).orElse(link.barred);
  }

  @Override
  public void close() {
    tokens.ifPresent(TokenFeed::close);
    threads.close();
    origins.close();
    transit.close();
    link.close();
  }
}
