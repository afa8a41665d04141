package blackboard.core.agent;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a node's links few when its partitions talk to all others. The members stand in rows by
 * their slots, and a post goes along its sender's row, then along its receiver's column. So 1,000
 * nodes need 62 links each in place of 999, and what shares a link shares frames and system calls.
 */
final class Grid {
  /** Multiples of this lie evenly among the integers, and neighbours far apart. */
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final ClusterMap map;
  private final int ownSlot;
  private final int width;

  /** The node in each slot, or 0 if it is empty, down or about to leave. */
  private final int[] bySlot;

  Grid(ClusterMap map, int self) {
    this.map = map;
    ownSlot = map.member(self).map(Member::slot).orElse(0);
    int slots = map.members().stream().mapToInt(Member::slot).max().orElse(0) + 1;
    // A new width replaces nearly every link, so it changes only when the cluster grows fourfold.
    width = Integer.highestOneBit((int) Math.sqrt(2.0 * slots));
    bySlot = new int[width * Math.ceilDiv(slots, width)];
    for (Member member : map.members()) {
      bySlot[member.slot()] = member.up() && !member.draining() ? member.id() : 0;
    }
  }

  /** The other nodes in this one's row and column. */
  List<Integer> rowAndColumn() {
    return nodesIn(IntStream.concat(row(), column())).toList();
  }

  /** See {@link blackboard.core.mesh.Peers#lineWith}. */
  List<Integer> lineWith(int node) {
    int slot = map.member(node).map(Member::slot).orElse(-1);
    if (slot < 0 || (slot / width != ownSlot / width && slot % width != ownSlot % width)) {
      return List.of();
    }
    return nodesIn(slot / width == ownSlot / width ? row() : column())
        .sorted(Comparator.comparingInt(id -> id * GOLDEN_RATIO))
        .toList();
  }

  private IntStream row() {
    int first = ownSlot - ownSlot % width;
    return IntStream.range(first, first + width);
  }

  private IntStream column() {
    return IntStream.iterate(ownSlot % width, slot -> slot < bySlot.length, slot -> slot + width);
  }

  private Stream<Integer> nodesIn(IntStream slots) {
    return slots
        .filter(slot -> slot != ownSlot && bySlot[slot] != 0)
        .mapToObj(slot -> bySlot[slot]);
  }

  /** The nodes that are up at the corners between this one and another, own row first. */
  List<Integer> relays(int node) {
    int slot = map.member(node).map(Member::slot).orElse(ownSlot);
    if (slot / width == ownSlot / width || slot % width == ownSlot % width) {
      return List.of();
    }
    int corner = bySlot[ownSlot - ownSlot % width + slot % width];
    int otherCorner = bySlot[slot - slot % width + ownSlot % width];
    if (corner == 0 || otherCorner == 0) {
      return corner == otherCorner ? List.of() : List.of(Math.max(corner, otherCorner));
    }
    return List.of(corner, otherCorner);
  }
}
