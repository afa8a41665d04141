package blackboard.client.streams;

import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.Digests;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** What appending and draining share. */
public final class Streams {
  private Streams() {}

  /** Refuses a cluster whose nodes may still go back to 0.4.0, which would ignore the progress. */
  public static void requireLevel(AsyncSpace space) {
    if (!space.open.client.level().isAtLeast(FormatLevel.V5)) {
      throw new Refused(
          Reason.INVALID,
          "a connector keeps its progress in the space, which 0.4.0 cannot do; run 'blackboard cluster finalize' first");
    }
  }

  /** Partitions store this, so it is a format. */
  static Key hash(String name) {
    var digest = ByteBuffer.wrap(Digests.sha256().digest(name.getBytes(StandardCharsets.UTF_8)));
    return new Key(digest.getLong(), digest.getLong());
  }
}
