package blackboard.core.mesh;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** The times that something took since they were last looked at. */
public final class Durations {
  private static final int MOST = 64;

  private final List<Integer> millis = new ArrayList<>();

  public void add(long nanos) {
    if (millis.size() < MOST) {
      millis.add(Math.clamp(nanos / 1_000_000, 0, Integer.MAX_VALUE));
    }
  }

  /** The lower median, which a pause or a burst does not move. It starts afresh. */
  public OptionalInt takeMedian() {
    millis.sort(null);
    OptionalInt median =
        millis.isEmpty()
            ? OptionalInt.empty()
            : OptionalInt.of(millis.get((millis.size() - 1) / 2));
    millis.clear();
    return median;
  }
}
