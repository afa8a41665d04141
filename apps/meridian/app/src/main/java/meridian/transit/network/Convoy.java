package meridian.transit.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs of one course and day that open the same doors, and of which none overtakes another. The
 * first that a rider can catch is therefore the best at every later stop.
 *
 * @param dayStart in seconds since 1970
 */
public record Convoy(long dayStart, byte[] doors, Run[] runs) {
  static Convoy[] of(List<Run> runs, long dayStart) {
    // One pass fetches all the runs from memory at once, where a sort would wait for each in turn.
    long[] order = new long[runs.size()];
    Arrays.setAll(order, i -> (long) runs.get(i).leastShift() << Integer.SIZE | i);
    Arrays.sort(order);
    List<List<Run>> groups = new ArrayList<>(2);
    for (long entry : order) {
      Run run = runs.get((int) entry);
      groupFor(run, groups, order.length).add(run);
    }
    var convoys = new Convoy[groups.size()];
    Arrays.setAll(
        convoys,
        i ->
            new Convoy(
                dayStart, groups.get(i).getFirst().doors(), groups.get(i).toArray(Run[]::new)));
    return convoys;
  }

  private static List<Run> groupFor(Run run, List<List<Run>> groups, int runCount) {
    for (List<Run> group : groups) {
      Run last = group.getLast();
      if (run.isNeverAheadOf(last) && Arrays.equals(run.doors(), last.doors())) return group;
    }
    groups.add(new ArrayList<>(groups.isEmpty() ? runCount : 4));
    return groups.getLast();
  }

  public long earliest() {
    return dayStart + runs[0].time(0);
  }

  public long latest() {
    return dayStart + runs[runs.length - 1].end();
  }
}
