package blackboard.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A socket that takes every write, and keeps what does not fit for {@link #drain}. It can also join
 * several writes into one.
 */
final class BufferedSocket implements ByteChannel {
  private final ByteChannel socket;
  private final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>(1);

  private @Nullable ByteBuffer joined;

  BufferedSocket(ByteChannel socket) {
    this.socket = socket;
  }

  /** Holds what is written in an empty buffer, until {@link #release} or until it is full. */
  void hold(ByteBuffer buffer) {
    joined = buffer;
  }

  void release() throws IOException {
    ByteBuffer held = joined;
    joined = null;
    if (held != null && held.position() > 0) {
      send(held.flip());
    }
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
    if (joined != null && count <= joined.remaining()) {
      joined.put(from);
    } else {
      release();
      send(from);
    }
    return count;
  }

  private void send(ByteBuffer from) throws IOException {
    if (unsent.isEmpty()) {
      socket.write(from);
    }
    if (from.hasRemaining()) {
      unsent.add(ByteBuffer.allocate(from.remaining()).put(from).flip());
    }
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
