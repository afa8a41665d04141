package blackboard.core.agent;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.wire.Group;
import blackboard.wire.Network;
import java.util.List;

/** Hands a node's leads over before it stops, so that no group has to find it dead and elect. */
final class Farewell {
  private static final long LOOK_MILLIS = 5;

  /** A service manager kills what does not stop, and an election is the worst that follows. */
  private static final long PATIENCE_NANOS = 3_000_000_000L;

  /** Time for the announcement, redirects and mail that is passing through to leave the node. */
  private static final long LINGER_MILLIS = 100;

  private final int self;
  private final Host host;
  private final Network network;
  private final Runnable done;
  private final long endNanos;

  private Farewell(int self, Host host, Network network, Runnable done) {
    this.self = self;
    this.host = host;
    this.network = network;
    this.done = done;
    endNanos = network.nanos() + PATIENCE_NANOS;
  }

  static void begin(int self, Host host, Network network, Runnable done) {
    host.announceStop();
    new Farewell(self, host, network, done)
        .handOver(host.statuses().stream().map(GroupStatus::group).toList());
  }

  /** A group that comes back is not handed on again, since its other nodes must be stopping too. */
  private void handOver(List<Group> groups) {
    List<Group> left = groups.stream().filter(this::canHandOver).toList();
    if (left.isEmpty() || network.nanos() - endNanos >= 0) {
      network.schedule(LINGER_MILLIS, done);
    } else {
      host.handOver(left);
      network.schedule(LOOK_MILLIS, () -> handOver(left));
    }
  }

  private boolean canHandOver(Group group) {
    return host.status(group)
        .filter(it -> it.leader() == self)
        .filter(it -> it.voters().stream().anyMatch(node -> node != self && host.reachable(node)))
        .isPresent();
  }
}
