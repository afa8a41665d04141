package blackboard.node.http;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.ClientSettings;
import blackboard.core.agent.Readings;
import blackboard.net.Address;
import blackboard.net.Credentials;
import blackboard.node.data.Documents;
import blackboard.web.Capacity;
import blackboard.web.HttpError;
import blackboard.web.Metrics;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.web.WebServer;
import blackboard.wire.access.Grants;
import blackboard.wire.access.Need;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.memory.Account;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP service: every route, and how the client's failures become replies. */
public final class NodeHttp implements AutoCloseable {
  /** How long a request is retried before it gets 503, which is less than most callers wait. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Parsed, a body takes several times its size, and a small node's heap has little to spare. */
  private static final int MAX_BODY_BYTES = Math.clamp(HEAP_BYTES / 64, 1 << 20, 16 << 20);

  private static final int BLOCKING_THREADS = 8;
  private static final String SPACE = "/v1/spaces/{space}";
  private static final String TUPLES = SPACE + "/tuples/{type}";
  private static final RouteInput WAIT = RouteInput.parameters("wait_ms");
  private static final RouteInput AWAIT = RouteInput.parameters("wait_ms", SpaceCall.GOAL);

  /** {@link SpaceCall#match} refuses a name that is neither an option nor a field. */
  private static final RouteInput TEMPLATE = RouteInput.ANY_PARAMETERS;

  private final int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
  private final ExecutorService workers = pool("http-json", threads);
  private final ExecutorService mayBlock = pool("http-wait", BLOCKING_THREADS);
  private final Rationing rationing;
  private final Capacity capacity;
  private final Blackboard cluster;
  private final OpenSpaces spaces;
  private final Optional<WebServer.Security> security;
  private final Routes routes;
  private final WebServer server;
  private volatile Supplier<CompletableFuture<Optional<Diagnosis>>> status =
      () -> CompletableFuture.completedFuture(Optional.empty());

  private volatile Supplier<CompletableFuture<Optional<Readings>>> readings =
      () -> CompletableFuture.completedFuture(Optional.empty());

  private volatile LongSupplier lateReturns = () -> 0;
  private volatile Runnable syncLog = () -> {};

  private NodeHttp(
      Address listen,
      String node,
      Optional<Credentials> credentials,
      Capacity capacity,
      Consumer<String> log)
      throws IOException {
    this.capacity = capacity;
    rationing = new Rationing(capacity.memory(), TIMEOUT);
    var usual = ClientSettings.DEFAULT;
    var settings =
        new ClientSettings(
            TIMEOUT.toMillis(),
            usual.silenceMillis(),
            Math.min(usual.pendingBytes(), HEAP_BYTES / 16),
            HEAP_BYTES / 16);
    cluster = Blackboard.open(node, credentials, settings);
    spaces = new OpenSpaces(cluster.client());
    security = credentials.map(WebServer.Security::ofCluster);
    var admin =
        new SpaceAdmin(
            cluster,
            token -> Blackboard.open(node, credentials.map(it -> it.withToken(token)), settings),
            mayBlock,
            line -> {
              log.accept(line);
              syncLog.run();
            });
    routes = routes(admin);
    try {
      server =
          WebServer.start(
              new WebServer.Options(
                  listen.host(), listen.port(), threads, MAX_BODY_BYTES, security),
              routes,
              capacity);
    } catch (IOException e) {
      cluster.close();
      throw e;
    }
  }

  /** Starts to serve, as a client of the node at {@code nodeAddress}, which need not be up yet. */
  public static NodeHttp start(
      Address listen,
      String nodeAddress,
      Optional<Credentials> credentials,
      Account memory,
      Consumer<String> log)
      throws IOException {
    // The node's own port has a quarter of the connections too.
    return new NodeHttp(listen, nodeAddress, credentials, new Capacity(memory, 2, log), log);
  }

  /** Has each change to a space wait, until this job has synced the line that names its caller. */
  public void syncLogWith(Runnable sync) {
    syncLog = sync;
  }

  private static ExecutorService pool(String name, int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().name(name + "-", 0).daemon().factory());
  }

  private Routes routes(SpaceAdmin admin) {
    var monitoring =
        new Monitoring(cluster.client(), () -> status.get(), () -> readings.get(), workers);
    var survey = new Survey(cluster.client(), workers);
    return new Routes()
        .translating(NodeHttp::translate)
        .post(TUPLES, Need.WRITE, RouteInput.BODY, inSpace(TupleVerbs::write))
        .get(TUPLES, Need.READ, TEMPLATE, inSpace(TupleVerbs::read))
        .delete(TUPLES, Need.WRITE, TEMPLATE, makingRoom(TupleVerbs::remove))
        .post(TUPLES + "/take", Need.WRITE, TEMPLATE, makingRoom(TupleVerbs::take))
        .get(TUPLES + "/count", Need.READ, TEMPLATE, inSpace(TupleVerbs::count))
        .get(TUPLES + "/explain", Need.READ, TEMPLATE, inSpace(TupleVerbs::explain))
        .post(TUPLES + "/lease", Need.WRITE, TEMPLATE, makingRoom(TupleVerbs::lease))
        .post(
            SPACE + "/leases/complete",
            Need.WRITE,
            RouteInput.BODY,
            makingRoom(TupleVerbs::completeMany))
        .post(
            SPACE + "/leases/renew",
            Need.WRITE,
            RouteInput.BODY.and("lease_ms"),
            makingRoom(TupleVerbs::renewMany))
        .post(
            SPACE + "/leases/release",
            Need.WRITE,
            RouteInput.BODY,
            makingRoom(TupleVerbs::releaseMany))
        .post(
            SPACE + "/leases/{lease}/complete",
            Need.WRITE,
            RouteInput.BODY,
            makingRoom(TupleVerbs::complete))
        .post(
            SPACE + "/leases/{lease}/renew",
            Need.WRITE,
            RouteInput.parameters("lease_ms"),
            makingRoom(TupleVerbs::renew))
        .post(SPACE + "/leases/{lease}/release", Need.WRITE, makingRoom(TupleVerbs::release))
        .post(TUPLES + "/watch", Need.READ, TEMPLATE, inSpace(TupleVerbs::watch))
        .get(SPACE + "/watches/{cursor}", Need.READ, WAIT, inSpace(TupleVerbs::poll))
        .delete(SPACE + "/watches/{cursor}", Need.READ, makingRoom(TupleVerbs::unwatch))
        .post(SPACE + "/await", Need.READ, AWAIT, inSpace(TupleVerbs::await))
        .post(
            SPACE + "/queries/{query}",
            Need.READ,
            RouteInput.BODY.and(SpaceCall.GOAL),
            inSpace(to -> TupleVerbs.query(to, mayBlock)))
        .get(
            SPACE + "/parked",
            Need.READ,
            RouteInput.parameters("max_tasks"),
            inSpace(TupleVerbs::parked))
        .post(
            SPACE + "/parked/{task}/retry", Need.WRITE, inSpace(to -> TupleVerbs.unpark(to, false)))
        .post(
            SPACE + "/parked/{task}/discard",
            Need.WRITE,
            makingRoom(to -> TupleVerbs.unpark(to, true)))
        .get(
            SPACE + "/in-doubt",
            Need.READ,
            RouteInput.parameters("max_tuples"),
            inSpace(TupleVerbs::inDoubt))
        .post(
            SPACE + "/in-doubt/{tuple}/return",
            Need.WRITE,
            inSpace(to -> TupleVerbs.resolve(to, false)))
        .post(
            SPACE + "/in-doubt/{tuple}/discard",
            Need.WRITE,
            makingRoom(to -> TupleVerbs.resolve(to, true)))
        .get("/v1/spaces", Need.ANY_TOKEN, admin::list)
        .get(SPACE, Need.MONITOR, inSpace(to -> to.reply(Documents.program(to.space())).now()))
        .put(
            SPACE,
            Need.ADMIN,
            RouteInput.parameters(
                    "partitions", "replicas", "traced", "source", "keep_fields", "expire_rows")
                .andBody(),
            admin::deploy)
        .delete(SPACE, Need.ADMIN, admin::drop)
        .post(
            SPACE + "/rollback",
            Need.ADMIN,
            RouteInput.parameters("revision", "hide_tuples", "keep_fields", "expire_rows"),
            admin::rollback)
        .post(SPACE + "/rules/{rule}/pause", Need.ADMIN, call -> admin.pause(call, true))
        .post(SPACE + "/rules/{rule}/resume", Need.ADMIN, call -> admin.pause(call, false))
        .get(SPACE + "/stats", Need.MONITOR, inSpace(Monitoring::stats))
        .get("/v1/cluster", Need.ANY_TOKEN, survey::cluster)
        .get("/v1/cluster/map", Need.ANY_TOKEN, survey::map)
        .get("/health", Need.NO_TOKEN, monitoring::health)
        .get("/ready", Need.NO_TOKEN, monitoring::readiness)
        .metrics(
            "blackboard_",
            Need.ANY_TOKEN,
            call -> monitoring.metrics(call).thenApply(this::withProcessMetrics))
        .get("/", Need.ANY_TOKEN, RouteInput.ANY_PARAMETERS, asset("dashboard.html"))
        .get("/dashboard.css", Need.ANY_TOKEN, asset("dashboard.css"))
        .get("/dashboard.js", Need.ANY_TOKEN, asset("dashboard.js"))
        .get("/graph.js", Need.ANY_TOKEN, asset("graph.js"))
        .get("/parked.js", Need.ANY_TOKEN, asset("parked.js"))
        .get("/tuples.js", Need.ANY_TOKEN, asset("tuples.js"))
        .get("/page.js", Need.ANY_TOKEN, asset("page.js"));
  }

  private Response withProcessMetrics(Response others) {
    var metrics = new Metrics();
    capacity.addTo(metrics, "blackboard_");
    security.ifPresent(it -> it.addTo(metrics, "blackboard_"));
    metrics.counter(
        "blackboard_late_returns",
        "Tuples that takers gave back to leaders here after their takes had become final.",
        Labels.EMPTY,
        lateReturns.getAsLong());
    return metrics.after(others);
  }

  private static Routes.Handler asset(String file) {
    return _ -> Response.page(NodeHttp.class, file).now();
  }

  private Routes.Handler inSpace(Function<SpaceCall, CompletableFuture<Response>> verb) {
    return inSpace(verb, false);
  }

  private Routes.Handler inSpace(
      Function<SpaceCall, CompletableFuture<Response>> verb, boolean makesRoom) {
    return call ->
        rationing.serve(
            call,
            makesRoom,
            room ->
                spaces.use(
                    call.path("space"),
                    call.grant().orElseThrow(),
                    call.executor(),
                    open ->
                        verb.apply(
                            new SpaceCall(
                                call,
                                open.space()
                                    .charging(room)
                                    .checking(call::requireTimely)
                                    .until(call::isGivenUp, call::isInDoubt),
                                open.json(),
                                workers))));
  }

  /** For a verb that gives tuples up, or settles a take. */
  private Routes.Handler makingRoom(Function<SpaceCall, CompletableFuture<Response>> verb) {
    return inSpace(verb, true);
  }

  static @Nullable HttpError translate(Throwable failure) {
    return switch (failure) {
      case Refused refused when refused.isLocal() ->
          HttpError.unavailable(
              "this node cannot serve it, so try another: " + refused.getMessage());
      case Refused refused -> {
        HttpError error =
            refusal(refused.reason(), refused.getMessage()).retryingAfter(refused.retryAfter());
        yield refused.goal().map(goal -> error.with("goal", goal)).orElse(error);
      }
      case Unknown unknown ->
          new HttpError(
                  unknown.reason() == Reason.BUSY ? 429 : 503,
                  "outcome_unknown",
                  unknown.getMessage() + "; it may or may not have happened" + adviceOn(unknown))
              .retryingAfter(unknown.retryAfter());
      default -> null;
    };
  }

  private static String adviceOn(Unknown unknown) {
    return switch (unknown.reason()) {
      // Keys go with their space, and a restored space of the same name may hold the change.
      case NOT_FOUND ->
          ", so look for it before you repeat it, since a restored space knows no earlier key";
      case INVALID -> ", and a repeat with the same Idempotency-Key is safe but may end alike";
      default -> ", so repeat it with the same Idempotency-Key";
    };
  }

  private static HttpError refusal(Reason reason, String message) {
    return switch (reason) {
      case INVALID -> HttpError.badRequest(message);
      case NOT_FOUND -> HttpError.notFound(message);
      case EXPIRED -> new HttpError(404, "expired", message);
      case FORBIDDEN -> HttpError.forbidden(message);
      case TOO_LARGE -> HttpError.tooLarge(message);
      case BUSY -> HttpError.busy(message);
      case FULL -> new HttpError(503, "full", message);
      case UNAVAILABLE -> HttpError.unavailable(message);
    };
  }

  /** Lets it see the map of the node in this process, rather than ask for it with each request. */
  public void useMapOf(Supplier<Optional<ClusterMap>> node) {
    spaces.trust(node);
  }

  /** Accepts these named tokens from now on, and no others. */
  public void accept(Grants grants) {
    security.ifPresent(it -> it.keyring().update(grants));
  }

  /** Until this is called, the node is reported as alive but not ready. */
  public void useStatusOf(Supplier<CompletableFuture<Optional<Diagnosis>>> node) {
    status = node;
  }

  public void useReadingsOf(Supplier<CompletableFuture<Optional<Readings>>> node) {
    readings = node;
  }

  public void useLateReturnsOf(LongSupplier node) {
    lateReturns = node;
  }

  List<String> routeNames() {
    return routes.names();
  }

  public String url() {
    return server.url();
  }

  /** Refuses takes from now on, and waits until those under way are answered or have gone back. */
  public void stopTaking() {
    cluster.stopTaking();
  }

  @Override
  public void close() {
    stopTaking();
    server.close();
    cluster.close();
    workers.shutdown();
    mayBlock.shutdown();
  }
}
