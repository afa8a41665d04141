package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a connection's client is still there. One that has left may have gone on elsewhere, so a
 * change is sent only for a client that was seen a moment ago, or that never meant to wait. It goes
 * by what the socket showed, and so need not know what held a request up. See
 * journal/callers-that-have-left.md.
 */
final class Presence extends ChannelInboundHandlerAdapter {
  /** A client that hangs up sooner than this has sent its request without meaning to wait. */
  private static final long NO_WAIT_NANOS = 100_000_000;

  /** What an idle thread reads at once may seem a tick old. */
  private static final long PROMPT_NANOS = NO_WAIT_NANOS + Rounds.TICK_NANOS;

  /** Changes are sent for so long after their client was last seen. */
  private static final long TRUST_NANOS = 250_000_000;

  /** After so long, only reading the socket shows that the client is still there. */
  private static final long ABSENT_NANOS = 2_000_000_000;

  /** A socket that held so much may have been full, with more held back at the client's end. */
  private static final int BACKLOG_BYTES = 32 << 10;

  /** The rest of a backlog has come once the socket stays empty for so long. */
  private static final long BACKLOG_QUIET_NANOS = 100_000_000;

  /** A client that sends without a break is never quiet, and must be served too. */
  private static final long BACKLOG_WAIT_NANOS = 1_000_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** A request's last byte came between these times. */
  record Arrival(long earliestNanos, long readNanos, boolean onlyReads) {}

  private final Inbox inbox;
  private final ProcessFreezes pauses;
  private final LongSupplier clock;

  /** No hang-up had come by this time. */
  private long seenNanos;

  /** The socket was found empty at this time, so not even the sending side had been closed. */
  private long openNanos;

  /** Replies have flowed until this time, with no long gap since the client was seen. */
  private long flowedNanos;

  private long hungUpNanos = NEVER;
  private boolean isClosed;

  /** The request that any hang-up gives up, however prompt. */
  private @Nullable Arrival needsClient;

  // The reads of one turn, and the earliest time at which their bytes can have been sent.
  private int reads;
  private long readBytes;
  private long earliestNanos;

  // What follows a backlog is as old as that, until a closed socket would have refused a reply.
  private long backlogSinceNanos = NEVER;
  private long backlogFoundNanos;
  private long backlogAnsweredNanos = NEVER;

  Presence(Inbox inbox, ProcessFreezes pauses, LongSupplier clock) {
    this.inbox = inbox;
    this.pauses = pauses;
    this.clock = clock;
    seenNanos = inbox.emptyNanos();
    earliestNanos = seenNanos;
    flowedNanos = seenNanos;
    openNanos = seenNanos;
  }

  /** Dates the request that has just been read. */
  synchronized Arrival arrival(boolean onlyReads) {
    return new Arrival(Math.min(earliestNanos, backlogSinceNanos), clock.getAsLong(), onlyReads);
  }

  /**
   * Whether the client has hung up, and may have waited for this request's reply before that. A
   * read can overwrite nothing, so for that it must be known to have waited, or to have left.
   */
  synchronized boolean hasGivenUp(Arrival request) {
    if (hungUpNanos == NEVER) return false;
    if (request == needsClient) return true;
    if (request.onlyReads) return isClosed || openNanos - request.readNanos > NO_WAIT_NANOS;
    return hungUpNanos - request.readNanos > NO_WAIT_NANOS
        || (hungUpNanos - request.earliestNanos > PROMPT_NANOS && isLongAgo(request.earliestNanos));
  }

  /** A client that has closed only its sending side cannot be told from one that has left. */
  synchronized void requireClientFor(Arrival request) {
    needsClient = request;
  }

  synchronized boolean needsClient(Arrival request) {
    return request == needsClient;
  }

  /** Whether a hang-up may have lain unread behind this request for too long. */
  synchronized boolean isInDoubt(Arrival request) {
    long seen = seenNanos();
    return hungUpNanos == NEVER
        && isLongAgo(seen > request.readNanos ? seen : request.earliestNanos);
  }

  /** Whether the socket must be read, or else its requests will soon be in doubt. */
  synchronized boolean needsLook() {
    return isLongAgo(seenNanos() - 2 * Rounds.TICK_NANOS);
  }

  /** Whether the connection has long stood still, since its client was last seen. */
  synchronized boolean hasStoodStill() {
    return clock.getAsLong() - Math.max(seenNanos(), flowedNanos) > ABSENT_NANOS;
  }

  long pausedNanos(Arrival request) {
    return pauses.nanosSince(request.earliestNanos);
  }

  /**
   * A closed socket answers a reply with a reset, so a steady flow of replies shows the client to
   * be there even while it is not read. The first after a gap shows nothing.
   */
  synchronized void replied() {
    long now = clock.getAsLong();
    if (now - seenNanos() <= TRUST_NANOS) seenNanos = now;
    else if (!hasStoodStill()) flowedNanos = now;
    backlogAnsweredNanos = Math.min(backlogAnsweredNanos, now);
  }

  /**
   * What was sent at this time has drawn no reset. After a long standstill that is not enough, as
   * the client may have closed only its sending side.
   */
  synchronized void seenAt(long nanos) {
    if (!hasStoodStill()) seenNanos = Math.max(seenNanos, nanos);
  }

  /** Starts or stops reading. */
  void listen(boolean wanted) {
    if (!wanted) {
      var _ = seenNanos();
    }
    inbox.listen(wanted);
  }

  private boolean isLongAgo(long nanos) {
    return clock.getAsLong() - nanos > TRUST_NANOS;
  }

  private synchronized long seenNanos() {
    if (inbox.quietNanos() > (awaitsBacklog() ? BACKLOG_QUIET_NANOS : 0)) {
      seenNanos = Math.max(seenNanos, inbox.emptyNanos());
      if (hungUpNanos == NEVER) openNanos = inbox.emptyNanos();
    }
    return seenNanos;
  }

  private boolean awaitsBacklog() {
    return backlogSinceNanos != NEVER
        && seenNanos <= backlogFoundNanos
        && inbox.emptyNanos() - backlogFoundNanos < BACKLOG_WAIT_NANOS;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // Unlike channelInactive, this runs within the round that has read the hang-up.
    var _ = context.channel().closeFuture().addListener(_ -> noteClosed());
  }

  private synchronized void noteClosed() {
    noteHangUp();
    isClosed = true;
  }

  synchronized void noteHangUp() {
    var _ = seenNanos();
    hungUpNanos = Math.min(hungUpNanos, clock.getAsLong());
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    inbox.joinThread();
    context.fireChannelRegistered();
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    inbox.leaveThread();
    context.fireChannelUnregistered();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    noteRead(((ByteBuf) bytes).readableBytes());
    context.fireChannelRead(bytes);
  }

  private synchronized void noteRead(int bytes) {
    if (reads++ == 0) {
      var _ = seenNanos();
      earliestNanos = inbox.touch();
      if (!awaitsBacklog()) seenNanos = Math.max(seenNanos, earliestNanos);
      if (earliestNanos - TRUST_NANOS > backlogAnsweredNanos) backlogSinceNanos = NEVER;
    }
    readBytes += bytes;
    if (readBytes >= BACKLOG_BYTES && clock.getAsLong() - earliestNanos > PROMPT_NANOS) {
      backlogSinceNanos = Math.min(backlogSinceNanos, earliestNanos);
      backlogFoundNanos = clock.getAsLong();
      backlogAnsweredNanos = NEVER;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    noteEndOfReads(context.channel().config().isAutoRead());
    context.fireChannelReadComplete();
  }

  private synchronized void noteEndOfReads(boolean wouldReadMore) {
    if (wouldReadMore && reads < ReadBuffers.READS_AT_ONCE) {
      inbox.drained();
      readBytes = 0;
    }
    reads = 0;
  }
}
