package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.context.OpenSpace;
import blackboard.client.context.PastPrograms;
import blackboard.client.idempotency.IdempotentCall.Forms;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import blackboard.client.typing.WriteBatch;
import blackboard.wire.space.Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Recognizes a later part of a long text whose key's use has no plan. Such a part is read by the
 * program that read the first part, but is placed and noted under the one that is present by then.
 */
record LaterParts(IdempotentCall call, Forms<WriteBatch> forms, Optional<TupleSource> source) {
  /** The form that the part had, or else the failure of the usual search for that. */
  CompletableFuture<WriteBatch> asFirst(KeyUse first, Throwable failure) {
    Optional<TupleSource> text = source.filter(TupleSource::isLaterPart);
    if (text.isEmpty()
        || call.space().types().spec.revision() == 1
        || !(Futures.isRefusal(failure, Reason.INVALID)
            || Futures.isRefusal(failure, Reason.NOT_FOUND))) {
      return failedFuture(failure);
    }
    OpenSpace open = call.space().open;
    return open.past
        .allBut(_ -> false, call.leftMillis())
        .thenApplyAsync(
            programs -> findReading(first, text.get(), programs), open.client.background)
        .whenCompleteAsync((_, _) -> {}, open.client.network)
        .thenCompose(
            found -> found.isPresent() ? completedFuture(found.get()) : failedFuture(failure));
  }

  private Optional<WriteBatch> findReading(KeyUse first, TupleSource text, List<Types> programs) {
    return programs.stream()
        .filter(it -> IdempotentCall.markOf(it.spec) == first.program())
        .flatMap(placer ->
            programs.reversed().stream()
                .flatMap(reader ->
                    PastPrograms.ifAccepted(() ->
                        placer.place(
                            reader.batch(text.under(reader.schema)).tuples(),
                            Request.Write.UNFENCED))))
        .filter(it -> call.sessionOf(forms, it).equals(first.session()))
        .findFirst();
  }
}
