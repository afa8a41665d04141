package blackboard.core.host;

import blackboard.wire.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * What a node's partitions send unasked on one client's connection. They leave a version at about
 * the same time, so each frame waits a moment for those of the others and they share their packets.
 */
final class Pushes {
  private static final long LINGER_MILLIS = 3;
  private static final int FULL_PACKET_BYTES = 64 << 10;

  private final Connection connection;
  private final BiConsumer<Long, Runnable> schedule;
  private final List<byte[]> frames = new ArrayList<>();
  private long bytes;
  private long flushes;
  private int senders;

  Pushes(Connection connection, BiConsumer<Long, Runnable> schedule) {
    this.connection = connection;
    this.schedule = schedule;
  }

  /** Counts the open calls that push. When each has a frame here, none is waited for. */
  void addSenders(int more) {
    senders += more;
  }

  void add(byte[] frame) {
    frames.add(frame);
    bytes += frame.length;
    if (frames.size() >= senders || bytes >= FULL_PACKET_BYTES) {
      flush();
    } else if (frames.size() == 1) {
      long expected = flushes;
      schedule.accept(
          LINGER_MILLIS,
          () -> {
            if (flushes == expected) {
              flush();
            }
          });
    }
  }

  void discard() {
    flushes++;
    frames.clear();
    bytes = 0;
  }

  private void flush() {
    frames.forEach(connection::send);
    discard();
  }
}
