package blackboard.web;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When a socket, or a port's queue of connections, was last known to hold nothing. HTTP does not
 * say when a request was sent, so that is the only bound on the age of what is read next. Only the
 * socket's thread changes it.
 */
final class Inbox {
  private final Channel channel;
  private final Function<EventLoop, Rounds> roundsOf;
  private final LongSupplier clock;

  /** Null while no thread has the socket. */
  private @Nullable Rounds rounds;

  private boolean isListening = true;
  private long emptyNanos;

  /** Only a sweep that began later shows that the socket was empty. */
  private long touchedNanos;

  Inbox(
      Channel channel, Function<EventLoop, Rounds> roundsOf, LongSupplier clock, long emptyNanos) {
    this.channel = channel;
    this.roundsOf = roundsOf;
    this.clock = clock;
    this.emptyNanos = emptyNanos;
  }

  synchronized long emptyNanos() {
    return quietNanos() > 0 ? touchedNanos + quietNanos() : emptyNanos;
  }

  /** For how long since its last read it is known to have held nothing, not even a hang-up. */
  synchronized long quietNanos() {
    return isListening && rounds != null ? Math.max(0, rounds.sweptNanos() - touchedNanos) : 0;
  }

  /** Notes a read, and gives the earliest time at which what it found can have come. */
  synchronized long touch() {
    emptyNanos = emptyNanos();
    touchedNanos = clock.getAsLong();
    return emptyNanos;
  }

  /** This round's reads have left no bytes, though a hang-up may lie behind them. */
  synchronized void drained() {
    if (isListening && rounds != null) emptyNanos = rounds.begunNanos();
  }

  /** Starts or stops reading. */
  void listen(boolean wanted) {
    synchronized (this) {
      if (isListening == wanted) return;
      var _ = touch();
      isListening = wanted;
    }
    channel.config().setAutoRead(wanted);
  }

  synchronized void joinThread() {
    var _ = touch();
    rounds = roundsOf.apply(channel.eventLoop());
    rounds.addSocket(channel.eventLoop());
  }

  synchronized void leaveThread() {
    var _ = touch();
    if (rounds != null) rounds.removeSocket();
    rounds = null;
  }
}
