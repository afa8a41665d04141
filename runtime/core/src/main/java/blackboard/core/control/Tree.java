package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tree down which the map travels and in which parents watch their children, so that no node
 * talks to more than a few others while nothing changes. It is a heap over the members' slots, in
 * which a grandparent stands in for a parent that is down or gone.
 */
public final class Tree {
  /** Stands for the control group's leader, whichever node that is. */
  public static final int ROOT = 0;

  private static final int FAN_OUT = 8;

  private final ClusterMap map;
  private final Map<Integer, Integer> upBySlot = new HashMap<>();

  public Tree(ClusterMap map) {
    this.map = map;
    for (Member member : map.members()) {
      if (member.up()) {
        upBySlot.put(member.slot(), member.id());
      }
    }
  }

  public int parent(Member member) {
    for (int slot = (member.slot() - 1) / FAN_OUT; slot > 0; slot = (slot - 1) / FAN_OUT) {
      Integer node = upBySlot.get(slot);
      if (node != null) {
        return node;
      }
    }
    return ROOT;
  }

  /** The children that are thought to be up. */
  public List<Integer> children(int node) {
    List<Integer> children = new ArrayList<>();
    for (Member member : map.members()) {
      if (member.up() && parent(member) == node) {
        children.add(member.id());
      }
    }
    return children;
  }
}
