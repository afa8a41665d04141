package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.ProgramCopy;
import blackboard.client.typing.Types;
import blackboard.program.DiscardableBags;
import blackboard.program.Discards;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The few programs that a space has had, for calls that may be repeats. Those come in crowds, so
 * what has been fetched is kept for a while. On the loop thread.
 */
public final class PastPrograms {
  private static final long KEEP_MILLIS = 60_000;

  /** A load holds its whole jar, and a space may have had hundreds. */
  private static final int LOADS_AT_ONCE = 4;

  private static final long RETRY_MILLIS = 1000;

  private final ClientContext client;
  private final Partitions partitions;

  /** By revision. */
  private final Map<Integer, ProgramCopy> loaded = new HashMap<>();

  private CompletableFuture<List<SpaceSpec>> history = completedFuture(List.of());
  private int historyRevision = 1;

  /** The newest revision that a call has met, and since when it has been the newest at least. */
  private int seenRevision;

  private long seenMillis;

  public PastPrograms(ClientContext client, Partitions partitions) {
    this.client = client;
    this.partitions = partitions;
  }

  /** The first revision of each, oldest first, as the control group has them now. */
  public CompletableFuture<List<SpaceSpec>> history(long timeoutMillis) {
    return client
        .control(new ControlRequest.GetHistory(partitions.space), Duration.ofMillis(timeoutMillis))
        .thenApply(reply -> ((ControlReply.History) reply).known());
  }

  /** May complete on any thread. */
  public CompletableFuture<Types> load(SpaceSpec spec, long timeoutMillis) {
    return insist(() -> load(spec), partitions.millis() + timeoutMillis)
        .exceptionally(failure -> {
          // The refusal of a program says nothing about the call, which may have applied.
          throw Futures.isRefusal(failure, Reason.INVALID)
              ? cannotTell(failure)
              : new CompletionException(Futures.cause(failure));
        });
  }

  private CompletableFuture<Types> load(SpaceSpec spec) {
    if (loaded.isEmpty()) partitions.network.schedule(KEEP_MILLIS, loaded::clear);
    return loaded.computeIfAbsent(spec.revision(), _ -> new ProgramCopy(client::download)).at(spec);
  }

  /**
   * Loads all but the caller's own. Each of them has loaded somewhere, or it could not have been
   * deployed, so one that does not load here may still have made a first attempt. It is passed over
   * only once its calls are too old to repeat. May complete on any thread.
   */
  public CompletableFuture<List<Types>> allBut(Predicate<SpaceSpec> own, long timeoutMillis) {
    if (partitions.savedRevision() > seenRevision) {
      seenRevision = partitions.savedRevision();
      seenMillis = partitions.millis();
    }
    boolean areOver = partitions.millis() - seenMillis > Timings.KEEP_SHARED_ID_MILLIS;
    return loadAll(own.negate(), areOver, timeoutMillis);
  }

  /** For a caller who loses nothing by passing over a program that this process cannot load. */
  public CompletableFuture<List<Types>> allThatLoadBut(
      Predicate<SpaceSpec> own, long timeoutMillis) {
    return loadAll(own.negate(), true, timeoutMillis);
  }

  /** Why the tasks of a bag that the program has left out may not be discarded, if they may not. */
  public CompletableFuture<Optional<String>> objectionToDiscard(int type, long timeoutMillis) {
    return history(timeoutMillis)
        .thenComposeAsync(all -> lastObjection(type, all, timeoutMillis), client.network);
  }

  private CompletableFuture<Optional<String>> lastObjection(
      int type, List<SpaceSpec> among, long timeoutMillis) {
    SpaceSpec spec = among.getLast();
    return load(spec, timeoutMillis)
        .thenComposeAsync(
            last ->
                among.size() == 1 || Discards.canTell(spec, last.schema, type)
                    ? completedFuture(Discards.objection(spec, last.schema, type))
                    : lastObjection(type, among.subList(0, among.size() - 1), timeoutMillis),
            client.network);
  }

  /** The bags that a revision has left out, and whose tasks may be discarded. */
  public CompletableFuture<DiscardableBags> discardableIn(SpaceSpec spec, long timeoutMillis) {
    Function<Integer, CompletableFuture<Stream<Integer>>> ifDiscardable =
        type ->
            objectionToDiscard(type, timeoutMillis)
                .thenApply(it -> it.isEmpty() ? Stream.of(type) : Stream.empty());
    return load(spec, timeoutMillis)
        .thenComposeAsync(
            types ->
                Futures.all(
                    types.schema.layout().types().stream()
                        .filter(it -> it.kind().isBag() && types.schema.type(it.id()) == null)
                        .map(it -> ifDiscardable.apply(it.id()))
                        .toList()),
            client.network)
        .thenApply(all -> new DiscardableBags(all.stream().flatMap(it -> it).toList()));
  }

  private CompletableFuture<List<Types>> loadAll(
      Predicate<SpaceSpec> wanted, boolean mayPassOver, long timeoutMillis) {
    long endMillis = partitions.millis() + timeoutMillis;
    return insist(() -> sharedHistory(endMillis), endMillis)
        .thenCompose(all ->
            fewAtATime(
                all.stream().filter(wanted).toList(), it -> ifOfUse(it, mayPassOver, endMillis)))
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<List<SpaceSpec>> sharedHistory(long endMillis) {
    if (partitions.savedRevision() > historyRevision || history.isCompletedExceptionally()) {
      historyRevision = partitions.savedRevision();
      history = history(Math.max(1, endMillis - partitions.millis()));
    }
    return history;
  }

  /**
   * A fetch is shared among calls and has a timeout of its own, so each call keeps its own time.
   */
  private <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> fetch, long endMillis) {
    CompletableFuture<T> first = fetch.get();
    if (first.state() == Future.State.SUCCESS) return first;
    var result = new CompletableFuture<T>();
    var trouble = new AtomicReference<>("the control group has yet to answer");
    partitions.network.schedule(
        Math.max(0, endMillis - partitions.millis()),
        () ->
            result.completeExceptionally(
                new Refused(
                    Reason.UNAVAILABLE,
                    "cannot fetch the space's earlier programs: " + trouble.get())));
    follow(first, fetch, trouble, result);
    return result;
  }

  private <T> void follow(
      CompletableFuture<T> attempt,
      Supplier<CompletableFuture<T>> fetch,
      AtomicReference<String> trouble,
      CompletableFuture<T> result) {
    var _ =
        attempt.whenCompleteAsync(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (client.isClosed() || !Futures.isRefusal(failure, Reason.UNAVAILABLE)) {
                result.completeExceptionally(failure);
              } else {
                trouble.set(String.valueOf(Futures.cause(failure).getMessage()));
                partitions.network.schedule(
                    RETRY_MILLIS,
                    () -> {
                      if (!result.isDone()) follow(fetch.get(), fetch, trouble, result);
                    });
              }
            },
            client.network);
  }

  private <T> CompletableFuture<List<T>> fewAtATime(
      List<SpaceSpec> specs, Function<SpaceSpec, CompletableFuture<T>> load) {
    List<CompletableFuture<T>> loads = new ArrayList<>();
    for (SpaceSpec spec : specs) {
      loads.add(
          loads.size() < LOADS_AT_ONCE
              ? load.apply(spec)
              : loads
                  .get(loads.size() - LOADS_AT_ONCE)
                  .thenComposeAsync(_ -> load.apply(spec), client.network));
    }
    return Futures.all(loads);
  }

  /** No call can be repeated under a program whose time is over, and whose jar has gone. */
  private CompletableFuture<Optional<Types>> ifOfUse(
      SpaceSpec spec, boolean mayPassOver, long endMillis) {
    return insist(() -> load(spec), endMillis)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure -> {
          requireVerdict(failure);
          if (Futures.isRefusal(failure, Reason.NOT_FOUND)) {
            historyRevision = 1;
          } else if (!Futures.isRefusal(failure, Reason.INVALID)) {
            return CompletableFuture.failedFuture(failure);
          } else if (!mayPassOver) {
            throw cannotTell(failure);
          }
          return completedFuture(Optional.empty());
        });
  }

  /** The form that a program gives a call, unless it refuses the call. */
  public static <F> Stream<F> ifAccepted(Supplier<F> form) {
    try {
      return Stream.of(form.get());
    } catch (Refused refused) {
      requireVerdict(refused);
      return Stream.empty();
    }
  }

  /** A program that ran out of memory or time here may have made the first attempt elsewhere. */
  private static void requireVerdict(Throwable failure) {
    for (Throwable each = failure; each != null; each = each.getCause()) {
      if (each instanceof VirtualMachineError) {
        throw cannotTell(failure);
      }
    }
  }

  private static Unknown cannotTell(Throwable failure) {
    return new Unknown(
        Reason.UNAVAILABLE,
        "cannot tell here if the call is a repeat from before a deploy: "
            + Futures.cause(failure).getMessage());
  }
}
