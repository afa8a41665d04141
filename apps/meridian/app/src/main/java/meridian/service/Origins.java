package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.AsyncSpace;
import blackboard.client.Mirror;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.memory.Use;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.graph.Columns;
import meridian.graph.Origin;
import meridian.graph.OriginsCsv;
import meridian.index.ReachPage;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.traffic.TrafficBatch;

/** Adds, removes and lists origins, and pages through what one reaches. */
final class Origins implements AutoCloseable {
  private static final int USUAL_PAGE = 10_000;
  private static final int LARGEST_PAGE = 100_000;

  /** This many vertices are read at once and kept, so that their pages all come from one run. */
  private static final int SLAB_VERTICES = 1_000_000;

  /** An origin of a few bytes takes half a kilobyte on its way to the cluster. */
  private static final long MOST_AT_ONCE = Runtime.getRuntime().maxMemory() / 8 / 512;

  private static final long KEPT_BYTES = 128 << 20;

  /** It is short, since lists that wait for room are on the heap already. */
  private static final Duration ROOM_WAIT = Duration.ofSeconds(5);

  private static final Duration FRESH_WAIT = Duration.ofSeconds(30);
  private static final int MOST_PAUSES = 100;
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

  private final SpaceLink link;
  private final KeptSets kept;
  private final Map<SpaceLink, SharedRead<Response>> listings = new ConcurrentHashMap<>();

  Origins(SpaceLink link) {
    this.link = link;
    long bytes = Math.min(KEPT_BYTES, link.memory().readersLimitBytes() / 4);
    kept = new KeptSets(link.memory().open(Use.PINS), bytes, Columns.TEMPORARY.folder());
  }

  /**
   * It holds no room while it waits for the cluster, since stale lookups need that in an outage.
   */
  CompletableFuture<Response> list(HttpCall call) {
    return link.profiles.on(
        call, own -> list(call, listings.computeIfAbsent(own, Origins::listing)));
  }

  private static SharedRead<Response> listing(SpaceLink link) {
    return new SharedRead<>(
        () -> Response.json(Map.of("origins", Standings.origins(link.space()))));
  }

  private CompletableFuture<Response> list(HttpCall call, SharedRead<Response> listing) {
    return link.admit(
        call,
        () ->
            call.whileConnected(listing.next())
                .thenComposeAsync(
                    reply -> call.reserve(reply.body().length, ROOM_WAIT).thenApply(_ -> reply),
                    call.executor()));
  }

  CompletableFuture<Response> define(HttpCall call) {
    return change(
        call,
        (index, wanted) -> {
          var body = new ByteArrayInputStream(call.body());
          List<Origin> origins =
              OriginsCsv.read(body, "the request's body", index::hasVertex, Origins::requireFew);
          if (origins.isEmpty()) {
            throw HttpError.badRequest("the body must have rows of origin,vertex,limit");
          }
          index.prefetch(origins);
          return TrafficBatch.ofTuples(origins.size(), wanted, i -> index.define(origins.get(i)))
              .warnedOf(OriginsCsv.warnings(origins));
        });
  }

  private static void requireFew(int origins) {
    if (origins > MOST_AT_ONCE) {
      throw HttpError.tooLarge(
          "this service's heap allows %,d origins in a request; send it in parts"
              .formatted(MOST_AT_ONCE));
    }
  }

  /** Removing an unknown origin succeeds, so that a repeated request gets the first one's reply. */
  CompletableFuture<Response> remove(HttpCall call) {
    String name = call.path("name");
    return change(
        call, (index, wanted) -> TrafficBatch.ofTuples(1, wanted, _ -> index.remove(name)));
  }

  private CompletableFuture<Response> change(HttpCall call, Writer.Translator translator) {
    return link.profiles.on(call, own -> change(call, own, translator));
  }

  /** It starts from a fresh run, so that it knows the vertices of a map that was just released. */
  private static CompletableFuture<Response> change(
      HttpCall call, SpaceLink link, Writer.Translator translator) {
    Mirror mirror = link.mirror();
    return link.admitChange(
        call,
        () ->
            mirror
                .fresh(FRESH_WAIT)
                .thenCompose(_ -> giveWay(mirror, MOST_PAUSES))
                .thenCompose(_ -> link.write(call, true, translator, AsyncSpace::write))
                .thenApply(Origins::receipt));
  }

  /** A change of an origin puts off a switch of maps, so it waits a little for one that is due. */
  private static CompletableFuture<Void> giveWay(Mirror mirror, int pauses) {
    return mirror
        .latest()
        .compute(view -> RoadIndex.releases(view).isSwitchDue(view.version()))
        .thenCompose(due ->
            due && pauses > 0
                ? CompletableFuture.runAsync(() -> {}, AFTER_A_PAUSE)
                    .thenCompose(_ -> giveWay(mirror, pauses - 1))
                : CompletableFuture.completedFuture(null));
  }

  /** The reply to a change that has one run. */
  static Response receipt(Writer.Outcome outcome) {
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("run", Arrays.stream(outcome.runs()).max().orElseThrow());
    if (!outcome.warnings().isEmpty()) {
      reply.put("warnings", outcome.warnings().stream().map(TrafficBatch.Remark::reason).toList());
    }
    return Response.json(reply);
  }

  CompletableFuture<Response> reach(HttpCall call) {
    return link.profiles.on(call, own -> reach(call, own));
  }

  private CompletableFuture<Response> reach(HttpCall call, SpaceLink link) {
    String origin = Place.required(call, "origin");
    int size = (int) call.number("page_size", 1, LARGEST_PAGE).orElse(USUAL_PAGE);
    OptionalLong start = call.number("start", 0, Long.MAX_VALUE);
    OptionalLong run = call.number("run", 0, Long.MAX_VALUE);
    int place = (int) call.number("place", 0, SLAB_VERTICES).orElse(0);
    int space = link.space().spec().id();
    var asked =
        new KeptSets.Name(space, call.query(Cursors.MAP).orElse(""), origin, run.orElse(-1));
    Optional<ReachPage> later = kept.page(asked, place, start.orElse(-1), size);
    if (later.isPresent()) {
      return reply(call, asked, later.get(), place, size).now();
    }
    Cursors cursors = link.cursors();
    return link.longJob(
        call,
        view -> {
          cursors.requireSameMap(call, run, view);
          var set = new KeptSets.Name(space, cursors.mapOf(view), origin, view.version());
          ReachPage whole = RoadIndex.of(view).reach(origin, start, SLAB_VERTICES);
          return reply(call, set, kept.begin(set, whole, size), 0, size);
        });
  }

  private static Response reply(
      HttpCall call, KeptSets.Name set, ReachPage page, int place, int size) {
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("run", set.run());
    reply.put("vertices", page.vertices());
    reply.put("times", page.times());
    String origin = URLEncoder.encode(set.origin(), UTF_8);
    page.next()
        .ifPresent(vertex ->
            reply.put(
                "next",
                "/v1/reach?origin=%s&page_size=%d&start=%d&run=%d&place=%d"
                        .formatted(origin, size, vertex, set.run(), place + page.vertices().length)
                    + Cursors.parameter(set.map())
                    + Profiles.parameterOf(call)));
    return Response.json(reply);
  }

  @Override
  public void close() {
    kept.close();
  }
}
