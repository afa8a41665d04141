package meridian.osrm;

import blackboard.web.HttpCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import meridian.index.RoadIndex;
import meridian.index.Route;
import meridian.index.position.Located;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import meridian.reply.TableText;
import meridian.reply.TableText.Matrix;

/** Asks for the duration or the distance from each of some coordinates to each of others. */
public final class TableQuery {
  private static final List<String> OPTIONS =
      List.of(
          "sources",
          "destinations",
          "annotations",
          "scale_factor",
          "fallback_speed",
          "fallback_coordinate");

  /** Within these, no scaled or estimated duration overflows. */
  private static final double LEAST_FACTOR = 1e-3;

  private static final double GREATEST_FACTOR = 1e5;

  /** A stop as one end of trips. */
  private record End(Stop stop, TripEnd place, Waypoint waypoint) {}

  private final Request request;
  private final List<Stop> sources;
  private final List<Stop> destinations;
  private final List<Matrix> matrices;

  /** In metres a second, for the straight line between places that no route joins. */
  private final Optional<Double> fallbackSpeed;

  private final boolean fallsBackOnSnapped;

  public TableQuery(HttpCall call, int longestSide) {
    request = new Request(call, OPTIONS, Refusal.INVALID_OPTIONS);
    sources = side("sources", longestSide);
    destinations = side("destinations", longestSide);
    double scale = factor("scale_factor").orElse(1.0);
    Matrix durations =
        Matrix.of(
            "durations",
            false,
            (json, row, column) ->
                json.thousandths(Math.round((double) row.times()[column] * scale)));
    matrices =
        Arrays.stream(annotations().split("[,;]", -1))
            .map(name -> Options.oneOf(name, "annotations", List.of("duration", "distance")))
            .distinct()
            .map(name -> name.equals("duration") ? durations : Matrix.DISTANCES)
            .toList();
    fallbackSpeed = factor("fallback_speed");
    fallsBackOnSnapped =
        request.options.choice("fallback_coordinate", "input", "snapped").equals("snapped");
  }

  private String annotations() {
    String names = request.options.text("annotations").orElse("false");
    return switch (names) {
      case "false" -> "duration";
      case "true" -> "duration,distance";
      default -> names;
    };
  }

  private List<Stop> side(String name, int longest) {
    int[] indexes = request.options.indexes(name, request.stops.size());
    if (indexes.length > longest) {
      throw Refusal.TOO_BIG.because(
          "a table has at most %d %s; ask for it in parts".formatted(longest, name));
    }
    return Arrays.stream(indexes).mapToObj(request.stops::get).toList();
  }

  private Optional<Double> factor(String name) {
    Optional<Double> factor = request.options.text(name).map(text -> Options.decimal(text, name));
    if (factor.filter(value -> value < LEAST_FACTOR || value > GREATEST_FACTOR).isPresent()) {
      throw Refusal.INVALID_OPTIONS.because(
          "%s must be from %s to %s".formatted(name, LEAST_FACTOR, GREATEST_FACTOR));
    }
    return factor;
  }

  public Request request() {
    return request;
  }

  public long tripCount() {
    return (long) sources.size() * destinations.size();
  }

  public TableText answer(RoadIndex index, long run) {
    Request.requireStreets(index);
    List<End> from = index.forEachPlace(sources, stop -> end(index, stop, Snap.End.START));
    List<End> to = index.forEachPlace(destinations, stop -> end(index, stop, Snap.End.FINISH));
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("code", "Ok");
    fields.put("run", run);
    if (request.withWaypoints) {
      fields.put("sources", from.stream().map(End::waypoint).toList());
      fields.put("destinations", to.stream().map(End::waypoint).toList());
    }
    return new TableText(
        fields,
        index.tripTable(
            from.stream().map(End::place).toList(), to.stream().map(End::place).toList()),
        fallbackSpeed.isEmpty()
            ? matrices
            : withFallback(points(from), points(to), fallbackSpeed.get()));
  }

  private End end(RoadIndex index, Stop stop, Snap.End end) {
    TripEnd place = stop.snap(index, end);
    Snap point = place.onNetwork();
    return new End(
        stop, place, request.waypoint(stop, point.at(), index.streets().at(point).name()));
  }

  private List<Located> points(List<End> ends) {
    return ends.stream()
        .map(end ->
            fallsBackOnSnapped
                ? end.place.onNetwork().at()
                : new Located(0, end.stop.longitude(), end.stop.latitude()))
        .toList();
  }

  /** Fills the matrices' gaps with straight lines, and adds the list of those gaps. */
  private List<Matrix> withFallback(List<Located> from, List<Located> to, double speed) {
    List<Matrix> all = new ArrayList<>();
    for (Matrix plain : matrices) {
      all.add(
          new Matrix(
              plain.name(),
              plain.needsLengths(),
              (json, number, row) ->
                  plain.items().write(json, number, filled(row, from.get(number), to, speed))));
    }
    var listed = new AtomicInteger();
    all.add(
        new Matrix(
            "fallback_speed_cells",
            false,
            (json, number, row) ->
                gaps(row)
                    .forEach(column ->
                        json.beforeItem(listed.getAndIncrement())
                            .raw("[" + number + "," + column + "]"))));
    return all;
  }

  private static TripTable.Row filled(
      TripTable.Row row, Located from, List<Located> to, double speed) {
    var full = new TripTable.Row(row.times().clone(), Arrays.copyOf(row.metres(), to.size()));
    gaps(row)
        .forEach(column -> {
          double metres = from.metresTo(to.get(column).longitude(), to.get(column).latitude());
          full.metres()[column] = metres;
          full.times()[column] = Math.round(metres / speed * 1000);
        });
    return full;
  }

  private static IntStream gaps(TripTable.Row row) {
    return IntStream.range(0, row.times().length)
        .filter(column -> row.times()[column] == Route.UNREACHABLE);
  }
}
