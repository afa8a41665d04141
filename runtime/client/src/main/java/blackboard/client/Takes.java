package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A take or a lease from end to end: {@link Taking} gets the tuples, they are decoded, and {@link
 * Handover} brings them to the caller.
 *
 * @param keyed whether the call has an idempotency key
 */
record Takes(AsyncSpace space, Typing typing, boolean keyed) {
  <T extends Record, R> CompletableFuture<R> leasing(
      Match<T> match, int most, Duration lease, Duration wait, Function<List<Leased<T>>, R> shape) {
    return AsyncSpace.millis(lease) < 1
        ? CompletableFuture.failedFuture(
            new Refused(Reason.INVALID, "a lease lasts at least a millisecond"))
        : taking(match, most, AsyncSpace.millis(lease), wait, shape);
  }

  <T extends Record, R> CompletableFuture<R> taking(
      Match<T> match,
      int most,
      long leaseMillis,
      Duration wait,
      Function<List<Leased<T>>, R> shape) {
    var result = new CompletableFuture<R>();
    Futures.then(
        typing.typed(types -> {
          AsyncSpace.requireCount(most);
          Search search = types.search(match);
          int fields =
              typing.followsUpgrades(match)
                  ? Request.Taker.ALL_FIELDS
                  : types.bind(match).recordClass().getRecordComponents().length;
          var order =
              new Taking.Order(
                  search,
                  most,
                  leaseMillis,
                  fields,
                  types.schema.inRuns(),
                  AsyncSpace.millis(wait),
                  space.timeoutMillis);
          return space
              .changing(
                  () ->
                      new Replay.Content("take").add(search.identity()).add(most).add(leaseMillis),
                  replay -> new Taking(space.open, order, replay, result).run())
              .thenCompose(outcome -> {
                var handover = new Handover(space, search.filter().type(), outcome, keyed);
                List<byte[]> tuples = outcome.delivered().taken().tuples();
                var decoded =
                    Futures.guarded(() -> typing.decodeWhole(match, tuples))
                        .thenApply(it ->
                            Decoding.losingNothing(it, tuples, tooWide(types, it.type(), fields)));
                return Futures.ended(List.of(decoded))
                    .thenCompose(well ->
                        well
                            ? handover.give(decoded.resultNow(), shape, result)
                            : handover.fail(decoded.exceptionNow()));
              });
        }),
        result,
        _ -> {});
    return result;
  }

  /**
   * A partition judges what it takes, but a repeat gets what an attempt with another record took.
   */
  private Predicate<byte[]> tooWide(Types types, TupleType type, int fields) {
    if (fields == Request.Taker.ALL_FIELDS) return type::wouldLoseData;
    if (!keyed) return _ -> false;
    var stored = new AddedFields(types.schema.layout().types().get(type.id()));
    return tuple -> stored.hasDataAfter(fields, tuple);
  }
}
