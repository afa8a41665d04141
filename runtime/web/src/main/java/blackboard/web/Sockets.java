package blackboard.web;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;

/** What Netty's channels do not offer. */
final class Sockets {
  private Sockets() {}

  /** On the channel's thread: handles what has arrived, unless the channel is not being read. */
  static boolean readNow(Channel channel) {
    if (channel.isActive()
        && channel.config().isAutoRead()
        && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
      socket.read();
      return true;
    }
    return false;
  }
}
