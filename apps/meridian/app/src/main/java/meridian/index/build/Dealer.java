package meridian.index.build;

import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.index.MeridianSpace;
import meridian.rules.Blueprint;
import meridian.rules.Names;

/**
 * Spreads cells over partitions, one region at a time and knowing nothing of the others. The cells
 * of each level take turns in their order on the map, and a cell can tell its turn from the count
 * of vertices before it. So the districts of a busy city go to different partitions. Within a
 * region a cell passes its turn on to the next partition that has the fewest estimated bytes.
 *
 * <p>A partition's cells are scattered over all its places, so that more partitions share them too.
 *
 * <p>Where each of many partitions would get only a few subtrees, one busy town would outweigh all
 * else that its partition has. Then a space whose tiers are paired, or that has none, raises every
 * cell but the leaves a level, which makes the subtrees an eighth as large and a run one stage
 * longer.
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

  /** Its multiples' fractions are evenly spread, however many of them are taken. */
  private static final double GOLDEN = (Math.sqrt(5) - 1) / 2;

  private static final int PLACES = 1 << Names.PLACE_BITS;

  private final Blueprint blueprint;
  private final PartitionTable table;

  /** Each partition's first place, and then the count of places. */
  private final int[] firstPlaces;

  private final CellTree.Sizes sizes;
  private final int allVertices;
  private final boolean raising;

  /** The highest level, before any raising, of a subtree that shares one place. */
  private final int localLevel;

  Dealer(Blueprint blueprint, int partitionCount, int vertexCount, CellTree.Sizes sizes) {
    this.blueprint = blueprint;
    // Cells keep to their tiers even where those share partitions, which a restore may change.
    List<Integer> shares = blueprint.shares();
    table =
        new PartitionTable(
            shares, Math.clamp(partitionCount, shares.size(), PLACES), blueprint.inPlace());
    firstPlaces = new int[table.partitions() + 1];
    int place = 0;
    for (int partition = 0; partition <= table.partitions(); partition++) {
      while (place < PLACES && partitionOf(place) < partition) {
        place++;
      }
      firstPlaces[partition] = place;
    }
    int partitions = table.partitions();
    this.sizes = sizes;
    allVertices = vertexCount;
    double each = vertexCount / sizes.usualVertices(Names.LOCAL_LEVEL, vertexCount) / partitions;
    raising =
        blueprint.isPaired()
            && partitions >= MANY_PARTITIONS
            && each >= LEAST_SUBTREES
            && each < FEW_SUBTREES
            && sizes.level(vertexCount) < Names.MAX_LEVEL;
    localLevel = blueprint.localLevel() - (raising ? 1 : 0);
  }

  /** The whole name of a plot's root. */
  long rootOf(Plot plot, long parent) {
    int level = sizes.level(plot.vertexCount());
    long cell = raised(Names.cell(plot.lastCell(), level));
    if (parent != Names.NO_CELL && sharesPlaceWithChildren(parent)) {
      return Names.placed(cell, Names.place(parent));
    }
    int turnsLevel = Math.max(level, localLevel);
    long turn = turn(turnsLevel, plot.offset(), plot.vertexCount());
    return Names.placed(cell, place(partitionFor(tier(cell), turnsLevel, turn), turn));
  }

  boolean sharesPlaceWithChildren(long cell) {
    return Names.level(cell) <= blueprint.localLevel();
  }

  /** The same tree, with each cell's place in its name. */
  CellTree deal(CellTree region, Plot plot, long parent) {
    return new Round(region, plot).dealt(rootOf(plot, parent));
  }

  private long raised(long cell) {
    return raising && Names.level(cell) > 0 ? cell + 1 : cell;
  }

  private boolean isUpper(CellTree tree) {
    return Names.level(raised(tree.cell())) > blueprint.localLevel();
  }

  /**
   * Two of the top's long tasks must not get the same turn. Where a tier has a partition for each
   * of its level's cells, the turns are shortened so that they go through it once.
   */
  private long turn(int level, int offset, int vertexCount) {
    double vertices = sizes.usualVertices(level, allVertices);
    if (!blueprint.isPaired()) {
      vertices = Math.min(vertices, (double) allVertices / table.size(blueprint.tier(level)));
    }
    return (long) ((offset + vertexCount / 2.0) / vertices);
  }

  /** Each level starts elsewhere. Partition 0 also coordinates the runs, so it has no turn. */
  private int partitionFor(int tier, int level, long turn) {
    int first = Math.max(1, table.first(tier));
    int count = table.first(tier + 1) - first;
    long start = (long) (level * GOLDEN * table.size(tier));
    return count == 0 ? 0 : first + (int) ((start + turn) % count);
  }

  private int tier(long cell) {
    return blueprint.tier(Names.level(cell));
  }

  private int partitionOf(int place) {
    return table.ofRanged(
        Names.key(Names.placed(0, place)), Names.KEY_END, PartitionTable.ACROSS_TIERS);
  }

  private int place(int partition, long count) {
    int first = firstPlaces[partition];
    int end = firstPlaces[partition + 1];
    int place = first + (int) (count * GOLDEN % 1 * (end - first));
    long highest = Names.placed(Names.cell(Names.MAX_CELLS - 1, Names.MAX_LEVEL), place);
    return MeridianSpace.isInTierOfGate(highest, table) ? place : place - 1;
  }

  private long bytes(CellTree tree) {
    long cut = tree.children().isEmpty() ? 0 : Math.min(tree.natives().length, WIDEST_CUT);
    long own = BYTES_PER_VERTEX * (tree.natives().length + 1L) + BYTES_PER_PAIR * cut * cut;
    return isUpper(tree) ? own : own + tree.children().stream().mapToLong(this::bytes).sum();
  }

  private record Card(CellTree tree, int level, long turn) {}

  /** The dealing of one region: its root, its upper cells, largest first, and its subtrees. */
  private final class Round {
    final CellTree region;
    final Plot plot;
    final long[] piles = new long[table.partitions()];
    final int[] counts = new int[table.partitions()];
    final List<Card> upperCells = new ArrayList<>();
    final List<Card> subtrees = new ArrayList<>();
    final Map<Long, Integer> places = new HashMap<>();

    Round(CellTree region, Plot plot) {
      this.region = region;
      this.plot = plot;
    }

    CellTree dealt(long root) {
      int rootsPlace = Names.place(root);
      piles[0] = 1;
      piles[partitionOf(rootsPlace)] += bytes(region);
      collect(region, plot.offset());
      upperCells.sort(Comparator.comparingLong((Card card) -> bytes(card.tree())).reversed());
      upperCells.forEach(this::give);
      subtrees.forEach(this::give);
      return new CellTree(root, region.natives(), renamed(region, rootsPlace).children());
    }

    void collect(CellTree parent, int offset) {
      for (CellTree child : isUpper(parent) ? parent.children() : List.<CellTree>of()) {
        int count = child.vertexCount();
        int level = Math.max(localLevel, Names.level(child.cell()));
        var card = new Card(child, level, turn(level, offset, count));
        (isUpper(child) ? upperCells : subtrees).add(card);
        collect(child, offset);
        offset += count;
      }
    }

    void give(Card card) {
      int tier = tier(raised(card.tree().cell()));
      int wanted = partitionFor(tier, card.level(), card.turn());
      int least = wanted;
      for (int step = 1; step < table.size(tier); step++) {
        int next = table.first(tier) + (wanted - table.first(tier) + step) % table.size(tier);
        least = piles[next] < piles[least] ? next : least;
      }
      piles[least] += bytes(card.tree());
      places.put(card.tree().cell(), place(least, (long) plot.firstCell() + counts[least]++));
    }

    CellTree renamed(CellTree tree, int parentsPlace) {
      int place = places.getOrDefault(tree.cell(), parentsPlace);
      return new CellTree(
          Names.placed(raised(tree.cell()), place),
          tree.natives(),
          tree.children().stream().map(child -> renamed(child, place)).toList());
    }
  }
}
