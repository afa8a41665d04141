package meridian.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import meridian.graph.Graph;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A route request, from an origin if it has one, and otherwise from the vertex with id from.
 *
 * @param fromAt a position near {@code from} that the request gives in its place
 * @param toAt the same for {@code to}
 */
public record Lookup(
    Kind kind,
    @Nullable Origin origin,
    long from,
    long to,
    boolean path,
    @Nullable Position fromAt,
    @Nullable Position toAt) {
  public Lookup(Kind kind, @Nullable Origin origin, long from, long to, boolean path) {
    this(kind, origin, from, to, path, null, null);
  }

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

  /** The same trip between positions near its vertices. */
  Lookup byPosition(Graph map, Dice dice) {
    Position start = origin == null ? Position.near(map, from, dice) : null;
    return new Lookup(kind, origin, from, to, path, start, Position.near(map, to, dice));
  }

  public String fromPlace() {
    return fromAt == null ? Long.toString(from) : fromAt.toString();
  }

  public String toPlace() {
    return toAt == null ? Long.toString(to) : toAt.toString();
  }

  /** The path and query of its request. */
  public String target() {
    String start =
        origin == null
            ? "from=" + fromPlace()
            : "origin=" + URLEncoder.encode(origin.name(), UTF_8);
    return "/v1/route?" + start + "&to=" + toPlace() + (path ? "&path=true" : "") + "&stale=ok";
  }
}
