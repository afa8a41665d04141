package meridian.transit.network;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import meridian.graph.BadInputException;
import meridian.heap.Sizes;
import meridian.rules.transit.Message;
import meridian.rules.transit.News;
import meridian.rules.transit.TripReport;
import org.jspecify.annotations.Nullable;

/**
 * Makes each run's {@link Live} from the last one and the reports that differ. One thread changes
 * it.
 */
public final class LiveBuilder {
  private static final int REPORT_BYTES = 200;
  private static final int DETOUR_BYTES = 1000;

  /** Edits hold the reports that have gone, so no more of those wait for the next run. */
  private static final long MOST_EDIT_BYTES = 4 << 20;

  private record Edit(List<Placement> gone, List<Placement> come) {}

  public final Network network;

  /**
   * By feed and entity, those that fit the network. What they said is not kept, since the collector
   * would spend more on that than all else takes (journal/timetables.md).
   */
  private final Map<Integer, LongObjectHashMap<Placement>> held = new HashMap<>();

  private final IntObjectHashMap<Edit> edits = new IntObjectHashMap<>();

  /** Those with a detour, or about an unplanned run. */
  private final Set<Placement> unusual = Collections.newSetFromMap(new IdentityHashMap<>());

  private final LateVehicles lateVehicles;
  private Schedule[] schedules;
  private Live.Detours detours = new Live.Detours(List.of(), new Visits(List.of(), 0), Map.of());
  private boolean hasUnusualChanged;
  private long editBytes;
  private long goneBytes;
  private int count;
  private long bytes;

  public LiveBuilder(Network network) {
    this.network = network;
    lateVehicles = new LateVehicles(network);
    schedules = network.schedules.toArray(Schedule[]::new);
  }

  public LiveBuilder withoutReports() {
    return new LiveBuilder(network);
  }

  /** Roughly the heap that the reports take. */
  public long bytes() {
    return bytes + (long) REPORT_BYTES * lateVehicles.count();
  }

  /** The same for those that have gone since the last run, which may still hold them. */
  public long goneBytes() {
    return goneBytes;
  }

  public synchronized void put(int feed, long entity, long order, TripReport says) {
    Placement now = placed(says, order);
    drop(now == null ? entitiesOf(feed).remove(entity) : entitiesOf(feed).put(entity, now));
    note(now, true);
  }

  /** Does to its reports what the rules have done to theirs. */
  public synchronized void apply(News.Event event) {
    switch (event) {
      case News.Posted(
              int feed,
              boolean isFull,
              long firstOrder,
              List<Message.Entity> entities) -> {
        if (isFull) {
          for (var old : entitiesOf(feed)) drop(old.value);
          held.remove(feed);
        }
        long order = firstOrder;
        for (Message.Entity entity : entities) {
          if (entity.report().isPresent()) put(feed, entity.id(), order, entity.report().get());
          else drop(entitiesOf(feed).remove(entity.id()));
          order++;
        }
      }
      case News.Expired(List<News.Ended> reports) -> {
        for (News.Ended ended : reports) {
          Placement now = entitiesOf(ended.feed()).get(ended.entity());
          if (now != null && now.order() == ended.order())
            drop(entitiesOf(ended.feed()).remove(ended.entity()));
        }
      }
    }
    if (editBytes > MOST_EDIT_BYTES) settle();
  }

  /** The heap that a message would free. Any thread may ask. */
  public synchronized long replacedBytes(int feed, boolean isFull, List<Message.Entity> entities) {
    LongObjectHashMap<Placement> known = held.getOrDefault(feed, new LongObjectHashMap<>());
    long[] ids =
        isFull
            ? known.keys().toArray()
            : entities.stream().mapToLong(Message.Entity::id).distinct().toArray();
    return Arrays.stream(ids).filter(known::containsKey).map(id -> bytesOf(known.get(id))).sum();
  }

  private LongObjectHashMap<Placement> entitiesOf(int feed) {
    return held.computeIfAbsent(feed, _ -> new LongObjectHashMap<>());
  }

  private void drop(@Nullable Placement old) {
    note(old, false);
  }

  static long bytesOf(Placement placement) {
    Run run = placement.run();
    long own =
        REPORT_BYTES
            + (placement.subject() instanceof Placement.Unplanned it ? Sizes.of(it.trip()) : 0);
    if (run == null) return own;
    long events = run.times().length;
    return own
        + (placement.detour() != null
            ? DETOUR_BYTES + 16 * events
            : run.times() == run.timing() ? events : 5 * events);
  }

  private @Nullable Placement placed(TripReport says, long order) {
    Part part = network.partsByLineage.get(says.timetable());
    try {
      return part == null ? null : new Placer(network, part, says, order).place();
    } catch (BadInputException | DateTimeException _) {
      // It was made for a timetable that has been replaced, or by hand.
      return null;
    }
  }

  private void note(@Nullable Placement placement, boolean comes) {
    if (placement == null) return;
    count += comes ? 1 : -1;
    long own = bytesOf(placement);
    bytes += comes ? own : -own;
    if (!comes) {
      editBytes += own;
      goneBytes += own;
    }
    Placement.Planned planned =
        placement.subject() instanceof Placement.Planned it ? it : placement.displaced();
    if (planned != null) {
      int course = planned.course();
      if (!edits.containsKey(course))
        edits.put(course, new Edit(new ArrayList<>(), new ArrayList<>()));
      (comes ? edits.get(course).come() : edits.get(course).gone()).add(placement);
      if (placement.detour() == null && placement.displaced() == null) return;
    }
    hasUnusualChanged |= comes ? unusual.add(placement) : unusual.remove(placement);
  }

  public Live build(long run) {
    settle();
    if (hasUnusualChanged) detours = detours();
    hasUnusualChanged = false;
    goneBytes = 0;
    return new Live(network, run, count, schedules, detours);
  }

  private void settle() {
    if (!edits.isEmpty()) schedules = schedules.clone();
    for (var edit : edits) {
      schedules[edit.key] = schedules[edit.key].changed(edit.value.gone(), edit.value.come());
    }
    for (var edit : edits) {
      lateVehicles.passOn(edit.value.gone(), schedules);
      lateVehicles.passOn(edit.value.come(), schedules);
    }
    hasUnusualChanged = hasUnusualChanged || unusual.stream().anyMatch(this::mayHaveNewRival);
    edits.release();
    editBytes = 0;
  }

  private boolean mayHaveNewRival(Placement placement) {
    return placement.subject() instanceof Placement.Planned(int course, int _, int _)
        && edits.containsKey(course);
  }

  private Live.Detours detours() {
    BinaryOperator<Placement> later =
        BinaryOperator.maxBy(Comparator.comparingLong(Placement::order));
    Map<Placement.Subject, Placement> duplicates = new HashMap<>();
    for (Placement each : unusual) {
      if (each.twin() != null) duplicates.merge(each.twin(), each, later);
    }
    Map<Placement.Subject, Placement> newest = new HashMap<>();
    for (Placement each : unusual) {
      newest.merge(duplicates.getOrDefault(each.subject(), each).subject(), each, later);
    }
    List<Schedule> own = new ArrayList<>();
    for (Placement each : newest.values()) {
      Course detour = each.detour();
      if (detour != null && !isOutranked(each)) {
        own.add(Schedule.planned(detour, null).changed(List.of(), List.of(each)));
      }
    }
    duplicates.forEach((twin, it) -> newest.put(twin, newest.getOrDefault(it.subject(), it)));
    return new Live.Detours(own, new Visits(own, schedules.length), newest);
  }

  private boolean isOutranked(Placement placement) {
    return placement.subject() instanceof Placement.Planned subject
        && Arrays.stream(schedules[subject.course()].reports)
            .anyMatch(
                rival -> rival.order() > placement.order() && rival.subject().equals(subject));
  }
}
