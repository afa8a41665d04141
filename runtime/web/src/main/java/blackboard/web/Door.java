package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds a port's connections. When it is full, newcomers wait in the operating system's queue
 * while idle connections are closed: first those that never sent a request, then the longest idle.
 */
final class Door extends ChannelInboundHandlerAdapter {
  static final AttributeKey<Guest> GUEST = AttributeKey.valueOf(Door.class, "guest");

  /** A connection that was in use more lately may have its next request on the way. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private static final long RETRY_MILLIS = 20;

  /** One connection. Only its own thread writes to it. */
  static final class Guest {
    private static final long BUSY = Long.MAX_VALUE;

    private volatile long idleSinceNanos = System.nanoTime();
    private boolean used;

    void busy() {
      used = true;
      idleSinceNanos = BUSY;
    }

    void idle() {
      idleSinceNanos = System.nanoTime();
    }

    private long idleNanos() {
      long since = idleSinceNanos;
      return since == BUSY ? 0 : System.nanoTime() - since;
    }
  }

  private record Candidate(Channel channel, boolean used, long idleNanos) {
    static Candidate of(Channel channel) {
      Guest guest = channel.attr(GUEST).get();
      long idleNanos = guest.idleNanos();
      return new Candidate(channel, guest.used, idleNanos);
    }
  }

  private final Capacity capacity;
  private final Set<Channel> open = ConcurrentHashMap.newKeySet();
  private boolean paused;

  Door(Capacity capacity) {
    this.capacity = capacity;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    channel.attr(GUEST).set(new Guest());
    open.add(channel);
    capacity.connections.incrementAndGet();
    context.fireChannelRead(channel);
    var _ =
        channel
            .closeFuture()
            .addListener(_ -> {
              open.remove(channel);
              capacity.connections.decrementAndGet();
            });
    if (capacity.isFull()) {
      pause(context, open.size() + " is the most that fit; raise 'ulimit -n' or -Xmx");
    }
  }

  /** Most likely something else has used up the open files. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    pause(context, cause instanceof IOException ? cause.getMessage() + "" : cause.toString());
  }

  private void pause(ChannelHandlerContext context, String reason) {
    if (paused) return;
    paused = true;
    context.channel().config().setAutoRead(false);
    makeRoom(context);
    capacity.paused(reason);
  }

  private void makeRoom(ChannelHandlerContext context) {
    var _ = context.executor().schedule(() -> resume(context), RETRY_MILLIS, MILLISECONDS);
    open.stream()
        .map(Candidate::of)
        .filter(each -> each.idleNanos > IDLE_NANOS)
        .sorted(Comparator.comparing(Candidate::used).thenComparingLong(each -> -each.idleNanos))
        .limit(1 + open.size() / 16)
        .forEach(each -> each.channel.eventLoop().execute(() -> shed(each.channel)));
  }

  private void resume(ChannelHandlerContext context) {
    if (capacity.isFull() && context.channel().isOpen()) {
      makeRoom(context);
    } else {
      paused = false;
      context.channel().config().setAutoRead(true);
    }
  }

  private void shed(Channel channel) {
    if (channel.isOpen() && Candidate.of(channel).idleNanos > IDLE_NANOS) {
      capacity.shed.increment();
      var _ = channel.close();
    }
  }
}
