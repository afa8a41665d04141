package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Kind;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/**
 * Ties each report of one message to the one timetable and run that it fits, so that no later load
 * or report can change that.
 */
public final class Intake {
  private final Live live;
  private final List<Part> parts;

  /** What the message has said so far of runs that no timetable has. */
  private final Map<Placement.Subject, Placement> unplanned = new HashMap<>();

  private long bytes;
  private boolean missedARun;

  /** Takes the timetables in which to look. */
  public Intake(Live live, List<Part> parts) {
    this.live = live;
    this.parts = parts;
  }

  /** The heap that the reports will take. */
  public long bytes() {
    return bytes;
  }

  /** Whether a report may be about an extra run of which only a newer {@link Live} knows. */
  public boolean missedARun() {
    return missedARun;
  }

  /**
   * The form in which to store a report.
   *
   * @throws BadInputException if it names no run, or cannot be applied whole
   */
  public TripReport pin(TripReport given) {
    Part part = partOf(given);
    TripReport report = named(given, part);
    var placer = new Placer(live.network, part, report, 0);
    Placement placed = placer.place();
    if (isIdle(placed)) {
      throw part.trip(report.trip()) == NONE ? Placer.unknown("trip", report.trip()) : noSuchRun();
    }
    if (!placer.isWhole()) throw OwnCalls.lacking();
    if (placed.subject() instanceof Placement.Unplanned) unplanned.put(placed.subject(), placed);
    bytes += LiveBuilder.bytesOf(placed);
    return report.pinned(part.lineage, placer.callsToStore());
  }

  private Part partOf(TripReport report) {
    if (parts.size() == 1) return parts.getFirst();
    List<Part> fitting = new ArrayList<>();
    for (Part part : parts) {
      var placer = new Placer(live.network, part, report, 0);
      if (placer.knowsIt() || cancelsAddedTrip(report, placer)) fitting.add(part);
    }
    if (fitting.size() > 1) {
      throw new BadInputException(
          "several timetables have these ids; choose one with timetable=NAME");
    }
    return fitting.isEmpty() ? parts.getFirst() : fitting.getFirst();
  }

  /**
   * Settles whether a report with a planned trip's id is about that trip, or an extra run of it.
   */
  private TripReport named(TripReport report, Part part) {
    int number = part.trip(report.trip());
    if (number == NONE || report.kind() == Kind.ADDED || report.kind() == Kind.DUPLICATED) {
      return report;
    }
    Entry.Trip trip = part.timetable.trips().get(number);
    int start = report.start().orElse(trip.starts()[0]);
    Entry.Calendar days = part.timetable.calendars().get(trip.calendar());
    boolean isOffDay = report.day().stream().anyMatch(day -> !ServiceDays.includes(days, day));
    if (isOffDay || !Placer.startsAt(part, trip, start)) {
      TripReport ofExtra =
          report.kind() == Kind.PLANNED
              ? report.renamed(Kind.ADDED, "", report.start())
              : report.renamed(report.kind(), trip.id(), report.start());
      Placement known = known(new Placer(live.network, part, ofExtra, 0).place().subject());
      if (known != null && known.displaced() == null) return ofExtra;
      missedARun |= known == null;
      // Producers give slightly wrong starts, and their delays are worth having.
      boolean fits =
          report.kind() == Kind.CANCELLED
              ? known != null
              : trip.repeats() || Math.abs(start - trip.starts()[0]) <= Placer.MOST_START_ERROR;
      if (!fits && !isOffDay) throw noSuchRun();
    }
    int route = part.route(report.route());
    if (route != NONE && route != trip.route()) {
      throw new BadInputException("the trip is not on route " + Numbers.shown(report.route()));
    }
    // Without its start, it still applies if another edition has the trip leave at another time.
    return trip.repeats() ? report : report.renamed(report.kind(), "", OptionalInt.empty());
  }

  private static BadInputException noSuchRun() {
    return new BadInputException("no run of the trip has this start_time");
  }

  private boolean cancelsAddedTrip(TripReport report, Placer placer) {
    return report.kind() == Kind.CANCELLED && !report.trip().isEmpty() && !isIdle(placer.place());
  }

  private boolean isIdle(Placement placed) {
    return placed.run() == null
        && placed.subject() instanceof Placement.Unplanned
        && known(placed.subject()) == null;
  }

  private @Nullable Placement known(Placement.Subject subject) {
    Placement own = unplanned.get(subject);
    return own != null ? own : live.detours.newest().get(subject);
  }
}
