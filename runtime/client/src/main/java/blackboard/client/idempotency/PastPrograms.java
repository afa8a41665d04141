package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.typing.ProgramCopy;
import blackboard.client.typing.Types;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  private final Client client;
  private final Partitions partitions;

  /** By revision. */
  private final Map<Integer, ProgramCopy> loaded = new HashMap<>();

  private CompletableFuture<List<SpaceSpec>> history = completedFuture(List.of());
  private int historyRevision = 1;

  public PastPrograms(Client client, Partitions partitions) {
    this.client = client;
    this.partitions = partitions;
  }

  /** The first revision of each, oldest first, as the control group has them now. */
  CompletableFuture<List<SpaceSpec>> history(long timeoutMillis) {
    return client
        .control(new ControlRequest.GetHistory(partitions.space), Duration.ofMillis(timeoutMillis))
        .thenApply(reply -> ((ControlReply.History) reply).known());
  }

  /** May complete on any thread. */
  CompletableFuture<Types> load(SpaceSpec spec) {
    if (loaded.isEmpty()) partitions.network.schedule(KEEP_MILLIS, loaded::clear);
    return loaded.computeIfAbsent(spec.revision(), _ -> new ProgramCopy(client::download)).at(spec);
  }

  /** Loads all but the caller's own. May complete on any thread. */
  public CompletableFuture<List<Types>> allBut(Predicate<SpaceSpec> own, long timeoutMillis) {
    if (partitions.savedRevision() > historyRevision || history.isCompletedExceptionally()) {
      historyRevision = partitions.savedRevision();
      history = history(timeoutMillis);
    }
    return history
        .thenCompose(all -> fewAtATime(all.stream().filter(own.negate()).toList()))
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<List<Optional<Types>>> fewAtATime(List<SpaceSpec> specs) {
    List<CompletableFuture<Optional<Types>>> loads = new ArrayList<>();
    for (SpaceSpec spec : specs) {
      loads.add(
          loads.size() < LOADS_AT_ONCE
              ? ifOfUse(spec)
              : loads
                  .get(loads.size() - LOADS_AT_ONCE)
                  .thenComposeAsync(_ -> ifOfUse(spec), client.network));
    }
    return Futures.all(loads);
  }

  /** No call can be repeated under a program that does not load, or whose time is over. */
  private CompletableFuture<Optional<Types>> ifOfUse(SpaceSpec spec) {
    return load(spec)
        .thenApply(Optional::of)
        .exceptionallyCompose(failure -> {
          requireVerdict(failure);
          if (Futures.isRefusal(failure, Reason.NOT_FOUND)) {
            client.network.execute(() -> historyRevision = 1);
          } else if (!Futures.isRefusal(failure, Reason.INVALID)) {
            return CompletableFuture.failedFuture(failure);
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
        throw new Unknown(
            Reason.UNAVAILABLE,
            "cannot tell here if the call is a repeat from before a deploy: "
                + Futures.cause(failure).getMessage());
      }
    }
  }
}
