package meridian.rules;

import java.util.List;

/**
 * What a loader has found of some {@link SideRoad}s in the profiles' maps. It counts only while the
 * car's map and the {@link Round} are those that it saw, and passes over any road that has been
 * written since.
 *
 * @param found their places now
 * @param gone those that no map has. Their traffic is forgotten, since no row could lift it
 * @param endsRound whether nothing is left to forget after it
 */
public record SideReview(
    long map, Round round, List<SidePlace> found, List<SidePlace> gone, boolean endsRound) {
  /**
   * At {@link SideRoad#KEY} from before a command's first release until it has forgotten the roads
   * that went. Meanwhile a road that one map has lost keeps its traffic for the maps to come.
   *
   * @param loader tells rival commands apart
   * @param since a run that had finished when it began
   * @param due the maps that it is to replace
   * @param resumes whether it took over from a command that had switched only some of its maps
   */
  public record Round(long loader, long since, List<Due> due, boolean resumes) {
    public static final Round NONE = new Round(0, 0, List.of(), false);
  }

  /**
   * One space's map.
   *
   * @param suffix what its space's name adds to the car's, which a restore may change
   */
  public record Due(String suffix, long map) {}
}
