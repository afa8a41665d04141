package blackboard.client.transport;

import blackboard.wire.Network;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps changes in line while their connection has much left to send. A copy's life begins when it
 * is made, so one that waited in the connection's own queue would end there. On the loop thread.
 */
final class Backlogs {
  /** A change that has yet to make its next copy. */
  interface Waiter {
    /** Its turn has come, or its node has been given up. */
    void send();

    /** Lets it see to its time and its leader, and returns whether it still waits. */
    boolean review();
  }

  /** A connection with no more than this to send takes another copy. */
  private static final long ROOM_BYTES = 256 << 10;

  private static final long REVIEW_NANOS = 50_000_000;

  private final Network network;
  private final NodeConnections links;
  private final Map<String, Line> lines = new HashMap<>();

  Backlogs(Network network, NodeConnections links) {
    this.network = network;
    this.links = links;
  }

  /** Whether a change for this node must wait. */
  boolean existsFor(String address) {
    return lines.containsKey(address) || !hasRoom(address);
  }

  void add(String address, Waiter waiter) {
    Line line = lines.get(address);
    if (line == null) {
      line = new Line(address);
      lines.put(address, line);
      network.schedule(0, line::advance);
    }
    line.waiters.add(waiter);
  }

  private boolean hasRoom(String address) {
    return links.unsentBytes(address) <= ROOM_BYTES;
  }

  private final class Line {
    private final String address;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long reviewedNanos = network.nanos();

    Line(String address) {
      this.address = address;
    }

    void advance() {
      if (network.nanos() - reviewedNanos >= REVIEW_NANOS) {
        reviewedNanos = network.nanos();
        List<Waiter> all = List.copyOf(waiters);
        waiters.clear();
        all.reversed().stream().filter(Waiter::review).forEach(waiters::addFirst);
      }
      boolean moves = hasRoom(address);
      while (!waiters.isEmpty() && hasRoom(address)) waiters.remove().send();
      if (waiters.isEmpty()) {
        lines.remove(address);
      } else {
        // A fast connection has sent all by the next turn, and must not stand idle until a timer.
        network.schedule(moves ? 0 : 1, this::advance);
      }
    }
  }
}
