package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.Digests;
import blackboard.wire.access.Need;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.index.RoadIndex;
import meridian.index.profile.Ends;
import meridian.index.profile.IncidentPlaces;
import meridian.index.profile.PlacedRoad;
import meridian.index.traffic.Segment;
import meridian.index.traffic.TrafficBatch;
import meridian.index.traffic.TrafficRows;
import meridian.osm.Profile;
import meridian.rules.Catalog;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.LastPlaces;
import meridian.rules.LastPlaces.Spot;
import meridian.rules.RoadPlace;
import meridian.rules.Steer;

/** Begins, ends and lists incidents. */
final class Incidents {
  private static final String ONE = "/v1/incidents/{id}";
  private static final int LONGEST_NAME = 200;

  private static final int PAGE_WEIGHT = 100_000;

  /** What an incident adds to a page beside its edges, which count 1 each. */
  private static final int INCIDENT_WEIGHT = 10;

  private final SpaceLink link;

  private Incidents(SpaceLink link) {
    this.link = link;
  }

  static void addTo(Routes routes, RouteInput atARun, SpaceLink link) {
    var incidents = new Incidents(link);
    routes
        .get("/v1/incidents", Need.READ, atARun.and("start"), incidents::list)
        .get(ONE, Need.READ, atARun, incidents::show)
        .put(ONE, Need.WRITE, RouteInput.BODY.and(Profiles.PARAMETER), incidents::put)
        .delete(ONE, Need.WRITE, RouteInput.parameters(Profiles.PARAMETER), incidents::end);
  }

  private CompletableFuture<Response> put(HttpCall call) {
    String name = name(call);
    return change(
        call,
        to ->
            save(call, to, beginning(call, name, Map.of()))
                .exceptionallyCompose(failure -> putElsewhere(call, name, to, failure)));
  }

  /**
   * @param elsewhere the places of those edges that other profiles have
   */
  private Writer.Translator beginning(HttpCall call, String name, Map<Ends, RoadPlace> elsewhere) {
    return (index, wanted) -> {
      var asked = IncidentRequest.of(call.body());
      long[] ends = asked.ends();
      // A retired map is only asked for a first attempt, which another profile may have excused.
      boolean isRetired = isRetired(index);
      TrafficBatch batch =
          index
              .rows(wanted)
              .incident(
                  idOf(call, name),
                  name,
                  ends,
                  endMillis(asked.ttlSeconds()),
                  i -> isRetired || elsewhere.containsKey(new Ends(ends[2 * i], ends[2 * i + 1])));
      return elsewhere.isEmpty() || batch.tuples().isEmpty()
          ? batch
          : withoutNamesakes((IncidentReport) batch.tuples().getFirst(), index, elsewhere);
    };
  }

  private static boolean isRetired(RoadIndex index) {
    return index.isMap() && index.catalog().key() != Catalog.KEY;
  }

  /** The car's map may have the ids of another profile's road, far from that road. */
  private static TrafficBatch withoutNamesakes(
      IncidentReport all, RoadIndex index, Map<Ends, RoadPlace> elsewhere) {
    TrafficRows rows = index.rows(_ -> true);
    Incident it = all.incident();
    long[] own =
        Ends.in(it.ends())
            .filter(edge -> {
              Segment segment = index.segment(edge.from(), edge.to());
              return segment != null
                  && (segment.loaded()
                      || rows.place(segment)
                          .isSame(elsewhere.getOrDefault(edge, RoadPlace.UNKNOWN)));
            })
            .flatMapToLong(edge -> LongStream.of(edge.from(), edge.to()))
            .toArray();
    IncidentReport kept = rows.blocksOfListed(it.id(), own);
    var listed =
        new Incident(it.id(), it.name(), it.ends(), it.endMillis(), kept.incident().cells(), 0);
    return TrafficBatch.ofTuples(
        1, _ -> true, _ -> new IncidentReport(all.map(), listed, kept.blocks()));
  }

  /** The car lists an incident even on roads that only other profiles have. */
  private CompletableFuture<Writer.Outcome> putElsewhere(
      HttpCall call, String name, SpaceLink to, Throwable failure) {
    if (!link.profiles.isCar(to) || !(failure.getCause() instanceof BadInputException)) {
      return CompletableFuture.failedFuture(failure);
    }
    return link.profiles
        .fed()
        .thenComposeAsync(
            members ->
                Profiles.all(
                    members.stream()
                        .map(it -> it.judge(call, index -> edgesIn(index, call)))
                        .toList()),
            call.executor())
        .thenComposeAsync(
            known -> {
              Map<Ends, RoadPlace> places = new LinkedHashMap<>();
              known.forEach(some -> some.forEach(places::putIfAbsent));
              return known.isEmpty()
                  ? CompletableFuture.failedFuture(failure)
                  : saveWithPlaces(call, name, places);
            },
            call.executor());
  }

  private static Map<Ends, RoadPlace> edgesIn(RoadIndex index, HttpCall call) {
    Map<Ends, RoadPlace> known = new LinkedHashMap<>();
    Ends.in(IncidentRequest.of(call.body()).ends())
        .forEach(edge -> {
          Segment segment = index.segment(edge.from(), edge.to());
          if (segment != null && segment.loaded()) {
            known.put(edge, index.rows(_ -> true).place(segment));
          }
        });
    return known;
  }

  /** Its places are saved first, but only once the car's map has accepted all its edges. */
  private CompletableFuture<Writer.Outcome> saveWithPlaces(
      HttpCall call, String name, Map<Ends, RoadPlace> places) {
    Writer.Translator report = beginning(call, name, places);
    if (!PlacedRoad.areKeptIn(link.space())) {
      return save(call, link, report);
    }
    List<Spot> spots =
        places.entrySet().stream()
            .flatMap(it -> IncidentPlaces.spots(it.getKey(), it.getValue()))
            .distinct()
            .toList();
    Writer.Translator noting =
        (index, wanted) -> {
          var _ = report.translate(index, wanted);
          return TrafficBatch.ofTuples(
              1,
              wanted,
              _ -> isRetired(index) ? Steer.NOTHING : new LastPlaces(idOf(call, name), spots));
        };
    return link.write(call, "\nplaces", Traffic.isLarge(call), noting, saverOf(call, link))
        .thenComposeAsync(_ -> save(call, link, report), call.executor());
  }

  /** Ending an unknown incident succeeds, since it may just have ended by itself. */
  private CompletableFuture<Response> end(HttpCall call) {
    long id = idOf(call, name(call));
    Writer.Translator ending =
        (index, wanted) ->
            TrafficBatch.ofTuples(1, wanted, _ -> IncidentReport.ending(index.catalog().map(), id));
    return change(call, to -> save(call, to, ending));
  }

  private CompletableFuture<Response> change(
      HttpCall call, Function<SpaceLink, CompletableFuture<Writer.Outcome>> save) {
    return link.profiles.on(
        call, to -> link.admitChange(call, () -> save.apply(to).thenApply(Origins::receipt)));
  }

  private static CompletableFuture<Writer.Outcome> save(
      HttpCall call, SpaceLink to, Writer.Translator translator) {
    return to.write(call, Traffic.isLarge(call), translator, saverOf(call, to));
  }

  private static Writer.Saver saverOf(HttpCall call, SpaceLink to) {
    return (space, tuples) -> to.timedWrites.save(call, space, tuples);
  }

  private static String name(HttpCall call) {
    String name = call.path("id");
    if (name.isBlank()
        || name.length() > LONGEST_NAME
        || name.chars().anyMatch(it -> Character.isISOControl(it) || it == '\ufffd')) {
      throw HttpError.badRequest(
          "an incident's id has 1 to " + LONGEST_NAME + " printable characters, in UTF-8");
    }
    return name;
  }

  /** One that is put for a profile alone has another id than any that the car shares with it. */
  private static long idOf(HttpCall call, String name) {
    boolean isShared = Profiles.isCar(call.query(Profiles.PARAMETER).orElse(Profile.CAR));
    return idOf(isShared ? name : name + "\n");
  }

  /** It is below the largest long, so that a range of rows can have them all. */
  private static long idOf(String name) {
    return ByteBuffer.wrap(Digests.sha256().digest(name.getBytes(StandardCharsets.UTF_8))).getLong()
        >>> 2;
  }

  private long endMillis(OptionalLong ttlSeconds) {
    return ttlSeconds.isPresent() ? link.clock.epochMillis() + 1000 * ttlSeconds.getAsLong() : 0;
  }

  /** The reader gets the profile's view, and one of the space that lists its feed's incidents. */
  private CompletableFuture<Response> read(
      HttpCall call, BiFunction<MirrorView, MirrorView, Response> reader) {
    return link.profiles.on(
        call,
        own ->
            own.longJob(
                call,
                view ->
                    reader.apply(
                        view, own.isFollower() ? link.mirror().latest().waitingLike(view) : view)));
  }

  private CompletableFuture<Response> show(HttpCall call) {
    String name = name(call);
    return read(
        call,
        (view, shared) -> {
          Incident incident = view.get(Incident.class, Catalog.KEY, idOf(call, name));
          if (incident == null) {
            incident = shared.get(Incident.class, Catalog.KEY, idOf(name));
          }
          if (incident == null) {
            throw new HttpError(
                404, "unknown_incident", "there is no incident " + name + ", or it has ended");
          }
          Map<String, Object> reply = new LinkedHashMap<>(Map.of("run", view.version()));
          reply.putAll(fields(incident));
          return Response.json(reply);
        });
  }

  private CompletableFuture<Response> list(HttpCall call) {
    long start = call.number("start", 0, Long.MAX_VALUE).orElse(0);
    return read(call, (view, shared) -> page(view, shared, start, Profiles.parameterOf(call)));
  }

  private static Response page(MirrorView view, MirrorView shared, long start, String profile) {
    List<Map<String, Object>> listed = new ArrayList<>();
    Map<String, Object> reply = new LinkedHashMap<>(Map.of("run", view.version()));
    reply.put("incidents", listed);
    int weight = 0;
    Map<Long, Incident> all = new TreeMap<>();
    for (MirrorView one : List.of(view, shared)) {
      int reached = 0;
      for (Incident incident : one.at(Incident.class, Catalog.KEY).range(start, Long.MAX_VALUE)) {
        all.put(incident.id(), incident);
        if (reached++ > PAGE_WEIGHT / INCIDENT_WEIGHT) break;
      }
    }
    for (Incident incident : all.values()) {
      if (weight >= PAGE_WEIGHT) {
        reply.put(
            "next",
            "/v1/incidents?start=%d&stale=ok&min_run=%d".formatted(incident.id(), view.version())
                + profile);
        break;
      }
      listed.add(fields(incident));
      weight += INCIDENT_WEIGHT + incident.ends().length / 2;
    }
    return Response.json(reply);
  }

  private static Map<String, Object> fields(Incident incident) {
    long[] ends = incident.ends();
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("id", incident.name()));
    fields.put(
        "edges",
        IntStream.range(0, ends.length / 2)
            .mapToObj(i -> Arrays.copyOfRange(ends, 2 * i, 2 * i + 2))
            .toList());
    if (incident.endMillis() != 0) {
      fields.put("ends_at", Instant.ofEpochMilli(incident.endMillis()).toString());
    }
    return fields;
  }
}
