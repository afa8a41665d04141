package blackboard.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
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

  private static final AttributeKey<CompletableFuture<Boolean>> LATEST =
      AttributeKey.valueOf(Acknowledgement.class, "latest");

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

  /** On the channel's thread. False if it will never be known, as when the socket has closed. */
  static CompletableFuture<Boolean> of(Channel channel) {
    return HeldSocket.of(channel)
        .map(socket -> {
          var wait = new Acknowledgement(channel, socket);
          channel.attr(LATEST).set(wait.result);
          wait.judge(wait.first);
          return wait.result;
        })
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Runs an action on the channel's thread, once its latest reply awaits no acknowledgement. */
  static void afterLatest(Channel channel, Runnable action) {
    CompletableFuture<Boolean> latest = channel.attr(LATEST).get();
    if (latest == null || latest.isDone()) {
      action.run();
    } else {
      var _ = latest.thenRunAsync(action, channel.eventLoop());
    }
  }

  private void judge(HeldSocket.Counters now) {
    if (now.openBytes() == 0
        || now.acknowledgedBytes() >= first.acknowledgedBytes() + first.openBytes()) {
      end(true);
    } else if (now.isBroken()) {
      // A firewall that has forgotten the connection resets it just as a client may after reading.
      end(false);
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
