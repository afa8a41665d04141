package blackboard.web;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Moves a connection to the threads that serve requests once its TLS handshake is over. A handshake
 * costs as much as dozens of lookups, so a burst of them there would hold up everyone.
 */
final class ConnectionMover extends ChannelInboundHandlerAdapter {
  private final EventLoopGroup workers;
  private final Consumer<Channel> serve;

  /** What came in the same read as the handshake's end. */
  private final ArrayDeque<Object> early = new ArrayDeque<>(1);

  private boolean hasInputEnded;

  ConnectionMover(EventLoopGroup workers, Consumer<Channel> serve) {
    this.workers = workers;
    this.serve = serve;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      move(context.channel(), workers.next(), () -> arrive(context));
    } else if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      context.channel().attr(ConnectionLimit.GUEST).get().presence.noteHangUp();
      if (early.isEmpty()) Sockets.closeNow(context.channel());
    }
  }

  /** Reads nothing until it has moved, and then runs an action there, unless it has been closed. */
  static void move(Channel channel, EventLoop thread, Runnable action) {
    Presence presence = channel.attr(ConnectionLimit.GUEST).get().presence;
    presence.listen(false);
    ChannelFutureListener resume =
        moved -> {
          if (!moved.isSuccess() || !channel.isActive()) return;
          presence.listen(true);
          action.run();
        };
    var _ =
        channel
            .deregister()
            .addListener(_ -> {
              if (channel.isOpen()) {
                var _ = thread.register(channel).addListener(resume);
              }
            });
  }

  private void arrive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (context.isRemoved()) return;
    channel.attr(ConnectionLimit.GUEST).get().idle();
    serve.accept(channel);
    while (!early.isEmpty()) context.fireChannelRead(early.remove());
    context.fireChannelReadComplete();
    if (hasInputEnded) context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    channel.pipeline().remove(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    early.add(message);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    while (!early.isEmpty()) ReferenceCountUtil.release(early.remove());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
