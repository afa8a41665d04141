package meridian.check;

import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A lookup and what the service replied.
 *
 * @param origin where it starts, if not at the vertex with the id {@code from}
 * @param time negative if the reply says unreachable
 * @param path null if none was asked for
 */
public record Answer(
    @Nullable Origin origin, long from, long to, long run, long time, long @Nullable [] path) {

  String describe() {
    return "%s to %d at run %d".formatted(origin == null ? from : origin.name(), to, run);
  }
}
