package meridian.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import meridian.rules.Names;

/**
 * Spreads cells over partitions by their estimated bytes, each to the partition that has least so
 * far. The upper cells go first, largest first. The local subtrees follow in their order on the
 * map, so the districts of a busy city go to different partitions.
 *
 * <p>Where each of many partitions would get only a few subtrees, one busy town would outweigh all
 * else that its partition has. Then every cell but the leaves is raised a level, which makes the
 * subtrees an eighth as large and a run one stage longer.
 */
final class Dealer {
  private static final long BYTES_PER_VERTEX = 150;

  /** A cell has matrices over its cuts, and each run that is still kept has its own copy. */
  private static final long BYTES_PER_PAIR = 25;

  /** A cell with a wider cut is open, and has no matrix of its own. */
  private static final long WIDEST_CUT = 1000;

  private static final int MANY_PARTITIONS = 16;
  private static final int FEW_SUBTREES = 16;

  /** With fewer for each partition, a cluster has processors to spare and wants short runs. */
  private static final int LEAST_SUBTREES = 2;

  private record Pile(int place, long bytes) {}

  private final PriorityQueue<Pile> piles =
      new PriorityQueue<>(Comparator.comparingLong(Pile::bytes).thenComparingInt(Pile::place));
  private final List<CellTree> upperCells = new ArrayList<>();
  private final List<CellTree> subtrees = new ArrayList<>();
  private final Map<Long, Integer> places = new HashMap<>();

  private Dealer(CellTree root) {
    collect(root);
  }

  /** The same tree, with each cell's place in its name. */
  static CellTree deal(CellTree root, int partitions) {
    CellTree tree = isWorthRaising(root, partitions) ? raised(root) : root;
    var dealer = new Dealer(tree);
    dealer.assign(Math.min(partitions, 1 << Names.PLACE_BITS));
    return dealer.renamed(tree, 0);
  }

  private static boolean isWorthRaising(CellTree root, int partitions) {
    int subtrees = new Dealer(root).subtrees.size();
    return partitions >= MANY_PARTITIONS
        && subtrees / partitions >= LEAST_SUBTREES
        && subtrees / partitions < FEW_SUBTREES
        && Names.level(root.cell()) < Names.MAX_LEVEL
        && new Dealer(raised(root)).subtrees.size() > subtrees;
  }

  private static CellTree raised(CellTree tree) {
    return CellTree.of(
        Names.level(tree.cell()) == 0 ? tree.cell() : tree.cell() + 1,
        tree.natives(),
        tree.children().stream().map(Dealer::raised).toList());
  }

  private void collect(CellTree tree) {
    if (isUpper(tree)) {
      upperCells.add(tree);
      tree.children().forEach(this::collect);
    } else {
      subtrees.add(tree);
    }
  }

  private void assign(int partitions) {
    for (int partition = 0; partition < partitions; partition++) {
      // Partition 0 also coordinates the runs, so it is the last to get a cell.
      piles.add(
          new Pile(
              Math.ceilDiv(partition << Names.PLACE_BITS, partitions), partition == 0 ? 1 : 0));
    }
    upperCells.sort(Comparator.comparingLong(Dealer::bytes).reversed());
    upperCells.forEach(this::give);
    subtrees.forEach(this::give);
  }

  private void give(CellTree tree) {
    Pile least = piles.remove();
    places.put(tree.cell(), least.place());
    piles.add(new Pile(least.place(), least.bytes() + bytes(tree)));
  }

  private static long bytes(CellTree tree) {
    long cut = tree.children().isEmpty() ? 0 : Math.min(tree.natives().length, WIDEST_CUT);
    long own = BYTES_PER_VERTEX * (tree.natives().length + 1L) + BYTES_PER_PAIR * cut * cut;
    return isUpper(tree) ? own : own + tree.children().stream().mapToLong(Dealer::bytes).sum();
  }

  private static boolean isUpper(CellTree tree) {
    return Names.level(tree.cell()) > Names.LOCAL_LEVEL;
  }

  private CellTree renamed(CellTree tree, int parentsPlace) {
    int place = places.getOrDefault(tree.cell(), parentsPlace);
    return CellTree.of(
        Names.placed(tree.cell(), place),
        tree.natives(),
        tree.children().stream().map(child -> renamed(child, place)).toList());
  }
}
