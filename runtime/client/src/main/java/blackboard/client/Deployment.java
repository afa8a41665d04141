package blackboard.client;

import java.util.OptionalInt;

/**
 * How to deploy a program. A space's partitions and tracing cannot change afterwards.
 *
 * @param partitions empty for a count that suits the cluster
 * @param traced whether each task's inputs and outputs are recorded
 * @param replicas 3, or 5 to outlive any two nodes; empty for no change in an old space, and in a
 *     new one for 3, or for 5 on 50 hosts or more
 * @param keepsFields as {@link RollbackOption#KEEP_FIELDS}, for a program that lacks stored fields
 * @param expiresRows as {@link RollbackOption#EXPIRE_ROWS}
 */
public record Deployment(
    OptionalInt partitions,
    boolean traced,
    OptionalInt replicas,
    boolean keepsFields,
    boolean expiresRows) {
  public static final Deployment DEFAULT = new Deployment(OptionalInt.empty(), false);

  public Deployment(OptionalInt partitions, boolean traced) {
    this(partitions, traced, OptionalInt.empty());
  }

  public Deployment(OptionalInt partitions, boolean traced, OptionalInt replicas) {
    this(partitions, traced, replicas, false, false);
  }

  public Deployment withReplicas(int count) {
    return new Deployment(partitions, traced, OptionalInt.of(count), keepsFields, expiresRows);
  }

  public Deployment keepingFields() {
    return new Deployment(partitions, traced, replicas, true, expiresRows);
  }

  public Deployment expiringRows() {
    return new Deployment(partitions, traced, replicas, keepsFields, true);
  }

  public static Deployment withPartitions(int partitions) {
    return new Deployment(OptionalInt.of(partitions), false);
  }
}
