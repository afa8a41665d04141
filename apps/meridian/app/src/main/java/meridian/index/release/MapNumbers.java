package meridian.index.release;

import java.util.List;
import meridian.graph.BadInputException;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Releases;

/**
 * Chooses the next map's number and its cells' numbers, so that no earlier map has had them.
 *
 * <p>Both are counted in the space, and an accepted loss can take the counts back, while services
 * and their clients still hold the lost map's names. Run numbers leap at a loss, by about 2^36. So
 * both counts also rise with the runs since the last release began: by thousands of maps and
 * millions of cells after a loss, and hardly at all otherwise.
 *
 * @param skipped how many maps' numbers are left out
 */
record MapNumbers(Releases releases, long skipped) {
  private static final long RUNS_PER_SKIPPED_MAP = 1 << 24;
  private static final int CELLS_PER_SKIPPED_MAP = 1 << 10;

  /** Gaps between larger maps could leave no span free for the one after. */
  private static final int MOST_CELLS_TO_SKIP_FOR = Names.MAX_CELLS / 8;

  /** {@code firstRun} is the space's own, since a restored one has its backup's releases. */
  static MapNumbers at(long run, Releases releases, long firstRun) {
    long lastBegun = releases.turn() <= run ? Math.max(releases.turn(), firstRun) : firstRun;
    return new MapNumbers(releases, Math.max(0, run - lastBegun) / RUNS_PER_SKIPPED_MAP);
  }

  long map(long least) {
    return Math.max(releases.lastMap() + 1, least) + skipped;
  }

  /**
   * Numbers go round, so a late write for a deleted map finds no cell of a newer one.
   *
   * @param kept the served map, and then the retired ones
   */
  int firstCell(int count, List<Catalog> kept) {
    int after = Math.max(releases.nextCell(), Names.number(kept.getFirst().root()) + 1);
    long gap = count <= MOST_CELLS_TO_SKIP_FOR ? skipped * CELLS_PER_SKIPPED_MAP : 0;
    for (long wanted : new long[] {(after + gap) % Names.MAX_CELLS, after}) {
      int first = wanted + count > Names.MAX_CELLS ? 0 : (int) wanted;
      if (kept.stream()
          .noneMatch(one -> first <= Names.number(one.root()) && first + count > one.firstCell())) {
        return first;
      }
    }
    throw new BadInputException(
        "the space has no run of %,d free cell numbers beside the maps that it holds; load into another with --space"
            .formatted(count));
  }
}
