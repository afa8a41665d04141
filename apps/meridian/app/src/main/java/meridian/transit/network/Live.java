package meridian.transit.network;

import java.util.List;
import java.util.Map;

/** A network under the reports of one run. It never changes, and any thread may read it. */
public final class Live {
  /**
   * The runs that keep to no planned course.
   *
   * @param newest the report that counts for each of those, also if it is cancelled
   */
  record Detours(
      List<Schedule> schedules, Visits visits, Map<Placement.Subject, Placement> newest) {}

  public final Network network;
  public final long run;

  /** Those that fit the network. */
  public final int reportCount;

  final Schedule[] schedules;
  final Detours detours;

  Live(Network network, long run, int reportCount, Schedule[] schedules, Detours detours) {
    this.network = network;
    this.run = run;
    this.reportCount = reportCount;
    this.schedules = schedules;
    this.detours = detours;
  }

  public Schedule schedule(int number) {
    return number < schedules.length
        ? schedules[number]
        : detours.schedules().get(number - schedules.length);
  }

  /** Pairs of a planned schedule and one of its calls. */
  public int[] plannedVisits(int berth) {
    return network.visits.at(berth);
  }

  /** The same for the other schedules. */
  public int[] detourVisits(int berth) {
    return detours.visits().at(berth);
  }
}
