package blackboard.core.host;

import static java.util.stream.Collectors.joining;

import blackboard.core.raft.Raft;
import java.util.List;

/** Says what a group waits for, in words for a user. */
final class Reasons {
  static final String NO_REPLICA = "this node holds no replica of it";
  static final String CATCHING_UP = "this node's replica is catching up";

  private Reasons() {}

  /** Why a replica knows of no leader, given the voters that it cannot hear from. */
  static String leaderless(Raft raft, List<Integer> missing) {
    int voterCount = raft.members().voters().size();
    if (voterCount == 0) {
      return "this node's replica is empty and has not yet heard from a leader";
    }
    if (2 * (voterCount - missing.size()) <= voterCount && !missing.isEmpty()) {
      return unreachable(voterCount, missing);
    }
    if (raft.lacksCommitted()) {
      return "this node's replica lacks saved data and waits for another to lead";
    }
    if (missing.isEmpty() || !raft.isElectionStuck()) {
      return "its replicas are choosing a leader";
    }
    return ("it has no leader, and needs every replica while one is new or has been through a power"
            + " cut, a restore or damage; restart %s, or use `cluster remove` if gone for good")
        .formatted(nodes(missing, " and "));
  }

  static String unreachable(int voterCount, List<Integer> missing) {
    if (voterCount == 0) {
      return "this node knows of no replica of it";
    }
    int reachableCount = voterCount - missing.size();
    boolean oneIsEnough = 2 * (reachableCount + 1) > voterCount;
    return "%d of %d replicas reachable; reconnect or restart %s"
        .formatted(reachableCount, voterCount, nodes(missing, oneIsEnough ? " or " : " and "));
  }

  private static String nodes(List<Integer> ids, String conjunction) {
    return ids.stream().sorted().map(node -> "node " + node).collect(joining(conjunction));
  }
}
