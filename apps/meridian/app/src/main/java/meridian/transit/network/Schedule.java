package meridian.transit.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** What runs along one course, under some reports. A day is worked out when it is first read. */
public final class Schedule {
  private static final int KEPT_DAYS = 8;
  private static final int FEW = 16;

  private record Day(int day, Convoy[] convoys) {}

  public final Course course;

  /** No run has an event outside these seconds of its day. */
  public final int earliest;

  public final int latest;

  final Placement[] reports;
  private final @Nullable Schedule plan;
  private final AtomicReferenceArray<Day> days = new AtomicReferenceArray<>(KEPT_DAYS);

  private Schedule(
      Course course, Placement[] reports, @Nullable Schedule plan, int earliest, int latest) {
    this.course = course;
    this.reports = reports;
    this.plan = plan;
    this.earliest = earliest;
    this.latest = latest;
  }

  static Schedule planned(Course course) {
    int earliest = Integer.MAX_VALUE;
    int latest = Integer.MIN_VALUE;
    for (Run run : course.planned()) {
      earliest = Math.min(earliest, run.time(0));
      latest = Math.max(latest, run.end());
    }
    return new Schedule(course, new Placement[0], null, earliest, latest);
  }

  /** The same with some of its reports gone, and others come. */
  Schedule changed(List<Placement> gone, List<Placement> come) {
    Placement[] now = Arrays.copyOf(reports, reports.length + come.size());
    for (int i = 0; i < come.size(); i++) now[reports.length + i] = come.get(i);
    int count = gone.size() <= FEW ? removeFew(gone, now) : removeMany(gone, now);
    Schedule planned = plan == null ? this : plan;
    if (count == 0) return planned;
    int first = earliest;
    int last = latest;
    for (Placement report : come) {
      Run run = report.run();
      if (run != null) {
        first = Math.min(first, run.time(0));
        last = Math.max(last, run.end());
      }
    }
    return new Schedule(
        course, count == now.length ? now : Arrays.copyOf(now, count), planned, first, last);
  }

  /** Returns how many are left. It reads none of the reports, which lie all over the heap. */
  @SuppressWarnings("ReferenceEquality")
  private static int removeFew(List<Placement> gone, Placement[] all) {
    int count = all.length;
    for (Placement old : gone) {
      int place = 0;
      while (all[place] != old) place++;
      all[place] = all[--count];
    }
    return count;
  }

  private static int removeMany(List<Placement> gone, Placement[] all) {
    Set<Placement> leaving = Collections.newSetFromMap(new IdentityHashMap<>(gone.size()));
    leaving.addAll(gone);
    int count = 0;
    for (Placement report : all) {
      if (!leaving.contains(report)) all[count++] = report;
    }
    return count;
  }

  public Convoy[] on(int day) {
    Day kept = days.get(day & (KEPT_DAYS - 1));
    if (kept == null || kept.day() != day) {
      kept = new Day(day, workOut(day));
      days.set(day & (KEPT_DAYS - 1), kept);
    }
    return kept.convoys();
  }

  private Convoy[] workOut(int day) {
    Run[] planned = course.planned();
    @Nullable Placement[] newest = new Placement[planned.length];
    List<Run> runs = new ArrayList<>(planned.length);
    boolean isReported = false;
    for (Placement report : reports) {
      if (report.day() != day) continue;
      isReported = true;
      if (report.detour() == course) {
        runs.add(report.run());
      } else if (report.subject() instanceof Placement.Planned(int _, int run, int _)) {
        Placement rival = newest[run];
        if (rival == null || rival.order() < report.order()) newest[run] = report;
      }
    }
    if (!isReported && plan != null) return plan.on(day);
    var calendars = course.part().timetable.calendars();
    for (int i = 0; i < planned.length; i++) {
      Placement report = newest[i];
      if (report == null) {
        if (ServiceDays.includes(calendars.get(planned[i].trip().calendar()), day)) {
          runs.add(planned[i]);
        }
      } else if (report.run() != null && report.detour() == null) {
        runs.add(report.run());
      }
    }
    return Convoy.of(runs, ServiceDays.start(day, course.part().timetable.zone()));
  }
}
