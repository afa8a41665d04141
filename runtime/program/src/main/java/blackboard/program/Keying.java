package blackboard.program;

import blackboard.api.Keys;
import blackboard.wire.Digests;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Key;
import blackboard.wire.space.PartitionTable;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How keys are identified and spread over partitions. Stored data depends on every detail of it.
 *
 * @param end the end of a range of keys, or 0 if they are hashed
 * @param shares those of the space's tiers
 * @param tier the tier that has these keys, or {@link PartitionTable#ACROSS_TIERS}
 * @param isEarly whether half a surrogate pair counts as {@code ?}, as the stored keys of a program
 *     from 0.3.0 or before need
 */
record Keying<K>(Class<K> type, long end, List<Integer> shares, int tier, boolean isEarly)
    implements Keys<K> {
  private static final Pattern DESCRIBED =
      Pattern.compile(
          "(?:ranged\\((?<end>\\d+)\\)|hashed\\(.*\\))(?: in (?:tier (?<tier>\\d+)|(?<all>all)) of \\[(?<shares>[1-9]\\d*(?:, [1-9]\\d*)+)])?");

  Keying(Class<K> type, long end, List<Integer> shares, int tier) {
    this(type, end, shares, tier, false);
  }

  boolean isInteger() {
    return type == Long.class || type == Integer.class;
  }

  Key key(Object raw) {
    if (!type.isInstance(raw)) {
      throw new IllegalArgumentException("the key " + raw + " is not a " + type.getSimpleName());
    }
    if (isInteger()) {
      return new Key(((Number) raw).longValue(), 0);
    }
    Codec<K> codec = Codec.of(type);
    byte[] bytes = isEarly ? codec.encode(type.cast(raw)) : codec.encodeExactly(type.cast(raw));
    // A digest is not reused: a rule's stack may overflow inside it, and leave it half fed.
    var digest = new Input(Digests.sha256().digest(bytes));
    return new Key(digest.fixedLong(), digest.fixedLong());
  }

  int partitionOf(long high, int partitions) {
    if (end != 0 && (high < 0 || high >= end)) {
      throw new IllegalArgumentException("the key " + high + " is outside 0 to " + (end - 1));
    }
    if (shares.size() == 1) {
      // A tiny task places a key or two, and should not pay for tiers that it does not have.
      return end == 0
          ? PartitionTable.spread(high, partitions)
          : PartitionTable.cut(high, end, partitions);
    }
    var table = new PartitionTable(shares, partitions);
    return end == 0 ? table.ofHashed(high, tier) : table.ofRanged(high, end, tier);
  }

  Keying<K> inTier(int other) {
    return new Keying<>(type, end, shares, other, isEarly);
  }

  /** Enough of the keying with this description to find a key's partition. */
  static Keying<Long> placing(String described) {
    Matcher parts = DESCRIBED.matcher(described);
    if (!parts.matches()) {
      throw new IllegalArgumentException("no keys are placed as " + described);
    }
    long end = parts.group("end") == null ? 0 : Long.parseLong(parts.group("end"));
    if (parts.group("shares") == null) {
      return new Keying<>(Long.class, end, PartitionTable.ONE_TIER, 0);
    }
    return new Keying<>(
        Long.class,
        end,
        Arrays.stream(parts.group("shares").split(", ")).map(Integer::valueOf).toList(),
        parts.group("all") != null
            ? PartitionTable.ACROSS_TIERS
            : Integer.parseInt(parts.group("tier")));
  }

  String describe() {
    String way = end == 0 ? "hashed(" + Shapes.describe(type) + ")" : "ranged(" + end + ")";
    String where = tier == PartitionTable.ACROSS_TIERS ? "all" : "tier " + tier;
    return shares.size() == 1 ? way : way + " in " + where + " of " + shares;
  }
}
