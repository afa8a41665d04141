package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import meridian.osrm.NearestQuery;
import meridian.osrm.Query;
import meridian.osrm.Refusal;
import meridian.osrm.Request;
import meridian.osrm.RouteQuery;
import meridian.osrm.TableQuery;

/** Serves OSRM's paths, each request from one run and on a thread that suits its size. */
final class OsrmApi {
  private static final List<String> SERVICES =
      List.of("route", "table", "nearest", "match", "trip", "tile");

  private static final Pattern TARGET =
      Pattern.compile("/(%s|(?!v1/)[^/?]+/v1)(?![^/?])".formatted(String.join("|", SERVICES)));

  /** A leg of a thousand segments takes about this much, with its steps and its text. */
  private static final long BYTES_PER_LEG = 400 << 10;

  private static final RouteInput POSTED = RouteInput.ANY_QUERY.andBody();

  private final SpaceLink link;
  private final TableReplies tables;
  private final LongAdder lookups;

  OsrmApi(SpaceLink link, TableReplies tables, LongAdder lookups) {
    this.link = link;
    this.tables = tables;
    this.lookups = lookups;
  }

  /** Add these last, since one pattern fits any service's name. */
  void addTo(Routes routes) {
    // Each pattern is timed by itself, and the alert for slow routes must not count tables.
    add(routes, "/route/v1/{profile}/{coordinates}", call -> answer("route", call));
    add(
        routes,
        "/{service}/v1/{profile}/{coordinates}",
        call -> answer(call.path("service"), call));
    routes
        .post("/route/v1/{profile}", Need.READ, POSTED, call -> posted("route", call))
        .post(
            "/{service}/v1/{profile}",
            Need.READ,
            POSTED,
            call -> posted(call.path("service"), call))
        .amending(OsrmApi::coded);
    for (String service : SERVICES) {
      refuse(
          routes,
          "/" + service + "/{version}/{profile}/{coordinates}",
          Refusal.INVALID_VERSION.because("the only version is v1"));
      for (String rest : List.of("/v1", "/v1/", "/v1/{profile}", "/v1/{profile}/")) {
        refuse(
            routes,
            "/" + service + rest,
            Refusal.INVALID_URL.because(
                "the path must be /" + service + "/v1/driving/COORDINATES"));
      }
    }
  }

  private static void add(Routes routes, String pattern, Routes.Handler handler) {
    routes.get(pattern, Need.READ, RouteInput.ANY_QUERY, handler);
  }

  private static void refuse(Routes routes, String pattern, HttpError error) {
    add(routes, pattern, _ -> CompletableFuture.failedFuture(error));
  }

  /** OSRM's clients read a code from every reply, whatever has refused them. */
  private static HttpError coded(String target, HttpError error) {
    boolean isUnknown = error.code().equals("not_found") && !target.startsWith("/v1/");
    return isUnknown || TARGET.matcher(target).lookingAt() ? Refusal.coded(error) : error;
  }

  private CompletableFuture<Response> answer(String service, HttpCall call) {
    return read(service, call).get();
  }

  /** Reading thousands of places would hold up the other connections of an HTTP thread. */
  private CompletableFuture<Response> posted(String service, HttpCall call) {
    return CompletableFuture.supplyAsync(() -> read(service, call), Thread::startVirtualThread)
        .thenComposeAsync(Supplier::get, call.executor());
  }

  /** Checks a request, and gives what answers it. */
  private Supplier<CompletableFuture<Response>> read(String service, HttpCall call) {
    return switch (service) {
      case "route" -> {
        lookups.increment();
        var query = new RouteQuery(call);
        yield () -> run(query);
      }
      case "nearest" -> {
        var query = new NearestQuery(call);
        yield () -> run(query);
      }
      case "table" -> {
        var query = new TableQuery(call, TableReplies.MAX_SIDE);
        HttpCall parsed = query.request().call();
        long trips = query.tripCount();
        // Its stops take up to fifty times the bytes of its URL, so it is read again in its turn.
        yield () ->
            forProfile(
                parsed,
                own ->
                    tables.send(
                        own,
                        parsed,
                        trips,
                        (index, run) ->
                            new TableQuery(call, TableReplies.MAX_SIDE).answer(index, run)));
      }
      default ->
          throw (SERVICES.contains(service) ? Refusal.NOT_IMPLEMENTED : Refusal.INVALID_SERVICE)
              .because("of OSRM's services, Meridian has only route, table and nearest");
    };
  }

  /**
   * OSRM ignores the profile's name, so clients send any, and one that is unknown may mean the car.
   */
  private CompletableFuture<Response> forProfile(
      HttpCall call, Function<SpaceLink, CompletableFuture<Response>> work) {
    String name = call.path("profile");
    return Profiles.isCar(name)
        ? work.apply(link)
        : link.profiles.find(
            call,
            name,
            found -> {
              if (found.isEmpty()) Request.requireCar(name, link.profiles.hasOthers());
              return work.apply(found.map(Profiles.Member::link).orElse(link));
            });
  }

  private CompletableFuture<Response> run(Query query) {
    return forProfile(query.request().call(), own -> run(query, own));
  }

  private static CompletableFuture<Response> run(Query query, SpaceLink link) {
    HttpCall call = query.request().call();
    if (!query.isLong()) {
      return link.lookUp(call, query::answer);
    }
    long bytes = Math.min(LongJobs.JOB_BYTES, BYTES_PER_LEG * query.request().stopCount());
    return link.lookUpAside(call, bytes, query::answer);
  }
}
