package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.Saved;
import blackboard.client.context.ClientContext;
import blackboard.client.transport.Futures;
import blackboard.client.typing.WriteBatch;
import blackboard.client.writes.Writes;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends a write under an idempotency key. It keeps its own order, and shares no request.
 *
 * <p>Each piece goes where the first attempt sent it, since only that partition knows if it
 * applied. If it did not, and a deploy has moved its tuples since, it is withdrawn there for good
 * and becomes a keyed write of its own.
 */
final class PieceSender {
  private final IdempotentCall call;
  private final Replay replay;
  private final WriteBatch batch;
  private final boolean mayHaveMoved;
  private final long timeoutMillis;

  /** The flag says that the batch has been placed otherwise than by its own program. */
  PieceSender(IdempotentCall call, Replay replay, WriteBatch batch, boolean mayHaveMoved) {
    this.mayHaveMoved = mayHaveMoved;
    this.call = call;
    this.replay = replay;
    this.batch = batch;
    timeoutMillis = replay.left(call.space().timeoutMillis);
  }

  CompletableFuture<Saved> send() {
    List<CompletableFuture<Long>> sent = new ArrayList<>();
    for (List<WriteBatch.Piece> pieces : batch.pieces.values()) {
      CompletableFuture<Long> previous = completedFuture(0L);
      for (WriteBatch.Piece piece : pieces) {
        previous =
            previous.thenCompose(_ -> send(piece)).thenApply(version -> piece.version = version);
        sent.add(previous);
      }
    }
    return Writes.outcome(batch, sent);
  }

  private CompletableFuture<Long> send(WriteBatch.Piece piece) {
    if (replay.first().hasMoved()) {
      return replay
          .savedBeforeMove(piece.partition, piece.sequence, timeoutMillis)
          .thenCompose(saved -> saved.isPresent() ? completedFuture(saved.get()) : move(piece));
    }
    return change(piece, id -> new Request.Write(id, piece.tuples, batch.lastRevision))
        .exceptionallyCompose(failure ->
            Futures.isRefusal(failure, Reason.INVALID) && (mayHaveMoved || hasOtherProgram())
                ? change(piece, Request.Withdraw::new)
                : failedFuture(failure))
        .thenCompose(reply ->
            reply instanceof Reply.Saved(long version, var _)
                ? completedFuture(version)
                : move(piece));
  }

  private CompletableFuture<Reply> change(
      WriteBatch.Piece piece, Function<RequestId, Request.Change> change) {
    return replay.change(
        piece.sequence,
        piece.partition,
        call.space().whileWanted(change),
        Reply.class,
        timeoutMillis);
  }

  private boolean hasOtherProgram() {
    return !call.space().types().spec.program().equals(batch.types.spec.program());
  }

  private CompletableFuture<Long> move(WriteBatch.Piece piece) {
    ClientContext client = call.space().open.client;
    IdempotentCall part =
        call.part("piece %d of partition %d".formatted(piece.sequence, piece.partition));
    return CompletableFuture.supplyAsync(
            () -> call.space().types().place(piece.tuples, batch.lastRevision), client.background)
        .thenCompose(moved -> IdempotentWrite.ofPiece(part, moved, replay.first().session()))
        .thenApply(Saved::version)
        .whenCompleteAsync((_, _) -> {}, client.network);
  }
}
