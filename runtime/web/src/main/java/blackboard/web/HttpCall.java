package blackboard.web;

import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.memory.Charge;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** One request, with its whole body. Accessors throw {@link HttpError} for a malformed value. */
public final class HttpCall {
  private static final int MAX_KEY_LENGTH = 255;
  private static final int UNANSWERED_PROBES = 2;
  private static final int LOOKS_PER_STALL = 10;

  /** No longer than a node goes on trying a change for its caller. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(8);

  /**
   * The connection that a request came on, and the request's charge.
   *
   * @param grant null if it has no token, which only some routes allow
   * @param abandoned completes if its client hangs up before its reply is written
   * @param lastWord if it is set, it is asked whether the reply's end may be sent
   * @param catchUp on the connection's thread, finds a hang-up that a write would not show
   */
  record Caller(
      boolean secure,
      @Nullable Grant grant,
      Channel channel,
      Executor thread,
      Presence presence,
      Presence.Arrival arrival,
      CompletableFuture<Boolean> abandoned,
      CompletableFuture<Boolean> sent,
      AtomicReference<@Nullable Supplier<CompletableFuture<Boolean>>> lastWord,
      Capacity capacity,
      Charge charge,
      Runnable catchUp) {
    boolean isInDoubt() {
      return presence.isInDoubt(arrival);
    }

    boolean isGivenUp() {
      return presence.hasGivenUp(arrival);
    }

    void requireTimely() {
      if (presence.pausedNanos(arrival) > MAX_PAUSE.toNanos()) {
        throw HttpError.unavailable("this server was paused while the request waited; retry");
      }
    }
  }

  private final HttpRequest request;
  final Target target;
  private final Map<String, String> pathValues;
  private final byte[] body;
  private final Caller caller;

  HttpCall(
      HttpRequest request,
      Target target,
      Map<String, String> pathValues,
      byte[] body,
      Caller caller) {
    this.request = request;
    this.target = target;
    this.pathValues = pathValues;
    this.body = body;
    this.caller = caller;
  }

  /** The scheme and host by which the client reached this server, or nothing if it named none. */
  public String origin() {
    return header("host").map(host -> (caller.secure() ? "https://" : "http://") + host).orElse("");
  }

  /** Who calls. It is empty only for a route that needs no token. */
  public Optional<Grant> grant() {
    return Optional.ofNullable(caller.grant());
  }

  /** The token that it came with, for a handler that acts in its caller's name. */
  public String token() {
    return Guard.token(header("authorization").orElse(""));
  }

  /** Who asks for what, and from where, for a log. */
  public String describe() {
    return "%s at %s asks over HTTP: %s %s"
        .formatted(
            grant().map(Grant::holder).orElse("anyone"),
            caller.channel().remoteAddress(),
            request.method(),
            rawPath().replaceAll("\\p{Cc}", "?"));
  }

  void require(Need need, String space) {
    Grant grant = caller.grant();
    if (grant == null ? need != Need.NO_TOKEN : !grant.allows(need, space)) {
      throw HttpError.forbidden(grant == null ? "this needs a token" : grant.refusal(need, space));
    }
  }

  /** The thread that serves this request's connection. */
  public Executor executor() {
    return caller.thread();
  }

  public boolean isPost() {
    return request.method().equals(HttpMethod.POST);
  }

  /** The path as it was sent, without the query. */
  public String rawPath() {
    return target.path();
  }

  /** The path and the query, as they were sent. */
  public String rawTarget() {
    return target.text;
  }

  /** The same call with another query, for an API whose paths may hold a question mark. */
  public HttpCall withQuery(String query) {
    return new HttpCall(request, new Target(rawPath() + "?" + query), pathValues, body, caller);
  }

  /** The segment that matched {@code {name}} in the route. */
  public String path(String name) {
    String value = pathValues.get(name);
    if (value == null) throw new IllegalArgumentException("the route has no {" + name + "}");
    return value;
  }

  /** All query parameters, in the order they were sent. */
  public Map<String, List<String>> parameters() {
    return target.parameters();
  }

  public Optional<String> query(String name) {
    return Optional.ofNullable(target.value(name));
  }

  /** A whole-number parameter between two inclusive bounds. */
  public OptionalLong number(String name, long least, long most) {
    Optional<String> text = query(name);
    if (text.isEmpty()) return OptionalLong.empty();
    try {
      long value = Long.parseLong(text.get());
      if (value >= least && value <= most) return OptionalLong.of(value);
    } catch (NumberFormatException _) {
      // Gets the same advice as a number out of range.
    }
    throw HttpError.badRequest(
        "%s must be a whole number from %d to %d, not '%s'"
            .formatted(name, least, most, text.get()));
  }

  /** A parameter that is {@code true} or {@code false}; false when absent. */
  public boolean flag(String name) {
    return switch (query(name).orElse("false")) {
      case "true" -> true;
      case "false" -> false;
      default -> throw HttpError.badRequest(name + " must be true or false");
    };
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(request.headers().get(name));
  }

  /** The memory that its headers take. */
  public int headerBytes() {
    return Exchange.headerBytes(request);
  }

  public Optional<String> idempotencyKey() {
    Optional<String> key = header("idempotency-key");
    if (key.isPresent() && (key.get().isEmpty() || key.get().length() > MAX_KEY_LENGTH)) {
      throw HttpError.badRequest("an Idempotency-Key has 1 to " + MAX_KEY_LENGTH + " characters");
    }
    return key;
  }

  /**
   * Throws a 503 if the process has been paused for long since the request may have arrived. That
   * is checked before any handler but a GET's starts, and must be again where a change sets out
   * later.
   */
  public void requireTimely() {
    caller.requireTimely();
  }

  /**
   * Whether the client has hung up, and may have waited for the reply first. It may have gone on
   * elsewhere, so its change must not be sent any more. Any thread may ask.
   */
  public boolean isGivenUp() {
    return caller.isGivenUp();
  }

  /**
   * Whether a hang-up may lie unread, as after a pause or while the connection's thread is busy.
   * The change must wait until that is known. Any thread may ask, and does so before {@link
   * #isGivenUp}.
   */
  public boolean isInDoubt() {
    return caller.isInDoubt();
  }

  public boolean isOnItsThread() {
    return caller.channel().eventLoop().inEventLoop();
  }

  /** Runs a task on the connection's thread, once that has been round its sockets again. */
  public Executor afterNextRound() {
    EventLoop thread = caller.channel().eventLoop();
    return task -> {
      var _ = thread.schedule(task, 0, TimeUnit.NANOSECONDS);
    };
  }

  public byte[] body() {
    return body;
  }

  /**
   * What building the reply is charged to. Once it is built the charge becomes its size, until it
   * has been sent.
   */
  public Charge charge() {
    return caller.charge();
  }

  /** Waits in line until so many bytes are added to {@link #charge}, or fails with a 429. */
  public CompletableFuture<Void> reserve(long bytes, Duration patience) {
    return caller.capacity().line.enter(caller.charge(), bytes, caller, patience);
  }

  /** Runs an action if the client hangs up before it has its reply. */
  public void onAbandoned(Runnable action) {
    var _ = caller.abandoned().thenRun(action);
  }

  /** Cancels a wait when its client hangs up, so that it keeps no place and takes nothing. */
  public <T> CompletableFuture<T> whileConnected(CompletableFuture<T> wait) {
    if (!wait.isDone()) onAbandoned(() -> wait.cancel(false));
    return wait;
  }

  /** Says once whether the whole reply was written. */
  public void whenSent(Consumer<Boolean> wasSent) {
    var _ = caller.sent().thenAccept(wasSent);
    onAbandoned(() -> caller.sent().complete(false));
  }

  /**
   * Gives a reply that must not be lost, and later says once whether all of it went to a client
   * that was still there. A write to a client that has hung up succeeds, so what that client has
   * sent is read first.
   */
  public CompletableFuture<Response> deliver(Response reply, Consumer<Boolean> wasSent) {
    caller.presence().requireClientFor(caller.arrival());
    whenSent(wasSent);
    return CompletableFuture.supplyAsync(
        () -> {
          caller.catchUp().run();
          return reply;
        },
        caller.thread());
  }

  /**
   * From a {@link #deliver} that has just said "sent": completes with true once the client's
   * machine has the reply, and with false if that will never be known.
   */
  public CompletableFuture<Boolean> whenAcknowledged() {
    return Acknowledgement.of(caller.channel());
  }

  /**
   * Has a {@link #deliver} ask once, on the connection's thread, when only a little of its reply is
   * left to send. Without a yes it is broken off, and its client has no whole reply.
   */
  public void askBeforeEnd(Supplier<CompletableFuture<Boolean>> mayEnd) {
    caller.lastWord().set(mayEnd);
  }

  /** Runs an action on the connection's thread, unless a {@link #deliver} has ended by then. */
  public void unlessSentIn(Duration time, Runnable action) {
    var timer = caller.channel().eventLoop().schedule(action, time.toNanos(), TimeUnit.NANOSECONDS);
    var _ = caller.sent().thenRun(() -> timer.cancel(false));
  }

  /** Breaks a {@link #deliver} off, which then says that the reply was not sent. */
  public void hangUpUnlessSentIn(Duration time) {
    unlessSentIn(time, () -> Sockets.closeNow(caller.channel()));
  }

  /** The same, but only once the client has accepted not a byte for so long. */
  public void hangUpIfStalledFor(Duration time) {
    Channel channel = caller.channel();
    Runnable look =
        new Runnable() {
          private long unsentBytes = -1;
          private int stalledLooks;

          @Override
          public void run() {
            long before = unsentBytes;
            unsentBytes = Sockets.writeNow(channel);
            // With nothing unsent, it is the client that waits.
            stalledLooks = unsentBytes > 0 && unsentBytes == before ? stalledLooks + 1 : 0;
            if (stalledLooks >= LOOKS_PER_STALL && !caller.sent().isDone()) {
              Sockets.closeNow(channel);
            }
          }
        };
    long nanos = time.toNanos() / LOOKS_PER_STALL;
    var looks =
        channel.eventLoop().scheduleWithFixedDelay(look, nanos, nanos, TimeUnit.NANOSECONDS);
    var _ = caller.sent().thenRun(() -> looks.cancel(false));
  }

  /**
   * Has TCP ask after the client each second, since HTTP cannot. A machine that dies without a word
   * then counts as having hung up within 3 s, and so does one that closes its sending side, however
   * soon.
   */
  public void probeClient() {
    caller.presence().requireClientFor(caller.arrival());
    if (caller.channel().attr(VanishedClients.PROBED).getAndSet(true) != null) return;
    var config = caller.channel().config();
    try {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), 1);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), 1);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), UNANSWERED_PROBES);
    } catch (ChannelException _) {
      // It has hung up already, which onAbandoned tells.
    }
  }
}
