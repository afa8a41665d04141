package blackboard.client;

import blackboard.client.idempotency.IdempotentCall;
import blackboard.client.idempotency.IdempotentWrite;
import blackboard.client.idempotency.Replay;
import blackboard.client.transport.Partitions;
import blackboard.client.writes.WriteBatch;
import blackboard.wire.space.Key;
import java.util.List;

/** A keyed write as 0.3.0 made it when the key's home did not answer. */
public final class HomelessWrites {
  private HomelessWrites() {}

  public static void write(Space space, String key, Record tuple) {
    AsyncSpace async = space.async();
    Partitions partitions = async.open.partitions;
    WriteBatch batch = async.types().batch(List.of(tuple));
    Key session = batch.content().add(key).finish();
    var replay = new Replay(partitions, key, session, 0, partitions.millis(), () -> {});
    var write =
        new IdempotentWrite(new IdempotentCall(async, key, partitions.millis()), replay, batch);
    async.settingOut(write::send).join();
  }
}
