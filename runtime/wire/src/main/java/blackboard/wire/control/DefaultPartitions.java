package blackboard.wire.control;

/** How many partitions a space gets if its deploy names no number. */
public final class DefaultPartitions {
  public static final int PER_NODE = 4;
  private static final int FEWEST = 12;

  /** Past this many partitions, room to grow costs more in channels than it is worth. */
  private static final int MANY = 256;

  private DefaultPartitions() {}

  /** Enough for the cluster to grow fourfold, and the same number for each node to lead. */
  public static int on(int nodes) {
    return Math.ceilDiv(Math.clamp((long) PER_NODE * nodes, FEWEST, MANY), nodes) * nodes;
  }
}
