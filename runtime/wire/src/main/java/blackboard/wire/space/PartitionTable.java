package blackboard.wire.space;

import java.util.List;

/**
 * Which tier each of a space's partitions is in, and which keys it holds. Stored data depends on
 * every detail of it.
 *
 * <p>Each tier has one partition and its share of the rest, in order. A space with fewer partitions
 * than shares has one tier.
 *
 * @param shares one for each tier that the program declares
 * @param inPlace whether keys lie as they would without tiers
 */
public record PartitionTable(List<Integer> shares, int partitions, boolean inPlace) {
  public static final List<Integer> ONE_TIER = List.of(1);

  /** In place of a tier, for a range of keys that is cut among all tiers by their shares. */
  public static final int ACROSS_TIERS = -1;

  public PartitionTable(List<Integer> shares, int partitions) {
    this(shares, partitions, false);
  }

  public int tiers() {
    return partitions < shares.size() ? 1 : shares.size();
  }

  /** A tier's first partition; or the count of partitions, for the tier after the last. */
  public int first(int tier) {
    return tier == tiers() ? partitions : tier + (int) part(partitions - tiers(), tier);
  }

  public int size(int tier) {
    return first(tier + 1) - first(tier);
  }

  public int tierOf(int partition) {
    int tier = 0;
    while (partition >= first(tier + 1)) {
      tier++;
    }
    return tier;
  }

  /** The most runs that a partition can have ended while they cannot be read yet. */
  public int runsAhead(int partition) {
    return tierOf(partition) == tiers() - 1 ? 0 : tiers();
  }

  /** The partition of a hashed key that the program has put in a tier. */
  public int ofHashed(long key, int tier) {
    return tiers() == 1 || inPlace
        ? spread(key, partitions)
        : first(tier) + spread(key, size(tier));
  }

  /** The partition of a key in a range that the program has put in a tier, or across all. */
  public int ofRanged(long key, long end, int tier) {
    if (tiers() == 1 || inPlace) {
      return cut(key, end, partitions);
    }
    if (tier != ACROSS_TIERS) {
      return first(tier) + cut(key, end, size(tier));
    }
    int in = 0;
    while (key >= part(end, in + 1)) {
      in++;
    }
    long start = part(end, in);
    return first(in) + cut(key - start, part(end, in + 1) - start, size(in));
  }

  /** The part of a whole that falls to the tiers before one, rounded down. */
  private long part(long whole, int tier) {
    long before = 0;
    long all = 0;
    for (int i = 0; i < shares.size(); i++) {
      before += i < tier ? shares.get(i) : 0;
      all += shares.get(i);
    }
    return whole / all * before + whole % all * before / all;
  }

  /** A full mix, so that keys in any arithmetic pattern spread evenly and independently. */
  public static int spread(long key, int count) {
    long hash = (key ^ (key >>> 32)) * 0x9e3779b97f4a7c15L;
    hash = (hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L;
    return (int) Math.unsignedMultiplyHigh(hash, count);
  }

  /** Which of some equal ranges holds a key from 0 up to {@code end}. */
  public static int cut(long key, long end, int count) {
    boolean mayOverflow = end > 1L << 32;
    return (int) (mayOverflow ? key / Math.ceilDiv(end, count) : key * count / end);
  }
}
