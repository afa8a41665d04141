package meridian.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/** A route request, from an origin if it has one, and otherwise from the vertex with id from. */
public record Lookup(Kind kind, @Nullable Origin origin, long from, long to, boolean path) {
  public enum Kind {
    LIMITED_ORIGIN,
    ORIGIN_SET,
    UNLIMITED_ORIGIN,
    TOWN,
    REGION,
    COUNTRY;

    /** Whether it may cross the whole country. */
    public boolean isFar() {
      return this == COUNTRY || this == UNLIMITED_ORIGIN;
    }

    public boolean isPair() {
      return this == TOWN || this == REGION || this == COUNTRY;
    }
  }

  /** The path and query of its request. */
  public String target() {
    String start =
        origin == null ? "from=" + from : "origin=" + URLEncoder.encode(origin.name(), UTF_8);
    return "/v1/route?" + start + "&to=" + to + (path ? "&path=true" : "") + "&stale=ok";
  }
}
