package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A completion from a text, which may repeat one that only an earlier program accepts. It has no
 * key to name that program, so before it is refused, each of them is tried.
 */
record RepeatedCompletion(AsyncSpace space, CompletionSource text) {
  CompletableFuture<List<String>> complete() {
    List<Completion> completions;
    try {
      completions = text.under(Optional.empty());
    } catch (Refused refused) {
      if (space.types().spec.revision() == 1) throw refused;
      return firstResult().thenApply(first -> first.orElseThrow(() -> refused));
    }
    return space.complete(completions);
  }

  private CompletableFuture<Optional<List<String>>> firstResult() {
    Client client = space.open.client;
    String present = space.types().spec.program();
    return client
        .onLoop(
            () -> space.open.past.allBut(it -> it.program().equals(present), space.timeoutMillis))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID)
                ? completedFuture(List.of())
                : failedFuture(failure))
        .thenApplyAsync(all -> all.stream().flatMap(this::under).toList(), client.background)
        .thenCompose(forms ->
            client.onLoop(() ->
                Futures.all(forms.stream().map(it -> it.recall(space.timeoutMillis)).toList())))
        .thenApply(results ->
            results.stream().flatMap(Optional::stream).min(Comparator.comparingInt(List::size)));
  }

  private Stream<Settling> under(Types program) {
    try {
      List<Completion> completions = text.under(Optional.of(program.schema));
      return Stream.of(Settling.ofCompletions(space.open.partitions, program, completions));
    } catch (Refused _) {
      return Stream.empty();
    }
  }
}
