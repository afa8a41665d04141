package meridian.transit.network;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Runs of one course and day that open the same doors, and of which none overtakes another. The
 * first that a rider can catch is therefore the best at every later stop.
 *
 * @param dayStart in seconds since 1970
 */
public record Convoy(long dayStart, byte[] doors, Run[] runs) {
  static Convoy[] of(List<Run> runs, long dayStart) {
    runs.sort(Comparator.comparingInt(Run::leastShift));
    List<List<Run>> groups = new ArrayList<>();
    for (Run run : runs) groupFor(run, groups).add(run);
    return groups.stream()
        .map(group -> new Convoy(dayStart, group.getFirst().doors(), group.toArray(Run[]::new)))
        .toArray(Convoy[]::new);
  }

  private static List<Run> groupFor(Run run, List<List<Run>> groups) {
    for (List<Run> group : groups) {
      Run last = group.getLast();
      if (run.isNeverAheadOf(last) && Arrays.equals(run.doors(), last.doors())) return group;
    }
    groups.add(new ArrayList<>());
    return groups.getLast();
  }

  public long earliest() {
    return dayStart + runs[0].time(0);
  }

  public long latest() {
    return dayStart + runs[runs.length - 1].end();
  }
}
