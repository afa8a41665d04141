package meridian.transit.network;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.graph.BadInputException;
import meridian.rules.transit.Report;
import org.jspecify.annotations.Nullable;

/**
 * Makes each run's {@link Live} from the last one and the reports that differ. One thread uses it.
 */
public final class LiveBuilder {
  /** A bucket's rows as they were last seen, in order. Those that do not fit have no placement. */
  private record Bucket(Object source, Report[] rows, @Nullable Placement[] placements) {}

  private record Edit(List<Placement> gone, List<Placement> come) {}

  private final Network network;
  private final Bucket[] buckets = new Bucket[Report.BUCKETS];
  private final IntObjectHashMap<Edit> edits = new IntObjectHashMap<>();

  /** Those with a detour, or about an unplanned run. */
  private final Set<Placement> unusual = Collections.newSetFromMap(new IdentityHashMap<>());

  private Schedule[] schedules;
  private Live.Detours detours = new Live.Detours(List.of(), new Visits(List.of(), 0), Set.of());
  private boolean hasUnusualChanged;
  private int count;

  public LiveBuilder(Network network) {
    this.network = network;
    schedules = network.schedules.toArray(Schedule[]::new);
    Arrays.fill(buckets, new Bucket(this, new Report[0], new Placement[0]));
  }

  /** Takes in a bucket's rows, in order. The same objects stand for what has not changed. */
  public void see(int bucket, Iterable<Report> source) {
    Bucket old = buckets[bucket];
    if (old.source() == source) return;
    List<Report> listed = new ArrayList<>(old.rows().length + 8);
    source.forEach(listed::add);
    Report[] rows = listed.toArray(Report[]::new);
    @Nullable Placement[] placements = new Placement[rows.length];
    int next = 0;
    for (int i = 0; i < rows.length; i++) {
      while (next < old.rows().length && isPassed(old.rows()[next], rows[i])) {
        note(old.placements()[next++], false);
      }
      if (next < old.rows().length && isSame(old.rows()[next], rows[i])) {
        placements[i] = old.placements()[next++];
      } else {
        placements[i] = placed(rows[i]);
        note(placements[i], true);
      }
    }
    while (next < old.rows().length) note(old.placements()[next++], false);
    buckets[bucket] = new Bucket(source, rows, placements);
  }

  private static boolean isSame(Report old, Report now) {
    return old == now || (old.order() == now.order() && old.equals(now));
  }

  private static boolean isPassed(Report old, Report now) {
    return !isSame(old, now) && old.row() <= now.row();
  }

  private @Nullable Placement placed(Report report) {
    Part part = network.partsByLineage.get(report.says().timetable());
    try {
      return part == null ? null : new Placer(network, part, report.says(), report.order()).place();
    } catch (BadInputException | DateTimeException _) {
      // It was made for a timetable that has been replaced, or by hand.
      return null;
    }
  }

  private void note(@Nullable Placement placement, boolean comes) {
    if (placement == null) return;
    count += comes ? 1 : -1;
    if (placement.subject() instanceof Placement.Planned(int course, int _, int _)) {
      if (!edits.containsKey(course))
        edits.put(course, new Edit(new ArrayList<>(), new ArrayList<>()));
      (comes ? edits.get(course).come() : edits.get(course).gone()).add(placement);
      if (placement.detour() == null) return;
    }
    hasUnusualChanged |= comes ? unusual.add(placement) : unusual.remove(placement);
  }

  /** Every bucket must have been seen as it is in this run, and at most once since the last. */
  public Live build(long run) {
    if (!edits.isEmpty()) schedules = schedules.clone();
    for (var edit : edits) {
      schedules[edit.key] = schedules[edit.key].changed(edit.value.gone(), edit.value.come());
    }
    if (hasUnusualChanged || unusual.stream().anyMatch(this::mayHaveNewRival)) detours = detours();
    edits.release();
    hasUnusualChanged = false;
    return new Live(network, run, count, schedules, detours);
  }

  private boolean mayHaveNewRival(Placement placement) {
    return placement.subject() instanceof Placement.Planned(int course, int _, int _)
        && edits.containsKey(course);
  }

  private Live.Detours detours() {
    Map<Placement.Subject, Placement> newest = new HashMap<>();
    for (Placement each : unusual) {
      newest.merge(each.subject(), each, (one, other) -> one.order() > other.order() ? one : other);
    }
    List<Schedule> own = new ArrayList<>();
    for (Placement each : newest.values()) {
      Course detour = each.detour();
      if (detour != null && !isOutranked(each)) {
        own.add(Schedule.planned(detour).changed(List.of(), List.of(each)));
      }
    }
    return new Live.Detours(own, new Visits(own, schedules.length), newest.keySet());
  }

  private boolean isOutranked(Placement placement) {
    return placement.subject() instanceof Placement.Planned subject
        && Arrays.stream(schedules[subject.course()].reports)
            .anyMatch(
                rival -> rival.order() > placement.order() && rival.subject().equals(subject));
  }
}
