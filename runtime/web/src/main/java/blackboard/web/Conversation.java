package blackboard.web;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection: gathers each request, and sends the replies in the requests' order. Pipelined
 * reads run side by side, and any other request runs alone, in its turn (RFC 9112, section 9.3.2).
 */
final class Conversation extends ChannelInboundHandlerAdapter {
  private static final int MAX_PIPELINED = 256;
  private static final int SMALL_BODY_PARTS = 256;
  private static final byte[] EMPTY = {};
  private static final int LINGER_SECONDS = 30;
  private static final int STALL_SECONDS = 30;
  private static final long SILENCE_NANOS = 100_000_000;
  private static final int MAX_CATCH_UP_READS = 64;

  /** A move to another thread costs a few requests, which a short connection would not repay. */
  private static final int REQUESTS_BEFORE_MOVING = 16;

  private static final Response HUNG_UP =
      new HttpError(
              408,
              "hung_up",
              "the client closed its sending side, which gave up this request; a change may be saved in part. Keep the connection open until the reply has come")
          .response();

  private final Routes routes;
  private final Guard guard;
  private final Capacity capacity;
  private final ConnectionLimit.Guest guest;
  private final Presence presence;
  private final ReplyProbe probe;
  private final Supplier<EventLoop> seat;
  private final boolean secure;
  private final int maxBodyBytes;

  /** How many more bytes of bodies all connections together may hold. */
  private final AtomicLong room;

  /** The requests that have started, and behind them those that wait for their turn. */
  private final ArrayDeque<Exchange> started = new ArrayDeque<>();

  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>(1);
  private int waitingChanges;

  /** The request whose body is arriving; null while the rest of a refused one is skipped. */
  private @Nullable HttpRequest request;

  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  /** Those of the last request, if it was admitted and asked for nothing special. */
  private @Nullable HttpHeaders admittedHeaders;

  private @Nullable IdleStateHandler stalls;

  /** Whether the client holds its body back until it is told to go on. */
  private boolean owesContinue;

  /**
   * Whether a reply will close the connection. A later request could get none, so it must not run.
   */
  private boolean closing;

  /** The charged replies that the client has not yet read. */
  private int unsent;

  /** Those of them that must not go to a client which has hung up. */
  private int deliveries;

  /** The replies whose ends this thread has yet to be told of, sent or not. */
  private int awaited;

  private long requests;
  private long messages;
  private long repliedNanos = System.nanoTime();
  private boolean moving;
  private boolean hasPipelined;
  private boolean looksAgain;

  /** Whether it reads until the next reply, however many requests wait, to find a hang-up. */
  private boolean readsOn;

  /** Whether the client has closed its sending side, or more; and when that was found. */
  private boolean hasInputEnded;

  private long inputEndedNanos;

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
    this.presence = guest.presence;
    this.probe = new ReplyProbe(presence);
    this.routes = routes;
    this.guard = new Guard(options.security());
    this.maxBodyBytes = options.maxBodyBytes();
    this.secure = options.security().isPresent();
    this.room = room;
  }

  /** Its timers cost each read and write, so they start only once something could stall. */
  private IdleStateHandler watchStalls(ChannelHandlerContext context) {
    if (stalls == null) {
      stalls = new IdleStateHandler(true, STALL_SECONDS, STALL_SECONDS, 0, SECONDS);
      context.pipeline().addFirst(stalls);
    }
    return stalls;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      messages++;
      if (closing) return;
      if (message instanceof FullHttpRequest head && isRepeat(head)) {
        guest.busy();
        requests++;
        enqueue(context, head, EMPTY, true);
        return;
      }
      if (message instanceof HttpRequest head) begin(context, head);
      if (message instanceof HttpContent content && request != null) {
        gather(context, request, content);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  /** Only its target sets it apart from the last request, so nothing else is judged again. */
  @SuppressWarnings("ReferenceEquality") // The decoder shares them among GETs with no body.
  private boolean isRepeat(FullHttpRequest head) {
    return head.headers() == admittedHeaders && depth() == 0 && guard.admitsAgain(routes);
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    admittedHeaders = null;
    guest.busy();
    requests++;
    HttpError fault = HttpRules.fault(head);
    if (fault != null) {
      refuse(context, head, fault, false);
      return;
    }
    if (depth() > 0 && !capacity.hasRoomToPipeline(readsOn && depth() >= MAX_PIPELINED)) {
      // To stop reading would hide a hang-up from those that wait. Nothing after this one runs.
      refuse(context, head, HttpError.busy("too many requests are pipelined; retry soon"), false);
      return;
    }
    HttpRules.splitWholeUrl(head);
    HttpError refusal = guard.refusal(head, routes, context.channel(), depth() == 0 && unsent == 0);
    if (refusal == null) refusal = HttpRules.failedCondition(head);
    if (refusal == null && HttpUtil.getContentLength(head, 0L) > maxBodyBytes) refusal = tooLarge();
    boolean asksFirst = HttpUtil.is100ContinueExpected(head);
    if (refusal != null) {
      refuse(context, head, refusal, !asksFirst);
      return;
    }
    if (!asksFirst && HttpUtil.isKeepAlive(head)) admittedHeaders = head.headers();
    request = head;
    owesContinue = asksFirst;
    sayContinue(context);
  }

  /** It is a reply like any other, so it waits for those before it. */
  private void sayContinue(ChannelHandlerContext context) {
    if (owesContinue && depth() == 0 && ending == null) {
      owesContinue = false;
      watchStalls(context).resetReadTimeout();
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
      // One small body on each connection is little, and may be what settles a lease.
      boolean isSmall = depth() == 0 && body.size() <= maxBodyBytes / SMALL_BODY_PARTS;
      if (room.addAndGet(-bytes.readableBytes()) < 0 && !isSmall) {
        refuse(context, head, HttpError.busy("too many writes are in progress; retry soon"), true);
        return;
      }
    }
    if (!(content instanceof LastHttpContent)) return;
    enqueue(context, head, takeBody(), HttpUtil.isKeepAlive(head));
  }

  private void enqueue(
      ChannelHandlerContext context, HttpRequest head, byte[] whole, boolean keepAlive) {
    HttpCall.Caller caller = caller(context, head);
    enqueue(
        context,
        new Exchange(head, whole.length, caller, keepAlive, () -> answer(head, whole, caller)));
  }

  private CompletableFuture<Response> answer(
      HttpRequest head, byte[] whole, HttpCall.Caller caller) {
    // Some clients put the header on every request, even one that can have no body.
    boolean hasBody = whole.length > 0 || head.method().equals(HttpMethod.POST);
    return hasBody && GzipBody.isAnnouncedBy(head)
        ? new GzipBody(maxBodyBytes, room)
            .answer(whole, caller.thread(), plain -> routes.answer(head, plain, caller))
            .exceptionally(thrown -> routes.failure(head, thrown, caller))
        : routes.answer(head, whole, caller);
  }

  private HttpCall.Caller caller(ChannelHandlerContext context, HttpRequest head) {
    return new HttpCall.Caller(
        secure,
        guard.grant(),
        context.channel(),
        context.executor(),
        presence,
        presence.arrival(HttpRules.onlyReads(head)),
        new CompletableFuture<>(),
        new CompletableFuture<>(),
        new AtomicReference<>(),
        capacity,
        capacity.memory.open(Use.REPLIES),
        () -> catchUp(context));
  }

  /**
   * The end of the stream may lie behind requests that are being held back, and only reading them
   * shows it. Soon after another reply there is no need: a closed socket has answered that one with
   * a reset.
   */
  private void catchUp(ChannelHandlerContext context) {
    if (System.nanoTime() - repliedNanos > SILENCE_NANOS) {
      readsOn = true;
      pushBack(context);
      for (int i = 0; i < MAX_CATCH_UP_READS; i++) {
        long before = messages;
        if (!Sockets.readNow(context.channel()) || messages == before) break;
      }
      readsOn = false;
      pushBack(context);
    } else {
      var _ = Sockets.readNow(context.channel());
    }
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
    Response reply = routes.amended(head, error).response(capacity);
    enqueue(context, new Exchange(head, 0, caller(context, head), keepAlive, reply::now));
  }

  /** How many requests have been read, and have no reply yet. */
  private int depth() {
    return started.size() + waiting.size();
  }

  private void enqueue(ChannelHandlerContext context, Exchange exchange) {
    if (depth() > 0) {
      hasPipelined = true;
      watchIfProbed(context.channel());
      // One deep pipeline's bodies must not take the room of all others.
      exchange.pipelinedBytes =
          exchange.headBytes() + (depth() < MAX_PIPELINED ? 0 : exchange.bodyBytes);
      capacity.pipelinedBytes.addAndGet(exchange.pipelinedBytes);
    }
    waiting.add(exchange);
    if (!exchange.onlyReads()) waitingChanges++;
    closing |= !exchange.keepAlive;
    advance(context);
  }

  private Exchange dequeue(ArrayDeque<Exchange> from) {
    Exchange first = from.removeFirst();
    if (first.pipelinedBytes > 0) capacity.pipelinedBytes.addAndGet(-first.pipelinedBytes);
    return first;
  }

  /** Writes the replies that are ready, and starts the requests whose turn has come. */
  private void advance(ChannelHandlerContext context) {
    writeReady(context);
    while (isNextDue(context.channel()) && mayStart(waiting.getFirst())) {
      start(context, waiting.removeFirst());
      writeReady(context);
    }
    noteIfIdle();
    sayContinue(context);
    if (hasInputEnded) windUp(context);
    else pushBack(context);
  }

  private boolean mayStart(Exchange next) {
    if (!hasInputEnded) return next.onlyReads() || !next.caller.isInDoubt();
    return !next.caller.isGivenUp()
        && (next.onlyReads() || probe.hasFoundClientSince(inputEndedNanos));
  }

  private void endInput(ChannelHandlerContext context) {
    if (hasInputEnded) return;
    watchStalls(context);
    presence.noteHangUp();
    hasInputEnded = true;
    inputEndedNanos = System.nanoTime();
    closing = true;
    room.addAndGet(takeBody().length);
    if (deliveries > 0) {
      Sockets.closeNow(context.channel());
    } else {
      windUp(context);
    }
  }

  /**
   * A client that closes its sending side at once may still want its replies (RFC 9112, section
   * 9.6). The probe finds one that has closed more, so that its waits end.
   */
  private void windUp(ChannelHandlerContext context) {
    Exchange first = started.isEmpty() ? waiting.peekFirst() : started.getFirst();
    if (first != null && (ending != null || !first.caller.isGivenUp())) {
      lookAgain(context);
    } else if (ending == null) {
      abandonAll();
      Object last =
          first == null ? Unpooled.EMPTY_BUFFER : HttpRules.reply(first.request, HUNG_UP, false);
      var _ = context.writeAndFlush(last).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private boolean isNextDue(Channel channel) {
    if (waiting.isEmpty() || !channel.isActive() || !channel.isWritable()) return false;
    Exchange previous = started.isEmpty() ? ending : started.getLast();
    return previous == null
        || (previous.onlyReads()
            && waiting.getFirst().onlyReads()
            && started.size() < MAX_PIPELINED);
  }

  private void start(ChannelHandlerContext context, Exchange exchange) {
    started.add(exchange);
    if (!exchange.onlyReads()) waitingChanges--;
    CompletableFuture<Response> reply = exchange.start();
    watchIfProbed(context.channel());
    if (exchange.bodyBytes > 0) {
      var _ = reply.whenComplete((_, _) -> room.addAndGet(exchange.bodyBytes));
    }
    if (reply.isDone()) {
      exchange.settle();
      return;
    }
    awaited++;
    var _ =
        reply.whenCompleteAsync(
            (_, _) -> {
              // Other connections' work may have come between a delivery's last look and this.
              if (exchange.caller.sent().getNumberOfDependents() > 0) {
                var _ = Sockets.readNow(context.channel());
              }
              awaited--;
              exchange.settle();
              writeReady(context);
              // The next handler must not come between them either.
              if (!waiting.isEmpty()) context.flush();
              advance(context);
              flush(context);
            },
            context.executor());
  }

  private void watchIfProbed(Channel channel) {
    if (hasPipelined && channel.hasAttr(VanishedClients.PROBED))
      VanishedClients.OF_PROCESS.watch(channel);
  }

  private void writeReady(ChannelHandlerContext context) {
    while (ending == null && !started.isEmpty() && started.getFirst().isAnswered()) {
      if (hasInputEnded && started.getFirst().caller.isGivenUp()) return;
      write(context, dequeue(started));
    }
  }

  private void noteIfIdle() {
    if (depth() == 0 && request == null && unsent == 0) guest.idle();
  }

  private void write(ChannelHandlerContext context, Exchange exchange) {
    repliedNanos = System.nanoTime();
    presence.replied();
    readsOn = false;
    exchange.settle();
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
    boolean isDelivery = presence.needsClient(exchange.caller.arrival());
    watchStalls(context);
    unsent++;
    if (isDelivery) deliveries++;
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
          if (isDelivery) deliveries--;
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
    if (depth() > 0 || owesContinue || hasInputEnded) advanceSoon(context);
  }

  /** For events that come in the middle of a write. */
  private void advanceSoon(ChannelHandlerContext context) {
    awaited++;
    context
        .executor()
        .execute(() -> {
          awaited--;
          advance(context);
          flush(context);
        });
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
    if (tls == null) {
      var _ = channel.shutdownOutput();
    } else {
      // A client that closes with TLS's last words unread resets in place of acknowledging.
      Acknowledgement.afterLatest(
          channel,
          () -> {
            var _ = tls.closeOutbound().addListener(shutOutput);
          });
    }
    Runnable close =
        () -> {
          var _ = context.close();
        };
    var limit = context.executor().schedule(close, LINGER_SECONDS, SECONDS);
    var _ = channel.closeFuture().addListener(_ -> limit.cancel(false));
  }

  /**
   * Stops reading a client that sends faster than it is served. That hides its hang-up, so reading
   * goes on once a request depends on a client that has not been seen for a while.
   */
  private void pushBack(ChannelHandlerContext context) {
    boolean hasRoom = depth() < MAX_PIPELINED && context.channel().isWritable();
    boolean awaitsClient = isNextDue(context.channel());
    // While replies are backed up no change starts, and a closed socket fails their write.
    boolean hidesHangUp = !hasRoom && context.channel().isWritable();
    if (awaitsClient || (hidesHangUp && !readsOn && isAnyRunning())) {
      readsOn |= awaitsClient || presence.needsLook();
      lookAgain(context);
    }
    boolean probes = shouldProbe(context.channel());
    if (probes) lookAgain(context);
    presence.listen(hasRoom || (readsOn && !probes));
  }

  /**
   * A live client refills its socket as fast as it is read, until it would have to be refused. But
   * a probe cannot show that only the sending side has closed, so for changes it covers only a
   * short stall.
   */
  private boolean shouldProbe(Channel channel) {
    if (hasInputEnded) return depth() > 0 && ending == null && !probe.isSpent();
    return readsOn
        && depth() >= MAX_PIPELINED
        && !capacity.hasRoomToReadOn()
        && !closing
        && ending == null
        && !probe.isSpent()
        && (waitingChanges == 0 || !presence.hasStoodStill())
        && channel.isWritable();
  }

  private boolean isAnyRunning() {
    return !started.stream().allMatch(Exchange::isAnswered);
  }

  private void lookAgain(ChannelHandlerContext context) {
    if (looksAgain) return;
    looksAgain = true;
    Runnable look =
        () -> {
          looksAgain = false;
          if (shouldProbe(context.channel())) probe.send(context.pipeline());
          advance(context);
          flush(context);
        };
    var _ = context.executor().schedule(look, Rounds.TICK_NANOS, NANOSECONDS);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (request != null) watchStalls(context);
    flush(context);
  }

  private void flush(ChannelHandlerContext context) {
    context.flush();
    EventLoop wanted = seat.get();
    if (wanted != context.channel().eventLoop()
        && requests >= REQUESTS_BEFORE_MOVING
        && isAtRest(context.channel())) {
      if (stalls != null) context.pipeline().remove(stalls);
      stalls = null;
      moving = true;
      ConnectionMover.move(context.channel(), wanted, () -> moving = false);
    }
  }

  /** Whether nothing of this connection is left for its thread to do. */
  private boolean isAtRest(Channel channel) {
    return depth() == 0
        && request == null
        && awaited == 0
        && unsent == 0
        && !closing
        && !moving
        && !looksAgain
        && channel.isActive()
        && channel.bytesBeforeUnwritable() > channel.config().getWriteBufferHighWaterMark();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable() && !waiting.isEmpty()) {
      advanceSoon(context);
    } else {
      pushBack(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) endInput(context);
    if (!(event instanceof IdleStateEvent idle)) return;
    if (idle.state() == IdleState.WRITER_IDLE) {
      // A client that has stopped reading would keep its reply's memory. Only later events say
      // that not a byte has moved.
      if ((unsent > 0 || (hasInputEnded && depth() == 0)) && !idle.isFirst()) {
        var _ = context.close();
      }
    } else if (depth() == 0 && request != null) {
      // A few clients that died in mid-body would hold the room of all others.
      refuse(context, request, new HttpError(408, "timeout", "the body stopped arriving"), false);
      context.flush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    room.addAndGet(takeBody().length);
    abandonAll();
  }

  private void abandonAll() {
    while (!waiting.isEmpty()) room.addAndGet(dequeue(waiting).bodyBytes);
    while (!started.isEmpty()) dequeue(started).abandon();
  }

  /** Handlers' failures become replies, so this is a broken connection or a failed handshake. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
