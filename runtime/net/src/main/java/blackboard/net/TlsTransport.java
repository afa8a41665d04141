package blackboard.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import tlschannel.ClientTlsChannel;
import tlschannel.NeedsReadException;
import tlschannel.ServerTlsChannel;
import tlschannel.TlsChannel;

/**
 * TLS 1.3. Host names are not checked: the only authorities trusted are the cluster's own, and
 * whoever holds a member's certificate from one is a member. Only a caller may be without one.
 */
final class TlsTransport implements Transport {
  /** Which end this is. */
  enum End {
    CALLS,
    ACCEPTS_MEMBERS,
    ACCEPTS_ANYONE
  }

  private final TlsChannel channel;

  /**
   * When TLS changes its keys, the library reads no further until it has written its answer. Two
   * ends with full sockets would wait for each other, so it is never told that a socket is full.
   */
  private final BufferedSocket overflow;

  private final TlsBuffers buffers;

  TlsTransport(SocketChannel socket, Credentials credentials, End end, TlsBuffers buffers) {
    this.buffers = buffers;
    SSLContext context = credentials.membersContext();
    this.overflow = new BufferedSocket(socket);
    this.channel =
        end != End.CALLS
            ? ServerTlsChannel.newBuilder(overflow, context)
                .withEngineFactory(_ -> engine(context, end))
                .withPlainBufferAllocator(buffers)
                .withEncryptedBufferAllocator(buffers)
                .build()
            : ClientTlsChannel.newBuilder(overflow, engine(context, end))
                .withPlainBufferAllocator(buffers)
                .withEncryptedBufferAllocator(buffers)
                .build();
  }

  private static SSLEngine engine(SSLContext context, End end) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(end == End.CALLS);
    var parameters = engine.getSSLParameters();
    parameters.setNeedClientAuth(end == End.ACCEPTS_MEMBERS);
    if (end == End.ACCEPTS_ANYONE) parameters.setWantClientAuth(true);
    parameters.setProtocols(new String[] {"TLSv1.3"});
    if (end == End.CALLS) {
      // By default a caller makes a key for a second curve too, which is a quarter of a handshake.
      parameters.setNamedGroups(new String[] {"x25519"});
    }
    engine.setSSLParameters(parameters);
    return engine;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    int start = into.position();
    try {
      while (into.hasRemaining()) {
        if (channel.read(into) < 0) {
          return into.position() > start ? into.position() - start : -1;
        }
      }
    } catch (NeedsReadException _) {
      // That is all for now.
    } catch (RuntimeException e) {
      throw broken(e);
    }
    return into.position() - start;
  }

  @Override
  public boolean write(ByteBuffer from) throws IOException {
    if (!overflow.drain()) {
      return false;
    }
    overflow.hold(buffers.records());
    try {
      channel.write(from);
    } catch (NeedsReadException _) {
      return false;
    } catch (RuntimeException e) {
      throw broken(e);
    } finally {
      overflow.release();
    }
    return overflow.isEmpty();
  }

  @Override
  public boolean isMember() {
    try {
      return channel.getSslEngine().getSession().getPeerCertificates().length > 0;
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  @Override
  public boolean wantsRoom() {
    return !overflow.isEmpty();
  }

  /** Whatever a stranger's bytes make the library throw, it must cost only that connection. */
  private static SSLException broken(RuntimeException cause) {
    return new SSLException(cause.toString(), cause);
  }
}
