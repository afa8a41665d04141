package blackboard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The input that a route's handler reads. A request with any other is refused before the handler
 * runs, since doing half of what was asked may consume the wrong tuple or give the wrong route.
 */
public final class RouteInput {
  private enum Query {
    LISTED_NAMES,
    ANY_NAMES,
    UNCHECKED
  }

  public static final RouteInput NOTHING = new RouteInput(List.of(), Query.LISTED_NAMES, false);
  public static final RouteInput BODY = NOTHING.andBody();

  /** For a handler that itself refuses the names that it does not know, and for a web page. */
  public static final RouteInput ANY_PARAMETERS = new RouteInput(List.of(), Query.ANY_NAMES, false);

  /** For another system's API, which has its own rules for repeated and malformed parameters. */
  public static final RouteInput ANY_QUERY = new RouteInput(List.of(), Query.UNCHECKED, false);

  /** What many clients send when they have nothing to say. */
  private static final Set<String> EMPTY_BODIES = Set.of("", "{}", "[]", "null");

  private static final int LONGEST_EMPTY_BODY = 16;

  private final List<String> names;
  private final Set<String> known;
  private final Query query;
  private final boolean body;

  private RouteInput(List<String> names, Query query, boolean body) {
    this.names = names;
    this.known = Set.copyOf(names);
    this.query = query;
    this.body = body;
  }

  public static RouteInput parameters(String... names) {
    return NOTHING.and(names);
  }

  public RouteInput and(String... more) {
    return new RouteInput(Stream.concat(Stream.of(more), names.stream()).toList(), query, body);
  }

  public RouteInput andBody() {
    return new RouteInput(names, query, true);
  }

  void check(HttpCall call) {
    if (!body && !isEmpty(call.body())) {
      throw HttpError.badRequest(
          call.rawPath() + " takes no body; parameters belong in the URL, as in ?name=value");
    }
    if (query == Query.UNCHECKED) return;
    call.target.forEachName(name -> {
      if (query == Query.LISTED_NAMES && !known.contains(name)) {
        throw HttpError.badRequest(
            "%s has no parameter '%s'; it takes %s"
                .formatted(
                    call.rawPath(), name, names.isEmpty() ? "none" : String.join(", ", names)));
      }
    });
  }

  private static boolean isEmpty(byte[] body) {
    return body.length == 0
        || (body.length <= LONGEST_EMPTY_BODY
            && EMPTY_BODIES.contains(new String(body, ISO_8859_1).replaceAll("\\s", "")));
  }
}
