package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.channels.ClosedChannelException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a reply that has a {@link Response.Rest}. It asks for one piece while it sends the one
 * before, so a client that reads slowly holds two.
 */
final class StreamedReply {
  private static final System.Logger LOG = System.getLogger(StreamedReply.class.getName());

  private final ChannelHandlerContext context;
  private final Response.Rest rest;
  private final ChannelPromise whole;

  private StreamedReply(ChannelHandlerContext context, Response.Rest rest) {
    this.context = context;
    this.rest = rest;
    this.whole = context.newPromise();
  }

  static boolean endsConnection(HttpRequest request, Response reply) {
    return reply.rest() != null && !wantsChunks(request);
  }

  /**
   * HTTP/1.0 has none, and some clients that ask for the connection to be closed just read to its
   * end. For both, the reply ends with its connection.
   */
  private static boolean wantsChunks(HttpRequest request) {
    return !request.protocolVersion().equals(HttpVersion.HTTP_1_0) && HttpUtil.isKeepAlive(request);
  }

  /** Until the result is done, nothing else may be written. */
  static ChannelFuture write(
      ChannelHandlerContext context,
      HttpRequest request,
      FullHttpResponse start,
      Response.Rest rest) {
    start.headers().remove(HttpHeaderNames.CONTENT_LENGTH);
    if (request.method().equals(HttpMethod.HEAD)) return context.write(start);
    var head = new DefaultHttpResponse(start.protocolVersion(), start.status(), start.headers());
    HttpUtil.setTransferEncodingChunked(head, wantsChunks(request));
    var _ = context.write(head);
    var reply = new StreamedReply(context, rest);
    reply.send(start.content());
    return reply.whole;
  }

  private void send(ByteBuf piece) {
    var written = new CompletableFuture<Boolean>();
    var _ =
        context
            .writeAndFlush(new DefaultHttpContent(piece))
            .addListener(result -> written.complete(result.isSuccess()));
    var _ =
        rest.next()
            .thenAcceptBothAsync(written, this::goOn, context.executor())
            .exceptionallyAsync(
                failure -> {
                  LOG.log(System.Logger.Level.WARNING, "a long reply was broken off", failure);
                  breakOff();
                  return null;
                },
                context.executor());
  }

  private void goOn(Optional<byte[]> next, boolean wasWritten) {
    if (!wasWritten) {
      breakOff();
    } else if (next.isPresent()) {
      send(Unpooled.wrappedBuffer(next.get()));
    } else {
      var _ = context.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT, whole);
    }
  }

  /** The status has been sent, so only the missing end can tell the client. */
  private void breakOff() {
    Sockets.closeNow(context.channel());
    whole.tryFailure(new ClosedChannelException());
  }
}
