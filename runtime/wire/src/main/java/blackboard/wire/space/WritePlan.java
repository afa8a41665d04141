package blackboard.wire.space;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the first attempt at a keyed write decided, so that a repeat need not work it out again. It
 * is stored after the bytes of the key's {@link FirstUse}.
 *
 * @param input a hash of what the caller gave, if that is not the tuples themselves
 * @param shares in the order of their partitions
 * @param shareOfTuple each tuple's index in the shares, in the caller's order, packed into as few
 *     bits as their number needs; empty if a write has too many tuples for that
 * @param fieldCounts how many fields each type had, by its id, or none if that makes no difference
 */
@Since(5)
public record WritePlan(
    OptionalLong input, List<Share> shares, byte[] shareOfTuple, List<Integer> fieldCounts) {
  /** The most bytes of a key's use, with its plan. */
  public static final int MAX_USE_BYTES = 256 << 10;

  public static final Codec<WritePlan> CODEC = Codec.of(WritePlan.class);

  /** One partition's tuples, as the number in each of its pieces. */
  @Since(5)
  public record Share(int partition, List<Integer> pieceSizes) {}
}
