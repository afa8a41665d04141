package blackboard.client;

import blackboard.client.idempotency.Replay;
import blackboard.client.transport.Partitions;
import blackboard.client.writes.WriteBatch;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The requests that 0.3.0 made for a keyed write of one tuple. */
public record OldWrites(AsyncSpace space, String key, Record tuple) {
  public CompletableFuture<Reply> tellHome() {
    Key alone = new Replay.Content("key").add(key).finish();
    byte[] use = Codec.of(Key.class).encode(session());
    return send(alone, space.open.partitions.home(alone), id -> new Request.Remember(id, use));
  }

  public CompletableFuture<Reply> write() {
    WriteBatch batch = batch();
    int partition = batch.pieces.keySet().iterator().next();
    return send(session(), partition, id -> new Request.Write(id, batch.tuples()));
  }

  private WriteBatch batch() {
    return space.types().batch(List.of(tuple));
  }

  private Key session() {
    return batch().content().add(key).finish();
  }

  private CompletableFuture<Reply> send(
      Key session, int partition, Function<RequestId, Request.Change> change) {
    Partitions all = space.open.partitions;
    return space.settingOut(
        () -> all.changeAs(session, 1, partition, change, Reply.class, all.millis(), 5000));
  }
}
