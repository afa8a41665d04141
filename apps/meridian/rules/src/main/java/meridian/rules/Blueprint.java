package meridian.rules;

import blackboard.api.Rules;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * How one space is laid out: all that differs between Meridian's programs
 * (journal/a-layout-for-each-graph.md).
 *
 * <p>A new space has a tier for its {@linkplain DoorRules doors}, one for whole subtrees, and then
 * one for each level above those. The last tier takes all further levels, in stages. Spaces of
 * 0.6.0 and before, and those that gain tiers in place, have <i>paired</i> tiers, of two levels
 * each.
 *
 * @param shares of the partitions, for each tier. They add up to a power of two, so that no tier
 *     ends within a place
 * @param inPlace whether keys lie as they would without tiers
 * @param localLevel a subtree up to this level shares one place, so its cells need no stages
 * @param doors how many there are, or {@link #PAIRED}
 */
public record Blueprint(List<Integer> shares, boolean inPlace, int localLevel, int doors) {
  /** In place of a count of doors. Paired tiers have twelve or none. */
  public static final int PAIRED = 0;

  public static final Blueprint WITHOUT_TIERS = paired(List.of(1), false);
  public static final Blueprint IN_PLACE = paired(List.of(11, 4, 1), true);
  public static final Blueprint IN_PLACE_WITH_DOORS = paired(List.of(1, 10, 4, 1), true);

  public static final int MOST_TIERS = 8;

  /** With so many tiers, it is their chain that limits both freshness and the rate. */
  public static final int LONG_CHAIN_TIERS = 6;

  /** With its run, a row then shows within 0.8 s, and sooner under a light load. */
  private static final Duration PACE = Duration.ofMillis(400);

  /** A run through a long chain takes half a second, which leaves less time to wait for one. */
  private static final Duration LONG_CHAIN_PACE = Duration.ofMillis(125);

  /** A wide space has at least so many times the share of its first tier. */
  private static final int WIDE_PER_FIRST_TIER = 40;

  private static final int LEVELS = Names.MAX_LEVEL + 1;

  /**
   * A table without rows, whose range of keys ends at the blueprint's {@link #mark}. So every
   * client learns the blueprint with the space's layout, and no deploy can change it.
   */
  public record Mark(long key) {}

  public static Blueprint paired(List<Integer> shares, boolean inPlace) {
    return new Blueprint(shares, inPlace, Names.LOCAL_LEVEL, PAIRED);
  }

  public static Blueprint marked(List<Integer> shares, long mark) {
    return new Blueprint(shares, false, (int) (mark % LEVELS), (int) (mark / LEVELS));
  }

  long mark() {
    return (long) doors * LEVELS + localLevel;
  }

  /**
   * The whole of a generated program.
   *
   * @param bareCells as for {@link DoorRules#refuseBareTraffic}
   */
  public static void define(
      Rules rules, int[] shares, boolean inPlace, int localLevel, int doors, int[] bareCells) {
    var blueprint =
        new Blueprint(Arrays.stream(shares).boxed().toList(), inPlace, localLevel, doors);
    Meridian.define(rules, blueprint, bareCells);
  }

  public int tiers() {
    return shares.size();
  }

  public boolean isPaired() {
    return doors == PAIRED;
  }

  /** Whether keys lie in the tiers that they are meant for. */
  public boolean isMadeInTiers() {
    return tiers() > 1 && !inPlace;
  }

  public boolean hasTierOfDoors() {
    return !isPaired() || tiers() == 4 || tiers() == 7;
  }

  /** Whether all its maps' traffic passes a door. */
  public boolean isMadeWithDoors() {
    return isMadeInTiers() && hasTierOfDoors();
  }

  /** Whether a map's traffic passes one. */
  public boolean hasDoorsFor(long map) {
    return isMadeWithDoors() || map >= Catalog.FIRST_MAP_BEHIND_NEW_DOORS;
  }

  boolean isTall() {
    return tiers() >= (isPaired() ? LONG_CHAIN_TIERS : MOST_TIERS);
  }

  /** Whether it is meant for so many partitions that its runs mostly wait for the slowest. */
  private boolean isWide() {
    return !isPaired()
        && WIDE_PER_FIRST_TIER * shares.getFirst() <= Arrays.stream(shareArray()).sum();
  }

  /**
   * Whether a cell starts as soon as its children are done. A short chain on few machines gains
   * nothing for the added entries (journal/working-ahead.md), and paired tiers have stages. With
   * subtrees smaller than a town, each partition above them would wait for nearly all.
   */
  boolean worksAhead() {
    return !isPaired() && (isTall() || (isWide() && localLevel > 1));
  }

  Duration pace() {
    return tiers() >= LONG_CHAIN_TIERS || isWide() ? LONG_CHAIN_PACE : PACE;
  }

  /** The tier of the cells of a level. A loader must place them in its stretch of keys. */
  public int tier(int level) {
    return Math.min(leafTier() + Math.ceilDiv(height(level), levelsInATier()), tiers() - 1);
  }

  /** Each tier counts its stages from 0. */
  int stage(int level) {
    int upperTier = tier(level) - leafTier();
    return upperTier == 0 ? height(level) : height(level) - 1 - (upperTier - 1) * levelsInATier();
  }

  int leafTier() {
    return hasTierOfDoors() ? 1 : 0;
  }

  private int height(int level) {
    return Math.max(0, level - localLevel);
  }

  private int levelsInATier() {
    return isPaired() ? 2 : 1;
  }

  int[] shareArray() {
    return shares.stream().mapToInt(share -> share).toArray();
  }
}
