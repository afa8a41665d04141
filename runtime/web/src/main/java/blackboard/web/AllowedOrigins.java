package blackboard.web;

import blackboard.wire.access.Need;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The other sites whose pages may read from a server, by the rules of CORS. They may never change
 * anything. Their requests need a token like any other, and a login that the browser has kept for
 * the server's own page does not let them read a reply.
 */
public final class AllowedOrigins {
  public static final AllowedOrigins NONE = new AllowedOrigins(Set.of());

  private static final String EVERY_SITE = "*";
  private static final Pattern ORIGIN =
      Pattern.compile("\\*|[a-z][a-z0-9+.-]*://([a-z0-9._-]+|\\[[0-9a-f:.]+])(:\\d{1,5})?");

  /** A browser leaves these endings out of the origin that it sends. */
  private static final Pattern NEEDLESS_ENDING =
      Pattern.compile("^(http:.*):80/?$|^(https:.*):443/?$|/$");

  /** The answer to a browser that asks before it sends a token or a body. */
  static final Response PERMISSION =
      Response.of("text/plain", new byte[0])
          .with("access-control-allow-methods", "GET, HEAD, POST")
          .with("access-control-allow-headers", "authorization, content-type, *")
          .with("access-control-max-age", "3600");

  private final Set<String> origins;

  private AllowedOrigins(Set<String> origins) {
    this.origins = origins;
  }

  /**
   * Takes sites such as {@code https://example.com:8443}, or a star for all.
   *
   * @throws IllegalArgumentException if one is not an origin
   */
  public static AllowedOrigins of(Collection<String> sites) {
    return new AllowedOrigins(
        sites.stream().map(AllowedOrigins::origin).collect(Collectors.toSet()));
  }

  private static String origin(String site) {
    String origin = NEEDLESS_ENDING.matcher(site.toLowerCase(Locale.ROOT)).replaceFirst("$1$2");
    if (!ORIGIN.matcher(origin).matches()) {
      throw new IllegalArgumentException(
          "'%s' is not a site's origin; give its scheme, host and any port, as in https://example.com"
              .formatted(site));
    }
    return origin;
  }

  boolean has(@Nullable String origin) {
    return origin != null && (origins.contains(EVERY_SITE) || origins.contains(origin));
  }

  /** Whether this is such a site's question, which carries no token and runs no handler. */
  boolean isPreflight(HttpRequest head) {
    return head.method().equals(HttpMethod.OPTIONS) && has(originOf(head));
  }

  /** Lets the page that made a request read its reply, even if that is an error. */
  Response label(HttpRequest head, Response reply) {
    String origin = origins.isEmpty() ? null : originOf(head);
    return origin != null && has(origin)
        ? reply.with("access-control-allow-origin", origin).with("vary", "origin")
        : reply;
  }

  /** Refuses a call from another site, unless its route only reads. */
  static void requireOwnPageToChange(HttpCall call, Need need) {
    if (need != Need.READ
        && need != Need.MONITOR
        && need != Need.NO_TOKEN
        && call.header("origin")
            .filter(site -> !site.equalsIgnoreCase(call.origin()))
            .isPresent()) {
      throw HttpError.forbidden("a page from another site may only make lookups");
    }
  }

  private static @Nullable String originOf(HttpRequest head) {
    return head.headers().get(HttpHeaderNames.ORIGIN);
  }
}
