package blackboard.client;

import java.util.OptionalInt;

/**
 * How to create a space. Neither choice can change afterwards.
 *
 * @param partitions empty for a count that suits the cluster
 * @param traced whether each task's inputs and outputs are recorded
 */
public record Deployment(OptionalInt partitions, boolean traced) {
  public static final Deployment DEFAULT = new Deployment(OptionalInt.empty(), false);

  public static Deployment withPartitions(int partitions) {
    return new Deployment(OptionalInt.of(partitions), false);
  }
}
