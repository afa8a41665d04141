package meridian.bench;

import java.util.List;
import java.util.Set;
import meridian.generate.DriverShare;
import meridian.generate.Lookup;

/**
 * What load to offer. Times are seconds from the end of the warm-up, in which the rates climb.
 *
 * @param lookupsPerRequest 1 in the main job
 * @param downSeconds how long a killed node stays down
 * @param skipped the kinds of lookup that are left out, and not made up for by others
 * @param checks how many answers to check, at most
 * @param reset whether to undo earlier traffic first, and not start from it
 */
public record LoadPlan(
    double updatesPerSecond,
    double lookupsPerSecond,
    int lookupsPerRequest,
    int warmUpSeconds,
    int seconds,
    List<Event> events,
    int downSeconds,
    Set<Lookup.Kind> skipped,
    int checks,
    boolean reset) {
  private static final int BURST_FACTOR = 5;
  private static final int STORM_SECONDS = 5;
  private static final int CLOSING_SECONDS = 2;
  private static final int SURGE_SECONDS = 2;

  /** A disturbance, which gets figures of its own. */
  public record Event(Kind kind, int second) {
    public enum Kind {
      /** One second at five times the rate of updates. */
      BURST,
      /** Five seconds in which every update is on an edge of the hub. */
      STORM,
      /** Two seconds in which every update closes an edge of the hub. The next ones reopen them. */
      SHUTDOWN,
      /** The updates of the two seconds before, all at once. */
      SURGE,
      /** Ten thousand new connections in one second. */
      FLOOD,
      KILL,
      JOIN,
      /** Something done from outside. */
      MARK
    }
  }

  /** Without one, no request may fail. */
  boolean hasFaults() {
    return events.stream().anyMatch(it -> it.kind == Event.Kind.KILL || it.kind == Event.Kind.MARK);
  }

  /** A few seconds at the same rates. */
  LoadPlan practice() {
    return new LoadPlan(
        updatesPerSecond,
        lookupsPerSecond,
        lookupsPerRequest,
        3,
        2,
        List.of(),
        0,
        skipped,
        checks,
        false);
  }

  /** What one of several drivers does. Only the first floods the services with connections. */
  LoadPlan of(DriverShare share) {
    return new LoadPlan(
        updatesPerSecond / share.count(),
        lookupsPerSecond / share.count(),
        lookupsPerRequest,
        warmUpSeconds,
        seconds,
        events.stream().filter(e -> share.index() == 0 || e.kind() != Event.Kind.FLOOD).toList(),
        downSeconds,
        skipped,
        checks,
        reset);
  }

  /** The share of the full rates; they reach it two thirds of the way through the warm-up. */
  double ramp(double second) {
    return second >= 0 ? 1 : Math.clamp(1.5 * (1 + second / warmUpSeconds), 0.05, 1);
  }

  double updatesAt(double second) {
    return updatesPerSecond
        * ramp(second)
        * (during(Event.Kind.BURST, 1, second) ? BURST_FACTOR : 1);
  }

  boolean stormAt(double second) {
    return during(Event.Kind.STORM, STORM_SECONDS, second);
  }

  boolean hubClosesAt(double second) {
    return during(Event.Kind.SHUTDOWN, CLOSING_SECONDS, second);
  }

  /** How many rows each surge has, or 0 if there is none. */
  double surgeRows() {
    boolean any = events.stream().anyMatch(event -> event.kind() == Event.Kind.SURGE);
    return any ? SURGE_SECONDS * updatesPerSecond : 0;
  }

  /** When the feed hands over the updates of a moment. Their delays count from then. */
  double handedOverAt(double second) {
    return events.stream()
        .filter(e -> e.kind() == Event.Kind.SURGE)
        .mapToDouble(Event::second)
        .filter(surge -> second >= surge - SURGE_SECONDS && second < surge)
        .min()
        .orElse(second);
  }

  private boolean during(Event.Kind kind, int length, double second) {
    return events.stream()
        .anyMatch(e -> e.kind() == kind && second >= e.second() && second < e.second() + length);
  }
}
