package blackboard.core.host;

import blackboard.wire.Group;
import java.util.List;

/**
 * What one replica knows of its group.
 *
 * @param leader the node that leads, or 0 if none is known
 * @param serving whether this replica leads and its machine is taking calls
 * @param sure whether this replica's disk counts towards a majority
 * @param voters the newest voters that this replica knows of; none before it has heard of any
 * @param target the voters that those members are moving towards
 * @param targetEpoch the epoch of the placement that the target came from
 * @param placementEpoch the epoch of the last placement that the group has fully reached, as a
 *     committed fact, or -1 during a move; a new group's is 0
 * @param followers how far the others have got; only a leader knows
 * @param current the voters that are caught up, if this replica is serving
 * @param waitingFor the voters that are unreachable, or silent, while the group has no leader
 * @param reason what the group waits for, in words for a user; empty if it has a leader
 */
public record GroupStatus(
    Group group,
    int leader,
    boolean serving,
    boolean sure,
    long term,
    long lastTerm,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    List<Integer> voters,
    List<Integer> learners,
    List<Integer> target,
    long targetEpoch,
    long placementEpoch,
    List<Follower> followers,
    List<Integer> current,
    List<Integer> waitingFor,
    String reason) {

  /** A leader's view of another replica. */
  public record Follower(int node, long lagEntries) {}

  /**
   * Whether going on without some voters could lose saved data. It cannot if every majority
   * includes a sure survivor.
   */
  public static boolean removalCouldLoseData(int voterCount, int sureSurvivorCount) {
    return sureSurvivorCount + voterCount / 2 + 1 <= voterCount;
  }
}
