package meridian.generate;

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

    public boolean isPair() {
      return this == TOWN || this == REGION || this == COUNTRY;
    }
  }
}
