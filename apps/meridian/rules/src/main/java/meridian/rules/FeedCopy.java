package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * What makes a profile's traffic as the car's space had it at some run. It applies only to the very
 * state from which it was worked out, so a late or repeated one does nothing.
 *
 * @param after the token of that state
 */
public record FeedCopy(long after, Copied result, List<Change> changes)
    implements OpenToWriters.Partly {
  /**
   * All that the traffic depends on, besides the run.
   *
   * @param home tells the car's space from any other of its name
   */
  public record Basis(String home, long homeMap, long map, double topSpeed) {}

  /**
   * How far a profile has the car's traffic.
   *
   * @param token a random number, new with each copy
   * @param through no edge is older than this run of the car's; -1 if there is no such run
   * @param newest no edge is newer than this one
   * @param blocked the two ids of each road that the car lacks and that its incidents closed
   */
  public record Copied(long token, Basis basis, long through, long newest, long[] blocked) {
    public static final long KEY = 0;
    public static final Copied NOTHING =
        new Copied(0, new Basis("", -1, -1, 0), -1, -1, new long[0]);

    /** False between the parts of a large copy. */
    public boolean isWhole() {
      return through == newest;
    }
  }

  @Override
  public boolean isOpenToWriters() {
    return changes.stream().allMatch(Change::isOpenToWriters);
  }
}
