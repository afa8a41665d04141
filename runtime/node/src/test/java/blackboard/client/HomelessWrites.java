package blackboard.client;

import blackboard.wire.space.Key;
import java.util.List;

/** A keyed write as 0.3.0 made it when the key's home did not answer. */
public final class HomelessWrites {
  private HomelessWrites() {}

  public static void write(Space space, String key, Record tuple) {
    AsyncSpace async = space.async();
    Partitions partitions = async.open.partitions;
    Batch batch = async.types().batch(List.of(tuple));
    Key session = batch.content().add(key).finish();
    var replay = new Replay(partitions, key, session, 0, partitions.millis(), () -> {});
    var write = new KeyedWrite(new KeyedCall(async, key, partitions.millis()), replay, batch);
    async.settingOut(write::send).join();
  }
}
