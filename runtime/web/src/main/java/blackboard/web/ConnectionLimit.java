package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Bounds a port's connections. When it is full, newcomers wait in the operating system's queue
 * while idle connections are closed: first those that never sent a request, then the longest idle.
 */
final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  static final AttributeKey<Guest> GUEST = AttributeKey.valueOf(ConnectionLimit.class, "guest");

  /** A connection that was in use more lately may have its next request on the way. */
  private static final long IDLE_NANOS = 1_000_000_000;

  private static final long RETRY_MILLIS = 20;

  /** One connection. Only its own thread writes to it. */
  static final class Guest {
    private static final long BUSY = Long.MAX_VALUE;

    private volatile long idleSinceNanos = System.nanoTime();
    private boolean used;

    final Presence presence;

    /** Whether its thread has yet to get to that errand. A slow one must not be sent more. */
    private final AtomicBoolean shedding = new AtomicBoolean();

    Guest(Presence presence) {
      this.presence = presence;
    }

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

  private final Function<EventLoop, Rounds> roundsOf;
  private final LongSupplier clock;
  private final ProcessFreezes pauses;
  private final Inbox queue;

  ConnectionLimit(
      Channel listener,
      Capacity capacity,
      Function<EventLoop, Rounds> roundsOf,
      LongSupplier clock) {
    this.capacity = capacity;
    this.roundsOf = roundsOf;
    this.clock = clock;
    pauses = new ProcessFreezes(clock);
    queue = new Inbox(listener, roundsOf, clock, clock.getAsLong());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    queue.joinThread();
    context.fireChannelActive();
    beat(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    queue.leaveThread();
    context.fireChannelInactive();
  }

  private void beat(Channel listener) {
    pauses.beat();
    if (listener.isOpen() || !open.isEmpty()) {
      var _ =
          listener
              .eventLoop()
              .schedule(() -> beat(listener), ProcessFreezes.BEAT_MILLIS, MILLISECONDS);
    }
  }

  private static void send(Channel channel, AtomicBoolean sent, Runnable errand) {
    EventLoop thread = channel.eventLoop();
    if (sent.compareAndSet(false, true)) {
      thread.execute(() -> {
        sent.set(false);
        errand.run();
      });
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object connection) {
    Channel channel = (Channel) connection;
    // Its request, and its hang-up too, may have waited in the queue with it.
    var inbox = new Inbox(channel, roundsOf, clock, queue.touch());
    var presence = new Presence(inbox, pauses, clock);
    channel.attr(GUEST).set(new Guest(presence));
    channel.pipeline().addFirst(presence);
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
    queue.listen(false);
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
        .forEach(each ->
            send(each.channel, each.channel.attr(GUEST).get().shedding, () -> shed(each.channel)));
  }

  private void resume(ChannelHandlerContext context) {
    if (capacity.isFull() && context.channel().isOpen()) {
      makeRoom(context);
    } else {
      paused = false;
      queue.listen(true);
    }
  }

  private void shed(Channel channel) {
    if (channel.isOpen() && Candidate.of(channel).idleNanos > IDLE_NANOS) {
      capacity.shed.increment();
      var _ = channel.close();
    }
  }
}
