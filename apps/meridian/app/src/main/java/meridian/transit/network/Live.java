package meridian.transit.network;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.graph.BadInputException;
import meridian.rules.transit.TripReport;

/** A network under the reports of one run. It never changes, and any thread may read it. */
public final class Live {
  /**
   * The runs that keep to no planned course.
   *
   * @param subjects all that reports say of runs which no timetable has
   */
  record Detours(List<Schedule> schedules, Visits visits, Set<Placement.Subject> subjects) {}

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

  /** Why a new report would have no effect, if so. */
  public Optional<String> objectionTo(TripReport report) {
    try {
      Placement placed = Placer.place(network, report, 0);
      boolean cancelsNothing =
          placed.run() == null
              && placed.subject() instanceof Placement.Unplanned
              && !detours.subjects().contains(placed.subject());
      return cancelsNothing
          ? Optional.of(Placer.unknown("trip", report.trip()).reason())
          : Optional.empty();
    } catch (BadInputException e) {
      return Optional.of(e.reason());
    }
  }
}
