package blackboard.client;

import blackboard.client.transport.Partitions;
import blackboard.client.typing.WriteBatch;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.List;

/** A keyed write as 0.3.0 made it when the key's home did not answer. */
public final class HomelessWrites {
  private HomelessWrites() {}

  /** For how much longer a keyed call looks for such a write. */
  public static long soughtForMillis(Space space) {
    AsyncSpace async = space.async();
    var request = new Request.GetOldCallsTime();
    return async
        .context
        .settingOut(() -> async.open.partitions.ask(0, request, Reply.Counted.class, 0, 30_000))
        .join()
        .count();
  }

  public static void write(Space space, String key, Record tuple) {
    AsyncSpace async = space.async();
    Partitions partitions = async.open.partitions;
    WriteBatch batch = async.types().batch(List.of(tuple));
    Key session = batch.content().add(key).finish();
    int partition = batch.pieces.keySet().iterator().next();
    async
        .context
        .settingOut(() ->
            partitions.changeAs(
                session,
                1,
                partition,
                id -> new Request.Write(id, batch.tuples()),
                Reply.Saved.class,
                partitions.millis(),
                30_000))
        .join();
  }
}
