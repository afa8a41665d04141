package blackboard.web;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Closes the pipelines of machines that have died without a word. TCP's own probes stop while any
 * reply is unacknowledged, so a take that waits behind one would stay for a quarter of an hour.
 */
final class VanishedClients {
  private static final long LOOK_MILLIS = 500;

  /** Marks a connection for which {@link HttpCall#probeClient} was called. */
  static final AttributeKey<Boolean> PROBED = AttributeKey.valueOf("probed");

  static final VanishedClients OF_PROCESS = new VanishedClients(TcpTable::unanswered).started();

  private final Set<Channel> watched = ConcurrentHashMap.newKeySet();
  private final Supplier<Set<TcpTable.Ends>> unanswered;

  VanishedClients(Supplier<Set<TcpTable.Ends>> unanswered) {
    this.unanswered = unanswered;
  }

  private VanishedClients started() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())
            .scheduleWithFixedDelay(this::look, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    return this;
  }

  void watch(Channel channel) {
    if (watched.add(channel)) {
      var _ = channel.closeFuture().addListener(_ -> watched.remove(channel));
    }
  }

  void look() {
    if (watched.isEmpty()) return;
    Set<TcpTable.Ends> lost = unanswered.get();
    for (Channel channel : watched) {
      if (lost.contains(new TcpTable.Ends(channel.localAddress(), channel.remoteAddress()))) {
        channel.eventLoop().execute(() -> Sockets.closeNow(channel));
      }
    }
  }
}
