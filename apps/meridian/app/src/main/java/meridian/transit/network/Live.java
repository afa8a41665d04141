package meridian.transit.network;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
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

  /**
   * Ties a new report to the one timetable that it fits, so that no later load can change that.
   *
   * @param parts those in which to look
   * @param weigh is told the heap that it will take
   * @throws BadInputException if it would have no effect
   */
  public TripReport pin(TripReport report, List<Part> parts, LongConsumer weigh) {
    List<Part> fitting = new ArrayList<>();
    for (Part part : parts) {
      var placer = new Placer(network, part, report, 0);
      if (placer.knowsIt() || cancelsAddedTrip(report, placer)) fitting.add(part);
    }
    if (fitting.size() > 1) {
      throw new BadInputException(
          "several timetables have these ids; choose one with timetable=NAME");
    }
    Part part = fitting.isEmpty() ? parts.getFirst() : fitting.getFirst();
    Placement placed = new Placer(network, part, report, 0).place();
    if (isIdle(placed)) throw Placer.unknown("trip", report.trip());
    weigh.accept(LiveBuilder.bytesOf(placed));
    return report.pinned(part.lineage);
  }

  private boolean cancelsAddedTrip(TripReport report, Placer placer) {
    return report.kind() == TripReport.Kind.CANCELLED
        && !report.trip().isEmpty()
        && !isIdle(placer.place());
  }

  private boolean isIdle(Placement placed) {
    return placed.run() == null
        && placed.subject() instanceof Placement.Unplanned
        && !detours.subjects().contains(placed.subject());
  }
}
