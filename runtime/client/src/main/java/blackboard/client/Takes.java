package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A take or a lease from end to end: {@link Taking} gets the tuples, they are decoded, and {@link
 * Handover} brings them to the caller.
 *
 * @param keyed whether the call has an idempotency key
 */
record Takes<T extends Record>(AsyncSpace space, Typing typing, boolean keyed, Match<T> match) {
  /** How many tuples are tried on the record at once, after it has refused one. */
  private static final int SCREENED = 1000;

  /** A call names each tuple that it passes over, and must stay within a call's limits. */
  private static final int MAX_REFUSED = 50_000;

  /** A server may not shorten the reply to a keyed take, so it leaves room for its text. */
  private static final int KEYED_PAGE_SHARE = 8;

  /** The caller's future has a tuple if and only if that is kept. */
  <R> CompletableFuture<R> taking(
      int most, Optional<Duration> lease, Duration wait, Function<Handover<T>, R> shape) {
    var result = new CompletableFuture<R>();
    start(
        most,
        lease,
        wait,
        result,
        handover -> {
          R value = shape.apply(handover);
          // The latest dependent runs first, so the caller's own do not hold the handover up.
          var _ =
              result.whenComplete(
                  (got, _) -> handover.keep(got == value ? handover.tuples().size() : 0));
          result.complete(value);
        });
    return result;
  }

  /** The caller says what it keeps. */
  CompletableFuture<Handover<T>> offering(int most, Optional<Duration> lease, Duration wait) {
    var result = new CompletableFuture<Handover<T>>();
    start(
        most,
        lease,
        wait,
        result,
        handover -> {
          if (!result.complete(handover)) handover.keep(0);
        });
    return result;
  }

  private void start(
      int most,
      Optional<Duration> lease,
      Duration wait,
      CompletableFuture<?> caller,
      Consumer<Handover<T>> give) {
    space.open.client.takes.start(
        caller,
        () -> {
          long leaseMillis = lease.map(AsyncSpace::leaseMillis).orElse(0L);
          if (lease.isPresent() && leaseMillis < 1) {
            throw new Refused(Reason.INVALID, "a lease lasts at least a millisecond");
          }
          return typing.typed(
              types -> new Call(types, caller, give).take(order(types, most, leaseMillis, wait)));
        });
  }

  private Taking.Order order(Types types, int most, long leaseMillis, Duration wait) {
    AsyncSpace.requireCount(most);
    Search search = types.search(match);
    int fields =
        typing.followsUpgrades(match)
            ? Fit.ALL_FIELDS
            : types.bind(match).recordClass().getRecordComponents().length;
    int mostBytes =
        space.room.pageBytes() / (keyed && space.room.isBounded() ? KEYED_PAGE_SHARE : 1);
    return new Taking.Order(
        types.spec.revision(),
        search,
        most,
        mostBytes,
        leaseMillis,
        new Fit(fields),
        Optional.empty(),
        types.schema.inRuns(),
        types.needsSnapshot(match),
        AsyncSpace.millis(wait),
        space.timeoutMillis);
  }

  /** One call. Its futures complete once its partition knows what became of the tuples. */
  private final class Call {
    private final Types types;
    private final CompletableFuture<?> caller;
    private final Consumer<Handover<T>> give;
    private long orderedMillis;

    Call(Types types, CompletableFuture<?> caller, Consumer<Handover<T>> give) {
      this.types = types;
      this.caller = caller;
      this.give = give;
    }

    CompletableFuture<Boolean> take(Taking.Order order) {
      return begin(order)
          .thenCompose(outcome -> {
            var handover =
                new Handover<T>(space.open, order.search().filter().type(), outcome, keyed);
            var decoded = decode(order, outcome.tuples());
            return Futures.ended(List.of(decoded))
                .thenCompose(well ->
                    well
                        ? handOver(handover, decoded.resultNow(), order, outcome)
                        : fail(handover, decoded.exceptionNow()));
          });
    }

    private CompletableFuture<Taking.Outcome> begin(Taking.Order order) {
      Search search = order.search();
      Optional<KeyedCall> call =
          space.within(Duration.ofMillis(order.waitMillis() + order.timeoutMillis())).keyed();
      if (call.isEmpty()) return space.settingOut(() -> run(order, Optional.empty()));
      return call.get()
          .run(
              types,
              search,
              new KeyedCall.Forms<>(
                  asked ->
                      new Replay.Content("take")
                          .add(asked.identity())
                          .add(order.most())
                          .add(order.leaseMillis()),
                  asked ->
                      asked.inOnePartition() ? OptionalInt.of(asked.first()) : OptionalInt.empty(),
                  _ -> 0,
                  List.of(first -> first.search(first.bind(search.filter().type()).type(), match))),
              (replay, _) -> run(order, Optional.of(replay)));
    }

    private CompletableFuture<Taking.Outcome> run(Taking.Order order, Optional<Replay> replay) {
      orderedMillis = space.open.partitions.millis();
      return new Taking(space.open, order, replay, space.room, caller).run(this::update);
    }

    private CompletableFuture<Taking.Order> update(Taking.Order order) {
      return typing.unlessOutdated(
          types,
          completedFuture(order),
          () -> typing.typed(newer -> completedFuture(order.under(newer, match))));
    }

    private CompletableFuture<Decoding.Decoded<T>> decode(Taking.Order order, List<byte[]> tuples) {
      return Futures.guarded(() -> typing.decodeWhole(match, tuples))
          .thenApply(it ->
              Decoding.losingNothing(it, tuples, tooWide(types, it.type(), order.fit().fields())));
    }

    private CompletableFuture<Boolean> handOver(
        Handover<T> handover,
        Decoding.Decoded<T> decoded,
        Taking.Order order,
        Taking.Outcome outcome) {
      if (keyed && !decoded.refused().isEmpty()) {
        throw new Unknown(
            Reason.INVALID,
            decoded.error() + "; repeat the call under its key, with a record that accepts it");
      }
      if (decoded.tuples().isEmpty() && !decoded.refused().isEmpty()) {
        handover.keep(0);
        String why = decoded.error() + "; it stays in the space";
        return handover.ended.thenCompose(
            _ -> passOver(order.without(outcome.found(), why, 0), outcome.partition(), why));
      }
      handover.fill(decoded);
      give.accept(handover);
      return handover.ended;
    }

    /** For when none of the tuples could be decoded. */
    private CompletableFuture<Boolean> fail(Handover<T> handover, Throwable failure) {
      String why = String.valueOf(Futures.cause(failure).getMessage());
      handover.keep(0);
      return handover.ended.thenApply(_ -> {
        throw keyed ? new Unknown(Reason.UNAVAILABLE, why) : new Refused(Reason.UNAVAILABLE, why);
      });
    }

    /**
     * Tries the record on the next tuples without taking them, which would cost two commits each.
     */
    private CompletableFuture<Boolean> passOver(Taking.Order order, int partition, String why) {
      if (order.fit().refusedCount() > MAX_REFUSED) {
        throw new Refused(
            Reason.INVALID, "%s, like %d others before it".formatted(why, MAX_REFUSED));
      }
      OpenSpace open = space.open;
      return open.client
          .onLoop(() ->
              open.reads.peek(partition, order.search(), SCREENED, true, 0, order.timeoutMillis()))
          .thenCompose(found -> {
            List<byte[]> next = found.stream().map(Found::bytes).toList();
            return decode(order, next)
                .thenApply(decoded -> decoded.refused().stream().map(found::get).toList());
          })
          .thenCompose(refused ->
              take(order.without(refused, why, open.partitions.millis() - orderedMillis)));
    }
  }

  /**
   * A partition judges what it takes, but a repeat gets what an attempt with another record took.
   */
  private Predicate<byte[]> tooWide(Types types, TupleType type, int fields) {
    if (fields == Fit.ALL_FIELDS) return type::wouldLoseData;
    if (!keyed) return _ -> false;
    var stored = new AddedFields(types.schema.layout().types().get(type.id()));
    return tuple -> stored.hasDataAfter(fields, tuple);
  }
}
