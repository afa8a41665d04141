package blackboard.core.host;

import blackboard.core.mesh.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One replica's handovers that nothing forces. A handover takes about as long as a partition waits
 * between two runs, so it begins just after the partition's part of one.
 */
final class PlannedHandover {
  /** A leader that has logged nothing for so long is idle, and none waits longer for a lull. */
  private static final int LULL_MILLIS = 500;

  /** A newcomer has practised by then, and its node has compiled what a follower does. */
  private static final long NEWCOMER_NANOS = 30_000_000_000L;

  private static final int NOBODY = 0;

  private final Replica replica;
  private final Loop loop;
  private final Map<Integer, Long> newUntilNanos = new HashMap<>();
  private volatile int heir = NOBODY;
  private long plans;
  private long proposedNanos;

  PlannedHandover(Replica replica, Loop loop) {
    this.replica = replica;
    this.loop = loop;
    proposedNanos = loop.nanos();
  }

  /** False unless this replica leads, plans no other, and the heir is current. */
  boolean plan(int node) {
    if (isPlanned() || !replica.isServing() || !replica.raft.current().contains(node)) {
      return false;
    }
    if (loop.nanos() - proposedNanos > LULL_MILLIS * 1_000_000L) {
      return replica.raft.transferLead(node);
    }
    heir = node;
    long plan = ++plans;
    replica.schedule(
        LULL_MILLIS,
        () -> {
          if (plan == plans) {
            begin();
          }
        });
    return true;
  }

  /** Any thread may ask. */
  boolean isPlanned() {
    return heir != NOBODY;
  }

  void begin() {
    if (isPlanned()) {
      boolean _ = replica.raft.transferLead(heir);
      cancel();
      replica.flushSoon();
    }
  }

  void cancel() {
    heir = NOBODY;
  }

  void noteProposal() {
    proposedNanos = loop.nanos();
  }

  void noteVoters(List<Integer> before, List<Integer> now) {
    newUntilNanos.keySet().retainAll(now);
    now.stream()
        .filter(node -> !before.isEmpty() && !before.contains(node))
        .forEach(node -> newUntilNanos.put(node, loop.nanos() + NEWCOMER_NANOS));
  }

  boolean isNewcomer(int node) {
    return newUntilNanos.getOrDefault(node, loop.nanos()) - loop.nanos() > 0;
  }
}
