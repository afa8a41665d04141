package blackboard.sim;

import java.util.List;
import java.util.Set;

/**
 * The faults that {@link Endurance} leaves in place. To add one, say what it does, how it is
 * mended, and which node or link can no longer be counted on.
 */
enum LastingFault {
  DEAD_PROCESS {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      return Injury.ofNode(node, node::kill, node::start);
    }
  },
  DEAD_MACHINE {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      return Injury.ofNode(node, node::cutPower, node::start);
    }
  },
  HUNG_DISK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      return Injury.ofNode(node, node::hangDisk, node::mendDisk);
    }
  },
  SLOW_DISK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      int factor = (int) world.dice().spread(20, 1000);
      return Injury.ofNode(node, () -> node.slowDownDisk(factor), node::mendDisk);
    }
  },
  /** Something else takes every byte, also those that the node frees. */
  FULL_DISK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      return Injury.ofNode(node, () -> node.disk.fill(-node.disk.usedBytes()), node.disk::makeRoom);
    }
  },
  /** There is room to follow for a while, but less than a node must keep. */
  LOW_DISK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      long freeBytes = world.dice().spread(1, 8 << 10);
      return Injury.ofNode(node, () -> node.disk.fill(freeBytes), node.disk::makeRoom);
    }
  },
  CUT_LINK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      List<String> one = List.of(node.address());
      List<String> two = List.of(other.address());
      return Injury.ofLink(
          node,
          other,
          () -> {
            Runnable out = world.network().cut(one, two);
            Runnable back = world.network().cut(two, one);
            return () -> {
              out.run();
              back.run();
            };
          });
    }
  },
  /** Large frames stall in one direction, while beats pass. */
  NARROW_LINK {
    @Override
    Injury at(World world, SimNode node, SimNode other) {
      return Injury.ofLink(
          node, other, () -> world.network().narrow(node.address(), other.address()));
    }
  };

  /** Prepares the fault at a node, or at its link to the other. It changes nothing yet. */
  abstract Injury at(World world, SimNode node, SimNode other);

  /** Makes a fault happen, and gives what mends it. */
  interface Cause {
    Runnable strike();
  }

  /**
   * One fault at its place.
   *
   * @param spoilt one node that is no longer sound, or the two ends of such a link
   */
  record Injury(Set<SimNode> spoilt, Cause cause) {
    static Injury ofNode(SimNode node, Runnable strike, Runnable mend) {
      return new Injury(
          Set.of(node),
          () -> {
            strike.run();
            return mend;
          });
    }

    static Injury ofLink(SimNode node, SimNode other, Cause cause) {
      return new Injury(Set.of(node, other), cause);
    }
  }
}
