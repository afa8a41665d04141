package blackboard.client.typing;

import blackboard.program.Ordering;
import blackboard.wire.Digests;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Position;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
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
 * @param isConstructed whether a constructor of the program has made one of its values, which
 *     another revision's might make differently. No partition can tell that from its bytes.
 * @param fit for a take that has met tuples which its record cannot hold
 */
public record ResolvedMatch(
    Filter filter,
    int first,
    int end,
    boolean atLeader,
    boolean isConstructed,
    Optional<Fit> fit,
    Optional<Ordering> order) {
  private static final int LONGEST_SHORT_IDENTITY = 256;

  ResolvedMatch(
      Filter filter,
      int first,
      int end,
      boolean atLeader,
      boolean isConstructed,
      Optional<Ordering> order) {
    this(filter, first, end, atLeader, isConstructed, Optional.empty(), order);
  }

  public ResolvedMatch whole() {
    return new ResolvedMatch(filter, first, end, atLeader, isConstructed, order);
  }

  public ResolvedMatch narrowedTo(Fit record) {
    return new ResolvedMatch(
        filter, first, end, atLeader, isConstructed, Optional.of(record), order);
  }

  public ResolvedMatch at(int partition) {
    return new ResolvedMatch(filter, partition, partition + 1, atLeader, isConstructed, fit, order);
  }

  /** This search in the very order in which it reached a cursor. */
  public ResolvedMatch goingOnFrom(Position cursor) {
    Ordering then = order.orElseThrow().asAt(cursor);
    Filter ranged = filter.withoutRange().within(then.range);
    return new ResolvedMatch(ranged, first, end, atLeader, isConstructed, fit, Optional.of(then));
  }

  public boolean inOnePartition() {
    return end - first == 1;
  }

  public <T> List<CompletableFuture<T>> onEach(IntFunction<CompletableFuture<T>> call) {
    return IntStream.range(first, end).mapToObj(call).toList();
  }

  /**
   * The same for all pages of one search, in any process and under any revision. So it leaves out
   * what a constructor makes, and a range's bounds, which a reader may move as it goes.
   */
  public int fingerprint() {
    int values =
        filter.withoutRange().fields().stream()
            .mapToInt(
                it -> Objects.hash(it.field(), isConstructed ? 0 : Arrays.hashCode(it.value())))
            .sum();
    return Objects.hash(
        filter.type(),
        filter.key().map(it -> Objects.hash(it.high(), it.low())).orElse(0),
        values,
        filter.range().map(it -> Objects.hash(it.field(), it.descending())).orElse(0));
  }

  /** Equal for equal templates. */
  public String identity() {
    return Base64.getEncoder().encodeToString(Codec.of(Filter.class).encode(filter))
        + fit.map(it -> " " + Fit.fingerprint(Codec.of(Fit.class).encode(it))).orElse("");
  }

  /** The same in a few bytes, however long the template's values are. */
  public String shortIdentity() {
    String whole = identity();
    return whole.length() <= LONGEST_SHORT_IDENTITY
        ? whole
        : "#"
            + Base64.getEncoder()
                .encodeToString(Digests.sha256().digest(whole.getBytes(StandardCharsets.UTF_8)));
  }

  /** Roughly the size of a request for this. */
  public long sizeBytes() {
    return filter.fields().stream().mapToLong(field -> field.value().length).sum();
  }
}
