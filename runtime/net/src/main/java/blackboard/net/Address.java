package blackboard.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A {@code host:port}, with an IPv6 host in brackets. */
public record Address(String host, int port) {
  public static Address parse(String text) {
    try {
      // The URI class refuses host names with underscores, which containers often have.
      int colon = text.lastIndexOf(':');
      URI uri = new URI("tcp://" + text.replace('_', '-')).parseServerAuthority();
      if (uri.getPort() >= 0
          && uri.getPort() <= 0xFFFF
          && uri.getUserInfo() == null
          && text.endsWith(":" + uri.getPort())) {
        return new Address(text.substring(0, colon), uri.getPort());
      }
    } catch (URISyntaxException _) {
      // The message below says more than the parser's.
    }
    throw new IllegalArgumentException("'" + text + "' is not host:port, as in 127.0.0.1:7100");
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
