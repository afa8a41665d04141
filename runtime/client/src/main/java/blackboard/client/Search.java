package blackboard.client;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A template, resolved against the space's program.
 *
 * @param first the first partition to search
 * @param end the partition after the last
 * @param atLeader whether one leader's answer is complete: a key of a table in a free-running space
 */
record Search(Filter filter, int first, int end, boolean atLeader) {
  boolean inOnePartition() {
    return end - first == 1;
  }

  <T> List<CompletableFuture<T>> onEach(IntFunction<CompletableFuture<T>> call) {
    return IntStream.range(first, end).mapToObj(call).toList();
  }

  /** Equal for equal templates. */
  String identity() {
    return Base64.getEncoder().encodeToString(Codec.of(Filter.class).encode(filter));
  }
}
