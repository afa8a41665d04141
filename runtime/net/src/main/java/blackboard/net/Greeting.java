package blackboard.net;

import blackboard.wire.codec.MalformedException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLHandshakeException;

/** Tells a node that this process cannot talk to from one that is not there. */
public final class Greeting {
  private Greeting() {}

  /**
   * Why the node at an address refuses this process, in words for a user. It only listens, since a
   * node that reads a wrong greeting may hang up before it has sent its own.
   */
  public static Optional<String> mismatch(
      Address address, Optional<Credentials> credentials, int timeoutMillis) {
    SocketFactory sockets =
        credentials.isPresent()
            ? credentials.get().membersContext().getSocketFactory()
            : SocketFactory.getDefault();
    try (Socket socket = sockets.createSocket()) {
      socket.connect(address.resolve(), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      return mismatch(socket.getInputStream().readNBytes(FrameDecoder.greeting().length));
    } catch (SSLHandshakeException refused) {
      return refused.getCause() instanceof GeneralSecurityException
          ? Optional.of("it has other credentials")
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<String> mismatch(byte[] heard) {
    if (heard.length < Integer.BYTES || ByteBuffer.wrap(heard).getInt() != FrameDecoder.MAGIC) {
      return Optional.empty();
    }
    try {
      new FrameDecoder().next(ByteBuffer.wrap(heard));
      return Optional.empty();
    } catch (MalformedException otherRelease) {
      return Optional.ofNullable(otherRelease.getMessage());
    }
  }
}
