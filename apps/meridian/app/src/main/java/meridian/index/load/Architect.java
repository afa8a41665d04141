package meridian.index.load;

import blackboard.wire.control.DefaultPartitions;
import blackboard.wire.control.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import meridian.index.build.CellTree;
import meridian.rules.Blueprint;

/**
 * Lays a new space out for its graph and its cluster (journal/a-layout-for-each-graph.md).
 *
 * <p>Each tier costs a commit and a barrier, so subtrees are as tall as they can be while busy
 * towns still spread over the partitions. Nine tenths of the work is in them, and they get every
 * partition that the levels above can spare.
 */
public record Architect(int vertexCount, CellTree.Sizes sizes) {
  /** All shares add up to this. */
  private static final int WHOLE = 512;

  /** Past this many, each further partition only joins every barrier. */
  private static final int MOST_PARTITIONS = 256;

  /** A smaller part of a graph cannot keep a core busy. */
  private static final int LEAST_VERTICES_PER_PARTITION = 500_000;

  /** What a real city's edge takes in one replica. */
  private static final int BYTES_PER_EDGE = 80;

  /** A node is roomy up to a third of its capacity, and a release needs room for two maps. */
  private static final int PARTITIONS_PER_CAPACITY = 6;

  /** With fewer for each partition, one busy town would outweigh all else that its own has. */
  private static final int ENOUGH_SUBTREES = 5;

  /** The same for subtrees that are no larger than a town, if the partitions are many. */
  private static final int ENOUGH_SMALL_SUBTREES = 16;

  private static final int MANY_PARTITIONS = 16;

  /** With fewer, a cluster has processors to spare and wants short runs. */
  private static final int LEAST_SUBTREES = 2;

  /**
   * With so many, a run waits for the slowest machine of each tier far longer than any computes,
   * even for a busy town (journal/a-shorter-chain.md).
   */
  private static final int WIDE_PARTITIONS = 128;

  /** So it does with this many, if nearly each has a node to itself. */
  private static final int WIDE_PARTITIONS_ON_MANY_NODES = 48;

  /** There it is enough that the map spreads over the nodes' memory. */
  private static final double ENOUGH_SUBTREES_IF_WIDE = 0.7;

  private static final int USUAL_LOCAL_LEVEL = 2;
  private static final int HIGHEST_LOCAL_LEVEL = 5;

  /** From here on the root is wide enough to need a tier of its own. */
  private static final int TALL_LEVEL = 9;

  private static final int LEAST_TIERS = 3;
  private static final int PARTITIONS_PER_TIER = 3;

  /** With fewer, the cells cannot spare a partition, and the door shares the coordinator's. */
  private static final int LEAST_PARTITIONS_FOR_OWN_DOOR = 20;

  /**
   * A request waits for all doors, so a long chain has one: it limits the rate before that does.
   * Behind a short chain, many partitions can repair more than one door passes on. A wide space has
   * one too, since with more, writes wait until each cut has passed them all.
   */
  private static final int PARTITIONS_PER_DOOR = 16;

  private static final int MOST_DOORS = 3;

  /** The most that the level above the subtrees gets. Each higher one gets half as much. */
  private static final double UPPER_PART = 0.18;

  /** Cells differ in size, so their count is only known roughly. */
  private static final double SPARE = 1.25;

  /**
   * One thread repairs a partition's cells, so a large graph gets a partition for each core. But a
   * run waits for its slowest leader, so a great many nodes get one each only if fewer would not
   * fit.
   *
   * @param capacityBytes gives that of the smallest node
   */
  public int partitionsOn(List<Member> members, long edgeCount, LongSupplier capacityBytes) {
    int nodes = members.size();
    int cores = members.stream().mapToInt(member -> member.profile().cores()).sum();
    int useful =
        Math.min(Math.min(cores, MOST_PARTITIONS), vertexCount / LEAST_VERTICES_PER_PARTITION);
    int even = Math.max(DefaultPartitions.on(nodes), useful / nodes * nodes);
    if (2 * nodes <= MOST_PARTITIONS) {
      return even;
    }
    long roomBytes = Math.max(1, capacityBytes.getAsLong() / PARTITIONS_PER_CAPACITY);
    return Math.clamp(Math.ceilDiv(edgeCount * BYTES_PER_EDGE, roomBytes), MOST_PARTITIONS, even);
  }

  /** For a few large nodes. */
  public Blueprint blueprint(int partitions) {
    return blueprint(partitions, 1);
  }

  public Blueprint blueprint(int partitions, int nodes) {
    boolean isWide =
        partitions >= (2 * nodes > partitions ? WIDE_PARTITIONS_ON_MANY_NODES : WIDE_PARTITIONS);
    int root = sizes.level(vertexCount);
    int local = localLevel(root, partitions, isWide);
    int tiers =
        Math.clamp(
            2L + root - local - (root < TALL_LEVEL ? 1 : 0),
            LEAST_TIERS,
            Math.clamp(partitions / PARTITIONS_PER_TIER, LEAST_TIERS, Blueprint.MOST_TIERS));
    int doors =
        root < TALL_LEVEL && tiers < Blueprint.LONG_CHAIN_TIERS && !isWide
            ? Math.clamp(partitions / PARTITIONS_PER_DOOR - 1, 1, MOST_DOORS)
            : 1;
    int[] sizeOfTier = new int[tiers];
    sizeOfTier[0] = partitions < LEAST_PARTITIONS_FOR_OWN_DOOR ? 1 : 1 + doors;
    sizeOfTier[1] = partitions - sizeOfTier[0];
    for (int tier = 2; tier < tiers; tier++) {
      double most = partitions * UPPER_PART / (1 << (tier - 2));
      double cells = vertexCount / sizes.usualVertices(local + tier - 1, vertexCount);
      // The runtime rounds every other tier down, which leaves the last at least two.
      int least = tier == tiers - 1 ? 2 : 1;
      sizeOfTier[tier] = (int) Math.max(least, Math.min(most, Math.ceil(SPARE * cells)));
      sizeOfTier[1] -= sizeOfTier[tier];
    }
    return new Blueprint(shares(sizeOfTier, partitions), false, local, doors);
  }

  private int localLevel(int root, int partitions, boolean isWide) {
    int level = HIGHEST_LOCAL_LEVEL;
    while (level > USUAL_LOCAL_LEVEL
        && level > root - (Blueprint.MOST_TIERS - 2)
        && subtreesEach(level, partitions) < (isWide ? ENOUGH_SUBTREES_IF_WIDE : ENOUGH_SUBTREES)) {
      level--;
    }
    double each = subtreesEach(USUAL_LOCAL_LEVEL, partitions);
    boolean splitsTowns =
        level == USUAL_LOCAL_LEVEL
            && !isWide
            && partitions >= MANY_PARTITIONS
            && each >= LEAST_SUBTREES
            && each < ENOUGH_SMALL_SUBTREES;
    return splitsTowns ? level - 1 : level;
  }

  private double subtreesEach(int level, int partitions) {
    return vertexCount / sizes.usualVertices(level, vertexCount) / partitions;
  }

  /** Each tier gets one partition, and its share of the rest. */
  private static List<Integer> shares(int[] sizeOfTier, int partitions) {
    int tiers = sizeOfTier.length;
    int rest = Math.max(1, partitions - tiers);
    List<Integer> shares = new ArrayList<>();
    for (int tier = 0, further = 0, given = 0; tier < tiers; tier++) {
      further += sizeOfTier[tier] - 1;
      int most = WHOLE - (tiers - 1 - tier);
      int end =
          tier == tiers - 1
              ? WHOLE
              : Math.clamp(Math.ceilDiv(further * WHOLE, rest), given + 1, most);
      shares.add(end - given);
      given = end;
    }
    return List.copyOf(shares);
  }
}
