package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import meridian.osrm.NearestQuery;
import meridian.osrm.Query;
import meridian.osrm.Refusal;
import meridian.osrm.RouteQuery;
import meridian.osrm.TableQuery;

/** Serves OSRM's paths, each request from one run and on a thread that suits its size. */
final class OsrmApi {
  private static final List<String> SERVICES =
      List.of("route", "table", "nearest", "match", "trip", "tile");

  /** A leg of a thousand segments takes about this much, with its steps and its text. */
  private static final long BYTES_PER_LEG = 400 << 10;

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

  private CompletableFuture<Response> answer(String service, HttpCall call) {
    return CompletableFuture.completedFuture(call)
        .thenCompose(it -> dispatch(service, it))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(coded(failure)));
  }

  private CompletableFuture<Response> dispatch(String service, HttpCall call) {
    return switch (service) {
      case "route" -> {
        lookups.increment();
        yield run(new RouteQuery(call));
      }
      case "nearest" -> run(new NearestQuery(call));
      case "table" -> {
        var query = new TableQuery(call, TableReplies.MAX_SIDE);
        // Its stops take up to fifty times the bytes of its URL, so it is read again in its turn.
        yield tables.send(
            query.request().call(),
            query.tripCount(),
            (index, run) -> new TableQuery(call, TableReplies.MAX_SIDE).answer(index, run));
      }
      default ->
          throw (SERVICES.contains(service) ? Refusal.NOT_IMPLEMENTED : Refusal.INVALID_SERVICE)
              .because("of OSRM's services, Meridian has only route, table and nearest");
    };
  }

  private CompletableFuture<Response> run(Query query) {
    HttpCall call = query.request().call();
    if (!query.isLong()) {
      return link.lookUp(call, query::answer);
    }
    long bytes = Math.min(LongJobs.JOB_BYTES, BYTES_PER_LEG * query.request().stopCount());
    return link.lookUpAside(call, bytes, query::answer);
  }

  private static Throwable coded(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    HttpError error = cause instanceof HttpError known ? known : Service.translate(cause);
    return error == null ? cause : Refusal.coded(error);
  }
}
