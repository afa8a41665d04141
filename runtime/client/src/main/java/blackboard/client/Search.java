package blackboard.client;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Fit;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A template, resolved against the space's program.
 *
 * @param first the first partition to search
 * @param end the partition after the last
 * @param atLeader whether one leader's answer is complete: a key of a table in a free-running space
 * @param fit for a take that has met tuples which its record cannot hold
 */
record Search(Filter filter, int first, int end, boolean atLeader, Optional<Fit> fit) {
  Search(Filter filter, int first, int end, boolean atLeader) {
    this(filter, first, end, atLeader, Optional.empty());
  }

  Search whole() {
    return new Search(filter, first, end, atLeader);
  }

  Search narrowedTo(Fit record) {
    return new Search(filter, first, end, atLeader, Optional.of(record));
  }

  Search at(int partition) {
    return new Search(filter, partition, partition + 1, atLeader, fit);
  }

  boolean inOnePartition() {
    return end - first == 1;
  }

  <T> List<CompletableFuture<T>> onEach(IntFunction<CompletableFuture<T>> call) {
    return IntStream.range(first, end).mapToObj(call).toList();
  }

  /** Equal for equal templates. */
  String identity() {
    return Base64.getEncoder().encodeToString(Codec.of(Filter.class).encode(filter))
        + fit.map(it -> " " + Fit.fingerprint(Codec.of(Fit.class).encode(it))).orElse("");
  }
}
