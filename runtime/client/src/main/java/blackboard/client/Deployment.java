package blackboard.client;

import java.util.OptionalInt;

/**
 * How to create a space. Only the replicas can change afterwards.
 *
 * @param partitions empty for a count that suits the cluster
 * @param traced whether each task's inputs and outputs are recorded
 * @param replicas 3, or 5 to outlive any two nodes; empty for no change in an old space, and in a
 *     new one for 3, or for 5 on 50 hosts or more
 */
public record Deployment(OptionalInt partitions, boolean traced, OptionalInt replicas) {
  public static final Deployment DEFAULT = new Deployment(OptionalInt.empty(), false);

  public Deployment(OptionalInt partitions, boolean traced) {
    this(partitions, traced, OptionalInt.empty());
  }

  public Deployment withReplicas(int count) {
    return new Deployment(partitions, traced, OptionalInt.of(count));
  }

  public static Deployment withPartitions(int partitions) {
    return new Deployment(OptionalInt.of(partitions), false);
  }
}
