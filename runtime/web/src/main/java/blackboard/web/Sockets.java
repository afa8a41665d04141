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

  /** On the channel's thread. An ordinary close under TLS first waits for what is unsent. */
  static void closeNow(Channel channel) {
    channel.unsafe().close(channel.voidPromise());
  }
}
