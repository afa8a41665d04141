package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Metrics;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.heap.HeapBudget;
import meridian.rules.transit.Message;
import meridian.rules.transit.TripReport;
import meridian.transit.gtfs.RealtimeMessage;
import meridian.transit.gtfs.RealtimeMessage.Rejection;
import meridian.transit.network.Intake;
import meridian.transit.network.Live;
import meridian.transit.network.Part;
import meridian.transit.store.ReportsRoom;
import meridian.transit.store.TransitHealth;
import meridian.transit.store.TransitSpace;
import meridian.transit.street.Tiles;

/** Answers {@code /v1/journeys} and {@code /v1/gtfs-rt}, on threads that no route needs. */
final class TransitApi implements AutoCloseable {
  private static final int USUAL_TTL_SECONDS = 600;
  private static final int LONGEST_NAME = 200;

  /** How much more heap a message takes once it is decoded. */
  private static final long BODY_COPIES = 16;

  /** What a search that reaches a berth keeps of it, there and back. */
  private static final long BERTH_BYTES = 256;

  private static final long FEW_BYTES = 1 << 20;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** A message that has been checked against one run. */
  private record Checked(
      List<Message.Entity> entities, int accepted, List<Rejection> rejected, long bytes) {}

  private final SpaceLink roads;
  private final TransitLink link;
  private final ExecutorService searches;
  private final ExecutorService writes;
  private final Tiles tiles;
  private final LongAdder journeyCount = new LongAdder();
  private final LongAdder reportCount = new LongAdder();
  private volatile long lastMessageMillis;

  TransitApi(SpaceLink roads, TransitLink link, HeapBudget heap, int threads) {
    tiles = new Tiles(heap.spares);
    this.roads = roads;
    this.link = link;
    searches = pool("journey", threads);
    writes = pool("gtfs-rt", 2);
  }

  private static ExecutorService pool(String name, int threads) {
    return Executors.newFixedThreadPool(threads, Thread.ofPlatform().daemon().name(name).factory());
  }

  void addTo(Routes routes) {
    routes
        .get("/v1/journeys", Need.READ, JourneyRequest.INPUT, this::journeys)
        .post(
            "/v1/gtfs-rt", Need.WRITE, RouteInput.BODY.and("feed", "timetable", "ttl"), this::post);
  }

  private CompletableFuture<Response> journeys(HttpCall call) {
    var request = new JourneyRequest(call);
    journeyCount.increment();
    return search(call, request.drives(), request.drives(), request::answer);
  }

  CompletableFuture<Response> reach(HttpCall call) {
    var request = new TransitReach(call);
    return search(call, request.drives(), true, request::answer);
  }

  /**
   * Runs a search at the run that it asks for.
   *
   * @param needsTraffic whether the roads must be fresh too; no traffic changes a walk
   * @param isLarge whether it needs the room of a long job
   */
  private CompletableFuture<Response> search(
      HttpCall call, boolean needsTraffic, boolean isLarge, Function<Surroundings, Response> body) {
    Freshness wanted = roads.freshness(call);
    return roads.admit(
        call,
        () -> {
          CompletableFuture<Optional<MirrorView>> traffic =
              needsTraffic && !(wanted.stale() && roads.trouble().isPresent())
                  ? traffic(call, wanted).thenApply(Optional::of)
                  : CompletableFuture.completedFuture(Optional.empty());
          CompletableFuture<?> ready = traffic;
          long bytes =
              (isLarge ? LongJobs.JOB_BYTES : 0)
                  + BERTH_BYTES
                      * link.latest()
                          .map(it -> it.network.berths.count() + it.network.seats.count())
                          .orElse(0);
          if (bytes > FEW_BYTES) {
            ready = ready.thenCompose(_ -> call.reserve(bytes, LongJobs.PATIENCE));
          }
          return ready
              .thenCompose(_ -> link.at(call, wanted))
              .thenComposeAsync(
                  served -> search(call, served.live(), traffic.join(), body), searches);
        });
  }

  private CompletableFuture<MirrorView> traffic(HttpCall call, Freshness wanted) {
    return roads.withSharedTraffic(
        call,
        wanted,
        wanted.stale()
            ? CompletableFuture.completedFuture(roads.mirror().latest())
            : call.whileConnected(roads.mirror().fresh(wanted.patience())));
  }

  private CompletableFuture<Response> search(
      HttpCall call, Live live, Optional<MirrorView> due, Function<Surroundings, Response> body) {
    if (call.isGivenUp()) throw HttpError.unavailable("the client hung up");
    Optional<String> refusal = roads.refusal();
    if (refusal.isPresent())
      throw HttpError.unavailable("the map cannot be read: " + refusal.get());
    if (roads.trouble().isPresent()) return body.apply(Surroundings.withoutMap(live)).now();
    MirrorView latest = roads.mirror().latest();
    CompletableFuture<Optional<Profiles.Member>> foot = roads.profiles.foot(latest);
    Function<Optional<Profiles.Member>, CompletableFuture<Response>> search =
        found -> {
          MirrorView now = roads.mirror().latest();
          return search(
              live,
              due.map(it -> roads.newer(now, it)).orElse(now),
              found.map(it -> it.link().latest()),
              body);
        };
    return foot.isDone() ? foot.thenCompose(search) : foot.thenComposeAsync(search, searches);
  }

  /** A miss in either view starts the search again, on a thread where both may wait. */
  private CompletableFuture<Response> search(
      Live live,
      MirrorView map,
      Optional<MirrorView> paths,
      Function<Surroundings, Response> body) {
    var work = map.hold(new CompletableFuture<Boolean>());
    var _ = paths.map(view -> view.hold(work));
    return map.compute(view ->
            body.apply(Surroundings.of(live, view, paths.map(it -> it.waitingLike(view)), tiles)))
        .whenComplete((_, _) -> work.complete(true));
  }

  private CompletableFuture<Response> post(HttpCall call) {
    String feed = call.query("feed").orElse("");
    if (feed.length() > LONGEST_NAME) {
      throw HttpError.badRequest("a feed's name has at most " + LONGEST_NAME + " characters");
    }
    int ttl =
        (int) call.number("ttl", 1, TimedWrites.LONGEST_TTL_SECONDS).orElse(USUAL_TTL_SECONDS);
    var _ = call.idempotencyKey();
    return roads.admitChange(
        call,
        () ->
            reserveFor(call)
                .thenApplyAsync(
                    _ -> RealtimeMessage.parse(call.body(), roads.clock.epochMillis() / 1000),
                    writes)
                .thenCompose(message ->
                    link.atLastFinished(call, PATIENCE)
                        .thenComposeAsync(at -> post(call, message, feed, ttl, at, false), writes))
                .thenApply(this::receipt));
  }

  private CompletableFuture<MessageWriter.Reply> post(
      HttpCall call,
      RealtimeMessage message,
      String feed,
      int ttl,
      TransitLink.Served served,
      boolean isFresh) {
    var writer = new MessageWriter(call, served.source().space);
    List<Part> parts = partsFor(call, feed, served.live());
    if (parts.isEmpty()) {
      String name = Numbers.shown(call.query("timetable").orElse(""));
      return writer.refuse(new HttpError(404, "unknown_timetable", "unknown timetable " + name));
    }
    var head =
        new Message(
            TransitSpace.hash(feed), message.isFull(), roads.clock.epochMillis(), ttl, List.of());
    // The rules decide, and pass over one that is older than a dataset whose run is not known here.
    if (served.source().isOutdated(head, message.timestamp())) {
      return writer.reject(
          message.updates().stream()
              .map(it -> new Rejection(it.entity(), "a dataset with a later timestamp is in force"))
              .toList(),
          served.live().run);
    }
    var intake = new Intake(served.live(), parts);
    Checked checked = check(message, intake);
    // It may be about a trip that was added by a message whose run has not finished.
    if (!isFresh
        && (intake.missedARun() || checked.rejected().size() > message.unreadable().size())) {
      return link.at(call, new Freshness(false, OptionalLong.empty(), PATIENCE))
          .thenComposeAsync(fresh -> post(call, message, feed, ttl, fresh, true), writes);
    }
    Message tuple = head.with(checked.entities());
    Optional<ReportsRoom.Claim> claim = served.source().claimRoom(tuple, checked.bytes());
    if (claim.isEmpty()) {
      return writer.refuse(
          RefusalFields.noRoom(
              "the timetables and their reports would overfill their share of this service's heap; give it more, or use a shorter ttl"));
    }
    return CompletableFuture.completedFuture(served.live().run)
        .thenCompose(run ->
            writer.save(tuple, message.timestamp(), checked.accepted(), checked.rejected(), run))
        .whenComplete((reply, _) -> claim.get().endsAt(reply == null ? 0 : reply.run()));
  }

  /** The line grants at most half of the room, and others must know of the rest too. */
  private static CompletableFuture<Void> reserveFor(HttpCall call) {
    long bytes = BODY_COPIES * call.body().length;
    return call.reserve(bytes, LongJobs.PATIENCE)
        .thenRun(() -> call.charge().add(Math.max(0, bytes - call.charge().bytes())));
  }

  /** The timetables in which to look for a message's ids. */
  private static List<Part> partsFor(HttpCall call, String feed, Live live) {
    Optional<String> given = call.query("timetable");
    List<Part> named =
        live.network.parts.stream().filter(it -> it.name().equals(given.orElse(feed))).toList();
    return named.isEmpty() && given.isEmpty() ? live.network.parts : named;
  }

  private static Checked check(RealtimeMessage message, Intake intake) {
    List<Message.Entity> entities = new ArrayList<>();
    List<Rejection> rejected = new ArrayList<>(message.unreadable());
    // An entity replaces its predecessor even if it is rejected, as it does in a full dataset.
    if (!message.isFull()) {
      rejected.forEach(it -> entities.add(entity(1, it.entity(), Optional.empty())));
    }
    int accepted = 0;
    Map<String, Integer> uses = new HashMap<>();
    for (RealtimeMessage.Update update : message.updates()) {
      Optional<TripReport> report;
      try {
        report = update.report().map(intake::pin);
        accepted++;
      } catch (BadInputException e) {
        rejected.add(new Rejection(update.entity(), e.reason()));
        if (message.isFull()) continue;
        report = Optional.empty();
      }
      // Some producers give all of a dataset's entities one id.
      int use = message.isFull() ? uses.merge(update.entity(), 1, Integer::sum) : 1;
      entities.add(entity(use, update.entity(), report));
    }
    return new Checked(entities, accepted, rejected, intake.bytes());
  }

  private static Message.Entity entity(int use, String id, Optional<TripReport> report) {
    return new Message.Entity(TransitSpace.hash(use + " " + id), report);
  }

  private Response receipt(MessageWriter.Reply reply) {
    reportCount.add(reply.accepted());
    lastMessageMillis = System.currentTimeMillis();
    return Response.json(reply);
  }

  /** What {@code /v1/status} says of the timetables, if there are any. */
  Optional<Map<String, Object>> status() {
    Optional<Live> served = link.latest();
    if (served.isEmpty() && link.refusal().isEmpty()) return Optional.empty();
    Map<String, Object> status = new LinkedHashMap<>();
    status.put("run", served.map(it -> it.run).orElse(0L));
    status.put("failed_tasks", health().failedTasks());
    status.put("needs_rebuild", health().needsRebuild());
    status.put("reports", served.map(it -> it.reportCount).orElse(0));
    status.put(
        "timetables",
        served.stream()
            .flatMap(it -> it.network.parts.stream())
            .map(part ->
                new Summary(
                    part.name(), part.timetable.stops().size(), part.timetable.trips().size()))
            .toList());
    served
        .flatMap(it -> it.network.stops.bounds())
        .ifPresent(it -> status.put("bounds", Service.degrees(it)));
    link.refusal().ifPresent(it -> status.put("warning", it));
    return Optional.of(status);
  }

  boolean isServing() {
    return link.latest().isPresent() || link.isMakingRoom();
  }

  TransitHealth health() {
    return link.health();
  }

  Optional<String> refusal() {
    return link.refusal();
  }

  record Summary(String name, int stops, int trips) {}

  void addTo(Metrics metrics) {
    link.latest()
        .ifPresent(live -> {
          metrics.counter("meridian_journeys", "Journey lookups received.", journeyCount.sum());
          metrics.counter("meridian_trip_updates", "Real-time entities saved.", reportCount.sum());
          metrics.gauge("meridian_trip_reports", "Real-time reports in force.", live.reportCount);
          metrics.gauge("meridian_transit_run", "The timetables' last run known here.", live.run);
        });
    if (lastMessageMillis > 0) {
      metrics.gauge(
          "meridian_trip_updates_age_seconds",
          "Since this service last saved a real-time message.",
          (double) Math.max(0, System.currentTimeMillis() - lastMessageMillis) / 1000);
    }
  }

  @Override
  public void close() {
    link.close();
    searches.shutdown();
    writes.shutdown();
  }
}
