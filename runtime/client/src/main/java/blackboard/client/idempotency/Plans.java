package blackboard.client.idempotency;

import static java.util.stream.Collectors.toMap;

import blackboard.client.typing.WriteBatch;
import blackboard.wire.space.WritePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Turns a write's pieces into a {@link WritePlan}, and lays tuples out by one. */
final class Plans {
  /** This leaves room in a key's use for the shares of any write that fits into memory. */
  private static final int MAX_PLACEMENT_BYTES = WritePlan.MAX_USE_BYTES / 2;

  private Plans() {}

  static WritePlan of(WriteBatch batch, OptionalLong input, List<Integer> fieldCounts) {
    List<WritePlan.Share> shares = sharesOf(batch);
    return new WritePlan(input, shares, placement(batch, shares), fieldCounts);
  }

  private static List<WritePlan.Share> sharesOf(WriteBatch batch) {
    return batch.pieces.entrySet().stream()
        .map(it ->
            new WritePlan.Share(
                it.getKey(), it.getValue().stream().map(piece -> piece.tuples.size()).toList()))
        .toList();
  }

  private static byte[] placement(WriteBatch batch, List<WritePlan.Share> shares) {
    int width = bitsPerTuple(shares);
    if (width == 0 || !isStored(batch.size(), width)) return new byte[0];
    int[] shareOfPartition = new int[shares.getLast().partition() + 1];
    for (int i = 0; i < shares.size(); i++) shareOfPartition[shares.get(i).partition()] = i;
    var bits = new BitSet(batch.size() * width);
    for (int tuple = 0; tuple < batch.size(); tuple++) {
      int share = shareOfPartition[batch.partitionOf(tuple)];
      for (int bit = 0; bit < width; bit++) bits.set(tuple * width + bit, (share >> bit & 1) == 1);
    }
    return bits.toByteArray();
  }

  private static int bitsPerTuple(List<WritePlan.Share> shares) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, shares.size() - 1));
  }

  private static boolean isStored(int tuples, int width) {
    return (long) tuples * width <= (long) MAX_PLACEMENT_BYTES * Byte.SIZE;
  }

  private static int size(WritePlan.Share share) {
    return share.pieceSizes().stream().mapToInt(it -> it).sum();
  }

  /** Each tuple's index in the plan's shares, in the caller's order, unless there were too many. */
  static Optional<int[]> shareOfEachTuple(WritePlan plan) {
    int tuples = plan.shares().stream().mapToInt(Plans::size).sum();
    int width = bitsPerTuple(plan.shares());
    if (!isStored(tuples, width)) return Optional.empty();
    BitSet bits = BitSet.valueOf(plan.shareOfTuple());
    int[] shares = new int[tuples];
    for (int bit = bits.nextSetBit(0); bit >= 0; bit = bits.nextSetBit(bit + 1)) {
      shares[bit / width] |= 1 << (bit % width);
    }
    return Optional.of(shares);
  }

  /** A write's tuples where the plan put those with the same indexes, if it has as many. */
  static Optional<WriteBatch> place(WriteBatch batch, WritePlan plan) {
    return shareOfEachTuple(plan)
        .filter(shares -> shares.length == batch.size())
        .map(shares -> arrange(batch, plan, i -> plan.shares().get(shares[i]).partition()));
  }

  /** A write in the plan's pieces, if each of its partitions has as many tuples as the plan's. */
  static Optional<WriteBatch> cut(WriteBatch batch, WritePlan plan) {
    List<WritePlan.Share> own = sharesOf(batch);
    if (own.equals(plan.shares())) return Optional.of(batch);
    return totals(own).equals(totals(plan.shares()))
        ? Optional.of(arrange(batch, plan, batch::partitionOf))
        : Optional.empty();
  }

  private static Map<Integer, Integer> totals(List<WritePlan.Share> shares) {
    return shares.stream().collect(toMap(WritePlan.Share::partition, Plans::size));
  }

  private static WriteBatch arrange(
      WriteBatch batch, WritePlan plan, IntUnaryOperator partitionOfTuple) {
    Map<Integer, List<Integer>> sizes =
        plan.shares().stream()
            .collect(toMap(WritePlan.Share::partition, WritePlan.Share::pieceSizes));
    return batch.rearranged(
        partitionOfTuple,
        (piece, _) ->
            piece.tuples.size()
                == Objects.requireNonNull(sizes.get(piece.partition))
                    .get((int) piece.sequence - 1));
  }

  /** Each tuple's version, given those of the plan's pieces in order. */
  static long[] versions(WritePlan plan, int[] shareOfTuple, List<Long> pieceVersions) {
    Iterator<Long> next = pieceVersions.iterator();
    List<PrimitiveIterator.OfLong> byShare = new ArrayList<>();
    for (WritePlan.Share share : plan.shares()) {
      LongStream.Builder versions = LongStream.builder();
      for (int size : share.pieceSizes()) {
        long version = next.next();
        for (int i = 0; i < size; i++) versions.add(version);
      }
      byShare.add(versions.build().iterator());
    }
    return Arrays.stream(shareOfTuple).mapToLong(share -> byShare.get(share).nextLong()).toArray();
  }

  static List<Trace> traces(WritePlan plan) {
    return plan.shares().stream()
        .flatMap(share ->
            IntStream.rangeClosed(1, share.pieceSizes().size())
                .mapToObj(n -> new Trace(share.partition(), n)))
        .toList();
  }
}
