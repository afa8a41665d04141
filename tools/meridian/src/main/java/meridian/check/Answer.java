package meridian.check;

import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/**
 * A lookup and what the service replied.
 *
 * @param origin where it starts, if not at the vertex with the id {@code from}
 * @param time negative if the reply says unreachable
 * @param path null if none was asked for
 * @param fromAt the position that was asked for in place of {@code from}, if one was
 * @param toAt the same for {@code to}
 */
public record Answer(
    @Nullable Origin origin,
    long from,
    long to,
    long run,
    long time,
    long @Nullable [] path,
    @Nullable Asked fromAt,
    @Nullable Asked toAt) {
  /** A position in millionths of a degree, and how far the reply says that it was moved. */
  public record Asked(int longitude, int latitude, double snapMetres) {}

  public Answer(
      @Nullable Origin origin, long from, long to, long run, long time, long @Nullable [] path) {
    this(origin, from, to, run, time, path, null, null);
  }

  Stream<Asked> positions() {
    return Stream.concat(Stream.ofNullable(fromAt), Stream.ofNullable(toAt));
  }

  long[] starts() {
    return origin == null ? new long[] {from} : origin.vertices();
  }

  long limit() {
    return origin == null ? Long.MAX_VALUE : origin.limit().orElse(Long.MAX_VALUE);
  }

  /**
   * What is wrong with it, or nothing.
   *
   * @param rightTime negative if there is no route within the limit
   * @param pathFault asked only about a path that has the right ends
   */
  String fault(long rightTime, Function<long[], String> pathFault) {
    if (rightTime != time) {
      return "the time is %s, not %s".formatted(shown(rightTime), shown(time));
    }
    if (path == null || time < 0) {
      return "";
    }
    long[] given = path;
    boolean joins =
        given.length > 0
            && given[given.length - 1] == to
            && LongStream.of(starts()).anyMatch(start -> start == given[0]);
    return joins ? pathFault.apply(given) : "the path does not lead from the start to the end";
  }

  static String notOpen(long[] path, int step) {
    return "the path uses %d->%d, which is not open".formatted(path[step - 1], path[step]);
  }

  String lengthFault(long pathTime) {
    return pathTime == time ? "" : "the path takes " + pathTime + ", not " + time;
  }

  private static String shown(long time) {
    return time < 0 ? "unreachable" : Long.toString(time);
  }

  String describe() {
    Object start = origin == null ? Objects.requireNonNullElse(fromAt, from) : origin.name();
    return "%s to %s at run %d".formatted(start, Objects.requireNonNullElse(toAt, to), run);
  }
}
