package meridian.rules;

import blackboard.api.OpenToWriters;
import java.util.List;

/**
 * A part of the traffic that changes its place after a release of the car's map. Nothing else
 * writes to those roads until their step has ended, so a part may come any number of times.
 *
 * @param gives whether it is of the first step, which gives the cells their new roads' traffic
 * @param roads in the first step those that go, and in the second those that come
 * @param isLast whether it ends its step
 */
public record SideMove(
    long map, boolean gives, List<SideRoad> roads, List<Change> changes, boolean isLast)
    implements OpenToWriters.Partly {
  /**
   * The last maps for which the two steps have ended. It is at {@link SideRoad#KEY} of a space that
   * has ever shared its traffic.
   */
  public record SideState(long given, long taken) {}

  /** Makes a space's first {@link SideState}, and does nothing else. */
  public static final SideMove BEGINNING = new SideMove(-1, false, List.of(), List.of(), false);

  @Override
  public boolean isOpenToWriters() {
    return changes.stream().allMatch(Change::isOpenToWriters)
        && roads.stream().allMatch(SideRoad::isSound);
  }
}
