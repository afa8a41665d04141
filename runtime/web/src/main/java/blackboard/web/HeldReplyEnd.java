package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes a reply whose end must be allowed first. See {@link HttpCall#askBeforeEnd}. */
final class HeldReplyEnd {
  /** Enough that what comes before is no whole document. */
  private static final int END_BYTES = 4;

  /** A client cannot draw out the reading of so little. */
  private static final int SMALL_BYTES = 16 << 10;

  private HeldReplyEnd() {}

  /** Until the result is done, nothing else may be written. */
  static ChannelFuture write(
      ChannelHandlerContext context,
      FullHttpResponse reply,
      Supplier<CompletableFuture<Boolean>> mayEnd,
      Runnable catchUp) {
    ByteBuf body = reply.content();
    if (body.readableBytes() < SMALL_BYTES && Sockets.unsentBytes(context.channel()) == 0) {
      CompletableFuture<Boolean> answer = mayEnd.get();
      return answer.getNow(false)
          ? writeAtOnce(context, reply)
          : writeInTwo(context, reply, () -> answer, catchUp);
    }
    return writeInTwo(context, reply, mayEnd, catchUp);
  }

  /**
   * TCP acknowledges a second packet at once, but a lone one only after 40 ms or more. Keys,
   * snapshots and runs may be waiting for that {@link Acknowledgement}.
   */
  private static ChannelFuture writeAtOnce(ChannelHandlerContext context, FullHttpResponse reply) {
    var _ = context.writeAndFlush(headOf(reply));
    return context.write(new DefaultLastHttpContent(reply.content()));
  }

  private static DefaultHttpResponse headOf(FullHttpResponse reply) {
    return new DefaultHttpResponse(reply.protocolVersion(), reply.status(), reply.headers());
  }

  private static ChannelFuture writeInTwo(
      ChannelHandlerContext context,
      FullHttpResponse reply,
      Supplier<CompletableFuture<Boolean>> mayEnd,
      Runnable catchUp) {
    ChannelPromise whole = context.newPromise();
    ByteBuf body = reply.content();
    var _ = context.write(headOf(reply));
    ByteBuf most = body.readRetainedSlice(Math.max(0, body.readableBytes() - END_BYTES));
    var allowed = new CompletableFuture<Boolean>();
    var _ =
        context
            .write(new DefaultHttpContent(most))
            .addListener(written -> allowed.complete(written.isSuccess()));
    var answer = allowed.thenCompose(isWritten -> isWritten ? mayEnd.get() : allowed);
    // The answer may take long, and is of no use to a client that has left.
    ChannelFutureListener giveUp = _ -> answer.complete(false);
    ChannelFuture closed = context.channel().closeFuture().addListener(giveUp);
    var _ =
        answer.whenCompleteAsync(
            (yes, failure) -> {
              var _ = closed.removeListener(giveUp);
              if (failure == null && yes) {
                catchUp.run();
                var _ = context.writeAndFlush(new DefaultLastHttpContent(body), whole);
              } else {
                body.release();
                Sockets.closeNow(context.channel());
                whole.setFailure(new ClosedChannelException());
              }
            },
            context.executor());
    return whole;
  }
}
