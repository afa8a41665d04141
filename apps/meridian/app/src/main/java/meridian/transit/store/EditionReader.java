package meridian.transit.store;

import static meridian.rules.transit.Entry.NONE;

import blackboard.client.MirrorView;
import com.carrotsearch.hppc.IntIntHashMap;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import meridian.graph.BadInputException;
import meridian.heap.Sizes;
import meridian.rules.transit.Edition;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Page;
import meridian.transit.Signs;
import meridian.transit.Timetable;
import meridian.transit.network.Part;
import org.jspecify.annotations.Nullable;

/** Reads one edition a few pages at a time, and weighs it. Equal values become one object. */
final class EditionReader {
  private static final int SLOTS = 1 << 17;

  /** What a {@link meridian.transit.network.Network} adds for each. A test measures these. */
  private static final int STOP_BYTES = 290;

  private static final int ROUTE_BYTES = 150;
  private static final int COURSE_BYTES = 480;
  private static final int CALL_BYTES = 12;
  private static final int TRIP_BYTES = 38;
  private static final int RUN_BYTES = 88;
  private static final int RULE_BYTES = 200;
  private static final int BERTH_BYTES = 120;

  /**
   * An edition as a service holds it.
   *
   * @param timetable empty if it had no room
   * @param networkBytes what each network of which it is a part takes for it
   */
  record Weighed(Optional<Timetable> timetable, long entryBytes, long networkBytes) {
    long bytes() {
      return entryBytes + networkBytes;
    }
  }

  private final @Nullable Part former;
  private final int pagesAtOnce;

  /** Each value has one slot, and displaces whatever is there. */
  private final @Nullable String[] names = new String[SLOTS];

  private final int[] @Nullable [] starts = new int[SLOTS][];
  private final IntIntHashMap platformCounts = new IntIntHashMap();
  private final Set<Entry.Transfer.Side> singledOut = new HashSet<>();
  private long entryBytes;
  private long networkBytes;
  private long sharedBytes;

  /** Takes what the edition replaces, whose ids it then shares. */
  EditionReader(@Nullable Part former, int pagesAtOnce) {
    this.pagesAtOnce = pagesAtOnce;
    this.former = former;
  }

  /** What has been read takes this beside the former edition, once it is in a network. */
  long addedBytes() {
    return entryBytes + networkBytes - sharedBytes;
  }

  /** From the first time that there is no room for its {@link #addedBytes}, it only weighs. */
  Weighed read(Edition edition, MirrorView view, LongPredicate hasRoom) {
    List<Entry> entries = new ArrayList<>();
    boolean fits = true;
    long end = edition.id() + edition.pages();
    for (long first = edition.id(); first < end; first += pagesAtOnce) {
      long[] keys = LongStream.range(first, Math.min(end, first + pagesAtOnce)).toArray();
      view.prefetch(Page.class, keys);
      try {
        for (long key : keys) {
          for (Entry entry : page(edition, view, key).entries()) entries.add(taken(entry));
          fits = fits && hasRoom.test(addedBytes());
          if (!fits) entries.clear();
        }
      } finally {
        view.evict(Page.class, keys);
      }
    }
    var timetable = Timetable.of(edition.name(), ZoneId.of(edition.zone()), entries);
    return new Weighed(fits ? Optional.of(timetable) : Optional.empty(), entryBytes, networkBytes);
  }

  private static Page page(Edition edition, MirrorView view, long key) {
    Page page = view.get(Page.class, key);
    if (page == null) {
      throw new BadInputException(
          "part of the timetable %s was lost; load the timetables again with --replace"
              .formatted(edition.name()));
    }
    return page;
  }

  /** The numbers are the records' sizes, each with its place in a list. */
  private Entry taken(Entry entry) {
    switch (entry) {
      case Entry.Stop it -> {
        if (it.station() != NONE) platformCounts.addTo(it.station(), 1);
        add(64 + Sizes.of(it.id()), STOP_BYTES);
        return new Entry.Stop(
            it.id(),
            shared(it.name()),
            it.longitude(),
            it.latitude(),
            it.station(),
            it.isStation(),
            shared(it.zone()));
      }
      case Entry.Trip it -> {
        add(72 + Sizes.of(it.id()), TRIP_BYTES + (long) RUN_BYTES * it.starts().length);
        return new Entry.Trip(
            tripId(it.id()),
            shared(it.headsign()),
            it.route(),
            it.direction(),
            it.calendar(),
            it.pattern(),
            it.timing(),
            it.repeats(),
            shared(it.starts()));
      }
      case Entry.Route it -> add(40 + Sizes.of(it.id()) + Sizes.of(it.name()), ROUTE_BYTES);
      case Entry.Calendar it -> add(48 + Sizes.of(it.added()) + Sizes.of(it.removed()), 0);
      case Entry.Timing it -> add(32 + Sizes.of(it.times()), 0);
      case Entry.Pattern it ->
          add(
              56 + 2 * Sizes.of(it.stops()) + doorBytes(it),
              COURSE_BYTES + (long) CALL_BYTES * it.stops().length);
      case Entry.Transfer it -> add(96, RULE_BYTES + berthBytes(it.from()) + berthBytes(it.to()));
    }
    return entry;
  }

  /** Signs are copied out of the doors while the stored pattern is still held. */
  private static long doorBytes(Entry.Pattern stored) {
    long bytes = Sizes.ofArray(stored.doors().length, 1);
    return Signs.bytesIn(stored) == 0 ? bytes : 2 * bytes + 64;
  }

  private void add(long forEntry, long forNetwork) {
    entryBytes += forEntry;
    networkBytes += forNetwork;
  }

  /** What a rule singles out has a berth at each platform, and may need a course of its own. */
  private long berthBytes(Entry.Transfer.Side side) {
    if ((side.trip() == NONE && side.route() == NONE) || !singledOut.add(side)) return 0;
    boolean isFirst = singledOut.add(new Entry.Transfer.Side(NONE, side.route(), side.trip()));
    return BERTH_BYTES * (1L + platformCounts.get(side.stop())) + (isFirst ? COURSE_BYTES : 0);
  }

  private String tripId(String id) {
    String known = former == null ? null : former.ownTripId(id);
    if (known == null) return id;
    sharedBytes += Sizes.of(id);
    return known;
  }

  private String shared(String name) {
    int slot = name.hashCode() & (SLOTS - 1);
    String known = names[slot];
    if (known != null && known.equals(name)) return known;
    names[slot] = name;
    entryBytes += Sizes.of(name);
    return name;
  }

  private int[] shared(int[] times) {
    if (times.length == 1) {
      int slot = times[0] & (SLOTS - 1);
      int[] known = starts[slot];
      if (known != null && known[0] == times[0]) return known;
      starts[slot] = times;
    }
    entryBytes += Sizes.of(times);
    return times;
  }
}
