package blackboard.net;

import blackboard.net.TlsTransport.End;
import blackboard.wire.Network;
import blackboard.wire.codec.MalformedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a socket. It has no buffers of its own: it reads and writes through the loop's two, so
 * an idle connection costs a few hundred bytes.
 */
final class NioConnection implements Network.Connection {
  /** One busy connection may fill the loop's buffer this often before the others have a turn. */
  private static final int READS_PER_TURN = 4;

  private static final long GREETING_MILLIS = 10_000;
  private static final long STALL_MILLIS = 10_000;

  /** A caller without a key gets no room for a larger frame until it has shown its token. */
  private static final int MOST_BYTES_BEFORE_TOKEN = 2048;

  private final NioNetwork network;
  private final Network.Receiver receiver;
  private final String peer;
  private final FrameDecoder decoder = new FrameDecoder();
  private final SendQueue queue = new SendQueue();
  private @Nullable SelectionKey key;
  private @Nullable Transport transport;

  /** Set if this end was accepted. */
  private @Nullable Callers callers;

  private boolean stranger;
  private boolean member;
  private long heardNanos;
  private int mostSentBytes = NioNetwork.MAX_FRAME_BYTES;
  private boolean reading = true;
  private long receivedBytes;
  private boolean writeUnfinished;
  private boolean established;
  private boolean readDue;
  private boolean flushDue;
  private boolean stallCheckDue;
  private boolean discardsOnClose;
  private boolean closed;

  NioConnection(NioNetwork network, Network.Receiver receiver, String peer) {
    this.network = network;
    this.receiver = receiver;
    this.peer = peer;
    queue.add(FrameDecoder.greeting());
    network.schedule(GREETING_MILLIS, this::checkGreeted);
  }

  @Override
  public void send(byte[]... parts) {
    network.requireLoopThread();
    long length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    if (length > mostSentBytes) {
      // The other end would refuse it, and throwing here would stop the whole loop.
      String reason = "a frame of " + length + " bytes is over the limit of ";
      if (!closed) {
        close();
        network.execute(() -> receiver.closed(this, reason + mostSentBytes));
      }
    } else if (!closed) {
      queue.add(ByteBuffer.allocate(Integer.BYTES).putInt((int) length).array());
      for (byte[] part : parts) {
        queue.add(part);
      }
      // While a write is unfinished, the selector says when to go on.
      if (!writeUnfinished) {
        flushSoon();
      }
    }
  }

  @Override
  public void allowLargeFrames() {
    mostSentBytes = NioNetwork.MAX_LARGE_FRAME_BYTES;
    decoder.allowLargeFrames();
    // Only peers get these, and they are not turned away.
    if (callers != null) callers.remove(this);
  }

  @Override
  public void discardOnClose() {
    discardsOnClose = true;
  }

  @Override
  public long queuedBytes() {
    return queue.sizeBytes();
  }

  @Override
  public boolean isMember() {
    return member;
  }

  @Override
  public boolean isOwners(String token) {
    return network.isOwners(token);
  }

  @Override
  public boolean isReading() {
    return reading;
  }

  @Override
  public long receivedBytes() {
    return receivedBytes;
  }

  @Override
  public void setReading(boolean on) {
    if (reading != on) {
      reading = on;
      updateInterest();
      if (on) {
        readSoon();
      }
    }
  }

  /** Frames that the socket will take at once are still sent. The receiver is not told. */
  @Override
  public void close() {
    try {
      write();
    } catch (IOException _) {
      // They were not promised.
    }
    release();
  }

  @Override
  public String toString() {
    return peer;
  }

  void dial(InetSocketAddress address) {
    if (closed) {
      return;
    }
    try {
      SocketChannel socket = SocketChannel.open();
      register(socket, SelectionKey.OP_CONNECT);
      if (socket.connect(address)) {
        connected(socket);
      }
    } catch (UnsupportedAddressTypeException _) {
      fail("this machine has no IPv6");
    } catch (IOException e) {
      fail(e);
    }
  }

  /** How long it has been silent, with nothing to be sent to it. */
  long idleNanos(long now) {
    return reading && (stranger || queue.sizeBytes() == 0) ? now - heardNanos : 0;
  }

  void accept(SocketChannel socket, Callers among) {
    callers = among;
    stranger = true;
    heardNanos = network.nanos();
    among.add(this);
    decoder.share(network.frameRoom);
    try {
      register(socket, 0);
      begin(socket, receiver.acceptsTokens() ? End.ACCEPTS_ANYONE : End.ACCEPTS_MEMBERS);
    } catch (IOException e) {
      fail(e);
    }
  }

  void ready(SelectionKey selected) {
    try {
      if (transport == null) {
        SocketChannel socket = (SocketChannel) selected.channel();
        if (socket.finishConnect()) {
          connected(socket);
        }
        return;
      }
    } catch (IOException e) {
      fail(e);
      return;
    }
    if (selected.isWritable()) {
      flushSoon();
    }
    if (selected.isReadable() && (callers == null || decoder.greeted() || network.mayGreet())) {
      read();
    }
  }

  void flush() {
    flushDue = false;
    long queuedBefore = queue.sizeBytes();
    try {
      write();
      updateInterest();
    } catch (IOException e) {
      fail(e);
    }
    // A write that ends a handshake may have read past it, and the selector would not say so.
    if (!established && transport != null && queue.sizeBytes() < queuedBefore) {
      established = true;
      readSoon();
    }
  }

  void fail(String reason) {
    if (!closed) {
      release();
      receiver.closed(this, reason);
    }
  }

  private void fail(IOException e) {
    String cause = Objects.requireNonNullElse(e.getMessage(), e.getClass().getSimpleName());
    if (e instanceof SSLException) {
      fail("TLS failed (" + cause + "); both ends need the same cluster's credentials");
    } else {
      fail(transport == null ? cause : ended(cause));
    }
  }

  private String ended(String how) {
    if (decoder.greeted()) {
      return how;
    }
    String advice =
        transport instanceof TlsTransport
            ? "both ends need the same release, and the same cluster's credentials"
            : "if it has credentials, set " + Credentials.VARIABLE + " to them";
    return how + " before its greeting; " + advice;
  }

  private void register(SocketChannel socket, int interest) throws IOException {
    try {
      socket.configureBlocking(false);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
      key = network.register(socket, interest);
      key.attach(this);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  private void connected(SocketChannel socket) throws IOException {
    // With nobody listening on a local port, TCP may pick that very port to dial from.
    if (socket.getLocalAddress().equals(socket.getRemoteAddress())) {
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      throw new IOException("Connection refused");
    }
    if (discardsOnClose) socket.setOption(StandardSocketOptions.SO_LINGER, 0);
    begin(socket, End.CALLS);
  }

  private void begin(SocketChannel socket, End end) {
    transport = network.transport(socket, end);
    updateInterest();
    flushSoon();
  }

  private void checkGreeted() {
    if (!decoder.greeted() || (stranger && !member)) {
      fail("no answer within " + GREETING_MILLIS / 1000 + " s");
    }
  }

  /** TLS may hold bytes that the selector knows nothing of. */
  private void readSoon() {
    if (!readDue) {
      readDue = true;
      network.execute(() -> {
        readDue = false;
        read();
      });
    }
  }

  private void read() {
    try {
      for (int reads = 0; transport != null && reading; reads++) {
        if (reads == READS_PER_TURN) {
          readSoon();
          return;
        }
        ByteBuffer input = network.readBuffer();
        if (transport.read(input) < 0) {
          fail(ended("the other end closed the connection"));
          return;
        }
        if (transport.wantsRoom()) {
          writeUnfinished = true;
          updateInterest();
        } else if (writeUnfinished) {
          // It was waiting for the handshake.
          flushSoon();
        }
        if (receivedBytes == 0 && input.position() > 0) member = transport.isMember();
        receivedBytes += input.position();
        if (callers != null) heardNanos = network.nanos();
        network.polling.read(input.position());
        boolean more = !input.hasRemaining();
        deliver(input.flip());
        if (!more) {
          return;
        }
      }
    } catch (IOException e) {
      fail(e);
    } catch (MalformedException e) {
      // An end of another release can say why it is refused only if it gets this one's greeting.
      if (!decoder.greeted()) flush();
      fail(String.valueOf(e.getMessage()));
    }
  }

  private void deliver(ByteBuffer input) {
    ByteBuffer frame;
    while (!closed && (frame = decoder.next(input)) != null) {
      if (frame.remaining() == decoder.frameBytes()) {
        receiver.frame(this, frame);
      } else {
        receiver.skipped(this, frame, decoder.frameBytes(), network.frameRoom.mostFrameBytes);
      }
      if (stranger && callers != null) {
        stranger = false;
        if (!callers.introduce(this)) fail("the port is full");
      }
    }
    if (stranger && !member && decoder.frameBytes() > MOST_BYTES_BEFORE_TOKEN)
      fail("it sent no token");
    if (decoder.holdsRoom() && !stallCheckDue) {
      checkStalledLater();
    }
  }

  /** A client that stops in the middle of a large frame must not keep the others' room. */
  private void checkStalledLater() {
    long before = receivedBytes;
    stallCheckDue = true;
    network.schedule(
        STALL_MILLIS,
        () -> {
          stallCheckDue = false;
          if (decoder.holdsRoom() && reading && receivedBytes == before) {
            fail("it stopped in the middle of a frame");
          } else if (decoder.holdsRoom()) {
            checkStalledLater();
          }
        });
  }

  private void write() throws IOException {
    while (transport != null && (writeUnfinished || queue.sizeBytes() > 0)) {
      ByteBuffer output = network.writeBuffer();
      queue.copyTo(output);
      writeUnfinished = !transport.write(output.flip());
      queue.drop(output.position());
      if (writeUnfinished) {
        return;
      }
    }
  }

  private void flushSoon() {
    if (!flushDue && transport != null) {
      flushDue = true;
      network.flushSoon(this);
    }
  }

  private void updateInterest() {
    if (key != null && transport != null) {
      network.setInterest(
          key,
          (reading ? SelectionKey.OP_READ : 0)
              | (transport.wantsRoom() ? SelectionKey.OP_WRITE : 0));
    }
  }

  private void release() {
    if (callers != null) {
      callers.remove(this);
      if (stranger) callers.strangerLeft();
      stranger = false;
    }
    closed = true;
    transport = null;
    queue.clear();
    decoder.giveRoomBack();
    if (key != null) {
      network.close(key.channel());
      key = null;
    }
  }
}
