package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Call;
import meridian.transit.CallCodes;
import org.jspecify.annotations.Nullable;

/** Finds the planned call that each reported one is about. A trip may pass a stop twice. */
final class Passes {
  /** Vehicles are late more often than early, and feeds tell of what is to come. */
  private static final int WEIGHT_OF_EARLY = 3;

  /** The misfit, in seconds, of a lone arrival where a trip starts, or departure where it ends. */
  private static final int WRONG_END = 900;

  /** A way to place the report's calls so far. */
  private record Choice(int place, long misfit, @Nullable Choice before) {}

  private final Stops stops;
  private final Part part;
  private final Entry.Pattern pattern;
  private final TripReport report;

  /** For each reported call, the places that its ids allow. */
  private final int[][] allowed;

  /** By place, once a call has been sought by its stop. */
  private int[] stations = {};

  /** Throws {@link BadInputException} if the trip does not make one of the calls. */
  Passes(Stops stops, Part part, Entry.Pattern pattern, TripReport report) {
    this.stops = stops;
    this.part = part;
    this.pattern = pattern;
    this.report = report;
    allowed = new int[report.calls().size()][];
    for (int i = 0; i < allowed.length; i++) {
      Call call = report.calls().get(i);
      allowed[i] = CallCodes.hasSequence(call) ? new int[] {bySequence(call)} : byStop(call);
    }
  }

  static String stopId(Call call) {
    return call.movedTo().isEmpty() ? call.stop() : call.movedTo();
  }

  static int stop(Part part, String id) {
    int stop = part.stop(id);
    if (stop == NONE) throw Placer.unknown("stop", id);
    return stop;
  }

  /** The earliest place that a reported call can have. */
  int first(int call) {
    return allowed[call][0];
  }

  int last(int call) {
    return allowed[call][allowed[call].length - 1];
  }

  boolean areInOrder() {
    int before = NONE;
    for (int[] places : allowed) {
      int found = Arrays.binarySearch(places, before + 1);
      int next = found < 0 ? -found - 1 : found;
      if (next == places.length) return false;
      before = places[next];
    }
    return true;
  }

  /** Each reported call's place: those that keep the report's order, and fit its times best. */
  int[] places(Run plan, long dayStart) {
    int[] places = new int[allowed.length];
    boolean isOpen = false;
    for (int i = 0; i < places.length; i++) {
      places[i] = first(i);
      isOpen |= allowed[i].length > 1;
    }
    if (!isOpen) return places;
    // Each is at a later place than the one before it, and fits better.
    List<Choice> best = List.of(new Choice(NONE, 0, null));
    for (int i = 0; i < places.length; i++) {
      boolean keepsOrder = best.getFirst().place() < last(i);
      List<Choice> next = new ArrayList<>();
      int from = keepsOrder ? 0 : best.size() - 1;
      for (int place : allowed[i]) {
        while (from + 1 < best.size() && best.get(from + 1).place() < place) from++;
        Choice before = best.get(from);
        if (keepsOrder && before.place() >= place) continue;
        long misfit = before.misfit() + misfit(report.calls().get(i), place, plan, dayStart);
        if (next.isEmpty() || misfit < next.getLast().misfit()) {
          next.add(new Choice(place, misfit, before));
        }
      }
      best = next;
    }
    Choice choice = best.getLast();
    for (int i = places.length - 1; i >= 0 && choice != null; i--) {
      places[i] = choice.place();
      choice = choice.before();
    }
    return places;
  }

  /** A call without a time of day is most likely the next one after the report was made. */
  private long misfit(Call call, int place, Run plan, long dayStart) {
    boolean arrives = Forecast.isKnown(call.arrival());
    boolean departs = Forecast.isKnown(call.departure());
    int event = 2 * place + (arrives ? 0 : 1);
    TripReport.Moment moment = CallCodes.moment(call, event);
    long planned = dayStart + plan.time(event);
    long late =
        switch (moment.basis()) {
          case EPOCH -> moment.seconds() - planned;
          case PLAN -> planned + moment.seconds() - report.madeAt();
          case UNKNOWN -> planned + report.delay().orElse(0) - report.madeAt();
        };
    long misfit = late < 0 ? -late * WEIGHT_OF_EARLY : late;
    if (arrives == departs || place != (arrives ? 0 : pattern.stops().length - 1)) return misfit;
    return misfit + (moment.basis() == Basis.EPOCH ? WRONG_END : Forecast.MOST_SECONDS_OFF);
  }

  private int bySequence(Call call) {
    int sequence = (int) call.sequence();
    int place = Arrays.binarySearch(pattern.sequences(), sequence);
    if (place < 0) {
      throw new BadInputException(
          "the trip has no stop_sequence " + Integer.toUnsignedString(sequence));
    }
    boolean namesStop = !call.stop().isEmpty() && call.movedTo().isEmpty();
    if (namesStop && stationAt(place) != stops.station(stop(part, call.stop()))) {
      throw new BadInputException(
          "the trip's stop_sequence %d is not at %s"
              .formatted(sequence, Numbers.shown(call.stop())));
    }
    return place;
  }

  private int[] byStop(Call call) {
    int stop = stop(part, stopId(call));
    int[] atStation = placesAt(stops.station(stop));
    if (atStation.length == 0) {
      throw new BadInputException("the trip does not call at " + Numbers.shown(stopId(call)));
    }
    if (atStation.length == 1 || !call.movedTo().isEmpty()) return atStation;
    int[] atStop =
        Arrays.stream(atStation)
            .filter(it -> part.firstStop + pattern.stops()[it] == stop)
            .toArray();
    return atStop.length == 0 ? atStation : atStop;
  }

  private int[] placesAt(int station) {
    if (stations.length == 0) {
      stations = new int[pattern.stops().length];
      Arrays.setAll(stations, this::stationAt);
    }
    int[] places = {};
    for (int place = 0; place < stations.length; place++) {
      if (stations[place] == station) {
        places = Arrays.copyOf(places, places.length + 1);
        places[places.length - 1] = place;
      }
    }
    return places;
  }

  private int stationAt(int place) {
    return stops.station(part.firstStop + pattern.stops()[place]);
  }
}
