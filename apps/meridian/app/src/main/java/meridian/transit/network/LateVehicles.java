package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;
import meridian.transit.network.Placement.Planned;
import org.jspecify.annotations.Nullable;

/**
 * A vehicle cannot begin its next trip before it has ended the last. This delays such trips, by
 * placements that any report outranks: their order is minus the count of trips since a reported
 * one.
 */
final class LateVehicles {
  /** Without slack, a vehicle that goes round day and night would pass its delay on for years. */
  private static final int MOST_TRIPS = 32;

  private final Network network;
  private final Map<Planned, Placement> inferred = new HashMap<>();

  LateVehicles(Network network) {
    this.network = network;
  }

  int count() {
    return inferred.size();
  }

  /** Changes the schedules, in which these reports have just come or gone. */
  void passOn(List<Placement> changed, Schedule[] schedules) {
    if (network.seats.count() == 0) return;
    var due = new ArrayDeque<Planned>();
    for (Placement each : changed) {
      if (each.subject() instanceof Planned run) due.add(run);
    }
    while (!due.isEmpty()) {
      for (Planned next : neighbours(due.remove(), true)) {
        Placement now = delayed(next, schedules);
        Placement before = inferred.get(next);
        if (areAlike(before, now)) continue;
        if (now == null) inferred.remove(next);
        else inferred.put(next, now);
        schedules[next.course()] = schedules[next.course()].changed(listOf(before), listOf(now));
        due.add(next);
      }
    }
  }

  private static List<Placement> listOf(@Nullable Placement placement) {
    return placement == null ? List.of() : List.of(placement);
  }

  private static boolean areAlike(@Nullable Placement one, @Nullable Placement other) {
    if (one == null || other == null) return one == null && other == null;
    return one.order() == other.order() && runOf(one).start() == runOf(other).start();
  }

  private static Run runOf(Placement placement) {
    return Objects.requireNonNull(placement.run());
  }

  /**
   * The runs that the same vehicle makes just after or before. A trip with seats has a course of
   * its own, and nothing says which runs of one that repeats belong together.
   */
  private List<Planned> neighbours(Planned run, boolean after) {
    Course course = planOf(run);
    int seat = after ? course.seats().last() : course.seats().first();
    if (seat == NONE || course.planned().length > 1) return List.of();
    return network.seats.sequels(seat).stream()
        .map(it ->
            new Planned(
                course.part().courses[network.seats.endOf(it.seat()).trip()],
                0,
                run.day() + it.days()))
        .filter(it -> planOf(it).planned().length == 1)
        .toList();
  }

  private Course planOf(Planned run) {
    return network.schedules.get(run.course()).course;
  }

  /** Null if it can leave as planned, or does not run. */
  private @Nullable Placement delayed(Planned next, Schedule[] schedules) {
    Course course = planOf(next);
    Run plan = course.planned()[0];
    Entry.Calendar days = course.part().timetable.calendars().get(plan.trip().calendar());
    if (!ServiceDays.includes(days, next.day())) return null;
    Placement cause =
        neighbours(next, false).stream()
            .flatMap(it -> inForce(it, schedules).stream())
            .filter(it -> it.run() != null && it.order() > -MOST_TRIPS)
            .filter(it -> it.detour() == null || it.detour().seats().last() != NONE)
            .max(
                Comparator.comparingLong((Placement it) -> arrival(it, course))
                    .thenComparingLong(Placement::order))
            .orElse(null);
    if (cause == null) return null;
    long delay = arrival(cause, course) - dayStart(next.day(), course) - plan.time(1);
    if (delay <= 0) return null;
    int[] times = Arrays.stream(plan.times()).map(it -> it + (int) delay).toArray();
    return new Placement(
        Math.min(cause.order(), 0) - 1,
        next,
        next.day(),
        plan.reported(times, plan.doors()),
        null,
        null);
  }

  private static Optional<Placement> inForce(Planned run, Schedule[] schedules) {
    return Arrays.stream(schedules[run.course()].reports)
        .filter(it -> it.subject().equals(run))
        .max(Comparator.comparingLong(Placement::order));
  }

  /** At its last stop, in seconds since 1970. */
  private static long arrival(Placement placement, Course sequel) {
    Run run = runOf(placement);
    return dayStart(placement.day(), sequel) + run.time(run.times().length - 2);
  }

  private static long dayStart(int day, Course course) {
    return ServiceDays.start(day, course.part().timetable.zone());
  }
}
