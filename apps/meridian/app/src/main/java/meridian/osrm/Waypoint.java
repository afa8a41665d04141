package meridian.osrm;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Where a coordinate has snapped to, as a reply gives it.
 *
 * @param distance from the coordinate, in metres
 * @param nodes the two ends of its segment
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Waypoint(
    @Nullable String hint,
    double[] location,
    String name,
    double distance,
    long @Nullable [] nodes) {
  Waypoint between(long from, long to) {
    return new Waypoint(hint, location, name, distance, new long[] {from, to});
  }
}
