package blackboard.core.control;

import blackboard.core.control.Tally.Share;
import blackboard.wire.Group;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Keeps tuples within the nodes' memory and disks. While nodes have plenty of room, sizes do not
 * matter. A crowded node gives replicas to nodes that end up emptier than it was, and no move made
 * for another kind of balance crowds a node or leaves it fuller than its source was. So the two
 * cannot undo each other.
 */
final class Room {
  // Shares of a node's capacity. They are low because old versions and queues need room too.
  private static final double ROOMY = 0.33;
  private static final double CROWDED = 0.4;
  private static final double TIGHT = 0.66;

  /** Reports may be an eighth out, so a smaller gain could be noise. */
  private static final double GAIN = 0.15;

  private final Tally tally;
  private final Loads loads;

  Room(Tally tally, Loads loads) {
    this.tally = tally;
    this.loads = loads;
  }

  /** Whether a node could hold a replica at all. A copy that ran it out of memory would stop it. */
  boolean fits(Group group, Share to) {
    return group.equals(Group.CONTROL)
        || (isKnown(group, to) && !isFullFor(group, to) && holds(to, tally.sizeBytes(group)));
  }

  /** Whether a node has room for what it has been given and for so much more. */
  private boolean holds(Share node, long moreBytes) {
    if (!isFull(node)) {
      return node.fill(moreBytes) <= 1;
    }
    // A full space leaves some room to the others, half of which may go to their repairs.
    long comingBytes = node.sizeBytes - loads.sizeBytes(node.id(), node.partitions::contains);
    return 2 * (comingBytes + moreBytes) <= loads.holdings(node.id()).spare().bytes();
  }

  /** Whether both the room of a node and the size of a group have been reported. */
  private boolean isKnown(Group group, Share to) {
    return loads.hasReported(to.id())
        && tally.placement(group).holders().stream()
            .anyMatch(node -> tally.share(node).member.up() && loads.hasReported(node));
  }

  /** Whether a move may never end, or end in a crash, because a node lacks room. */
  boolean hinders(Group group, Share node) {
    return node.member.up()
        && (isFullFor(group, node) || (!holds(node, 0) && tally.lacksCopy(group, node)));
  }

  /** Whether a node would still take writes with a replica, even if the reports are out. */
  boolean staysWritable(Group group, Share to) {
    return group.equals(Group.CONTROL) || fillWith(group, to) <= 1 - GAIN;
  }

  /** Whether a replica is worth the room that it would take, if it is safer there. */
  boolean fitsWell(Group group, Share to) {
    return group.equals(Group.CONTROL)
        || (isKnown(group, to) && !loads.wasLatelyFull(to.id()) && fillWith(group, to) <= TIGHT);
  }

  boolean isTight(Share node) {
    return isFull(node) || node.fill(0) > TIGHT;
  }

  /** Ranks the places for a replica, the lowest first. All that have plenty of room are equal. */
  double crowding(Group group, Share to) {
    return Math.max(ROOMY, fillWith(group, to)) + (loads.wasLatelyFull(to.id()) ? 1 : 0);
  }

  /** Whether a move that is made for some other balance does this one no harm. */
  boolean allows(Group group, Share from, Share to) {
    return !loads.wasLatelyFull(to.id())
        && fits(group, to)
        && (fillWith(group, to) <= ROOMY || fillWith(group, to) < from.fill(0));
  }

  /** Moves replicas off the nodes that are crowded or full, the fullest first. */
  void relieve(Planner.Movable movable) {
    Comparator<Share> byFill = Comparator.comparingDouble(share -> share.fill(0));
    List<Share> emptiestFirst = tally.takers().stream().sorted(byFill).toList();
    for (Share from : emptiestFirst.reversed()) {
      boolean moved = true;
      while (moved && from.fill(0) > CROWDED) {
        moved =
            shedOne(from, largestFirst(from), emptiestFirst, from.fill(0) * (1 - GAIN), movable);
      }
      // Something that sizes do not show fills this node. If that goes with its largest replica, it
      // would fill each next node in turn, so the others make way.
      if (isFull(from) && from.moves == 0 && loads.mayShed(from.id())) {
        List<Group> others = largestFirst(from).stream().skip(1).toList();
        if (shedOne(from, others, emptiestFirst, ROOMY, movable)) {
          loads.shed(from.id());
        }
      }
    }
  }

  private boolean shedOne(
      Share from, List<Group> groups, List<Share> nodes, double limit, Planner.Movable movable) {
    for (Group group : groups) {
      long sizeBytes = tally.sizeBytes(group);
      Optional<Share> best =
          nodes.stream()
              .filter(to -> to.fill(sizeBytes) < limit && movable.test(group, from, to))
              .min(Comparator.comparingDouble(to -> fillWith(group, to)));
      if (best.isPresent()) {
        tally.replace(group, from.id(), best.get().id());
        return true;
      }
    }
    return false;
  }

  /** Leaves out replicas too small to be worth a move. */
  private List<Group> largestFirst(Share node) {
    long leastBytes = node.sizeBytes / Math.max(1, 4L * node.partitions.size());
    return node.partitions.stream()
        .filter(group -> tally.sizeBytes(group) > leastBytes)
        .sorted(Comparator.comparingLong(tally::sizeBytes).reversed())
        .toList();
  }

  boolean isFullFor(Group group, Share node) {
    return loads.holdings(node.id()).isFullFor(group.space());
  }

  private boolean isFull(Share node) {
    return loads.holdings(node.id()).full();
  }

  private double fillWith(Group group, Share node) {
    return node.fill(tally.sizeBytes(group));
  }
}
