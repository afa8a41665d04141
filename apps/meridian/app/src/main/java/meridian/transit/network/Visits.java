package meridian.transit.network;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.List;
import meridian.rules.transit.Entry;

/** Which schedules call at each berth, or have each seat. */
final class Visits {
  private static final int[] NOBODY = {};

  private final IntObjectHashMap<int[]> byBerth = new IntObjectHashMap<>();

  /** Numbers the schedules from {@code first}. */
  Visits(List<Schedule> schedules, int first) {
    var growing = new IntObjectHashMap<IntArrayList>();
    for (int i = 0; i < schedules.size(); i++) {
      Course course = schedules.get(i).course;
      int[] berths = course.berths();
      for (int call = 0; call < berths.length; call++) add(berths[call], first + i, call, growing);
      add(course.seats().first(), first + i, 0, growing);
      add(course.seats().last(), first + i, berths.length - 1, growing);
    }
    for (var each : growing) byBerth.put(each.key, each.value.toArray());
  }

  private static void add(
      int place, int schedule, int call, IntObjectHashMap<IntArrayList> growing) {
    if (place == Entry.NONE) return;
    if (!growing.containsKey(place)) growing.put(place, new IntArrayList());
    growing.get(place).add(schedule, call);
  }

  /** Pairs of a schedule and one of its calls. */
  int[] at(int berth) {
    return byBerth.getOrDefault(berth, NOBODY);
  }
}
