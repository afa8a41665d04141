package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Waits until a client's machine has all that was written to it. A socket accepts megabytes for a
 * client that has died or is cut off.
 */
final class Acknowledgement {
  private static final long LONGEST_GAP_MILLIS = 250;

  /** A socket's own timeout is a quarter of an hour, for which no descriptor should be held. */
  private static final long AFTER_CLOSE_MILLIS = 10_000;

  private static final ScheduledExecutorService LOOKS =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("acknowledgements").daemon().factory());

  private final Channel channel;
  private final HeldSocket socket;
  private final HeldSocket.Counters first;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private long waitedMillis;
  private long closedMillis;

  private Acknowledgement(Channel channel, HeldSocket socket) {
    this.channel = channel;
    this.socket = socket;
    first = socket.counters();
  }

  /**
   * On the channel's thread. False if it will never be known; true at once if it cannot be seen.
   */
  static CompletableFuture<Boolean> of(Channel channel) {
    return HeldSocket.of(channel)
        .map(socket -> {
          var wait = new Acknowledgement(channel, socket);
          wait.judge(wait.first);
          return wait.result;
        })
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  private void judge(HeldSocket.Counters now) {
    if (now.openBytes() == 0
        || now.acknowledgedBytes() >= first.acknowledgedBytes() + first.openBytes()) {
      end(true);
    } else if (now.isBroken()) {
      // A client that reads its reply and closes, with TLS's last words unread, resets in place of
      // acknowledging. One that was cut off has had the reply sent to it again.
      end(
          now.unsentBytes() == 0
              && now.retransmissions() == first.retransmissions()
              && waitedMillis < 2 * LONGEST_GAP_MILLIS);
    } else if (closedMillis >= AFTER_CLOSE_MILLIS) {
      end(false);
    } else {
      long gapMillis = Math.clamp(waitedMillis / 4, 1, LONGEST_GAP_MILLIS);
      waitedMillis += gapMillis;
      if (!channel.isOpen()) {
        socket.endOutput();
        closedMillis += gapMillis;
      }
      var _ = LOOKS.schedule(() -> judge(socket.counters()), gapMillis, MILLISECONDS);
    }
  }

  private void end(boolean hasArrived) {
    socket.close();
    result.complete(hasArrived);
  }
}
