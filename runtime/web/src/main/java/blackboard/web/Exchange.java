package blackboard.web;

import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One request that has been read whole, until its reply is written. On its connection's thread. */
final class Exchange {
  private static final int OWN_BYTES = 1000;
  private static final int HEADER_BYTES = 120;

  /** A smaller reply fits the socket's buffer, or else stops the connection from being read. */
  private static final int CHARGED_BYTES = 16 << 10;

  private static final Response NO_MEMORY =
      HttpError.unavailable("the server ran out of memory; retry soon").response();

  final HttpRequest request;
  final int bodyBytes;
  final HttpCall.Caller caller;
  final boolean keepAlive;

  /** What it counts among the requests that wait behind others. */
  int pipelinedBytes;

  private Supplier<CompletableFuture<Response>> answer;
  private CompletableFuture<Response> reply = new CompletableFuture<>();
  private boolean settled;

  Exchange(
      HttpRequest request,
      int bodyBytes,
      HttpCall.Caller caller,
      boolean keepAlive,
      Supplier<CompletableFuture<Response>> answer) {
    this.request = request;
    this.bodyBytes = bodyBytes;
    this.caller = caller;
    this.keepAlive = keepAlive;
    this.answer = answer;
  }

  boolean onlyReads() {
    return HttpRules.onlyReads(request);
  }

  /** The memory that it takes, apart from its body. */
  int headBytes() {
    return OWN_BYTES + request.uri().length() + headerBytes(request);
  }

  static int headerBytes(HttpRequest request) {
    int bytes = 0;
    for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  /** Runs its handler. */
  CompletableFuture<Response> start() {
    reply = answer.get();
    // The body's room is free once there is a reply, which may wait long to be written.
    answer = () -> reply;
    return reply;
  }

  boolean isAnswered() {
    return reply.isDone();
  }

  /** Routes turns failures into replies, unless even that fails, for want of memory. */
  Response response() {
    return reply.isCompletedExceptionally() ? NO_MEMORY : reply.join();
  }

  /** Charges for a reply that is built, in place of all that building it took. */
  void settle() {
    if (settled) return;
    settled = true;
    if (response().rest() != null && !caller.abandoned().isDone()) return;
    int bytes = caller.abandoned().isDone() ? 0 : response().body().length;
    caller.charge().set(bytes < CHARGED_BYTES ? 0 : bytes);
  }

  void abandon() {
    caller.abandoned().complete(true);
    if (settled) caller.charge().close();
  }
}
