package meridian.transit.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.heap.Sizes;
import meridian.heap.Spare;
import meridian.heap.Spares;
import meridian.transit.ServiceDays;
import org.jspecify.annotations.Nullable;

/** What runs along one course, under some reports. A day is worked out when it is first read. */
public final class Schedule {
  private static final int KEPT_DAYS = 8;
  private static final int FEW = 16;

  private static final int CONVOY_BYTES = 64;
  private static final Convoy[] NO_CONVOYS = {};

  private final class Day extends Spare {
    private final int day;

    /** Null if no report is about this day, which is then the plan's. */
    private final Convoy @Nullable [] convoys;

    Day(int day, Convoy @Nullable [] convoys) {
      this.day = day;
      this.convoys = convoys;
    }

    @Override
    protected void evict() {
      days.compareAndSet(slotOf(day), this, null);
    }
  }

  public final Course course;

  /** No run has an event outside these seconds of its day. */
  public final int earliest;

  public final int latest;

  final Placement[] reports;
  private final @Nullable Schedule plan;

  /** Null under reports, whose few days go with them, and are counted with them. */
  private final Spares.@Nullable Group spares;

  private final AtomicReferenceArray<Day> days = new AtomicReferenceArray<>(KEPT_DAYS);

  private Schedule(
      Course course,
      Placement[] reports,
      @Nullable Schedule plan,
      Spares.@Nullable Group spares,
      int earliest,
      int latest) {
    this.spares = spares;
    this.course = course;
    this.reports = reports;
    this.plan = plan;
    this.earliest = earliest;
    this.latest = latest;
  }

  static Schedule planned(Course course, Spares.@Nullable Group spares) {
    int earliest = Integer.MAX_VALUE;
    int latest = Integer.MIN_VALUE;
    for (Run run : course.planned()) {
      earliest = Math.min(earliest, run.time(0));
      latest = Math.max(latest, run.end());
    }
    return new Schedule(course, new Placement[0], null, spares, earliest, latest);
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
        course, count == now.length ? now : Arrays.copyOf(now, count), planned, null, first, last);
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
    if (plan == null && course.planned().length == 0) return NO_CONVOYS;
    Day kept = days.get(slotOf(day));
    if (kept == null || kept.day != day) {
      kept = new Day(day, workOut(day));
      Day replaced = days.getAndSet(slotOf(day), kept);
      if (spares != null) spares.keep(kept, bytesOf(kept.convoys), replaced);
    }
    kept.use();
    return kept.convoys != null ? kept.convoys : Objects.requireNonNull(plan).on(day);
  }

  private static int slotOf(int day) {
    return day & (KEPT_DAYS - 1);
  }

  private static long bytesOf(Convoy @Nullable [] convoys) {
    long bytes = Sizes.ofArray(0, Long.BYTES);
    for (Convoy convoy : Objects.requireNonNullElse(convoys, NO_CONVOYS)) {
      bytes += CONVOY_BYTES + (long) Long.BYTES * convoy.runs().length;
    }
    return bytes;
  }

  private Convoy @Nullable [] workOut(int day) {
    Run[] planned = course.planned();
    @Nullable Placement[] newest = new Placement[planned.length];
    List<Run> runs = new ArrayList<>(planned.length);
    boolean[] isDisplaced = new boolean[planned.length];
    boolean isReported = false;
    for (Placement report : reports) {
      if (report.day() != day) continue;
      isReported = true;
      if (report.detour() == course) {
        runs.add(report.run());
      } else if (report.subject() instanceof Placement.Planned(int _, int run, int _)) {
        Placement rival = newest[run];
        if (rival == null || rival.order() < report.order()) newest[run] = report;
      } else if (report.displaced() instanceof Placement.Planned(int _, int run, int _)) {
        isDisplaced[run] = true;
      }
    }
    if (!isReported && plan != null) return null;
    var calendars = course.part().timetable.calendars();
    for (int i = 0; i < planned.length; i++) {
      Placement report = newest[i];
      if (report == null) {
        if (!isDisplaced[i]
            && ServiceDays.includes(calendars.get(planned[i].trip().calendar()), day)) {
          runs.add(planned[i]);
        }
      } else if (report.run() != null && report.detour() == null) {
        runs.add(report.run());
      }
    }
    return Convoy.of(runs, ServiceDays.start(day, course.part().timetable.zone()));
  }
}
