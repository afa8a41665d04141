package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponseEncoder;

/**
 * Finds out whether a client is there without reading it. Every reply begins alike, so the next
 * one's first bytes can go early, one by one. A closed socket answers a byte with a reset, which
 * fails the next write.
 */
final class ReplyProbe extends ChannelOutboundHandlerAdapter {
  private static final String OPENING = "HTTP/1.1 ";

  /** How long a reset may take to come back. */
  private static final long RESET_NANOS = 100_000_000;

  private final Presence presence;
  private int sentBytes;
  private long sentNanos;
  private boolean isSending;
  private long foundNanos;
  private boolean hasFound;

  ReplyProbe(Presence presence) {
    this.presence = presence;
  }

  boolean isSpent() {
    return sentBytes == OPENING.length();
  }

  /** Whether a byte that was sent after this time has drawn no reset. */
  boolean hasFoundClientSince(long nanos) {
    return hasFound && foundNanos - nanos >= 0;
  }

  /** Sends the next byte if it is due. No reply may be partly written. */
  void send(ChannelPipeline pipeline) {
    if (isSending || (sentBytes > 0 && System.nanoTime() - sentNanos < RESET_NANOS)) return;
    if (pipeline.context(this) == null) {
      pipeline.addBefore(pipeline.context(HttpResponseEncoder.class).name(), null, this);
    }
    ChannelHandlerContext context = pipeline.context(this);
    boolean followsAnother = sentBytes > 0;
    isSending = true;
    var _ =
        context
            .writeAndFlush(context.alloc().buffer(1).writeByte(OPENING.charAt(sentBytes++)))
            .addListener(written -> {
              // TLS refuses a write once its client has gone, and leaves the socket open.
              if (!written.isSuccess()) {
                Sockets.closeNow(context.channel());
              } else if (followsAnother) {
                presence.seenAt(sentNanos);
                foundNanos = sentNanos;
                hasFound = true;
              }
              sentNanos = System.nanoTime();
              isSending = false;
            });
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (sentBytes > 0 && message instanceof ByteBuf head && head.isReadable()) {
      head.skipBytes(sentBytes);
      sentBytes = 0;
    }
    var _ = context.write(message, promise);
  }
}
