package blackboard.web;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection: gathers each request, and sends the replies in the requests' order. Pipelined
 * reads run side by side, and any other request runs alone, in its turn (RFC 9112, section 9.3.2).
 */
final class Conversation extends ChannelInboundHandlerAdapter {
  private static final int MAX_PIPELINED = 256;
  private static final int EXCHANGE_BYTES = 1000;
  private static final int HEADER_BYTES = 120;
  private static final byte[] EMPTY = {};
  private static final int LINGER_SECONDS = 30;
  private static final int IDLE_SECONDS = 600;
  private static final int STALL_SECONDS = 30;
  private static final long SILENCE_NANOS = 100_000_000;
  private static final int MAX_CATCH_UP_READS = 64;

  /** A move to another thread costs a few requests, which a short connection would not repay. */
  private static final int REQUESTS_BEFORE_MOVING = 16;

  /** A smaller reply fits the socket's buffer, or else stops the connection from being read. */
  private static final int CHARGED_BYTES = 16 << 10;

  private static final Response NO_MEMORY =
      HttpError.unavailable("the server ran out of memory; retry soon").response();

  private static final class Exchange {
    final HttpRequest request;
    final CompletableFuture<Response> reply;
    final Call.Caller caller;
    final boolean keepAlive;
    boolean settled;

    /** What it counts among the requests that wait behind others. */
    int pipelinedBytes;

    Exchange(
        HttpRequest request,
        CompletableFuture<Response> reply,
        Call.Caller caller,
        boolean keepAlive) {
      this.request = request;
      this.reply = reply;
      this.caller = caller;
      this.keepAlive = keepAlive;
    }

    /** Completes once the request has had its effect, which a last word may be part of. */
    CompletableFuture<?> effect() {
      return reply.thenCompose(
          _ -> caller.lastWord().get() == null ? completedFuture(true) : caller.sent());
    }

    /** Routes turns failures into replies, unless even that fails, for want of memory. */
    Response response() {
      return reply.isCompletedExceptionally() ? NO_MEMORY : reply.join();
    }
  }

  private final Routes routes;
  private final Guard guard;
  private final Capacity capacity;
  private final ConnectionLimit.Guest guest;
  private final Supplier<EventLoop> seat;
  private final boolean secure;
  private final int maxBodyBytes;

  /** How many more bytes of bodies all connections together may hold. */
  private final AtomicLong room;

  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();

  /** The request whose body is arriving; null while the rest of a refused one is skipped. */
  private @Nullable HttpRequest request;

  /** For how long the process may have stood still since the latest request arrived. */
  private LongSupplier pausedNanos = () -> 0;

  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  /** Whether the client holds its body back until it is told to go on. */
  private boolean owesContinue;

  /**
   * Whether a reply will close the connection. A later request could get none, so it must not run.
   */
  private boolean closing;

  /** The charged replies that the client has not yet read. */
  private int unsent;

  /** The replies whose ends this thread has yet to be told of, sent or not. */
  private int awaited;

  private long requests;
  private long messages;
  private long repliedNanos = System.nanoTime();
  private boolean catchingUp;
  private boolean moving;

  /** The one whose reply is under way, if its end may be held back, so that none can follow. */
  private @Nullable Exchange ending;

  Conversation(
      Routes routes,
      WebServer.Options options,
      AtomicLong room,
      Capacity capacity,
      ConnectionLimit.Guest guest,
      Supplier<EventLoop> seat) {
    this.seat = seat;
    this.capacity = capacity;
    this.guest = guest;
    this.routes = routes;
    this.guard = new Guard(options.security());
    this.maxBodyBytes = options.maxBodyBytes();
    this.secure = options.security().isPresent();
    this.room = room;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    startTimers(context);
  }

  private static void startTimers(ChannelHandlerContext context) {
    context
        .pipeline()
        .addFirst(new IdleStateHandler(true, STALL_SECONDS, STALL_SECONDS, IDLE_SECONDS, SECONDS));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      messages++;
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
    guest.busy();
    pausedNanos = guest.pausedFromNow();
    requests++;
    HttpError fault = HttpRules.fault(head);
    if (fault != null) {
      refuse(context, head, fault, false);
      return;
    }
    if (!exchanges.isEmpty() && !capacity.hasRoomToPipeline()) {
      // To stop reading would hide a hang-up from the takes that wait. Nothing after this one runs.
      refuse(context, head, HttpError.busy("too many requests are pipelined; retry soon"), false);
      return;
    }
    HttpRules.splitWholeUrl(head);
    HttpError refusal =
        guard.refusal(head, routes, context.channel(), exchanges.isEmpty() && unsent == 0);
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
    if (owesContinue && exchanges.isEmpty() && ending == null) {
      owesContinue = false;
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void gather(ChannelHandlerContext context, HttpRequest head, HttpContent content) {
    if (content.decoderResult().isFailure()) {
      refuse(context, head, HttpRules.malformed(content.decoderResult().cause()), false);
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
    Call.Caller caller = caller(context);
    CompletableFuture<Response> reply =
        exchanges.isEmpty() && ending == null && !mayHaveHungUp(head, caller)
            ? answer(head, whole, caller)
            : inTurn(head, whole, caller);
    int held = whole.length;
    if (held > 0) {
      var _ = reply.thenRun(() -> room.addAndGet(held));
    }
    enqueue(context, new Exchange(head, reply, caller, HttpUtil.isKeepAlive(head)));
  }

  private CompletableFuture<Response> answer(HttpRequest head, byte[] whole, Call.Caller caller) {
    // Some clients put the header on every request, even one that can have no body.
    boolean hasBody = whole.length > 0 || head.method().equals(HttpMethod.POST);
    return hasBody && GzipBody.isAnnouncedBy(head)
        ? new GzipBody(maxBodyBytes, room)
            .answer(whole, caller.thread(), plain -> routes.answer(head, plain, caller))
        : routes.answer(head, whole, caller);
  }

  private Call.Caller caller(ChannelHandlerContext context) {
    return new Call.Caller(
        secure,
        guard.grant(),
        context.channel(),
        context.executor(),
        System.nanoTime(),
        new CompletableFuture<>(),
        new CompletableFuture<>(),
        new AtomicReference<>(),
        capacity,
        capacity.memory.open(Use.REPLIES),
        pausedNanos,
        () -> catchUp(context));
  }

  /**
   * The end of the stream may lie behind requests that are being held back, and only reading them
   * shows it. Soon after another reply there is no need: a closed socket has answered that one with
   * a reset.
   */
  private void catchUp(ChannelHandlerContext context) {
    if (System.nanoTime() - repliedNanos > SILENCE_NANOS) {
      catchingUp = true;
      pushBack(context);
      for (int i = 0; i < MAX_CATCH_UP_READS; i++) {
        long before = messages;
        if (!Sockets.readNow(context.channel()) || messages == before) break;
      }
      catchingUp = false;
      pushBack(context);
    } else {
      var _ = Sockets.readNow(context.channel());
    }
  }

  private CompletableFuture<Response> inTurn(HttpRequest head, byte[] whole, Call.Caller caller) {
    var earlier = new ArrayList<CompletableFuture<?>>();
    if (ending != null) earlier.add(ending.effect());
    for (Exchange other : exchanges.reversed()) {
      if (onlyReads(head) && onlyReads(other.request)) continue;
      CompletableFuture<?> effect = other.effect();
      if (effect.isDone()) continue;
      earlier.add(effect);
      // That one waits for all before it.
      if (!onlyReads(other.request)) break;
    }
    CompletableFuture<Void> turn =
        CompletableFuture.allOf(earlier.toArray(CompletableFuture<?>[]::new));
    if (mayHaveHungUp(head, caller)) {
      turn = turn.thenRunAsync(() -> Sockets.readNow(caller.channel()), caller.thread());
    } else if (earlier.isEmpty()) {
      return answer(head, whole, caller);
    }
    return turn.thenComposeAsync(
        _ ->
            !caller.channel().isActive()
                ? HttpError.badRequest("the client has hung up").response().now()
                : answer(head, whole, caller),
        caller.thread());
  }

  /** After a pause, the end of the stream may lie unread right behind a change. */
  private static boolean mayHaveHungUp(HttpRequest head, Call.Caller caller) {
    return !onlyReads(head) && caller.pausedNanos().getAsLong() > 0;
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

  private HttpError tooLarge() {
    return HttpError.tooLarge("a body has at most " + maxBodyBytes + " bytes; send it in parts");
  }

  private void refuse(
      ChannelHandlerContext context, HttpRequest head, HttpError error, boolean canSkipBody) {
    room.addAndGet(takeBody().length);
    boolean keepAlive = canSkipBody && HttpUtil.isKeepAlive(head);
    enqueue(
        context, new Exchange(head, error.response(capacity).now(), caller(context), keepAlive));
  }

  private void enqueue(ChannelHandlerContext context, Exchange exchange) {
    if (!exchanges.isEmpty()) {
      exchange.pipelinedBytes = weigh(exchange.request);
      capacity.pipelinedBytes.addAndGet(exchange.pipelinedBytes);
    }
    exchanges.add(exchange);
    closing |= !exchange.keepAlive;
    if (exchange.reply.isDone()) {
      settle(exchange);
    } else {
      awaited++;
      var _ =
          exchange.reply.whenCompleteAsync(
              (_, _) -> {
                awaited--;
                // Other connections' work may have come between a delivery's last look and this.
                if (exchange.caller.sent().getNumberOfDependents() > 0) {
                  var _ = Sockets.readNow(context.channel());
                }
                settle(exchange);
                writeReady(context);
                flush(context);
              },
              context.executor());
    }
    writeReady(context);
  }

  private Exchange dequeue() {
    Exchange first = exchanges.removeFirst();
    if (first.pipelinedBytes > 0) capacity.pipelinedBytes.addAndGet(-first.pipelinedBytes);
    return first;
  }

  private static int weigh(HttpRequest head) {
    int bytes = EXCHANGE_BYTES + head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  /** Charges for a reply that is built, in place of all that building it took. */
  private static void settle(Exchange exchange) {
    if (exchange.settled) return;
    exchange.settled = true;
    if (exchange.response().rest() != null && !exchange.caller.abandoned().isDone()) return;
    int bytes = exchange.caller.abandoned().isDone() ? 0 : exchange.response().body().length;
    exchange.caller.charge().set(bytes < CHARGED_BYTES ? 0 : bytes);
  }

  private void writeReady(ChannelHandlerContext context) {
    while (ending == null && !exchanges.isEmpty() && exchanges.getFirst().reply.isDone()) {
      write(context, dequeue());
    }
    noteIfIdle();
    sayContinue(context);
    pushBack(context);
  }

  private void noteIfIdle() {
    if (exchanges.isEmpty() && request == null && unsent == 0) guest.idle();
  }

  private void write(ChannelHandlerContext context, Exchange exchange) {
    repliedNanos = System.nanoTime();
    settle(exchange);
    Response reply = routes.origins().label(exchange.request, exchange.response());
    Response.Rest rest = reply.rest();
    boolean keepAlive =
        exchange.keepAlive && !StreamedReply.endsConnection(exchange.request, reply);
    closing |= !keepAlive;
    Charge charge = exchange.caller.charge();
    CompletableFuture<Boolean> sent = exchange.caller.sent();
    if (keepAlive && rest == null && charge.bytes() == 0 && sent.getNumberOfDependents() == 0) {
      writeUnwatched(context, exchange.request, reply);
      return;
    }
    var response = HttpRules.reply(exchange.request, reply, keepAlive);
    unsent++;
    var mayEnd = exchange.caller.lastWord().get();
    boolean isInParts = mayEnd != null || rest != null;
    if (isInParts) ending = exchange;
    ChannelFuture whole;
    if (rest != null) {
      whole = StreamedReply.write(context, exchange.request, response, rest);
    } else if (mayEnd != null) {
      whole = HeldReplyEnd.write(context, response, mayEnd, exchange.caller.catchUp());
    } else {
      whole = context.write(response);
    }
    var _ =
        whole.addListener(written -> {
          sent.complete(written.isSuccess());
          charge.close();
          unsent--;
          noteIfIdle();
          if (!keepAlive) closeInStages(context);
          if (isInParts) goOnAfterEnding(context);
        });
  }

  private static void writeUnwatched(
      ChannelHandlerContext context, HttpRequest request, Response reply) {
    var _ =
        PlainReplies.isPlain(request, reply)
            ? context
                .pipeline()
                .context(HttpResponseEncoder.class)
                .write(PlainReplies.encode(request, reply, context.alloc()), context.voidPromise())
            : context.write(HttpRules.reply(request, reply, true), context.voidPromise());
  }

  private void goOnAfterEnding(ChannelHandlerContext context) {
    ending = null;
    if (!exchanges.isEmpty() || owesContinue) {
      awaited++;
      context
          .executor()
          .execute(() -> {
            awaited--;
            writeReady(context);
            flush(context);
          });
    }
  }

  /**
   * Closing on a client that is still sending would reset its connection, and with it the reply. So
   * only the sending side is closed, and the client closes the rest (RFC 9112, section 9.6).
   */
  private static void closeInStages(ChannelHandlerContext context) {
    if (!(context.channel() instanceof DuplexChannel channel)) {
      var _ = context.close();
      return;
    }
    SslHandler tls = context.pipeline().get(SslHandler.class);
    ChannelFutureListener shutOutput =
        _ -> {
          var _ = channel.shutdownOutput();
        };
    var _ =
        (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(shutOutput);
    Runnable close =
        () -> {
          var _ = context.close();
        };
    var limit = context.executor().schedule(close, LINGER_SECONDS, SECONDS);
    var _ = channel.closeFuture().addListener(_ -> limit.cancel(false));
  }

  private void pushBack(ChannelHandlerContext context) {
    boolean read =
        catchingUp || (exchanges.size() < MAX_PIPELINED && context.channel().isWritable());
    if (context.channel().config().isAutoRead() != read) {
      context.channel().config().setAutoRead(read);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    flush(context);
  }

  private void flush(ChannelHandlerContext context) {
    context.flush();
    EventLoop wanted = seat.get();
    if (wanted != context.channel().eventLoop()
        && requests >= REQUESTS_BEFORE_MOVING
        && isAtRest(context.channel())) {
      context.pipeline().remove(IdleStateHandler.class);
      moving = true;
      ConnectionMover.move(
          context.channel(),
          wanted,
          () -> {
            moving = false;
            startTimers(context);
          });
    }
  }

  /** Whether nothing of this connection is left for its thread to do. */
  private boolean isAtRest(Channel channel) {
    return exchanges.isEmpty()
        && request == null
        && awaited == 0
        && unsent == 0
        && !closing
        && !moving
        && channel.isActive()
        && channel.bytesBeforeUnwritable() > channel.config().getWriteBufferHighWaterMark();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    pushBack(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent idle)) return;
    if (idle.state() == IdleState.WRITER_IDLE) {
      // A client that has stopped reading would keep its reply's memory. Only later events say
      // that not a byte has moved.
      if (unsent > 0 && !idle.isFirst()) {
        var _ = context.close();
      }
    } else if (!exchanges.isEmpty()) {
      return;
    } else if (idle.state() == IdleState.ALL_IDLE) {
      var _ = context.close();
    } else if (request != null && body.size() > 0) {
      // A few clients that died in mid-body would hold the room of all others.
      refuse(context, request, new HttpError(408, "timeout", "the body stopped arriving"), false);
      context.flush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    room.addAndGet(takeBody().length);
    while (!exchanges.isEmpty()) {
      Exchange exchange = dequeue();
      exchange.caller.abandoned().complete(System.nanoTime());
      if (exchange.settled) exchange.caller.charge().close();
    }
  }

  /** Handlers' failures become replies, so this is a broken connection or a failed handshake. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
