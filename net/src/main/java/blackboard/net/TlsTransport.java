package blackboard.net;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLEngine;
import tlschannel.ClientTlsChannel;
import tlschannel.NeedsReadException;
import tlschannel.NeedsWriteException;
import tlschannel.TlsChannel;

/**
 * Mutual TLS 1.3. Host names are not checked: the only authority trusted is the cluster's own, and
 * whoever holds one of its certificates is a member.
 */
final class TlsTransport implements Transport {
  private final TlsChannel channel;
  private boolean wantsRoom;

  TlsTransport(SocketChannel socket, Credentials credentials, boolean accepted) {
    SSLEngine engine = credentials.sslContext().createSSLEngine();
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    engine.setUseClientMode(!accepted);
    engine.setNeedClientAuth(accepted);
    // Given an engine, this class serves either end; the server's class only adds choice by name.
    this.channel = ClientTlsChannel.newBuilder(socket, engine).build();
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
    } catch (NeedsReadException | NeedsWriteException _) {
      // Only a handshake writes here, and then the greeting's write is unfinished and goes on too.
    }
    return into.position() - start;
  }

  @Override
  public boolean write(ByteBuffer from) throws IOException {
    try {
      channel.write(from);
      return true;
    } catch (NeedsReadException _) {
      wantsRoom = false;
    } catch (NeedsWriteException _) {
      wantsRoom = true;
    }
    return false;
  }

  @Override
  public boolean wantsRoom() {
    return wantsRoom;
  }
}
