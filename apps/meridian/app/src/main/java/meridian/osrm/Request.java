package meridian.osrm;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.web.HttpCall;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.index.RoadIndex;
import meridian.index.position.Located;

/** The coordinates and the options that all of OSRM's services take. */
public final class Request {
  /** The last three are Meridian's own, and choose the run. */
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "bearings",
          "radiuses",
          "approaches",
          "snapping",
          "exclude",
          "hints",
          "generate_hints",
          "skip_waypoints",
          "stale",
          "min_run",
          "wait_ms");

  /**
   * OSRM ignores the profile's name, so clients send any. One with such a stem, or such a word,
   * would get a wrong answer.
   */
  private static final Pattern OTHER_VEHICLE =
      Pattern.compile(
          "foot|walk|pedestrian|[bh]ik(e|ing)|cycl(e|ing|ist)|wheelchair|scooter|moped|horse|truck|lorr(y|ies)|hgv"
              + "|(?<![a-z])(bus|buses|coach|mtb|run|running|train|tram|rail|transit|boat)(?![a-z])",
          Pattern.CASE_INSENSITIVE);

  /** What clients call a car, or send because OSRM needs some name. */
  private static final Pattern CAR =
      Pattern.compile(
          "(?<![a-z])(cars?|motorcar|driving|drive|auto|automobile|voiture|pkw|coche|taxi|default|profile|osrm)(?![a-z])",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern POLYLINE = Pattern.compile("polyline(6?)\\((.*)\\)");

  /** That of a URL, which holds in a body too. */
  private static final int LONGEST_POLYLINE = 128 << 10;

  private record Text(String coordinates, String query) {}

  final Options options;
  final List<Stop> stops;
  final boolean withWaypoints;
  private final boolean withHints;

  /**
   * @param ownOptions those that the service takes besides
   * @param offEarth how the service refuses a coordinate that is out of range
   */
  Request(HttpCall sent, List<String> ownOptions, Refusal offEarth) {
    Text text = sent.isPost() ? ofBody(sent) : ofUrl(sent);
    options = new Options(withoutRepeats(sent.withQuery(text.query)));
    refuseWhatIsNotServed(ownOptions);
    stops = stops(coordinates(text.coordinates), offEarth);
    withWaypoints = !options.flag("skip_waypoints", false);
    withHints = options.flag("generate_hints", true);
  }

  /** The call, with its query told apart from its coordinates. */
  public HttpCall call() {
    return options.call();
  }

  public int stopCount() {
    return stops.size();
  }

  /** Snapping is too quick to need a hint, so that is empty. */
  Waypoint waypoint(Stop stop, Located snapped, String street) {
    return new Waypoint(
        withHints ? "" : null,
        new double[] {snapped.longitude() / 1e6, snapped.latitude() / 1e6},
        street,
        Math.rint(stop.metresFrom(snapped) * 1000) / 1000,
        null);
  }

  static void requireStreets(RoadIndex index) {
    try {
      index.requireStreets("OSRM's API");
    } catch (BadInputException e) {
      throw Refusal.DISABLED_DATASET.because(String.valueOf(e.getMessage()));
    }
  }

  static void requireJson(String format) {
    if (Options.oneOf(format, "format", List.of("json", "flatbuffers")).equals("flatbuffers")) {
      throw Refusal.NOT_IMPLEMENTED.because("the only format is json");
    }
  }

  /** The URL may have options too, such as {@code stale}. */
  private static Text ofBody(HttpCall call) {
    JsonBody body = JsonBody.read(call.body());
    return new Text(body.coordinates(), queryAfter(call.rawPath(), call) + "&" + body.query());
  }

  private static Text ofUrl(HttpCall call) {
    String path = pathOf(call);
    String text;
    try {
      text =
          URLDecoder.decode(path.substring(path.lastIndexOf('/') + 1).replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw Refusal.INVALID_URL.because("the coordinates have a malformed escape");
    }
    if (text.endsWith(".json") || text.endsWith(".flatbuffers")) {
      int dot = text.lastIndexOf('.');
      requireJson(text.substring(dot + 1));
      text = text.substring(0, dot);
    }
    return new Text(text, queryAfter(path, call));
  }

  private static String queryAfter(String path, HttpCall call) {
    String target = call.rawTarget();
    return target.substring(Math.min(path.length() + 1, target.length()));
  }

  /** A polyline may have question marks, which some clients do not escape. */
  private static String pathOf(HttpCall call) {
    String target = call.rawTarget();
    if (!call.path("coordinates").startsWith("polyline")
        || call.path("coordinates").contains(")")) {
      return call.rawPath();
    }
    int query = target.indexOf('?', target.indexOf(')'));
    return query < 0 ? target : target.substring(0, query);
  }

  /** Clients add their user's options after their own, so the last value counts, as in OSRM. */
  private static HttpCall withoutRepeats(HttpCall call) {
    if (call.parameters().values().stream().allMatch(values -> values.size() == 1)) {
      return call;
    }
    return call.withQuery(
        call.parameters().entrySet().stream()
            .map(option ->
                URLEncoder.encode(option.getKey(), UTF_8)
                    + "="
                    + URLEncoder.encode(option.getValue().getLast(), UTF_8))
            .collect(Collectors.joining("&")));
  }

  /**
   * For the name of a profile that is not loaded.
   *
   * @param hasOthers whether any but the car is loaded, so that a strange name may be a slip for it
   */
  public static void requireCar(String profile, boolean hasOthers) {
    if (OTHER_VEHICLE.matcher(profile).find() || (hasOthers && !CAR.matcher(profile).find())) {
      throw Refusal.INVALID_VALUE.because(
          "the profile %s is not loaded; ask for driving, or add it with 'meridian load --profile'"
              .formatted(Numbers.shown(profile)));
    }
  }

  private void refuseWhatIsNotServed(List<String> ownOptions) {
    for (String name : call().parameters().keySet()) {
      if (!ownOptions.contains(name) && !COMMON_OPTIONS.contains(name)) {
        throw Refusal.INVALID_QUERY.because(
            "there is no option '%s' here; there are %s, %s"
                .formatted(
                    Numbers.shown(name),
                    String.join(", ", ownOptions),
                    String.join(", ", COMMON_OPTIONS)));
      }
    }
    if (!options.text("exclude").orElse("none").equals("none")) {
      throw Refusal.INVALID_VALUE.because("no class of road can be excluded; leave out exclude");
    }
  }

  /** Gives each longitude and latitude, in degrees. */
  private static List<double[]> coordinates(String text) {
    Matcher polyline = POLYLINE.matcher(text);
    if (!polyline.matches()) {
      return Options.elements(text).stream()
          .map(pair -> Options.pair(pair, "a coordinate"))
          .toList();
    }
    if (text.length() > LONGEST_POLYLINE) {
      throw Refusal.TOO_BIG.because(
          "a polyline has at most %d characters".formatted(LONGEST_POLYLINE));
    }
    int unit = polyline.group(1).isEmpty() ? Polyline.FIVE_PLACES : Polyline.SIX_PLACES;
    long[] values = Polyline.decode(polyline.group(2), unit);
    return IntStream.range(0, values.length / 2)
        .mapToObj(
            i -> new double[] {(double) values[2 * i + 1] / 1e6, (double) values[2 * i] / 1e6})
        .toList();
  }

  private List<Stop> stops(List<double[]> coordinates, Refusal offEarth) {
    int count = coordinates.size();
    List<String> bearings = options.each("bearings", count);
    List<String> radiuses = options.each("radiuses", count);
    List<String> approaches = options.each("approaches", count);
    boolean anyRoad = options.choice("snapping", "default", "any").equals("any");
    return IntStream.range(0, count)
        .mapToObj(i -> {
          double[] at = coordinates.get(i);
          if (Math.abs(at[0]) > 180 || Math.abs(at[1]) > 90) {
            throw offEarth.because(
                "coordinate %d is out of range; give the longitude and then the latitude, in degrees"
                    .formatted(i));
          }
          return new Stop(
              i,
              (int) Math.round(at[0] * 1e6),
              (int) Math.round(at[1] * 1e6),
              Stop.radius(radiuses.get(i)),
              Stop.filter(bearings.get(i), anyRoad),
              Stop.approach(approaches.get(i)));
        })
        .toList();
  }
}
