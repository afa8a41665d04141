package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.OpenSpace;
import blackboard.client.Saved;
import blackboard.client.TupleSource;
import blackboard.client.idempotency.IdempotentCall.Forms;
import blackboard.client.transport.Futures;
import blackboard.client.typing.Types;
import blackboard.client.writes.WriteBatch;
import blackboard.program.Layout;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A write under an idempotency key: what it notes of itself, and how it knows its own repeat. */
public final class IdempotentWrite implements IdempotentCall.Notes<WriteBatch> {
  private final IdempotentCall call;
  private final Forms<WriteBatch> forms;

  /** The write as the present program makes it, unless that refuses it. */
  private final Optional<WriteBatch> own;

  private final Optional<TupleSource> source;

  private IdempotentWrite(
      IdempotentCall call,
      Optional<WriteBatch> own,
      Optional<TupleSource> source,
      List<Function<Types, WriteBatch>> others) {
    this.call = call;
    this.own = own;
    this.source = source;
    forms =
        new Forms<>(
            WriteBatch::content,
            it -> it.pieces.keySet().stream().mapToInt(p -> p).findFirst(),
            it -> it.withStableCut().cut(),
            it ->
                it.withStableCut()
                    .allPieces()
                    .map(piece -> new Trace(piece.partition, piece.sequence))
                    .toList(),
            others);
  }

  /**
   * A constructor may have changed what the tuples' source said, so a repeat reads it again.
   *
   * @param source the tuples under a given program, if they were made from a text
   */
  public static CompletableFuture<Saved> of(
      IdempotentCall call, WriteBatch batch, Optional<TupleSource> source) {
    int lastRevision = batch.lastRevision;
    List<Function<Types, WriteBatch>> others = new ArrayList<>();
    others.add(first -> first.place(batch.tuples(), lastRevision));
    others.add(first -> first.place(first.encodeAgain(batch.tuples(), batch.types), lastRevision));
    source.ifPresent(it -> others.add(formOf(it, lastRevision)));
    var write = new IdempotentWrite(call, Optional.of(batch), source, others);
    return call.run(batch.types, batch, write.forms, write, write::send);
  }

  /**
   * For tuples that the present program refuses, though it may have applied under an earlier one.
   */
  public static CompletableFuture<Saved> repeat(
      IdempotentCall call, TupleSource source, Refused otherwise) {
    var write = refused(call, source, Request.Write.UNFENCED);
    return call.repeat(otherwise, write.forms, write, write::send);
  }

  /** The same for records that could not be encoded or placed. */
  public static CompletableFuture<Saved> repeatIfRefused(
      IdempotentCall call, TupleSource source, int lastRevision, Throwable failure) {
    var write = refused(call, source, lastRevision);
    return call.repeatIfRefused(failure, write.forms, write::send);
  }

  private static IdempotentWrite refused(
      IdempotentCall call, TupleSource source, int lastRevision) {
    return new IdempotentWrite(
        call, Optional.empty(), Optional.of(source), List.of(formOf(source, lastRevision)));
  }

  private static Function<Types, WriteBatch> formOf(TupleSource source, int lastRevision) {
    return program -> {
      WriteBatch batch = program.batch(source.under(program.schema));
      batch.lastRevision = lastRevision;
      return batch;
    };
  }

  /** Release 0.4.0 only compares places for equality, so they can carry the fields' mark too. */
  @Override
  public FirstUse addTo(FirstUse use) {
    WriteBatch batch = own.orElseThrow();
    return new FirstUse(
        use.session(), use.program(), use.places() + new GivenFields(batch).mark(batch));
  }

  @Override
  public CompletableFuture<WriteBatch> asFirst(
      FirstUse first, Supplier<CompletableFuture<WriteBatch>> byProgram) {
    return own.filter(it -> hasOnlyGainedFields(first, it))
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () -> byProgram.get().exceptionallyCompose(failure -> asReadByAnother(first, failure)));
  }

  /**
   * A later part of a long text is read by the program that read the first part, but is placed and
   * noted under the one that is present by then.
   */
  private CompletableFuture<WriteBatch> asReadByAnother(FirstUse first, Throwable failure) {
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

  private Optional<WriteBatch> findReading(FirstUse first, TupleSource text, List<Types> programs) {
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

  /** Whether a deploy has added fields since the first use, which the write leaves off. */
  private boolean hasOnlyGainedFields(FirstUse first, WriteBatch batch) {
    return markOf(first, batch) == GivenFields.NO_MARK
        && call.sessionOf(forms, batch).equals(first.session())
        && !new GivenFields(batch).givesDefault();
  }

  private int markOf(FirstUse first, WriteBatch asFirst) {
    return first.places() - call.placesOf(forms, asFirst, first.session());
  }

  private CompletableFuture<Saved> send(Replay replay, WriteBatch asFirst) {
    var sender = new PieceSender(call, replay, asFirst.withStableCut());
    return switch (compareFields(replay.first(), asFirst)) {
      case SAME -> sender.send();
      case OTHER ->
          failedFuture(
              new Refused(
                  Reason.INVALID,
                  ("the idempotency key '%s' was already used for these tuples, with different fields given;"
                          + " repeat that write as it was, or use a new key for a new one")
                      .formatted(call.key())));
      // The write may well be a true repeat, which must finish what its first attempt began.
      case UNSURE ->
          sender
              .send()
              .thenApply(_ -> {
                throw new Unknown(
                    Reason.INVALID,
                    ("a write of these tuples is saved under the idempotency key '%s', but an older release"
                            + " did not note whether it gave the fields that have their defaults here; read the rows")
                        .formatted(call.key()));
              });
    };
  }

  private GivenFields.Verdict compareFields(FirstUse first, WriteBatch asFirst) {
    int mark = markOf(first, asFirst);
    var given = new GivenFields(own.orElse(asFirst));
    List<Layout.Type> then = asFirst.types.schema.layout().types();
    return given.compare(mark, asFirst, type -> then.get(type).fields().size());
  }
}
