package meridian.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.AsyncSpace;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.graph.Origin;
import meridian.graph.OriginsCsv;
import meridian.index.ReachPage;
import meridian.index.RoadIndex;
import meridian.index.TrafficBatch;

/** Adds, removes and lists origins, and pages through what one reaches. */
final class Origins {
  private static final int USUAL_PAGE = 10_000;
  private static final int LARGEST_PAGE = 100_000;

  /** This many vertices are read at once and kept, so that their pages all come from one run. */
  private static final int SLAB_VERTICES = 1_000_000;

  private static final long KEPT_BYTES = 128 << 20;

  private static final Duration FRESH_WAIT = Duration.ofSeconds(30);
  private static final int MOST_PAUSES = 100;
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

  private record Slab(int space, String origin, long run, ReachPage reach) {
    long bytes() {
      return 1024 + 2L * Long.BYTES * reach.vertices().length;
    }
  }

  private final Link link;
  private final Charge charge;
  private final ArrayDeque<Slab> slabs = new ArrayDeque<>();

  Origins(Link link) {
    this.link = link;
    charge = link.memory().open(Use.PINS);
  }

  CompletableFuture<Response> list(Call call) {
    Space space = link.space();
    return link.admit(
        call,
        () ->
            CompletableFuture.supplyAsync(
                () -> Response.json(Map.of("origins", RoadIndex.origins(space))),
                Thread::startVirtualThread));
  }

  CompletableFuture<Response> define(Call call) {
    return change(
        call,
        (index, wanted) -> {
          var body = new ByteArrayInputStream(call.body());
          List<Origin> origins = OriginsCsv.read(body, "the request's body", index::hasVertex);
          if (origins.isEmpty()) {
            throw HttpError.badRequest("the body must have rows of origin,vertex,limit");
          }
          return TrafficBatch.ofTuples(origins.size(), wanted, i -> index.define(origins.get(i)))
              .warnedOf(OriginsCsv.warnings(origins));
        });
  }

  /** Removing an unknown origin succeeds, so that a repeated request gets the first one's reply. */
  CompletableFuture<Response> remove(Call call) {
    String name = call.path("name");
    return change(
        call, (index, wanted) -> TrafficBatch.ofTuples(1, wanted, _ -> index.remove(name)));
  }

  /** It starts from a fresh run, so that it knows the vertices of a map that was just released. */
  private CompletableFuture<Response> change(Call call, Writer.Translator translator) {
    Mirror mirror = link.mirror();
    return link.admit(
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

  private static Response receipt(Writer.Outcome outcome) {
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("run", Arrays.stream(outcome.runs()).max().orElseThrow());
    if (!outcome.warnings().isEmpty()) {
      reply.put("warnings", outcome.warnings().stream().map(TrafficBatch.Remark::reason).toList());
    }
    return Response.json(reply);
  }

  CompletableFuture<Response> reach(Call call) {
    String origin = Place.required(call, "origin");
    int size = (int) call.number("page_size", 1, LARGEST_PAGE).orElse(USUAL_PAGE);
    OptionalLong start = call.number("start", 0, Long.MAX_VALUE);
    long run = call.number("run", 0, Long.MAX_VALUE).orElse(-1);
    long place = call.number("place", 0, SLAB_VERTICES).orElse(0);
    int space = link.space().spec().id();
    Optional<Slab> kept = find(space, origin, run, (int) place, start.orElse(-1));
    if (kept.isPresent()) {
      return page(kept.get(), (int) place, size).now();
    }
    Function<MirrorView, Slab> read =
        view ->
            new Slab(
                space,
                origin,
                view.version(),
                RoadIndex.of(view).reach(origin, start, SLAB_VERTICES));
    return link.longJob(call, read).thenApply(slab -> page(keep(slab), 0, size));
  }

  private synchronized Optional<Slab> find(
      int space, String origin, long run, int place, long vertex) {
    return slabs.stream()
        .filter(slab -> slab.space() == space && slab.run() == run && slab.origin().equals(origin))
        .filter(slab -> place < slab.reach().vertices().length)
        .filter(slab -> slab.reach().vertices()[place] == vertex)
        .findAny();
  }

  private synchronized Slab keep(Slab slab) {
    long most = Math.min(KEPT_BYTES, link.memory().readersRoomBytes() / 4);
    while (!slabs.isEmpty() && charge.bytes() + slab.bytes() > most) {
      charge.add(-slabs.removeFirst().bytes());
    }
    charge.add(slab.bytes());
    slabs.add(slab);
    return slab;
  }

  private static Response page(Slab slab, int from, int size) {
    long[] vertices = slab.reach().vertices();
    int to = Math.min(vertices.length, from + size);
    Map<String, Object> reply = new LinkedHashMap<>();
    reply.put("run", slab.run());
    reply.put("vertices", Arrays.copyOfRange(vertices, from, to));
    reply.put("times", Arrays.copyOfRange(slab.reach().times(), from, to));
    OptionalLong next = to < vertices.length ? OptionalLong.of(vertices[to]) : slab.reach().next();
    next.ifPresent(vertex ->
        reply.put(
            "next",
            "/v1/reach?origin=%s&page_size=%d&start=%d&run=%d&place=%d"
                .formatted(URLEncoder.encode(slab.origin(), UTF_8), size, vertex, slab.run(), to)));
    return Response.json(reply);
  }
}
