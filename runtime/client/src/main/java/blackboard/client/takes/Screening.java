package blackboard.client.takes;

import blackboard.client.AsyncSpace;
import blackboard.client.OpenSpace;
import blackboard.client.typing.Decoding;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Tries the caller's record on a partition's next matches before any is taken. What a call takes
 * under an idempotency key cannot go back, and no partition knows which constants its enums lack.
 */
record Screening(
    OpenSpace space,
    Function<List<byte[]>, CompletableFuture<? extends Decoding.Decoded<?>>> decode) {
  /** Other takers may get some of those that were looked at. */
  private static final int SPARE_TUPLES = 16;

  private static final int MOST_SPARE_TUPLES = 1000;

  /** A take that named no tuple at all could get any. */
  private static final Found NO_TUPLE = new Found(new Position(new Key(0, 0), -1), new byte[0]);

  /** With the reason for one of the refused. */
  record Verdict(List<Found> fitting, List<Found> refused, String why) {
    Fit fit(int fields) {
      return Fit.only(fields, fitting.isEmpty() ? List.of(NO_TUPLE) : fitting);
    }
  }

  /** It never fails, since a repeat must still ask for what its first attempt took. */
  CompletableFuture<Verdict> of(int partition, Taking.Order order) {
    int spare = Math.min(SPARE_TUPLES + order.fit().refusedCount(), MOST_SPARE_TUPLES);
    return space
        .reads
        .peek(
            partition,
            order.search(),
            Math.min(order.most() + spare, AsyncSpace.MAX_PAGE),
            true,
            0,
            order.timeoutMillis() / 2)
        .thenCompose(this::judge)
        .exceptionally(_ -> new Verdict(List.of(), List.of(), ""))
        .whenCompleteAsync((_, _) -> {}, space.partitions.network);
  }

  private CompletableFuture<Verdict> judge(List<Found> found) {
    return decode
        .apply(found.stream().map(Found::bytes).toList())
        .thenApply(decoded ->
            new Verdict(
                fitting(found, decoded),
                decoded.refused().stream().map(found::get).toList(),
                decoded.error() + "; it stays in the space"));
  }

  static List<Found> fitting(List<Found> found, Decoding.Decoded<?> decoded) {
    return IntStream.range(0, found.size())
        .filter(i -> !decoded.refused().contains(i))
        .mapToObj(found::get)
        .toList();
  }
}
