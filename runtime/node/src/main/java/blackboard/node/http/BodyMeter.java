package blackboard.node.http;

import blackboard.client.BlackboardException.Refused;
import blackboard.client.transport.ReplyRoom;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Charges for the records of a body as it is first read. It may be read again once its change has
 * set out, when nothing may refuse it any more.
 */
final class BodyMeter implements LongConsumer {
  private static final int STEP_BYTES = 16 << 10;

  private final ReplyRoom room;
  private long unchargedBytes;
  private volatile boolean isRead;

  BodyMeter(ReplyRoom room) {
    this.room = room;
  }

  <T> T reading(Supplier<T> records) {
    try {
      return records.get();
    } finally {
      isRead = true;
    }
  }

  @Override
  public void accept(long bytes) {
    if (isRead) return;
    unchargedBytes += bytes;
    if (unchargedBytes < STEP_BYTES) return;
    try {
      room.take(unchargedBytes);
    } catch (Refused refused) {
      // The client would take this for the program's verdict, and let older programs read the text.
      throw Objects.requireNonNull(NodeHttp.translate(refused));
    }
    unchargedBytes = 0;
  }
}
