package blackboard.core.host;

import static java.util.stream.Collectors.joining;

import blackboard.core.raft.Raft;
import java.util.List;

/** Says what a group waits for, in words for a user. */
public final class Reasons {
  /** Status knows the next two by their words, so they are formats. */
  public static final String AMNESIC =
      "this node's replica was lost with its disk, and no leader has filled it; see `cluster status`";

  public static final String MISSED_MOVE =
      "this node's replica has missed a move and waits for another to lead";

  static final String NO_REPLICA = "this node holds no replica of it";
  static final String CATCHING_UP = "this node's replica is catching up";

  private Reasons() {}

  /** Why a replica knows of no leader, given the voters that it cannot hear from. */
  static String leaderless(Raft raft, List<Integer> missing) {
    int voterCount = raft.members().voters().size();
    boolean goesOnAlone =
        raft.members().all().size() == 1 && raft.holdsAlone() && !raft.losses().hasLostAlone();
    if (raft.isAmnesic() && !goesOnAlone) {
      return AMNESIC;
    }
    if (voterCount == 0) {
      return "this node's replica is empty and has not yet heard from a leader";
    }
    if (2 * (voterCount - missing.size()) <= voterCount && !missing.isEmpty()) {
      return unreachable(voterCount, missing);
    }
    if (raft.hasMissedMove() && missing.isEmpty()) {
      return MISSED_MOVE;
    }
    if (raft.lacksCommitted()) {
      return "this node's replica lacks saved data and waits for another to lead";
    }
    if (!raft.amnesicMembers().isEmpty()) {
      return "saved data may have been lost with the disks of %s; see `cluster status`"
          .formatted(nodes(raft.amnesicMembers(), " and "));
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
