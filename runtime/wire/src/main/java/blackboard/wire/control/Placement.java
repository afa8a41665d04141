package blackboard.wire.control;

import java.util.ArrayList;
import java.util.List;

/**
 * Where a group should live. Its own leader makes the group's members match.
 *
 * @param epoch rises with each change of {@code replicas}, so that a leader with an old map cannot
 *     undo a move
 * @param replicas the nodes that should vote; the first should lead
 * @param leaving nodes that keep their replicas until the move is done
 * @param settledEpoch the last epoch that the group has reported reaching, or 0
 * @param founders the boot id of each of the first replicas until the group has formed, then empty
 */
public record Placement(
    long epoch,
    List<Integer> replicas,
    List<Integer> leaving,
    long settledEpoch,
    List<Founder> founders) {
  /** A node that may start a group from nothing, for as long as its boot id stays the same. */
  public record Founder(int node, long boot) {}

  /** The node that should lead, and so the first to try. */
  public int leader() {
    return replicas.getFirst();
  }

  /** Every node that may hold a replica, the one that should lead first. */
  public List<Integer> holders() {
    if (leaving.isEmpty()) {
      return replicas;
    }
    List<Integer> all = new ArrayList<>(replicas);
    all.addAll(leaving);
    return all;
  }

  /** Whether the group has reported that exactly {@code replicas} vote. */
  public boolean settled() {
    return settledEpoch == epoch;
  }

  public boolean holds(int node) {
    return replicas.contains(node) || leaving.contains(node);
  }

  /** Whether the group has yet to report its first leader. */
  public boolean forming() {
    return !founders.isEmpty();
  }
}
