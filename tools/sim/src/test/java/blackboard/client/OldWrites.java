package blackboard.client;

import blackboard.client.transport.Partitions;
import blackboard.client.typing.CallContent;
import blackboard.client.typing.WriteBatch;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The requests that releases up to 0.4.0 made for a keyed write of a few tuples. */
public record OldWrites(AsyncSpace space, String key, List<? extends Record> tuples) {
  public OldWrites(AsyncSpace space, String key, Record tuple) {
    this(space, key, List.of(tuple));
  }

  /** Notes the key's use as 0.4.0 did. */
  public CompletableFuture<Reply> tellHomeItsPlaces() {
    int program = space.storedSpec().program().hashCode() | 1;
    return tellHome(new FirstUse(session(), program, batch().cut() + anchor()).encode());
  }

  /** Notes the key's use as 0.3.0 did. */
  public CompletableFuture<Reply> tellHome() {
    return tellHome(Codec.of(Key.class).encode(session()));
  }

  private CompletableFuture<Reply> tellHome(byte[] use) {
    Key alone = new CallContent("key").add(key).finish();
    return send(alone, space.open.partitions.home(alone), id -> new Request.Remember(id, use));
  }

  /** Sends only the first partition's piece. */
  public CompletableFuture<Reply> write() {
    var piece = batch().allPieces().findFirst().orElseThrow();
    return send(session(), piece.partition, id -> new Request.Write(id, piece.tuples));
  }

  /** Asks for the reply to that piece. */
  public CompletableFuture<Reply> recall() {
    return send(session(), anchor(), id -> new Request.Remember(id, new byte[0]));
  }

  private int anchor() {
    return batch().pieces.keySet().iterator().next();
  }

  private WriteBatch batch() {
    return space.types().batch(tuples).withStableCut();
  }

  private Key session() {
    return batch().content().add(key).finish();
  }

  private CompletableFuture<Reply> send(
      Key session, int partition, Function<RequestId, Request.Change> change) {
    Partitions all = space.open.partitions;
    return space.context.settingOut(
        () -> all.changeAs(session, 1, partition, change, Reply.class, all.millis(), 5000));
  }
}
