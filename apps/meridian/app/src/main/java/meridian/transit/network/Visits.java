package meridian.transit.network;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.List;

/** Which schedules call at each berth. */
final class Visits {
  private static final int[] NOBODY = {};

  private final IntObjectHashMap<int[]> byBerth = new IntObjectHashMap<>();

  /** Numbers the schedules from {@code first}. */
  Visits(List<Schedule> schedules, int first) {
    var growing = new IntObjectHashMap<IntArrayList>();
    for (int i = 0; i < schedules.size(); i++) {
      int[] berths = schedules.get(i).course.berths();
      for (int call = 0; call < berths.length; call++) {
        if (!growing.containsKey(berths[call])) growing.put(berths[call], new IntArrayList());
        growing.get(berths[call]).add(first + i, call);
      }
    }
    for (var each : growing) byBerth.put(each.key, each.value.toArray());
  }

  /** Pairs of a schedule and one of its calls. */
  int[] at(int berth) {
    return byBerth.getOrDefault(berth, NOBODY);
  }
}
