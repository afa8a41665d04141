package blackboard.client.backup;

import blackboard.wire.Digests;
import blackboard.wire.space.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The names of sources and drains, as partitions and backups hold them. */
public final class StreamNames {
  private StreamNames() {}

  /** Partitions store this, so it is a format. */
  public static Key hash(String name) {
    var digest = ByteBuffer.wrap(Digests.sha256().digest(name.getBytes(StandardCharsets.UTF_8)));
    return new Key(digest.getLong(), digest.getLong());
  }
}
