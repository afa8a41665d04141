package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import meridian.rules.transit.Message;
import meridian.rules.transit.Piece;
import meridian.rules.transit.Posting;
import meridian.rules.transit.Receipt;
import meridian.transit.gtfs.RealtimeMessage.Rejection;
import meridian.transit.store.TransitSpace;
import tools.jackson.databind.json.JsonMapper;

/** Saves one request's real-time message, and gives a repeat the reply that its first try had. */
final class MessageWriter {
  /** In entities and their calls. A task on the smallest node can hold several times as many. */
  private static final int PIECE_WEIGHT = 20_000;

  record Reply(long run, int accepted, List<Rejection> rejected) {}

  private final HttpCall call;
  private final AsyncSpace space;

  /** False while the space has the rules of 0.7.0. */
  private final boolean takesPostings;

  /** Empty if no receipt is kept. */
  private final Optional<Long> request;

  MessageWriter(HttpCall call, Space space) {
    this.call = call;
    this.space = space.async().checking(call::requireTimely);
    takesPostings = this.space.hasType(Posting.class);
    request =
        call.idempotencyKey()
            .filter(_ -> takesPostings)
            .map(key ->
                TransitSpace.hash(
                    key + "\n" + new TimedWrites.Request(call, List.of()).fingerprint().orElse(0)));
  }

  /**
   * @param judgedAt the finished run against which the entities were checked
   */
  CompletableFuture<Reply> save(
      Message message, long madeAt, int accepted, List<Rejection> rejected, long judgedAt) {
    Optional<Receipt> receipt = request.map(it -> new Receipt(it, 0, accepted, packed(rejected)));
    return (takesPostings ? post(message, madeAt, receipt) : once(message))
        .thenCompose(saved -> {
          var own = new Reply(saved.version(), accepted, rejected);
          return saved.version() > judgedAt
              ? completedFuture(own)
              : firstReply().thenApply(first -> first.orElse(own));
        });
  }

  /** The request may be the repeat of one that was saved while it still could be. */
  CompletableFuture<Reply> refuse(HttpError refusal) {
    return firstReply()
        .thenCompose(
            first -> first.map(CompletableFuture::completedFuture).orElse(failedFuture(refusal)));
  }

  /** The same for a message that needs no saving, since all of it is rejected. */
  CompletableFuture<Reply> reject(List<Rejection> rejected, long run) {
    return firstReply().thenApply(first -> first.orElse(new Reply(run, 0, rejected)));
  }

  /** Each try has pieces of its own. Those that no posting names expire. */
  private CompletableFuture<Saved> post(Message message, long madeAt, Optional<Receipt> receipt) {
    List<List<Message.Entity>> parts = parts(message.entities());
    long first = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE / 2);
    CompletableFuture<?> staged = completedFuture(true);
    for (int i = 1; i < parts.size(); i++) {
      var piece =
          new Piece(first + i - 1, Instant.ofEpochMilli(message.savedMillis()), parts.get(i));
      staged = staged.thenComposeAsync(_ -> space.write(piece), Thread::startVirtualThread);
    }
    var posting =
        new Posting(message.with(parts.getFirst()), madeAt, first, parts.size() - 1, receipt);
    return staged.isDone()
        ? staged.thenCompose(_ -> once(posting))
        : staged.thenComposeAsync(_ -> once(posting), Thread::startVirtualThread);
  }

  private static List<List<Message.Entity>> parts(List<Message.Entity> entities) {
    List<List<Message.Entity>> parts = new ArrayList<>();
    int start = 0;
    int weight = 0;
    for (int i = 0; i < entities.size(); i++) {
      if (weight >= PIECE_WEIGHT) {
        parts.add(entities.subList(start, i));
        start = i;
        weight = 0;
      }
      weight += 1 + entities.get(i).report().map(it -> it.calls().size()).orElse(0);
    }
    parts.add(entities.subList(start, entities.size()));
    return parts;
  }

  private CompletableFuture<Saved> once(Record tuple) {
    AsyncSpace timely = space.until(call::isGivenUp, call::isInDoubt);
    List<Record> tuples = List.of(tuple);
    return call.idempotencyKey()
        .map(key -> timely.once(key).writeMoreFrom(tuples, new TimedWrites.Request(call, tuples)))
        .orElseGet(() -> timely.write(tuples));
  }

  private CompletableFuture<Optional<Reply>> firstReply() {
    if (request.isEmpty()) return completedFuture(Optional.empty());
    return space
        .readAll(Match.of(Receipt.class).at(request.get()))
        .thenApplyAsync(
            all ->
                all.stream()
                    .max(Comparator.comparingLong(Receipt::run))
                    .map(it -> new Reply(it.run(), it.accepted(), unpacked(it.rejected()))),
            Thread::startVirtualThread);
  }

  private static byte[] packed(List<Rejection> rejected) {
    var bytes = new ByteArrayOutputStream();
    JsonMapper.shared().writeValue(new DeflaterOutputStream(bytes), rejected);
    return bytes.toByteArray();
  }

  private static List<Rejection> unpacked(byte[] bytes) {
    var in = new InflaterInputStream(new ByteArrayInputStream(bytes));
    return List.of(JsonMapper.shared().readValue(in, Rejection[].class));
  }
}
