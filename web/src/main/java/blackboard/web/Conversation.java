package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One connection: gathers each request, and sends the replies in the requests' order. Pipelined
 * reads run side by side, and any other request runs alone, in its turn (RFC 9112, section 9.3.2).
 */
final class Conversation extends ChannelInboundHandlerAdapter {
  private static final int MAX_PIPELINED = 256;
  private static final byte[] EMPTY = {};
  private static final AsciiString TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

  private record Exchange(
      HttpRequest request,
      CompletableFuture<Response> reply,
      CompletableFuture<Void> abandoned,
      boolean keepAlive) {}

  private final Routes routes;
  private final Guard guard;
  private final boolean secure;
  private final int maxBodyBytes;

  /** How many more bytes of bodies all connections together may hold. */
  private final AtomicLong room;

  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();

  /** The request whose body is arriving; null while the rest of a refused one is skipped. */
  private @Nullable HttpRequest request;

  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  /** Whether the client holds its body back until it is told to go on. */
  private boolean owesContinue;

  /**
   * Whether a reply will close the connection. A later request could get none, so it must not run.
   */
  private boolean closing;

  Conversation(Routes routes, WebServer.Options options, AtomicLong room) {
    this.routes = routes;
    this.guard = new Guard(options.security());
    this.maxBodyBytes = options.maxBodyBytes();
    this.secure = options.security().isPresent();
    this.room = room;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (closing) return;
      if (message instanceof HttpRequest head) begin(context, head);
      if (message instanceof HttpContent content && request != null) {
        gather(context, request, content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    if (head.decoderResult().isFailure()) {
      refuse(context, head, malformed(head.decoderResult().cause()), false);
      return;
    }
    HttpError refusal = guard.refusal(head.headers());
    if (refusal == null && HttpUtil.getContentLength(head, 0L) > maxBodyBytes) refusal = tooLarge();
    boolean asksFirst = HttpUtil.is100ContinueExpected(head);
    if (refusal != null) {
      refuse(context, head, refusal, !asksFirst);
      return;
    }
    request = head;
    owesContinue = asksFirst;
    sayContinue(context);
  }

  /** It is a reply like any other, so it waits for those before it. */
  private void sayContinue(ChannelHandlerContext context) {
    if (owesContinue && exchanges.isEmpty()) {
      owesContinue = false;
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void gather(ChannelHandlerContext context, HttpRequest head, HttpContent content) {
    if (content.decoderResult().isFailure()) {
      refuse(context, head, malformed(content.decoderResult().cause()), false);
      return;
    }
    ByteBuf bytes = content.content();
    if (bytes.readableBytes() > maxBodyBytes - body.size()) {
      refuse(context, head, tooLarge(), true);
      return;
    }
    if (bytes.isReadable()) {
      body.writeBytes(ByteBufUtil.getBytes(bytes));
      if (room.addAndGet(-bytes.readableBytes()) < 0) {
        refuse(context, head, HttpError.busy("too many writes are in progress; retry soon"), true);
        return;
      }
    }
    if (!(content instanceof LastHttpContent)) return;
    byte[] whole = takeBody();
    var abandoned = new CompletableFuture<Void>();
    var caller = new Call.Caller(secure, context.executor(), abandoned);
    CompletableFuture<Response> reply =
        exchanges.isEmpty() ? routes.answer(head, whole, caller) : inTurn(head, whole, caller);
    int held = whole.length;
    if (held > 0) {
      var _ = reply.thenRun(() -> room.addAndGet(held));
    }
    enqueue(context, new Exchange(head, reply, abandoned, HttpUtil.isKeepAlive(head)));
  }

  private CompletableFuture<Response> inTurn(HttpRequest head, byte[] whole, Call.Caller caller) {
    CompletableFuture<?>[] earlier =
        exchanges.stream()
            .filter(other -> !(onlyReads(head) && onlyReads(other.request())))
            .map(Exchange::reply)
            .toArray(CompletableFuture<?>[]::new);
    if (earlier.length == 0) return routes.answer(head, whole, caller);
    return CompletableFuture.allOf(earlier)
        .thenComposeAsync(
            _ ->
                caller.abandoned().isDone()
                    ? HttpError.badRequest("the client has hung up").response().now()
                    : routes.answer(head, whole, caller),
            caller.thread());
  }

  private static boolean onlyReads(HttpRequest head) {
    return head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD);
  }

  private byte[] takeBody() {
    request = null;
    owesContinue = false;
    if (body.size() == 0) return EMPTY;
    byte[] whole = body.toByteArray();
    body = new ByteArrayOutputStream(0);
    return whole;
  }

  private static HttpError malformed(Throwable cause) {
    return HttpError.badRequest("the request is not well-formed HTTP: " + cause.getMessage());
  }

  private HttpError tooLarge() {
    return HttpError.tooLarge("a body has at most " + maxBodyBytes + " bytes; send it in parts");
  }

  /** Closing on a client that is still sending would lose the reply, so its body is skipped. */
  private void refuse(
      ChannelHandlerContext context, HttpRequest head, HttpError error, boolean canSkipBody) {
    room.addAndGet(takeBody().length);
    boolean keepAlive = canSkipBody && HttpUtil.isKeepAlive(head);
    enqueue(
        context, new Exchange(head, error.response().now(), new CompletableFuture<>(), keepAlive));
  }

  private void enqueue(ChannelHandlerContext context, Exchange exchange) {
    exchanges.add(exchange);
    closing |= !exchange.keepAlive();
    if (!exchange.reply().isDone()) {
      var _ =
          exchange
              .reply()
              .thenRunAsync(
                  () -> {
                    writeReady(context);
                    context.flush();
                  },
                  context.executor());
    }
    writeReady(context);
  }

  private void writeReady(ChannelHandlerContext context) {
    while (!exchanges.isEmpty() && exchanges.getFirst().reply().isDone()) {
      write(context, exchanges.removeFirst());
    }
    sayContinue(context);
    pushBack(context);
  }

  private static void write(ChannelHandlerContext context, Exchange exchange) {
    Response reply = exchange.reply().join();
    boolean headOnly = exchange.request().method().equals(HttpMethod.HEAD);
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(reply.status()),
            headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(reply.body()));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .addInt(HttpHeaderNames.CONTENT_LENGTH, reply.body().length)
        .add(TYPE_OPTIONS, NO_SNIFF);
    reply.headers().forEach(response.headers()::add);
    if (!exchange.keepAlive()) {
      response.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      var _ = context.write(response).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    if (!exchange.request().protocolVersion().isKeepAliveDefault()) {
      response.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
    var _ = context.write(response, context.voidPromise());
  }

  private void pushBack(ChannelHandlerContext context) {
    boolean read = exchanges.size() < MAX_PIPELINED && context.channel().isWritable();
    if (context.channel().config().isAutoRead() != read) {
      context.channel().config().setAutoRead(read);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    pushBack(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && exchanges.isEmpty()) {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    room.addAndGet(takeBody().length);
    while (!exchanges.isEmpty()) exchanges.removeFirst().abandoned().complete(null);
  }

  /** Handlers' failures become replies, so this is a broken connection or a failed handshake. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
