package blackboard.client.takes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.Match;
import blackboard.client.context.CallContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.Typing;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Decoding;
import blackboard.client.typing.Types;
import blackboard.program.Layout;
import blackboard.wire.codec.PlainRecords;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Tries the caller's record on a partition's next matches before any is taken. What a call takes
 * under an idempotency key cannot go back, and no partition knows what that record refuses.
 *
 * <p>The take then names the tuples that were seen to fit. Takers that name tuples get in each
 * other's way, so none does whose record accepts all that the deployed one does.
 */
record Screening(
    OpenSpace space,
    Typing typing,
    Match<?> match,
    Function<List<byte[]>, CompletableFuture<? extends Decoding.Decoded<?>>> decode) {
  /** Other takers may get some of those that were looked at. */
  private static final int SPARE_TUPLES = 16;

  private static final int MOST_SPARE_TUPLES = 1000;

  /** A take that named no tuple at all could get any. */
  private static final Found NO_TUPLE = new Found(new Position(new Key(0, 0), -1), new byte[0]);

  /**
   * What a take may get.
   *
   * @param only empty if it may get any tuple that was not refused
   * @param why the reason for one of the refused
   * @param lastRevision a later one may accept what the record refuses
   */
  record Verdict(List<Found> only, List<Found> refused, String why, int lastRevision) {
    static Verdict any(int lastRevision) {
      return new Verdict(List.of(), List.of(), "", lastRevision);
    }

    static Verdict naming(List<Found> fitting, List<Found> refused, String why) {
      return new Verdict(
          fitting.isEmpty() ? List.of(NO_TUPLE) : fitting,
          refused,
          why,
          Request.Taker.ANY_REVISION);
    }

    Fit fit(Fit otherwise) {
      return only.isEmpty() ? otherwise : Fit.only(otherwise.fields(), only);
    }
  }

  /**
   * It never fails, since a repeat must still ask for what its first attempt took.
   *
   * @param misses how often other takers have been first
   */
  CompletableFuture<Verdict> of(int partition, TakeOrder order, int misses) {
    return Futures.guarded(
            () -> {
              Types.Binding binding = typing.types().bind(match);
              if (!binding.type().holdsEnum() && PlainRecords.arePlain(binding.recordClass())) {
                return completedFuture(Verdict.any(Request.Taker.ANY_REVISION));
              }
              return typing
                  .atLeast(space.partitions.enteredRevision())
                  .thenCompose(types ->
                      acceptsAll(types)
                          .thenComposeAsync(
                              all ->
                                  all
                                      ? completedFuture(Verdict.any(types.spec.revision()))
                                      : look(partition, order, misses),
                              space.partitions.network));
            })
        .exceptionally(_ -> Verdict.naming(List.of(), List.of(), ""))
        .whenCompleteAsync((_, _) -> {}, space.partitions.network);
  }

  private CompletableFuture<Boolean> acceptsAll(Types types) {
    Types.Binding binding = types.bind(match);
    Layout.Type stored = types.schema.layout().types().get(binding.type().id());
    if (binding.type().holdsEnum() && !stored.startsWith(binding.stored().all())) {
      return completedFuture(false);
    }
    return PlainRecords.arePlain(binding.recordClass())
        ? completedFuture(true)
        : space.alike.isAlike(binding, types.spec);
  }

  /** A take that others have outrun names more, so that a crowd is served in a few rounds. */
  private CompletableFuture<Verdict> look(int partition, TakeOrder order, int misses) {
    int spare = (SPARE_TUPLES << (2 * Math.min(misses, 3))) + order.fit().refusedCount();
    int most = Math.min(order.most() + Math.min(spare, MOST_SPARE_TUPLES), CallContext.MAX_PAGE);
    return space
        .reads
        .peek(partition, order.search(), most, true, 0, order.timeoutMillis() / 2)
        .thenCompose(found ->
            decode
                .apply(found.stream().map(Found::bytes).toList())
                .thenApply(decoded -> judge(found, decoded, order)));
  }

  /** In an order, a take that named several could pass over what has replaced the first. */
  private static Verdict judge(List<Found> found, Decoding.Decoded<?> decoded, TakeOrder order) {
    return Verdict.naming(
        fitting(found, decoded).stream()
            .limit(order.search().order().isPresent() ? 1 : found.size())
            .toList(),
        decoded.refused().stream().map(found::get).toList(),
        decoded.error() + "; it stays in the space");
  }

  static List<Found> fitting(List<Found> found, Decoding.Decoded<?> decoded) {
    return IntStream.range(0, found.size())
        .filter(i -> !decoded.refused().contains(i))
        .mapToObj(found::get)
        .toList();
  }
}
