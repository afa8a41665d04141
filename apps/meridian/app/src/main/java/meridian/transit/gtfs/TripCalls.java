package meridian.transit.gtfs;

import static meridian.rules.transit.Entry.NONE;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.sorting.IndirectSort;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.graph.Earth;
import meridian.graph.Numbers;
import meridian.rules.transit.Entry;
import meridian.transit.ServiceDays;
import meridian.transit.Signs;

/** One trip's lines of stop_times.txt, which may come in any order, and may leave times blank. */
final class TripCalls {
  static final String FILE = "stop_times.txt";

  private static final int SEQUENCE = 0;
  private static final int STOP = 1;
  private static final int ARRIVAL = 2;
  private static final int DEPARTURE = 3;
  private static final int DOORS_AND_SIGN = 4;
  private static final int DISTANCE = 5;
  private static final int LINE = 6;
  private static final int WIDTH = 7;
  private static final int NOT_AVAILABLE = 1;

  /** A trip's times are missing or run backward. */
  static final class BadTimesException extends Exception {
    private static final long serialVersionUID = 1;

    final int line;

    BadTimesException(int line, String problem) {
      super(problem);
      this.line = line;
    }
  }

  /** A country has tens of millions of calls, so they are not objects. */
  private final IntArrayList values = new IntArrayList();

  private int[] order = {};

  void add(Row row, int stop, int sign) {
    int arrival = row.timeOrNone("arrival_time");
    int departure = row.timeOrNone("departure_time");
    int doors =
        (row.numberOr(0, "pickup_type", 3) == NOT_AVAILABLE ? 0 : Entry.Pattern.BOARD)
            | (row.numberOr(0, "drop_off_type", 3) == NOT_AVAILABLE ? 0 : Entry.Pattern.ALIGHT);
    String distance = row.text("shape_dist_traveled");
    values.add(
        row.number("stop_sequence", 0, Integer.MAX_VALUE),
        stop,
        arrival == NONE ? departure : arrival,
        departure == NONE ? arrival : departure,
        doors | sign << Byte.SIZE,
        Float.floatToIntBits(
            distance.isEmpty()
                ? Float.NaN
                : (float)
                    Numbers.decimal(
                        distance, "shape_dist_traveled", -Integer.MAX_VALUE, Integer.MAX_VALUE)),
        (int) row.line());
  }

  private int size() {
    return order.length;
  }

  private int get(int call, int field) {
    return values.get(order[call] * WIDTH + field);
  }

  /** Puts the calls in order. It comes before {@link #times}. */
  Entry.Pattern pattern(FeedFiles files) {
    order =
        IndirectSort.mergesort(
            0,
            values.size() / WIDTH,
            (a, b) -> Integer.compare(values.get(a * WIDTH), values.get(b * WIDTH)));
    dropRepeats(files);
    var pattern = new Entry.Pattern(new int[size()], new int[size()], new byte[size()]);
    for (int call = 0; call < size(); call++) {
      pattern.stops()[call] = get(call, STOP);
      pattern.sequences()[call] = get(call, SEQUENCE);
      pattern.doors()[call] = (byte) get(call, DOORS_AND_SIGN);
    }
    return pattern;
  }

  /** Takes the texts that the calls' signs number. It comes after {@link #pattern}. */
  Signs signs(List<String> texts) {
    return Signs.of(
        IntStream.range(0, size())
            .mapToObj(call -> texts.get(get(call, DOORS_AND_SIGN) >>> Byte.SIZE))
            .toList());
  }

  private void dropRepeats(FeedFiles files) {
    int count = 0;
    for (int call = 0; call < size(); call++) {
      if (count == 0 || get(call, SEQUENCE) != get(count - 1, SEQUENCE)) {
        order[count++] = order[call];
        continue;
      }
      for (int field = 0; field < LINE; field++) {
        if (get(call, field) != get(count - 1, field)) {
          throw files.bad(
              FILE,
              get(call, LINE),
              "its trip has this stop_sequence on line %d too".formatted(get(count - 1, LINE)));
        }
      }
      files.remarkRepeat(FILE, get(call, LINE));
    }
    order = Arrays.copyOf(order, count);
  }

  /** Each call's arrival and departure, in seconds of the service day. */
  int[] times(FeedFiles files, List<Entry.Stop> stops) throws BadTimesException {
    int[] times = new int[2 * size()];
    int timed = 0;
    for (int call = 0; call < size(); call++) {
      if (get(call, ARRIVAL) == NONE) {
        if (call > 0 && call < size() - 1) continue;
        throw new BadTimesException(get(call, LINE), "a trip's first and last stops need times");
      }
      times[2 * call] = notBefore(call == 0 ? 0 : times[2 * timed + 1], call, ARRIVAL, files);
      times[2 * call + 1] = notBefore(times[2 * call], call, DEPARTURE, files);
      if (call > timed + 1) interpolate(times, timed, call, stops);
      timed = call;
    }
    return times;
  }

  private int notBefore(int earlier, int call, int field, FeedFiles files)
      throws BadTimesException {
    int time = get(call, field);
    if (time >= earlier) return time;
    int nextDay = time + ServiceDays.DAY_SECONDS;
    if (nextDay >= earlier && nextDay - earlier < ServiceDays.DAY_SECONDS / 4) {
      files.remark(
          FILE, get(call, LINE), "a trip's clock starts again at midnight, so 24 hours are added");
      return nextDay;
    }
    throw new BadTimesException(
        get(call, LINE),
        field == ARRIVAL
            ? "the trip arrives here before it has left the stop before"
            : "departure_time is before arrival_time");
  }

  /** The vehicle keeps one speed between two calls that have times. */
  private void interpolate(int[] times, int first, int last, List<Entry.Stop> stops) {
    double[] along = new double[last - first + 1];
    Arrays.setAll(along, i -> Float.intBitsToFloat(get(first + i, DISTANCE)));
    if (!rises(along)) {
      along[0] = 0;
      for (int i = 1; i < along.length; i++) {
        Entry.Stop from = stops.get(get(first + i - 1, STOP));
        Entry.Stop to = stops.get(get(first + i, STOP));
        along[i] =
            along[i - 1]
                + Earth.metres(from.longitude(), from.latitude(), to.longitude(), to.latitude());
      }
    }
    if (!rises(along)) Arrays.setAll(along, i -> i);
    int left = times[2 * first + 1];
    double pace = (times[2 * last] - left) / (along[along.length - 1] - along[0]);
    for (int call = first + 1; call < last; call++) {
      int time = left + (int) Math.round((along[call - first] - along[0]) * pace);
      Arrays.fill(times, 2 * call, 2 * call + 2, time);
    }
  }

  private static boolean rises(double[] distances) {
    for (int i = 1; i < distances.length; i++) {
      if (!(distances[i] >= distances[i - 1])) return false;
    }
    return distances[distances.length - 1] > distances[0];
  }
}
