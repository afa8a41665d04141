package blackboard.web;

import blackboard.wire.access.Need;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which handler answers which method and path. A segment written {@code {name}} matches any. A
 * route accepts only the parameters and the body that its {@link RouteInput} names, and only
 * callers who have what its {@link Need} names.
 */
public final class Routes {
  /** Answers a call. It runs on a thread that serves many connections, so it must not block. */
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<Response> handle(HttpCall call);
  }

  private record Route(HttpMethod method, List<String> segments, Handler handler) {}

  private static final System.Logger LOG = System.getLogger(Routes.class.getName());

  private static final Pattern UNESCAPED = Pattern.compile("[\\x80-\\xff]");
  private static final Pattern ESCAPED = Pattern.compile("(?:%[89a-fA-F]\\p{XDigit})++");

  private final List<Route> routes = new ArrayList<>();
  private final Map<String, Handler> plainGets = new HashMap<>();
  private final Set<String> openPaths = new HashSet<>();
  private final RouteDelays delays = new RouteDelays();
  private Optional<Keyring> soleCaller = Optional.empty();
  private AllowedOrigins origins = AllowedOrigins.NONE;
  private String space = "all spaces";
  private Function<Throwable, @Nullable HttpError> translation = _ -> null;
  private BiFunction<String, HttpError, HttpError> amendment = (_, error) -> error;

  public Routes get(String pattern, Need need, Handler handler) {
    return get(pattern, need, RouteInput.NOTHING, handler);
  }

  public Routes get(String pattern, Need need, RouteInput takes, Handler handler) {
    return add(HttpMethod.GET, pattern, need, takes, handler);
  }

  /** Serves {@code /metrics}: the handler's figures, and the delays of these routes. */
  public Routes metrics(String prefix, Need need, Handler figures) {
    return get(
        "/metrics", need, call -> figures.handle(call).thenApply(it -> delays.after(it, prefix)));
  }

  public Routes post(String pattern, Need need, Handler handler) {
    return post(pattern, need, RouteInput.NOTHING, handler);
  }

  public Routes post(String pattern, Need need, RouteInput takes, Handler handler) {
    return add(HttpMethod.POST, pattern, need, takes, handler);
  }

  public Routes put(String pattern, Need need, Handler handler) {
    return put(pattern, need, RouteInput.NOTHING, handler);
  }

  public Routes put(String pattern, Need need, RouteInput takes, Handler handler) {
    return add(HttpMethod.PUT, pattern, need, takes, handler);
  }

  public Routes delete(String pattern, Need need, Handler handler) {
    return delete(pattern, need, RouteInput.NOTHING, handler);
  }

  public Routes delete(String pattern, Need need, RouteInput takes, Handler handler) {
    return add(HttpMethod.DELETE, pattern, need, takes, handler);
  }

  /**
   * Turns the handlers' own exceptions into replies. One that gives null is logged and gets 500.
   */
  public Routes translating(Function<Throwable, @Nullable HttpError> translation) {
    this.translation = translation;
    return this;
  }

  /** Adds to each error what the clients of its URL expect, given that URL's path and query. */
  public Routes amending(BiFunction<String, HttpError, HttpError> amendment) {
    this.amendment = amendment;
    return this;
  }

  HttpError amended(HttpRequest request, HttpError error) {
    return amendment.apply(request.uri(), error);
  }

  /** Names the space that routes concern, unless their paths have a {@code {space}}. */
  public Routes inSpace(String name) {
    space = name;
    return this;
  }

  /** Lets pages from other sites call the routes that only read. */
  public Routes allowing(AllowedOrigins sites) {
    origins = sites;
    return this;
  }

  /** On a server without credentials, admits only the callers who send this token. */
  public Routes onlyFor(Optional<String> token) {
    soleCaller = token.map(Keyring::of);
    return this;
  }

  /** Each route's method and pattern. */
  public List<String> names() {
    return routes.stream().map(it -> it.method() + " " + String.join("/", it.segments())).toList();
  }

  Optional<Keyring> soleCaller() {
    return soleCaller;
  }

  AllowedOrigins origins() {
    return origins;
  }

  /** A stranger may send no body, which would take the room of those who have tokens. */
  boolean needsNoToken(HttpRequest head) {
    return (origins.isPreflight(head) || openPaths.contains(new Target(head.uri()).path()))
        && HttpUtil.getContentLength(head, 0L) == 0
        && !HttpUtil.isTransferEncodingChunked(head);
  }

  private Routes add(
      HttpMethod method, String pattern, Need need, RouteInput takes, Handler handler) {
    boolean namesSpace = pattern.contains("{space}");
    if (need == Need.NO_TOKEN) openPaths.add(pattern);
    Handler timed = delays.timing(method.name(), pattern, handler);
    Handler checked =
        call -> {
          call.require(need, namesSpace ? call.path("space") : space);
          AllowedOrigins.requireOwnPageToChange(call, need);
          takes.check(call);
          if (!method.equals(HttpMethod.GET)) call.requireTimely();
          return timed.handle(call);
        };
    if (method.equals(HttpMethod.GET) && !pattern.contains("{")) plainGets.put(pattern, checked);
    routes.add(new Route(method, List.of(pattern.split("/", -1)), checked));
    return this;
  }

  CompletableFuture<Response> answer(HttpRequest request, byte[] body, HttpCall.Caller caller) {
    try {
      return dispatch(request, body, caller).exceptionally(e -> failure(request, e, caller));
    } catch (RuntimeException e) {
      return failure(request, e, caller).now();
    }
  }

  private CompletableFuture<Response> dispatch(
      HttpRequest request, byte[] body, HttpCall.Caller caller) {
    var target = new Target(checkedText(escapeBytes(request.uri())));
    String path = target.path();
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    Handler plain = method.equals(HttpMethod.GET) ? plainGets.get(path) : null;
    if (plain != null) return plain.handle(new HttpCall(request, target, Map.of(), body, caller));
    if (origins.isPreflight(request)) return AllowedOrigins.PERMISSION.now();

    String[] segments = path.split("/", -1);
    List<String> allowed = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> values = match(route.segments(), segments);
      if (values == null) continue;
      if (route.method().equals(method)) {
        return route.handler().handle(new HttpCall(request, target, values, body, caller));
      }
      allowed.add(route.method().equals(HttpMethod.GET) ? "GET, HEAD" : route.method().name());
    }
    if (allowed.isEmpty()) throw HttpError.notFound("nothing is served at " + path);
    String methods = String.join(", ", allowed);
    return amended(
            request,
            new HttpError(405, "wrong_method", path + " takes " + methods + ", not " + method))
        .response()
        .with("allow", methods)
        .now();
  }

  private static @Nullable Map<String, String> match(List<String> pattern, String[] segments) {
    if (pattern.size() != segments.length) return null;
    Map<String, String> values = new HashMap<>();
    for (int i = 0; i < segments.length; i++) {
      String wanted = pattern.get(i);
      if (wanted.startsWith("{") && !segments[i].isEmpty()) {
        values.put(wanted.substring(1, wanted.length() - 1), decode(segments[i]));
      } else if (!wanted.equals(segments[i])) {
        return null;
      }
    }
    return values;
  }

  /** curl sends a query's UTF-8 bytes as they are, and Netty makes a character of each. */
  private static String escapeBytes(String target) {
    int ascii = 0;
    while (ascii < target.length() && target.charAt(ascii) < 0x80) ascii++;
    return ascii == target.length()
        ? target
        : UNESCAPED
            .matcher(target)
            .replaceAll(found -> "%" + Integer.toHexString(found.group().charAt(0)));
  }

  /** The decoders would put U+FFFD for each bad byte, and so match other text. */
  private static String checkedText(String target) {
    if (target.indexOf('%') < 0) return target;
    try {
      for (Matcher found = ESCAPED.matcher(target); found.find(); ) {
        byte[] bytes = HexFormat.of().withPrefix("%").parseHex(found.group());
        var _ = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      }
      return target;
    } catch (CharacterCodingException _) {
      throw HttpError.badRequest("the URL's text is not UTF-8");
    }
  }

  private static String decode(String segment) {
    try {
      // In a path, unlike a query, a plus sign stands for itself.
      return URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw HttpError.badRequest("the path is not well formed: " + e.getMessage());
    }
  }

  Response failure(HttpRequest request, Throwable thrown, HttpCall.Caller caller) {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    HttpError error = cause instanceof HttpError known ? known : translation.apply(cause);
    if (error != null) return amended(request, error).response(caller.capacity());
    if (cause instanceof CancellationException) {
      return HttpError.unavailable("the client hung up").response();
    }
    LOG.log(System.Logger.Level.ERROR, "a request failed unexpectedly", cause);
    return new HttpError(500, "internal", "the server failed; its log has the details: " + cause)
        .response();
  }
}
