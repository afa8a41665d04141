package blackboard.net;

import blackboard.wire.codec.MalformedException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.SocketFactory;
import javax.net.ssl.SSLHandshakeException;

/**
 * The sign that a node runs at an address, whether or not this process can talk to it.
 *
 * @param mismatch why it refuses this process, in words for a user, if it does
 */
public record Greeting(Optional<String> mismatch) {

  /**
   * Empty if no node is there. It only listens, since a node that reads a wrong greeting may hang
   * up before it has sent its own.
   */
  public static Optional<Greeting> from(
      Address address, Optional<Credentials> credentials, int timeoutMillis) {
    SocketFactory sockets =
        credentials.isPresent()
            ? credentials.get().membersContext().getSocketFactory()
            : SocketFactory.getDefault();
    try (Socket socket = sockets.createSocket()) {
      socket.connect(address.resolve(), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      return in(socket.getInputStream().readNBytes(FrameDecoder.greeting().length));
    } catch (SSLHandshakeException refused) {
      return refused.getCause() instanceof GeneralSecurityException
          ? Optional.of(new Greeting(Optional.of("it has other credentials")))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<Greeting> in(byte[] heard) {
    if (heard.length < Integer.BYTES || ByteBuffer.wrap(heard).getInt() != FrameDecoder.MAGIC) {
      return Optional.empty();
    }
    try {
      new FrameDecoder().next(ByteBuffer.wrap(heard));
      return Optional.of(new Greeting(Optional.empty()));
    } catch (MalformedException otherRelease) {
      return Optional.of(new Greeting(Optional.ofNullable(otherRelease.getMessage())));
    }
  }
}
