package blackboard.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.ArrayDeque;

/** A socket that takes every write, and keeps what does not fit for {@link #drain}. */
final class Overflow implements ByteChannel {
  private final ByteChannel socket;
  private final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>(1);

  Overflow(ByteChannel socket) {
    this.socket = socket;
  }

  boolean isEmpty() {
    return unsent.isEmpty();
  }

  /** Writes what the socket will take, and says whether that was all. */
  boolean drain() throws IOException {
    while (!unsent.isEmpty()) {
      socket.write(unsent.element());
      if (unsent.element().hasRemaining()) {
        return false;
      }
      unsent.remove();
    }
    return true;
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    int count = from.remaining();
    if (unsent.isEmpty()) {
      socket.write(from);
    }
    if (from.hasRemaining()) {
      unsent.add(ByteBuffer.allocate(from.remaining()).put(from).flip());
    }
    return count;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return socket.read(into);
  }

  @Override
  public boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
