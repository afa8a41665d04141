package meridian.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.Spot;
import org.jspecify.annotations.Nullable;

/** Routes and tables of times. */
final class Lookups {
  private static final int MAX_TABLE_SIDE = 1000;
  private static final int MAX_TABLE_CELLS = 10_000;

  /** A trip from an origin if it is named, and otherwise from a place. */
  private record Trip(
      @Nullable String origin, Place from, Place to, boolean path, boolean geometry) {}

  private record Table(long run, long[] from, long[] to, List<List<@Nullable Long>> times) {}

  private final Link link;
  final LongAdder count = new LongAdder();

  Lookups(Link link) {
    this.link = link;
  }

  CompletableFuture<Response> route(Call call) {
    String origin = call.query("origin").orElse(null);
    if ((origin == null) == call.query("from").isEmpty()) {
      throw HttpError.badRequest("give either origin=NAME or from=VERTEX, with to=VERTEX");
    }
    Place to = Place.of(call, "to");
    var trip =
        new Trip(
            origin,
            origin == null ? Place.of(call, "from") : to,
            to,
            call.flag("path"),
            call.flag("geometry"));
    count.increment();
    return link.lookUp(call, (index, run) -> answer(trip, index, run));
  }

  /** The reply holds only numbers, and is sent so often that it is put together by hand. */
  private static Response answer(Trip trip, RoadIndex index, long run) {
    long to = trip.to().vertex(index);
    long from = trip.origin() == null ? trip.from().vertex(index) : -1;
    boolean unpack = trip.path() || trip.geometry();
    Route route =
        trip.origin() == null
            ? index.route(from, to, unpack)
            : index.route(trip.origin(), to, unpack);
    var json = new StringBuilder(64 + route.path().length * 10);
    json.append("{\"run\":").append(run);
    if (route.reachable()) {
      json.append(",\"reachable\":true,\"time\":").append(route.time());
    } else {
      json.append(",\"reachable\":false,\"time\":null");
    }
    if (trip.from() instanceof Place.Position || trip.to() instanceof Place.Position) {
      json.append(from < 0 ? "" : ",\"from\":" + from).append(",\"to\":").append(to);
    }
    if (trip.path() && route.reachable()) {
      json.append(",\"path\":[");
      for (long vertex : route.path()) {
        json.append(vertex).append(',');
      }
      json.setCharAt(json.length() - 1, ']');
    }
    if (trip.geometry() && route.reachable()) {
      json.append(",\"geometry\":[");
      for (long vertex : route.path()) {
        Spot spot = index.spot(vertex).orElseThrow(Place::noCoordinates);
        json.append('[').append(spot.longitude() / 1e6).append(',');
        json.append(spot.latitude() / 1e6).append("],");
      }
      json.setCharAt(json.length() - 1, ']');
    }
    return Response.encodedJson(json.append('}').toString().getBytes(ISO_8859_1));
  }

  CompletableFuture<Response> table(Call call) {
    List<Place> from = places(call, "from");
    List<Place> to = places(call, "to");
    if (Math.max(from.size(), to.size()) > MAX_TABLE_SIDE
        || from.size() * to.size() > MAX_TABLE_CELLS) {
      throw HttpError.tooLarge(
          "a table has at most %d places a side and %d times in all; ask for it in parts"
              .formatted(MAX_TABLE_SIDE, MAX_TABLE_CELLS));
    }
    return link.longJob(
        link.view(call),
        view -> {
          RoadIndex index = RoadIndex.of(view);
          long[] starts = from.stream().mapToLong(place -> place.vertex(index)).toArray();
          long[] ends = to.stream().mapToLong(place -> place.vertex(index)).toArray();
          var times = Arrays.stream(index.table(starts, ends)).map(Lookups::withNulls).toList();
          return Response.json(new Table(view.version(), starts, ends, times));
        });
  }

  private static List<@Nullable Long> withNulls(long[] times) {
    return Arrays.stream(times).<@Nullable Long>mapToObj(time -> time < 0 ? null : time).toList();
  }

  /** Ids joined by commas, or positions joined by bars. */
  private static List<Place> places(Call call, String parameter) {
    String list = Place.required(call, parameter);
    String separator = list.contains("|") || list.contains(".") ? "\\|" : ",";
    return Arrays.stream(list.split(separator, -1)).map(Place::parse).toList();
  }
}
