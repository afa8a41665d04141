package meridian.transit.store;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.wire.control.SpentVersions;
import java.util.List;
import meridian.rules.transit.Entry;
import meridian.rules.transit.Page;
import org.jspecify.annotations.Nullable;

/**
 * Whether a run of the timetables' space holds what was acknowledged.
 *
 * @param needsRebuild whether a loss of data was accepted since all the timetables were loaded. Any
 *     partition may then have gone back, with a switch or with some of a message.
 */
public record TransitHealth(long failedTasks, boolean needsRebuild) {
  public static final TransitHealth SOUND = new TransitHealth(0, false);

  static final String REBUILD =
      "the timetables and their reports may be wrong, because a loss of data was accepted; give 'meridian load --replace' every feed with --gtfs, and then send the reports again";

  /** No edition has this page, and the rules of 0.7.0 can store it. It holds a run in halves. */
  private static final long START = -1;

  static TransitHealth of(MirrorView view) {
    return new TransitHealth(
        view.parked(), hasLost(view.space(), view.get(Page.class, START), view.version()));
  }

  static boolean needsRebuild(Space space, long run) {
    return hasLost(space.spec(), space.read(Match.of(Page.class).at(START)).orElse(null), run);
  }

  /** Says that nothing which is served comes from before this run. */
  static Page startAt(long run) {
    return new Page(START, List.of(new Entry.Timing(new int[] {(int) (run >>> 32), (int) run})));
  }

  /** A restore leaves out whole multiples of runs, so a loss before its backup shows too. */
  private static boolean hasLost(SpaceInfo spec, @Nullable Page start, long run) {
    long since = spec.firstVersion() - spec.firstVersion() % SpentVersions.PER_SPACE;
    if (start != null && start.entries().getFirst() instanceof Entry.Timing(int[] halves)) {
      since = ((long) halves[0] << 32) | Integer.toUnsignedLong(halves[1]);
    }
    return spec.mayHaveLostData(since, run);
  }

  public void requireSound(String space) {
    if (needsRebuild) throw new Refused(Reason.UNAVAILABLE, REBUILD);
    if (failedTasks > 0) {
      throw new Refused(
          Reason.UNAVAILABLE,
          "the timetables are not up to date, because tasks have failed; 'blackboard parked --space %s' says why. Retry them, or discard a message and send it again"
              .formatted(space));
    }
  }
}
