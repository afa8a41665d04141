package meridian.index;

import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.wire.control.SpentVersions;
import java.util.List;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Names;
import meridian.rules.Releases;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether an operator has accepted a loss of data since the served map was built. Its cells
 * may then be from different runs, and no traffic would bring them back in step. A map that
 * replaces a damaged one counts too, until its loader has made its closures.
 *
 * <p>Run numbers leap at a loss, so the first run after it already shows it. See
 * journal/an-index-that-cannot-be-trusted.md.
 */
public final class DataLoss {
  /** Each view works this out once. */
  private static final class Verdict {
    volatile @Nullable Boolean isAffected;
  }

  private DataLoss() {}

  public static boolean affects(MirrorView view) {
    Verdict verdict = view.shared(Verdict.class, Verdict::new);
    Boolean known = verdict.isAffected;
    if (known == null) {
      known = judge(view);
      verdict.isAffected = known;
    }
    return known;
  }

  private static boolean judge(MirrorView view) {
    Catalog served = view.get(Catalog.class, Catalog.KEY);
    if (served == null) {
      return false;
    }
    BuildStart noted = view.get(BuildStart.class, Catalog.KEY, served.map());
    long start = noted != null ? noted.run() : inferredStart(view, served.map());
    return (noted != null && noted.lacksIncidents())
        || view.space().mayHaveLostData(start, view.version());
  }

  /**
   * Refuses traffic that a cell of an affected map might ignore. If the loss has taken a switch
   * back, the cells that remember it still count as replaced.
   */
  public static void requireLiveCells(MirrorView view, List<Record> tuples) {
    for (Record tuple : tuples) {
      if (tuple instanceof Change change && !isLive(view, change.cell())) {
        throw new BlackboardException.Refused(
            BlackboardException.Reason.UNAVAILABLE,
            "this part of the map takes no traffic, because a loss of data was accepted; 'meridian load --replace FILE' builds it again from its file");
      }
    }
  }

  private static boolean isLive(MirrorView view, long cell) {
    Weights weights = view.get(Weights.class, Names.key(cell));
    if (weights == null || weights.retired()) {
      return false;
    }
    if (weights.successors().isEmpty()) {
      return true;
    }
    BuildStart next = view.get(BuildStart.class, Catalog.KEY, weights.successors().get().map());
    return next != null && !view.space().mayHaveLostData(next.run(), view.version());
  }

  /**
   * The row that the served map lacks if an earlier release loaded it. It should be written soon,
   * since the next release or a restore removes what it is inferred from.
   */
  public static List<BuildStart> missingStart(MirrorView view) {
    Catalog served = view.get(Catalog.class, Catalog.KEY);
    return served == null || view.get(BuildStart.class, Catalog.KEY, served.map()) != null
        ? List.of()
        : List.of(new BuildStart(served.map(), inferredStart(view, served.map())));
  }

  /**
   * The space knows only when its last loader started. Any other map counts as older than all runs.
   *
   * <p>A restore by 0.4.0 may have left out any number of runs, but then went on near a multiple of
   * {@link SpentVersions#PER_SPACE}. So only a rise in the remainder shows a loss before a backup.
   */
  private static long inferredStart(MirrorView view, long map) {
    Releases releases = RoadIndex.releases(view);
    long begun =
        releases.lastMap() == map && releases.turn() <= view.version() ? releases.turn() : 0;
    long first = view.space().firstVersion();
    return begun >= first
        ? begun
        : first - Math.max(0, first % SpentVersions.PER_SPACE - begun % SpentVersions.PER_SPACE);
  }
}
