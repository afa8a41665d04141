package blackboard.net;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The connections that a port has accepted, other than those of peers. Past their bound the idle
 * ones are closed. If none is idle, a newcomer may still show that it is a peer, and is otherwise
 * closed at its first frame. On the loop thread.
 */
final class Callers {
  /** A client with a call open pings five times a second. */
  private static final long IDLE_NANOS = 2_000_000_000L;

  /** How many may be connected past the bound until they have said who they are. */
  private static final int STRANGERS = 16;

  private final NioNetwork network;
  private final IntPredicate isFull;
  private final Notice notice;
  private final Set<NioConnection> all = new HashSet<>();
  private int strangers;

  Callers(NioNetwork network, IntPredicate isFull, Consumer<String> log) {
    this.network = network;
    this.isFull = isFull;
    this.notice = new Notice(log);
  }

  /** Closes idle connections if need be, and says whether another may be accepted. */
  boolean makeRoom() {
    if (!isFull.test(all.size())) return true;
    notice.give(
        "its port has all the %d clients that it can hold, so idle ones are closed and new ones may be refused; raise 'ulimit -n' or -Xmx"
            .formatted(all.size()));
    long now = network.nanos();
    List<NioConnection> idle =
        all.stream()
            .filter(each -> each.idleNanos(now) > IDLE_NANOS)
            .sorted(Comparator.comparingLong(each -> -each.idleNanos(now)))
            .limit(STRANGERS + all.size() / 16)
            .toList();
    idle.forEach(each -> each.fail("it was idle, and the port is full"));
    return !isFull.test(all.size() - STRANGERS);
  }

  void add(NioConnection connection) {
    all.add(connection);
    strangers++;
  }

  /** Notes a caller's first frame, and says whether it may stay. */
  boolean introduce(NioConnection connection) {
    strangers--;
    return !all.contains(connection) || !isFull.test(all.size() - strangers - 1);
  }

  void remove(NioConnection connection) {
    all.remove(connection);
  }

  void strangerLeft() {
    strangers--;
  }
}
