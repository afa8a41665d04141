package blackboard.client.takes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import blackboard.client.context.CallContext;
import blackboard.client.context.ClientContext;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.PastPrograms;
import blackboard.client.context.Typing;
import blackboard.client.idempotency.IdempotentCall;
import blackboard.client.idempotency.Replay;
import blackboard.client.idempotency.Trace;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.CallContent;
import blackboard.client.typing.Decoding;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.program.AddedFields;
import blackboard.program.TupleType;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A take or a lease from end to end: {@link Taking} gets the tuples, they are decoded, and {@link
 * Handover} brings them to the caller.
 *
 * @param keyed whether the call has an idempotency key
 * @param passOn for a server: makes the text of some tuples, and throws if it has no room for that
 */
public record Takes<T extends Record>(
    CallContext space,
    Typing typing,
    boolean keyed,
    Match<T> match,
    Optional<Consumer<List<T>>> passOn) {
  /** How many tuples are tried on the record at once, after it has refused one. */
  private static final int SCREENED = 1000;

  /** A call names each tuple that it passes over. Past so many it goes on by {@link Sifting}. */
  private static final int MAX_REFUSED = 50_000;

  /** No partition can tell such a call that a match fits, so while it waits it looks again. */
  private static final long SIFT_AGAIN_MILLIS = 1000;

  /** A server may not shorten the reply to a keyed take, so it leaves room for its text. */
  private static final int KEYED_PAGE_SHARE = 8;

  /** A server has room for the text of so many pages. */
  private static final int PAGES_OF_TEXT = 4;

  /** The caller's future has a tuple if and only if that is kept. */
  public <R> CompletableFuture<R> taking(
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
  public CompletableFuture<Handover<T>> offering(
      int most, Optional<Duration> lease, Duration wait) {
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
          long leaseMillis = lease.map(CallContext::leaseMillis).orElse(0L);
          if (lease.isPresent() && leaseMillis < 1) {
            throw new Refused(Reason.INVALID, "a lease lasts at least a millisecond");
          }
          Function<Types, Map.Entry<Types, TakeOrder>> ordering =
              types -> Map.entry(types, order(types, most, leaseMillis, wait));
          Function<Types, TakeCall> calling = types -> new TakeCall(types, wait, caller, give);
          return Futures.either(
              typing.typed(types -> completedFuture(ordering.apply(types))),
              it -> calling.apply(it.getKey()).take(it.getValue()),
              failure ->
                  keyedCall(CallContext.millis(wait) + space.timeoutMillis)
                      .map(call ->
                          call.repeatIfRefused(
                              failure,
                              forms(most, leaseMillis, it -> it.getValue().search(), ordering),
                              (replay, it) ->
                                  calling.apply(it.getKey()).repeat(it.getValue(), replay)))
                      .orElseGet(() -> failedFuture(failure)));
        });
  }

  private Optional<IdempotentCall> keyedCall(long patienceMillis) {
    return IdempotentCall.of(space.within(Duration.ofMillis(patienceMillis)));
  }

  private static <F> IdempotentCall.Forms<F> forms(
      int most, long leaseMillis, Function<F, ResolvedMatch> search, Function<Types, F> under) {
    return new IdempotentCall.Forms<>(
        search.andThen(it -> new CallContent("take").add(it.identity()).add(most).add(leaseMillis)),
        search.andThen(
            it -> it.inOnePartition() ? OptionalInt.of(it.first()) : OptionalInt.empty()),
        _ -> 0,
        _ -> List.of(Trace.STEPS),
        List.of(under));
  }

  private TakeOrder order(Types types, int most, long leaseMillis, Duration wait) {
    CallContext.requireCount(most);
    ResolvedMatch search = types.search(match);
    int fields =
        typing.followsUpgrades(match) ? Fit.ALL_FIELDS : types.bind(match).stored().count();
    int mostBytes =
        space.room.pageBytes() / (keyed && space.room.isBounded() ? keyedShare(types) : 1);
    return new TakeOrder(
        types.spec.revision(),
        search,
        most,
        mostBytes,
        leaseMillis,
        new Fit(fields),
        Optional.empty(),
        types.schema.inRuns(),
        TakeOrder.needsSnapshot(types, match, search),
        CallContext.millis(wait),
        space.timeoutMillis);
  }

  private int keyedShare(Types types) {
    int density = TextDensity.of(types.bind(match).type().recordClass());
    return Math.max(KEYED_PAGE_SHARE, density / PAGES_OF_TEXT);
  }

  /** One call. Its futures complete once its partition knows what became of the tuples. */
  private final class TakeCall {
    private final Types types;
    private final CompletableFuture<?> caller;
    private final Consumer<Handover<T>> give;

    /** Taking again what was set down may wait for a run or a snapshot, as the call itself may. */
    private final long patienceMillis;

    private long orderedMillis;

    TakeCall(Types types, Duration wait, CompletableFuture<?> caller, Consumer<Handover<T>> give) {
      this.types = types;
      this.caller = caller;
      this.give = give;
      patienceMillis = CallContext.millis(wait) + space.timeoutMillis;
    }

    CompletableFuture<Boolean> take(TakeOrder order) {
      // A repeat must get what its first attempt took, even if a limit has come since.
      var begun =
          keyed
              ? begin(order).thenCompose(this::unlessEmptyAndForbidden)
              : typing.requireNoLimitOnTakes(types).thenCompose(_ -> begin(order));
      return begun.thenCompose(outcome -> receive(order, outcome));
    }

    private CompletableFuture<TakeOutcome> unlessEmptyAndForbidden(TakeOutcome outcome) {
      return outcome.tuples().isEmpty()
          ? typing.requireNoLimitOnTakes(types).thenApply(_ -> outcome)
          : completedFuture(outcome);
    }

    /** For a call that only the program of its first attempt accepts. On the loop thread. */
    CompletableFuture<Boolean> repeat(TakeOrder order, Replay replay) {
      return run(order, Optional.of(replay)).thenCompose(outcome -> receive(order, outcome));
    }

    private CompletableFuture<Boolean> receive(TakeOrder order, TakeOutcome outcome) {
      return receive(
          order,
          outcome,
          why -> passOver(order.without(outcome.found(), why, 0), outcome.partition(), why));
    }

    /** The function goes on with the call if the record has refused all that was taken. */
    private CompletableFuture<Boolean> receive(
        TakeOrder order, TakeOutcome outcome, Function<String, CompletableFuture<Boolean>> goOn) {
      Handover<T> handover = handover(order, outcome);
      var decoded = keyed ? decodeKeyed(order, outcome.tuples()) : decode(order, outcome.tuples());
      return Futures.ended(List.of(decoded))
          .thenCompose(well ->
              well
                  ? handOver(handover, inOrder(decoded.resultNow(), outcome), goOn)
                  : fail(handover, decoded.exceptionNow()));
    }

    /** A keyed call hands over all its tuples or none. */
    private Decoding.Decoded<T> inOrder(Decoding.Decoded<T> decoded, TakeOutcome outcome) {
      return keyed || decoded.refused().isEmpty() || !decoded.type().isLeasedInOrder()
          ? decoded
          : Decoding.keepingOrder(decoded, outcome.found());
    }

    private Handover<T> handover(TakeOrder order, TakeOutcome outcome) {
      return new Handover<>(
          space.open,
          order.search().filter().type(),
          outcome,
          keyed,
          tuples ->
              takeAgain(
                  order.only(outcome.partition(), tuples, Integer.MAX_VALUE, patienceMillis)));
    }

    /** It charges no room, since the reply that has these tuples is charged. */
    private CompletableFuture<Handover<?>> takeAgain(TakeOrder order) {
      var result = new CompletableFuture<Handover<?>>();
      OpenSpace open = space.open;
      open.client.takes.start(
          result,
          () ->
              open.client
                  .onLoop(() ->
                      new Taking(
                              open,
                              order,
                              Optional.empty(),
                              ReplyRoom.UNBOUNDED,
                              result,
                              Taking.Helpers.NONE)
                          .run())
                  .thenCompose(outcome -> {
                    Handover<T> again = handover(order, outcome);
                    if (!result.complete(again)) again.keep(0);
                    return again.ended;
                  }));
      return result;
    }

    private CompletableFuture<TakeOutcome> begin(TakeOrder order) {
      Optional<IdempotentCall> call = keyedCall(order.waitMillis() + order.timeoutMillis());
      if (call.isEmpty()) return space.settingOut(() -> run(order, Optional.empty()));
      return call.get()
          .run(
              types,
              order.search(),
              forms(
                  order.most(),
                  order.leaseMillis(),
                  Function.identity(),
                  first -> first.search(first.bind(order.search().filter().type()).type(), match)),
              (replay, _) -> run(order, Optional.of(replay)));
    }

    private CompletableFuture<TakeOutcome> run(TakeOrder order, Optional<Replay> replay) {
      orderedMillis = space.open.partitions.millis();
      Optional<Screening> screening =
          replay
              .filter(_ -> !typing.followsUpgrades(match))
              .map(_ -> new Screening(space.open, typing, match, tuples -> decode(order, tuples)));
      var helpers =
          new Taking.Helpers(
              this::update,
              screening,
              passOn
                  .filter(_ -> keyed)
                  .map(it ->
                      found ->
                          decode(order, found.stream().map(Found::bytes).toList())
                              .thenAcceptAsync(
                                  all -> it.accept(all.tuples()), space.open.client.background)),
              Optional.of(left -> giveBack(order, left)));
      return Futures.withoutGoal(
          new Taking(space.open, order, replay, space.room, caller, helpers).run());
    }

    /** For an attempt that the call has left behind. */
    private void giveBack(TakeOrder order, CompletableFuture<TakeOutcome> left) {
      space.open.client.takes.start(
          new CompletableFuture<>(),
          () ->
              left.thenCompose(outcome -> {
                Handover<T> unwanted = handover(order, outcome);
                unwanted.keep(0);
                return unwanted.ended;
              }));
    }

    private CompletableFuture<TakeOrder> update(TakeOrder order) {
      return typing.unlessOutdated(
          types,
          completedFuture(order),
          () -> typing.typed(newer -> completedFuture(order.under(newer, match))));
    }

    private CompletableFuture<Decoding.Decoded<T>> decode(TakeOrder order, List<byte[]> tuples) {
      return Futures.guarded(() -> typing.decodeWhole(match, tuples, space.room))
          .thenApply(it -> losingNothing(it, order, tuples));
    }

    /** The tuples cannot go back, and a deploy may have left out their type or a field since. */
    private CompletableFuture<Decoding.Decoded<T>> decodeKeyed(
        TakeOrder order, List<byte[]> tuples) {
      var present = decode(order, tuples);
      Supplier<CompletableFuture<Decoding.Decoded<T>>> earlier =
          () ->
              decodeAsEarlier(order, tuples)
                  .thenCompose(it -> it.isPresent() ? completedFuture(it.get()) : present);
      return Futures.either(
          present,
          it -> it.refused().isEmpty() || !typing.followsUpgrades(match) ? present : earlier.get(),
          // A program that could not be loaded may be the one that wrote them.
          failure ->
              typing.followsUpgrades(match) && !Futures.isRefusal(failure, Reason.NOT_FOUND)
                  ? present
                  : earlier.get());
    }

    /** With the call's own program, or else the newest that can hold the tuples. */
    private CompletableFuture<Optional<Decoding.Decoded<T>>> decodeAsEarlier(
        TakeOrder order, List<byte[]> tuples) {
      ClientContext client = space.open.client;
      return CompletableFuture.supplyAsync(
              () -> firstWhole(List.of(types), order, tuples), client.background)
          .thenCompose(own ->
              own.isPresent() || !typing.followsUpgrades(match)
                  ? completedFuture(own)
                  : client
                      .onLoop(
                          () -> space.open.past.allThatLoadBut(_ -> false, order.timeoutMillis()))
                      .thenApplyAsync(
                          all -> firstWhole(all.reversed(), order, tuples), client.background));
    }

    private Optional<Decoding.Decoded<T>> firstWhole(
        List<Types> programs, TakeOrder order, List<byte[]> tuples) {
      return programs.stream()
          .flatMap(program ->
              PastPrograms.ifAccepted(() -> Decoding.now(program, match, tuples, space.room))
                  // Its layout may be from before a field, and not know that the record lacks it.
                  .filter(it ->
                      tuples.stream()
                          .noneMatch(
                              dataAfter(program, it.type(), it.type().storedFields().count()))))
          .map(it -> losingNothing(it, order, tuples))
          .filter(it -> it.refused().isEmpty())
          .findFirst();
    }

    private Decoding.Decoded<T> losingNothing(
        Decoding.Decoded<T> decoded, TakeOrder order, List<byte[]> tuples) {
      return Decoding.losingNothing(
          decoded, tuples, tooWide(types, decoded.type(), order.fit().fields()));
    }

    private CompletableFuture<Boolean> handOver(
        Handover<T> handover,
        Decoding.Decoded<T> decoded,
        Function<String, CompletableFuture<Boolean>> goOn) {
      if (keyed && !decoded.refused().isEmpty()) {
        throw new Unknown(
            Reason.INVALID,
            decoded.error() + "; repeat the call under its key, with a record that accepts it");
      }
      if (decoded.tuples().isEmpty() && !decoded.refused().isEmpty()) {
        handover.keep(0);
        String why = decoded.error() + "; it stays in the space";
        return handover.ended.thenCompose(_ -> goOn.apply(why));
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
        Reason reason = space.room.refusal().map(Refused::reason).orElse(Reason.UNAVAILABLE);
        throw keyed ? new Unknown(reason, why) : new Refused(reason, why);
      });
    }

    /**
     * Tries the record on the next tuples without taking them, which would cost two commits each.
     */
    private CompletableFuture<Boolean> passOver(TakeOrder order, int partition, String why) {
      if (order.fit().refusedCount() > MAX_REFUSED) {
        return new Picking(order, why).look();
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

    /** The rest of a call that finds what fits by itself, and takes just that. */
    private final class Picking {
      private final Partitions partitions = space.open.partitions;
      private final CompletableFuture<Boolean> result = new CompletableFuture<>();
      private final TakeOrder order;
      private final String why;
      private final long waitEndMillis;
      private long retryEndMillis = Long.MAX_VALUE;

      Picking(TakeOrder order, String why) {
        this.order = order;
        this.why = why;
        waitEndMillis = orderedMillis + order.waitMillis();
      }

      CompletableFuture<Boolean> look() {
        var sifting = new Sifting(space.open, order, caller, found -> fitting(order, found));
        Futures.then(space.open.client.onLoop(sifting::run), result, this::follow);
        return result;
      }

      private void follow(Sifting.Finds finds) {
        long leftMillis = Math.max(0, waitEndMillis - partitions.millis());
        if (caller.isDone()) {
          result.complete(true);
        } else if (!finds.fitting().isEmpty()) {
          TakeOrder only =
              order.only(
                  finds.partition(), finds.fitting(), order.mostBytes(), order.timeoutMillis());
          Futures.then(begin(only), result, outcome -> settle(only, outcome));
        } else if (!finds.anyRefused()) {
          Futures.pipe(take(order.afresh(leftMillis)), result);
        } else if (leftMillis > 0) {
          lookIn(Math.min(leftMillis, SIFT_AGAIN_MILLIS));
        } else {
          throw new Refused(Reason.INVALID, why);
        }
      }

      private void settle(TakeOrder only, TakeOutcome outcome) {
        long now = partitions.millis();
        retryEndMillis =
            Math.min(retryEndMillis, Math.max(now, waitEndMillis) + order.timeoutMillis());
        if (!outcome.tuples().isEmpty()) {
          Futures.pipe(receive(only, outcome, _ -> look()), result);
        } else if (now <= retryEndMillis) {
          lookIn(0);
        } else {
          throw Taking.outrun();
        }
      }

      private void lookIn(long millis) {
        Runnable look =
            () -> {
              var _ = look();
            };
        partitions.network.execute(() -> partitions.network.schedule(millis, look));
      }
    }

    private CompletableFuture<List<Found>> fitting(TakeOrder order, List<Found> found) {
      return decode(order, found.stream().map(Found::bytes).toList())
          .thenApply(decoded -> Screening.fitting(found, decoded));
    }
  }

  /**
   * A partition judges what it takes, but a repeat gets what an attempt with another record took.
   */
  private Predicate<byte[]> tooWide(Types types, TupleType type, int fields) {
    if (fields == Fit.ALL_FIELDS) return type::wouldLoseData;
    return keyed ? dataAfter(types, type, fields) : _ -> false;
  }

  private static Predicate<byte[]> dataAfter(Types types, TupleType type, int fields) {
    var stored = new AddedFields(types.schema.layout().types().get(type.id()));
    return tuple -> stored.hasDataAfter(fields, tuple);
  }
}
