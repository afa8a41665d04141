package blackboard.core.agent;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import java.util.List;

/**
 * Keeps a node's links few when its partitions talk to all others. The members stand in a square by
 * their slots, and a post goes along its sender's row, then along its receiver's column. So 1,000
 * nodes need 62 links each in place of 999, and what shares a link shares frames and system calls.
 */
final class Grid {
  private final ClusterMap map;
  private final int ownSlot;
  private final int side;

  /** The node in each slot, or 0 if it is down or empty. */
  private final int[] bySlot;

  Grid(ClusterMap map, int self) {
    this.map = map;
    ownSlot = map.member(self).map(Member::slot).orElse(0);
    int slots = map.members().stream().mapToInt(Member::slot).max().orElse(0) + 1;
    side = (int) Math.ceil(Math.sqrt(slots));
    bySlot = new int[side * side];
    for (Member member : map.members()) {
      bySlot[member.slot()] = member.up() ? member.id() : 0;
    }
  }

  /** The nodes that are up at the corners between this one and another, own row first. */
  List<Integer> relays(int node) {
    int slot = map.member(node).map(Member::slot).orElse(ownSlot);
    if (slot / side == ownSlot / side || slot % side == ownSlot % side) {
      return List.of();
    }
    int corner = bySlot[ownSlot - ownSlot % side + slot % side];
    int otherCorner = bySlot[slot - slot % side + ownSlot % side];
    if (corner == 0 || otherCorner == 0) {
      return corner == otherCorner ? List.of() : List.of(Math.max(corner, otherCorner));
    }
    return List.of(corner, otherCorner);
  }
}
