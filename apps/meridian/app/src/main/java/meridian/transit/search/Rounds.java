package meridian.transit.search;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;
import meridian.transit.network.Berths;
import meridian.transit.network.Convoy;
import meridian.transit.network.Course;
import meridian.transit.network.Live;
import meridian.transit.network.Run;
import meridian.transit.network.Schedule;
import meridian.transit.network.Seats;
import org.jspecify.annotations.Nullable;

/**
 * One RAPTOR search: each round takes one more ride. It goes forward from a departure or backward
 * from an arrival, and its times are the seconds that have gone by in that direction.
 */
final class Rounds {
  private static final int PAGE_BITS = 8;

  /** More than a zone's offset changes while a search looks at it. */
  private static final int CLOCK_CHANGE_SECONDS = 3 * 3600;

  /**
   * A ride, and those before it. Backward, one enters where a rider alights.
   *
   * @param ready when its berth was reached
   */
  record Hop(
      @Nullable Hop before,
      int ready,
      Course course,
      Convoy convoy,
      Run run,
      int enter,
      int leave,
      int time) {
    int berth() {
      return course.berths()[leave];
    }
  }

  /** What is known of a berth or seat. A walk may not follow a walk, so it has two times. */
  private static final class Mark {
    int arrived = Integer.MAX_VALUE;
    int arrivedRound = -1;
    @Nullable Hop arrival;
    int ready = Integer.MAX_VALUE;
    int readyRound = -1;
    @Nullable Hop readyAfter;

    /** Returns whether this is the round's first arrival. */
    boolean arrive(Hop hop, int round) {
      boolean isFirst = arrivedRound != round;
      arrived = hop.time();
      arrivedRound = round;
      arrival = hop;
      return isFirst;
    }
  }

  /** A seat in the vehicle of one service day, which is of no use for that of another. */
  private record Seat(int number, int day) {}

  private final Live live;
  private final Berths berths;
  private final Changes changes;
  private final boolean forward;
  private final long origin;
  private final @Nullable Mark[] @Nullable [] marks;
  private final IntArrayList readied = new IntArrayList();
  private final List<Mark> arrivals = new ArrayList<>();
  private final Map<Seat, Mark> seatMarks = new HashMap<>();
  private final List<Seat> seated = new ArrayList<>();
  private final Map<ZoneId, Integer> offsets = new HashMap<>();
  private int round;

  /** The search from the other end that has found the journeys which this one only improves. */
  private @Nullable Rounds opposite;

  /** Only what happens before this is of use. */
  private int bound;

  /**
   * Begins a search.
   *
   * @param origin in seconds since 1970
   */
  Rounds(Live live, Terms terms, boolean forward, long origin, End start, int bound) {
    this.live = live;
    this.berths = live.network.berths;
    this.changes = new Changes(live.network, terms);
    this.forward = forward;
    this.origin = origin;
    this.bound = bound;
    marks = new Mark[(berths.count() >> PAGE_BITS) + 1][];
    start
        .stops()
        .forEach((stop, way) -> {
          for (int berth : berths.at(stop)) ready(berth, way.seconds(), null);
        });
  }

  /** The search back from a time at which this one has reached its goal, to where it began. */
  Rounds turnedRound(Terms terms, End goal, int time) {
    var back =
        new Rounds(live, terms, !forward, forward ? origin + time : origin - time, goal, time + 1);
    back.opposite = this;
    return back;
  }

  /** Whether the opposite search, if any, has been to a berth in time to meet this one there. */
  private boolean canMeet(int berth, int time) {
    return opposite == null
        || opposite.mark(berth).ready <= Math.abs(origin - opposite.origin) - time;
  }

  /** Takes one more ride, and tells whether it leads anywhere, if only into another trip. */
  boolean canRide() {
    return !next().isEmpty() || !seated.isEmpty();
  }

  void lowerBound(int time) {
    bound = Math.min(bound, time);
  }

  /** Takes one more ride, and gives those that reach a berth sooner than any before. */
  List<Hop> next() {
    for (Mark mark : arrivals) {
      Hop hop = mark.arrival;
      if (hop != null && hop.time() < bound) {
        changes.fromBerth(
            hop.berth(), forward, (berth, seconds) -> ready(berth, hop.time() + seconds, hop));
      }
    }
    arrivals.clear();
    seated.forEach(this::staySeated);
    seated.clear();
    var firstCalls = new IntIntHashMap();
    for (var berth : readied) {
      enqueue(live.plannedVisits(berth.value), firstCalls);
      enqueue(live.detourVisits(berth.value), firstCalls);
    }
    readied.clear();
    round++;
    // In order, so that every service chooses the same of several tied journeys.
    int[] numbers = firstCalls.keys().toArray();
    Arrays.sort(numbers);
    for (int number : numbers) scan(live.schedule(number), firstCalls.get(number));
    return arrivals.stream().map(mark -> Objects.requireNonNull(mark.arrival)).toList();
  }

  private void enqueue(int[] visits, IntIntHashMap firstCalls) {
    for (int i = 0; i < visits.length; i += 2) {
      int call = visits[i + 1];
      int known = firstCalls.getOrDefault(visits[i], call);
      firstCalls.put(visits[i], forward ? Math.min(known, call) : Math.max(known, call));
    }
  }

  private void staySeated(Seat seat) {
    Hop hop = Objects.requireNonNull(mark(seat).arrival);
    if (hop.time() >= bound) return;
    for (Seats.Sequel sequel : live.network.seats.sequels(seat.number())) {
      Mark mark = mark(new Seat(sequel.seat(), seat.day() + sequel.days()));
      ready(sequel.seat(), mark, hop.time(), hop);
    }
  }

  private void ready(int berth, int time, @Nullable Hop after) {
    if (time < bound) ready(berth, mark(berth), time, after);
  }

  private void ready(int berthOrSeat, Mark mark, int time, @Nullable Hop after) {
    if (time >= mark.ready) return;
    if (mark.readyRound != round) readied.add(berthOrSeat);
    mark.ready = time;
    mark.readyRound = round;
    mark.readyAfter = after;
  }

  private Mark mark(Seat seat) {
    return seatMarks.computeIfAbsent(seat, _ -> new Mark());
  }

  private Mark mark(int berth) {
    @Nullable Mark[] page = marks[berth >> PAGE_BITS];
    if (page == null) {
      page = new Mark[1 << PAGE_BITS];
      marks[berth >> PAGE_BITS] = page;
    }
    Mark mark = page[berth & (page.length - 1)];
    if (mark == null) {
      mark = new Mark();
      page[berth & (page.length - 1)] = mark;
    }
    return mark;
  }

  private void scan(Schedule schedule, int firstCall) {
    long from = forward ? origin : origin - bound;
    long to = forward ? origin + bound : origin;
    int offset =
        offsets.computeIfAbsent(
            schedule.course.part().timetable.zone(),
            zone -> zone.getRules().getOffset(Instant.ofEpochSecond(origin)).getTotalSeconds());
    long firstDay =
        Math.ceilDiv(
            from + offset - schedule.latest - CLOCK_CHANGE_SECONDS, ServiceDays.DAY_SECONDS);
    long lastDay =
        Math.floorDiv(
            to + offset - schedule.earliest + CLOCK_CHANGE_SECONDS, ServiceDays.DAY_SECONDS);
    for (long i = 0; i <= lastDay - firstDay; i++) {
      int day = (int) (forward ? firstDay + i : lastDay - i);
      for (Convoy convoy : schedule.on(day)) {
        if (convoy.latest() >= from && convoy.earliest() <= to) {
          scan(schedule.course, convoy, day, firstCall);
        }
      }
    }
  }

  private void scan(Course course, Convoy convoy, int day, int firstCall) {
    int[] calls = course.berths();
    Run[] runs = convoy.runs();
    int sign = forward ? 1 : -1;
    int shift = (int) (convoy.dayStart() - origin);
    int enterDoor = forward ? Entry.Pattern.BOARD : Entry.Pattern.ALIGHT;
    int leaveDoor = forward ? Entry.Pattern.ALIGHT : Entry.Pattern.BOARD;
    int rank = runs.length;
    Run aboard = null;
    Mark entry = null;
    int enter = 0;
    int lastCall = forward ? calls.length - 1 : 0;
    int enterSeat = forward ? course.seats().first() : course.seats().last();
    int leaveSeat = forward ? course.seats().last() : course.seats().first();
    if (enterSeat != Entry.NONE && firstCall == calls.length - 1 - lastCall) {
      entry = seatMarks.get(new Seat(enterSeat, day));
      if (entry != null && entry.readyRound == round - 1) {
        int event = forward ? 1 : 2 * firstCall;
        rank = firstToCatch(runs, rank, event, sign * entry.ready - shift);
        if (rank < runs.length) aboard = ranked(runs, rank);
        enter = firstCall;
      }
    }
    for (int call = firstCall; call >= 0 && call < calls.length; call += sign) {
      Mark mark = mark(calls[call]);
      int leaveEvent = forward ? 2 * call : 2 * call + 1;
      if (aboard != null && entry != null && call != enter) {
        int time = sign * (shift + aboard.time(leaveEvent));
        if ((convoy.doors()[call] & leaveDoor) != 0
            && time < mark.arrived
            && time < bound
            && canMeet(calls[call], time)) {
          var hop =
              new Hop(entry.readyAfter, entry.ready, course, convoy, aboard, enter, call, time);
          if (mark.arrive(hop, round)) arrivals.add(mark);
        }
        if (call == lastCall && leaveSeat != Entry.NONE && time < bound) {
          var seat = new Seat(leaveSeat, day);
          var hop =
              new Hop(entry.readyAfter, entry.ready, course, convoy, aboard, enter, call, time);
          if (time < mark(seat).arrived && mark(seat).arrive(hop, round)) seated.add(seat);
        }
      }
      if (mark.readyRound == round - 1 && (convoy.doors()[call] & enterDoor) != 0) {
        int sooner = firstToCatch(runs, rank, leaveEvent ^ 1, sign * mark.ready - shift);
        if (sooner < rank) {
          rank = sooner;
          aboard = ranked(runs, rank);
          entry = mark;
          enter = call;
        }
      }
    }
  }

  private Run ranked(Run[] runs, int rank) {
    return runs[forward ? rank : runs.length - 1 - rank];
  }

  /** The lowest rank below {@code end} whose event is not yet past, or else {@code end}. */
  private int firstToCatch(Run[] runs, int end, int event, int secondOfDay) {
    int low = 0;
    int high = end;
    // Once aboard, there is seldom a sooner one, so the first probe is at the end.
    for (int middle = end - 1; low < high; middle = (low + high) >>> 1) {
      int time = ranked(runs, middle).time(event);
      if (forward ? time >= secondOfDay : time <= secondOfDay) high = middle;
      else low = middle + 1;
    }
    return low;
  }
}
