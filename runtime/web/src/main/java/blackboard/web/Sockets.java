package blackboard.web;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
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

  /**
   * On the channel's thread: writes what the socket has room for, and returns how many bytes are
   * left. By itself a socket asks for more only once megabytes may be free.
   */
  static long writeNow(Channel channel) {
    if (channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) socket.forceFlush();
    return unsentBytes(channel);
  }

  /** On the channel's thread: what has been written, and the socket has not yet accepted. */
  static long unsentBytes(Channel channel) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent == null ? 0 : unsent.totalPendingWriteBytes() - unsent.currentProgress();
  }

  /** On the channel's thread. An ordinary close under TLS first waits for what is unsent. */
  static void closeNow(Channel channel) {
    channel.unsafe().close(channel.voidPromise());
  }
}
