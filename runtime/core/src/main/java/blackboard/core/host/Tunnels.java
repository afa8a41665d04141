package blackboard.core.host;

import blackboard.core.access.Login;
import blackboard.core.limits.Limits;
import blackboard.core.mesh.Loop;
import blackboard.wire.Network;
import blackboard.wire.Network.Connection;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes clients' connections on to nodes that they cannot reach themselves. Frames are copied
 * unread, a side that is not read holds up the other, and when one closes both do.
 */
final class Tunnels {
  private static final int WINDOW_BYTES = 64 << 10;
  private static final int LEAST_TUNNELS = 32;
  private static final long LEAST_QUEUED_BYTES = 16 << 20;
  private static final int RECHECK_MILLIS = 2;

  /** A connection that is not read cannot be seen to close. Its client has given up by now. */
  private static final long STALL_NANOS = 10_000_000_000L;

  private final Loop loop;
  private final Limits limits;
  private final Map<Connection, Tunnel> byClient = new LinkedHashMap<>();

  /** Hears of each client's connection that this closes. */
  private final Consumer<Connection> hungUp;

  Tunnels(Loop loop, Limits limits, Consumer<Connection> hungUp) {
    this.hungUp = hungUp;
    this.loop = loop;
    this.limits = limits;
  }

  /** This node dials with its own key, so a client that has only a token must be said to. */
  void open(Connection client, String address, @Nullable Login login) {
    if (byClient.size() >= Math.max(LEAST_TUNNELS, limits.queueBytes() / WINDOW_BYTES)) {
      client.close();
      hungUp.accept(client);
    } else {
      byClient.put(client, new Tunnel(client, address, login));
    }
  }

  /** Passes a client's frame on, and says whether its connection is a tunnel. */
  boolean frame(Connection from, ByteBuffer frame) {
    Tunnel tunnel = byClient.isEmpty() ? null : byClient.get(from);
    if (tunnel != null) {
      tunnel.out.pass(frame);
    }
    return tunnel != null;
  }

  void closed(Connection client) {
    Tunnel tunnel = byClient.get(client);
    if (tunnel != null) {
      tunnel.close();
    }
  }

  void close() {
    List.copyOf(byClient.values()).forEach(Tunnel::close);
  }

  /** A frame may be far larger than the window, so all but a lone one share a bound. */
  private void shed() {
    long queuedBytes = byClient.values().stream().mapToLong(Tunnel::queuedBytes).sum();
    if (queuedBytes > Math.max(LEAST_QUEUED_BYTES, limits.queueBytes())) {
      byClient.values().stream()
          .filter(tunnel -> tunnel.queuedBytes() < queuedBytes)
          .max(Comparator.comparingLong(Tunnel::queuedBytes))
          .ifPresent(Tunnel::close);
    }
  }

  private final class Tunnel implements Network.Receiver {
    private final Connection client;
    private final Connection far;
    private final Flow out;
    private final Flow back;
    private boolean open = true;

    Tunnel(Connection client, String address, @Nullable Login login) {
      this.client = client;
      far = loop.network().connect(address, this);
      far.discardOnClose();
      if (login != null) far.send(login.openingFrame());
      out = new Flow(client, far);
      back = new Flow(far, client);
    }

    @Override
    public void frame(Connection from, ByteBuffer frame) {
      back.pass(frame);
    }

    @Override
    public void closed(Connection connection, String reason) {
      close();
    }

    long queuedBytes() {
      return client.queuedBytes() + far.queuedBytes();
    }

    void close() {
      open = false;
      byClient.remove(client);
      client.close();
      hungUp.accept(client);
      far.close();
    }

    private final class Flow {
      private final Connection from;
      private final Connection to;
      private boolean paused;

      Flow(Connection from, Connection to) {
        this.from = from;
        this.to = to;
      }

      void pass(ByteBuffer frame) {
        byte[] copy = new byte[frame.remaining()];
        frame.get(copy);
        to.send(copy);
        if (!paused && to.queuedBytes() > WINDOW_BYTES) {
          paused = true;
          from.setReading(false);
          recheck(to.queuedBytes(), loop.nanos());
          shed();
        }
      }

      private void recheck(long lastBytes, long movedNanos) {
        long bytes = to.queuedBytes();
        long sinceNanos = bytes < lastBytes ? loop.nanos() : movedNanos;
        if (!open) {
          return;
        }
        if (bytes <= WINDOW_BYTES) {
          paused = false;
          from.setReading(true);
        } else if (loop.nanos() - sinceNanos > STALL_NANOS) {
          close();
        } else {
          loop.schedule(RECHECK_MILLIS, () -> recheck(bytes, sinceNanos));
        }
      }
    }
  }
}
