package blackboard.client.takes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Completion;
import blackboard.client.context.CallContext;
import blackboard.client.context.ClientContext;
import blackboard.client.context.PastPrograms;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import blackboard.wire.space.Key;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A completion that may repeat one whose outputs an earlier program accepted, or encoded otherwise.
 * It has no key to name that program, so before it is refused, each of them is tried.
 */
public record RepeatedCompletion(CallContext space, Optional<CompletionSource> text) {
  /** Completes the text. */
  public CompletableFuture<List<String>> complete() {
    int last = space.lastFor(space.types().spec.revision());
    List<Completion> completions;
    try {
      completions = text.orElseThrow().under(Optional.empty());
    } catch (Refused refused) {
      if (space.types().spec.revision() == 1) throw refused;
      return askEach(space.types(), this::under, it -> it.recall(space.timeoutMillis))
          .thenApply(results ->
              results.stream()
                  .flatMap(Optional::stream)
                  .min(Comparator.comparingInt(List::size))
                  .orElseThrow(() -> refused));
    }
    return space.readAgainIfPassed(
        last, complete(completions, last), rest -> new RepeatedCompletion(rest, text).complete());
  }

  /**
   * Completes what the program of a revision has made of the text, or else the caller's records.
   */
  public CompletableFuture<List<String>> complete(List<Completion> completions, int readBy) {
    return space.typing.typed(
        completions,
        all ->
            all.stream().map(it -> new Completion(it.lease(), Types.copies(it.outputs()))).toList(),
        (types, all) -> {
          Settling settling = Settling.ofCompletions(space.open.partitions, types, all);
          return space
              .settingOut(() -> settling.complete(readBy, space))
              .thenCompose(lapsed -> stillLapsed(lapsed, settling, types));
        });
  }

  /** Leaves out the leases that are over because this very call has completed them before. */
  private CompletableFuture<List<String>> stillLapsed(
      List<String> lapsed, Settling made, Types own) {
    if (lapsed.isEmpty() || !made.hasOutputs() || own.spec.revision() == 1) {
      return completedFuture(lapsed);
    }
    var left = new LinkedHashSet<>(lapsed);
    return askEach(
            own,
            program ->
                text.isPresent()
                    ? under(program)
                    : PastPrograms.ifAccepted(() -> made.under(program, own)),
            it -> it.completedOf(left, space.timeoutMillis))
        .handle((completed, failure) -> {
          if (failure != null) {
            throw new Unknown(
                Reason.UNAVAILABLE,
                "a lease is over, and this call may have completed it before a deploy: "
                    + Futures.cause(failure).getMessage());
          }
          completed.forEach(names -> names.forEach(left::remove));
          return List.copyOf(left);
        });
  }

  /** Asks about the call in each form that the other programs give it. */
  private <T> CompletableFuture<List<T>> askEach(
      Types own,
      Function<Types, Stream<Settling>> forms,
      Function<Settling, CompletableFuture<T>> ask) {
    ClientContext client = space.open.client;
    String present = own.spec.program();
    return client
        .onLoop(
            () -> space.open.past.allBut(it -> it.program().equals(present), space.timeoutMillis))
        .thenApplyAsync(all -> distinct(all, forms), client.background)
        .thenCompose(all -> client.onLoop(() -> Futures.all(all.stream().map(ask).toList())));
  }

  /** Holds the outputs of one form at a time: there may be hundreds, and they are mostly equal. */
  private static List<Settling> distinct(
      List<Types> programs, Function<Types, Stream<Settling>> forms) {
    var byHashes = new LinkedHashMap<List<Key>, Settling>();
    for (Types program : programs) {
      forms.apply(program).forEach(it -> byHashes.putIfAbsent(it.reduceToHashes(), it));
    }
    return List.copyOf(byHashes.values());
  }

  private Stream<Settling> under(Types program) {
    return PastPrograms.ifAccepted(() ->
        Settling.ofCompletions(
            space.open.partitions, program, text.orElseThrow().under(Optional.of(program.schema))));
  }
}
