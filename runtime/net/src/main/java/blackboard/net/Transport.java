package blackboard.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A socket's bytes, as they are or under TLS. No method blocks. */
interface Transport {
  /** Reads what is there, and gives the count, or -1 at the end of the stream. */
  int read(ByteBuffer into) throws IOException;

  /** Writes what the socket will take, and says whether nothing is left over, here or inside. */
  boolean write(ByteBuffer from) throws IOException;

  /** Whether bytes wait for room in the socket. Under TLS a read can cause that too. */
  boolean wantsRoom();

  /** Whether the other end has shown a member's key. Ask only once bytes have been read. */
  default boolean isMember() {
    return true;
  }

  /** No encryption, for loopback. */
  final class Plain implements Transport {
    private final SocketChannel socket;
    private boolean wantsRoom;

    Plain(SocketChannel socket) {
      this.socket = socket;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      return socket.read(into);
    }

    @Override
    public boolean write(ByteBuffer from) throws IOException {
      socket.write(from);
      wantsRoom = from.hasRemaining();
      return !wantsRoom;
    }

    @Override
    public boolean wantsRoom() {
      return wantsRoom;
    }
  }
}
